//! Frames are from boat 7, under a frame key of all 9s.

use driftnet_node::wire::*;
use driftnet_release::*;
use driftnet_transfer::{
    floor, pull,
    tdma::{self, Beacon, Claim, ClaimState, Gap, GuestNeeds, Needs, Params, Schedule, Subtree},
    unicast,
};

use crate::{expect_vectors, fleet::noise};

const TO: BoatId = BoatId(300);
const TAG: RecordTag = RecordTag(0x0102_0304_0506_0708);
const STREAM: StreamId = StreamId(0x0a0b_0c00);
const CHUNK: ChunkId = ChunkId { stream: STREAM, number: 130 };

fn set() -> BitSet {
    [0, 3, 17].into_iter().collect()
}

fn beacon() -> Beacon {
    let claim = Claim {
        score: 500,
        chunk: 6,
        xor: [5, 8].into_iter().collect(),
        state: ClaimState { revision: 0, is_claimed: true },
        position: Some([1, 2, 3, 4, 5, 6].into()),
        sense: 9000,
    };
    let params = Params {
        from: 1_000_000,
        frame_time: 6000,
        delay: 40_000,
        delivery: Fraction(204),
        frames: 600,
        overhead: 350,
        duty: Fraction::ONE,
        short_rests: None,
        has_long_steps: false,
        phase: None,
    };
    Beacon {
        tag: 1,
        clock: 70_000,
        is_delegate: true,
        ttl: 2,
        idle: 0,
        delivery: Fraction(200),
        worst_delivery: Fraction(170),
        needs: Needs { chunks: set(), partial: vec![(3, 150)] },
        own: claim,
        one_hop: vec![(TO, claim)],
        two_hop: vec![],
        gap: Some(Gap { is_in_metres: true, width: 4200 }),
        schedule: Some(Schedule {
            stream: STREAM,
            coordinator: TO,
            latency: 20_000,
            expires: 90_000_000,
            params,
            next: None,
        }),
    }
}

fn beacon_with_a_change() -> Beacon {
    let change = |old: Schedule| Schedule {
        next: Some(Params { from: 40_000_000, has_long_steps: true, phase: Some(2), ..old.params }),
        ..old
    };
    Beacon { schedule: beacon().schedule.map(change), ..beacon() }
}

fn beacon_with_short_rests() -> Beacon {
    let short_rests = Some(driftnet_transfer::tdma::ShortRests { period: 83_000, jitter: 10_000 });
    let shorten =
        |old: Schedule| Schedule { params: Params { duty: Fraction(96), short_rests, ..old.params }, ..old };
    Beacon { schedule: beacon().schedule.map(shorten), ..beacon() }
}

fn messages() -> Vec<(&'static str, Message)> {
    let talk = [tdma::Message::TimeBatch { last: 39 }.into()];
    let symbol = Symbol { number: 5, xor: XorSet::NONE, half: None, bytes: "symbol".into() };
    let orders = vec![unicast::Order { chunk: 130, first: 20, missing: 5 }];
    let receipt =
        unicast::Receipt { stream: STREAM, serial: 300, echo: Some(9), latest: Some((130, 24)), orders };
    let route_advert = RouteAdvert {
        model: STREAM,
        lasts_s: 600,
        hops: Some(3),
        next_hop: Some(TO),
        asks: true,
        is_asked: false,
    };
    let envelopes = vec![Envelope { priority: Priority::Soon, report: "report".into() }];
    vec![
        ("hello", Message::Hello(Digest(TAG.0))),
        ("inventory", Message::Inventory(vec![TAG, RecordTag(1)])),
        ("want record", Message::WantRecord { from: TO, record: TAG, have: set() }),
        ("piece", Message::Piece(Piece { record: TAG, number: 1, count: 2, bytes: "piece".into() })),
        (
            "advert",
            pull::Message::Adverts(vec![pull::Advert { stream: STREAM, have: set(), wants: true }]).into(),
        ),
        ("ask", pull::Message::Ask(pull::Ask { provider: TO, chunk: CHUNK, missing: 40, lacking: 2 }).into()),
        ("needs", unicast::Message::Needs { stream: STREAM, chunks: set(), feeds: 3 }.into()),
        (
            "offer",
            unicast::Message::Offer(unicast::Offer {
                stream: STREAM,
                stamp: 9,
                beat: 70_000,
                symbols: 40,
                chunks: vec![130, 2],
            })
            .into(),
        ),
        ("receipt", unicast::Message::Receipt(receipt).into()),
        ("neighbours", tdma::Message::Neighbours(vec![1, 200]).into()),
        ("ping", tdma::Message::Ping { to: TO, sent: 1000 }.into()),
        ("pong", tdma::Message::Pong { to: TO, sent: 1000, heard: 2000 }.into()),
        ("time batch", tdma::Message::TimeBatch { last: 30 }.into()),
        ("timing", tdma::Message::Timing { to: TO, frame_time: 6000, delivery: Fraction(204) }.into()),
        ("beacon", tdma::Message::Beacon(Box::new(beacon())).into()),
        ("beacon with short rests", tdma::Message::Beacon(Box::new(beacon_with_short_rests())).into()),
        ("beacon with a change", tdma::Message::Beacon(Box::new(beacon_with_a_change())).into()),
        ("backlog", tdma::Message::Backlog { sender: TO, slot: 400, late: 3 }.into()),
        ("bearing", Message::GradientAdvert(GradientAdvert { hops: 4, missing_list: 0x1234 })),
        ("reports", Message::Reports(Batch { to: TO, number: 8, hops: 5, envelopes })),
        ("taken", Message::Taken { from: TO, number: 8, count: 1, rest_ms: 100 }),
        ("chain", Message::Chain { first: 2, tags: vec![TAG] }),
        ("want vouchers", Message::WantVouchers),
        ("voucher", Message::Voucher(vec![driftnet_release::Fingerprint::of(1, 2, &symbol)])),
        ("search", Message::Search(vec![route_advert])),
        ("muster", Message::MissingList("muster".into())),
        (
            "shout",
            Message::FloodedReport(FloodedReport { licence: "licence".into(), report: "report".into() }),
        ),
        (
            "greeting",
            tdma::Message::Greeting {
                reach: 300,
                delegate: Some(tdma::Delegate {
                    has_one_feeder: false,
                    has_lone_relay: true,
                    hops: 3,
                    subtree: Subtree { share: 400, importance: 50 },
                    parents: vec![TO],
                }),
            }
            .into(),
        ),
        ("installed", Message::Installed(vec![Version(2), Version(300)])),
        ("wary", Message::Wary { seconds: 300 }),
        ("padding", Message::Padding("padding".into())),
        ("want licences", Message::WantLicences(vec![BoatId(7), BoatId(300)])),
        ("am I late", tdma::Message::AmILate { slot: 400 }.into()),
        ("on time", tdma::Message::OnTime { sender: TO, slot: 400 }.into()),
        ("pause", tdma::Message::Pause.into()),
        (
            "spill",
            tdma::Message::Spill(tdma::Spill { sender: TO, since: 400, late: 8000, spells: (21_551, 2) })
                .into(),
        ),
        (
            "timetable",
            tdma::Message::Timetable(tdma::Timetable {
                tag: 7,
                senders: [vec![TO], vec![], vec![BoatId(300)]],
            })
            .into(),
        ),
        (
            "guests",
            tdma::Message::Guests(vec![GuestNeeds {
                stream: STREAM,
                can_wait: true,
                needs: beacon().needs,
                queued: 300,
            }])
            .into(),
        ),
        (
            "proof",
            Message::Proof(Proof::new(
                &talk,
                300,
                &Secret::from_seed([7; 32]),
                "licence".into(),
                FleetId(Hash([8; 32])),
            )),
        ),
        (
            "plea",
            floor::Message::Plea(floor::Plea { needs: vec![(STREAM, set())], provider: Some(TO) }).into(),
        ),
        ("floor's offer", floor::Message::Offer { to: TO }.into()),
        ("retired", Message::Retired),
        ("question", Message::Question("question".into())),
        ("challenge", Message::Challenge(300)),
        ("testimony", Message::Testimony("testimony".into())),
        (
            "installed_on_tracks",
            Message::InstalledOnTracks(vec![("sorter".parse().unwrap(), vec![Version(2), Version(300)])]),
        ),
        ("summary", Message::Summary("summary".into())),
        ("older_inventory", Message::OlderInventory(Digest(300), vec![RecordTag(300)])),
        ("rollback_hash", Message::RollbackHash(300)),
        ("checkpoint", Message::Checkpoint("checkpoint".into())),
        (
            "roll_call",
            Message::RollCall(RollCall {
                challenge: 300,
                wanted: 3,
                round: 2,
                hops: 1,
                echoes: vec!["echo".into()],
            }),
        ),
        (
            "other_traffic",
            Message::OtherTraffic(TrafficWord {
                own_load: 300,
                gates: Gates::Own,
                sightings: vec![Sighting {
                    witness: BoatId(300),
                    percent: 6,
                    is_relayed: true,
                    length: 7,
                    is_early: false,
                    lasts_s: 200,
                }],
                takes_halves: None,
            }),
        ),
        (
            "other_traffic_with_halves",
            Message::OtherTraffic(TrafficWord {
                own_load: 300,
                gates: Gates::None,
                sightings: Vec::new(),
                takes_halves: Some(()),
            }),
        ),
        ("air_order", Message::AirOrder(PassedOrder { signed: "order".into(), lease_s: 600, left_s: None })),
        (
            "air_order_with_time_left",
            Message::AirOrder(PassedOrder { signed: "order".into(), lease_s: 600, left_s: Some(300) }),
        ),
        ("pause", Message::Pause("pause".into())),
        ("in_hand", Message::InHand(Some(Version(300)), vec![("sonar".parse().unwrap(), Version(2))])),
        ("postscript", Message::Postscript("postscript".into())),
        (
            "rate_mark",
            Message::Rate(RateWord::Mark(Mark {
                number: 300,
                is_ahead: false,
                chained: 0b1010,
                claim: Slowness(4),
                is_on_trial: true,
            })),
        ),
        ("rate_timed", Message::Rate(RateWord::Timed { to: BoatId(300), slowness: Slowness(2) })),
    ]
}

#[test]
fn every_kind_of_message() {
    let encode = |(name, message): (_, Message)| {
        let bytes = postcard::to_stdvec(&message).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(message));
        (name, bytes)
    };
    expect_vectors("messages.txt", messages().into_iter().map(encode));
}

#[test]
fn frames_of_messages_and_of_repair_symbols() {
    let keyring = Keyring::new(&FrameKey([9; 32]));
    let mut sealer = Sealer::new(keyring.clone(), BoatId(7), 1000);
    let gossip: Vec<_> = messages().into_iter().take(2).map(|(_, message)| message).collect();
    let chunks = [1, 2, 3].map(|seed| {
        let bytes = noise(seed, 3000);
        Chunk::verify(bytes.clone().into(), Hash::of(&bytes), &Direct).unwrap()
    });
    let encode = |xor, others| chunks[0].encode(Code::new(3000, 2), 5..6, xor, others, &Direct).remove(0);
    let (plain, coded) = (encode(XorSet::NONE, &[]), encode([129, 133].into_iter().collect(), &chunks[1..]));
    let [first, second] =
        [plain.verified_half(Half::First), coded.verified_half(Half::Second)].map(Option::unwrap);
    let body = |symbol: &Symbol| Body::Symbol(CHUNK, symbol.clone());
    let frames = [
        ("hello and inventory", sealer.messages(&gossip).seal(), Body::Messages(gossip)),
        ("symbol 5", sealer.symbol(CHUNK, &plain, false).seal(), body(&plain)),
        ("symbol 5 with two chunks XORed in", sealer.symbol(CHUNK, &coded, false).seal(), body(&coded)),
        ("symbol 5 from the floor", sealer.symbol(CHUNK, &plain, true).seal(), body(&plain)),
        ("first half of symbol 5", sealer.symbol(CHUNK, &first, false).seal(), body(&first)),
        (
            "second half of symbol 5 with two chunks XORed in",
            sealer.symbol(CHUNK, &second, false).seal(),
            body(&second),
        ),
    ];
    let opened = frames.map(|(name, datagram, body)| {
        assert_eq!(Frame::open(&keyring, &datagram).unwrap().body, body);
        (name, datagram)
    });
    expect_vectors("frames.txt", opened);
}
