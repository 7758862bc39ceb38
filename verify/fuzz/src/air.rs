//! Frames, and all that a station does on hearing them. The first byte chooses the station, its radios and its cap.
//! Each part after it is `sender ‖ pause ‖ body`, as a captured boat could seal it. The statements in it are then
//! signed, unless the sender's number is odd. A station with two radios hears the part on the second if the pause is odd.

use std::{
    mem::discriminant,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use driftnet_node::{
    RadioKind, RadioNumber,
    transfer::{
        floor, pull,
        tdma::{self, Beacon, Claim, ClaimState, Needs, Params, Schedule, Subtree},
        unicast,
    },
    wire::*,
};
use driftnet_release::{BitSet, BoatId, Fingerprint, HALF_SIZE, Licence, Part, SYMBOL_SIZE, Symbol, Testimony, XorSet};

use crate::{
    FLEET, boat_key, joined, parts,
    statements::{air_order, checkpoint, echo, missing_list, pause, question, report, signed, unsigned},
    station::{LICENCE, MOVING, Station},
};

/// The first bytes of bodies that hold half of a symbol.
const FIRST_HALF: u8 = 3;
const SECOND_HALF: u8 = 4;

pub fn run(input: &[u8]) {
    let [setting, frames @ ..] = input else { return };
    let kind = if setting & 2 == 0 { RadioKind::Channel } else { RadioKind::Links };
    let share = if setting & 4 == 0 { 1.0 } else { 0.3 };
    let radios = if setting & 8 == 0 { 1 } else { 2 };
    let mut station = Station::with_radios(BoatId((setting & 1).into()), kind, share, radios);
    assert!(Frame::open(station.node.keyring(), frames).is_err());
    for part in parts(frames) {
        let [sender, pause, body @ ..] = part else { continue };
        let sender = BoatId((*sender).into());
        let radio = RadioNumber::all().nth(usize::from(*pause) % radios).unwrap();
        match Body::parse(body) {
            Some(Body::Messages(messages)) if sender.0.is_multiple_of(2) => {
                let messages = messages.into_iter().map(with_signatures).collect();
                station.hear_on(radio, sender, Body::Messages(with_talk_signed(sender, messages)))
            }
            Some(body) => station.hear_on(radio, sender, body),
            None => burst(&mut station, radio, sender, body),
        }
        station.wait(Duration::from_micros(u64::from(*pause).pow(3)));
        _ = (station.node.rests(station.now, radio), station.node.yielding(radio));
    }
}

/// Only its rising matters, so an input still plays the same each time.
static SERIAL: AtomicU64 = AtomicU64::new(0);

fn with_talk_signed(station: BoatId, mut messages: Vec<Message>) -> Vec<Message> {
    if messages.iter().any(Message::can_be_signed) {
        let key = boat_key(BoatId(2));
        let licence = Licence { station, key: key.public() }.sign(&FLEET.root, &FLEET.trust);
        messages.retain(|message| !matches!(message, Message::Proof(_)));
        let serial = SERIAL.fetch_add(1, Relaxed);
        messages.push(Message::Proof(Proof::new(&messages, serial, &key, licence, FLEET.trust.fleet())));
    }
    messages
}

fn with_signatures(mut message: Message) -> Message {
    match &mut message {
        Message::MissingList(statement) | Message::Testimony(statement) | Message::Question(statement) => {
            *statement = signed(statement)
        }
        Message::Checkpoint(statement) | Message::Postscript(statement) => *statement = signed(statement),
        Message::Pause(bytes) => *bytes = signed(bytes),
        Message::AirOrder(passed) => passed.signed = signed(&passed.signed),
        Message::RollCall(call) => call.echoes.iter_mut().for_each(|echo| *echo = signed(echo)),
        Message::Piece(piece) => piece.bytes = signed(&piece.bytes),
        Message::Reports(batch) => {
            batch.envelopes.iter_mut().for_each(|envelope| envelope.report = signed(&envelope.report))
        }
        Message::FloodedReport(FloodedReport { licence, report }) => {
            (*licence, *report) = (signed(licence), signed(report))
        }
        _ => {}
    }
    message
}

/// A part is too short for a symbol, so it gives a head, a byte to fill with, and how many to send in a row.
fn burst(station: &mut Station, radio: RadioNumber, sender: BoatId, part: &[u8]) {
    let [head @ .., fill, count] = part else { return };
    let size = if matches!(head, [FIRST_HALF | SECOND_HALF, ..]) { HALF_SIZE } else { SYMBOL_SIZE };
    let Some(Body::Symbol(chunk, mut symbol)) = Body::parse(&[head, &vec![*fill; size]].concat()[..]) else {
        return;
    };
    for _ in 0..count % 80 {
        station.hear_on(radio, sender, Body::Symbol(chunk, symbol.clone()));
        symbol.number = symbol.number.wrapping_add(1);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (stream, us) = (stream_id(MOVING.0.id(), Part::Delta), BoatId(1));
    let (held, all) = (ChunkId { stream, number: 0 }, BitSet::full(6));
    let orders = vec![unicast::Order { chunk: held.number, first: 0, missing: 64 }];
    let receipt = unicast::Receipt { stream, serial: 0, echo: Some(0), latest: None, orders };
    let rollback = FLEET.rollback(&MOVING.0);
    let envelope = Envelope { priority: Priority::Urgent, report: unsigned(&report()) };
    let model = stream_id(MOVING.0.id(), Part::Model);
    let route_advert =
        RouteAdvert { model, lasts_s: 600, hops: Some(1), next_hop: Some(us), asks: true, is_asked: false };
    let talk = [
        Message::Hello(Digest(1)),
        Message::GradientAdvert(GradientAdvert { hops: 1, missing_list: 1 }),
        tdma::Message::Greeting {
            reach: 300,
            delegate: Some(tdma::Delegate {
                hops: 3,
                has_one_feeder: true,
                has_lone_relay: true,
                subtree: Subtree { share: 400, importance: 50 },
                parents: vec![us],
            }),
        }
        .into(),
        Message::Inventory(vec![rollback.id.into()]),
        Message::WantRecord { from: us, record: MOVING.1.id.into(), have: BitSet::default() },
        Message::Reports(Batch { to: us, number: 1, hops: 9, envelopes: vec![envelope] }),
        Message::Search(vec![route_advert]),
        Message::Proof(Proof::new(&[], 1, &boat_key(us), LICENCE.clone(), FLEET.trust.fleet())),
        Message::Installed(vec![MOVING.0.version]),
        Message::Taken { from: us, number: 0, count: 1, rest_ms: 0 },
        Message::MissingList(unsigned(&missing_list())),
        Message::Question(unsigned(&question())),
        Message::FloodedReport(FloodedReport { licence: unsigned(&LICENCE), report: unsigned(&report()) }),
        Message::Chain { first: 0, tags: vec![rollback.id.into()] },
        Message::Checkpoint(unsigned(&checkpoint())),
        Message::RollCall(RollCall { challenge: 1, wanted: 3, round: 1, hops: 1, echoes: vec![unsigned(&echo())] }),
        Message::AirOrder(driftnet_node::wire::PassedOrder { signed: unsigned(&air_order()), lease_s: 600, left_s: None }),
        Message::Pause(unsigned(&pause())),
        Message::Challenge(1),
        Message::Testimony(unsigned(
            &Testimony { challenge: 1, digest: 0, licence: LICENCE.clone() }
                .sign(&boat_key(us), &FLEET.trust),
        )),
        Message::WantVouchers,
        Message::Wary { seconds: 60 },
        Message::Padding(LICENCE.clone()),
        Message::WantLicences(vec![us]),
        voucher(stream),
        tdma::Message::Neighbours(vec![1, 2]).into(),
        pull::Message::Adverts(vec![pull::Advert { stream, have: all.clone(), wants: false }]).into(),
        pull::Message::Ask(pull::Ask { provider: us, chunk: held, missing: 64, lacking: 6 }).into(),
        tdma::Message::Ping { to: us, sent: 1 }.into(),
        tdma::Message::TimeBatch { last: 63 }.into(),
        tdma::Message::Pong { to: us, sent: 1, heard: 20_000 }.into(),
        tdma::Message::Timing { to: us, frame_time: 6000, delivery: Fraction(200) }.into(),
        beacon(stream, 0),
        beacon(stream, 30),
        beacon(stream, 60),
        tdma::Message::Backlog { sender: us, slot: 4, late: 3 }.into(),
        tdma::Message::AmILate { slot: 4 }.into(),
        tdma::Message::OnTime { sender: us, slot: 4 }.into(),
        tdma::Message::Pause.into(),
        tdma::Message::Spill(tdma::Spill { sender: us, since: 4, late: 8000, spells: (21_551, 2) }).into(),
        tdma::Message::Timetable(tdma::Timetable { tag: 0, senders: [vec![us], vec![], vec![us]] }).into(),
        tdma::Message::Guests(vec![tdma::GuestNeeds {
            queued: 20,
            stream,
            can_wait: false,
            needs: Needs { chunks: all.clone(), partial: vec![(1, 9)] },
        }])
        .into(),
        floor::Message::Plea(floor::Plea { needs: vec![(stream, all.clone())], provider: Some(us) }).into(),
        floor::Message::Offer { to: us }.into(),
        unicast::Message::Needs { stream, chunks: all, feeds: 0 }.into(),
        unicast::Message::Receipt(receipt.clone()).into(),
        unicast::Message::Receipt(unicast::Receipt { serial: 1, latest: Some((held.number, 3)), ..receipt })
            .into(),
        unicast::Message::Offer(unicast::Offer {
            stream,
            stamp: 0,
            beat: 0,
            symbols: 99,
            chunks: vec![4, 5],
        })
        .into(),
        Message::Piece(Piece {
            record: rollback.id.into(),
            number: 0,
            count: 1,
            bytes: unsigned(&rollback.bytes),
        }),
    ];
    let talk = with_every_kind(talk.into());
    let frame = |message: &Message| {
        postcard::to_extend(&postcard::to_stdvec(message).unwrap()[..], vec![2, 30, 1]).unwrap()
    };
    let burst = |(kind, fill)| [&[2, 30, kind][..], &stream.0.to_le_bytes(), &[4, 0, 0, 0, fill, 64]].concat();
    let bursts = |from: usize| match from % 4 {
        3 => vec![(FIRST_HALF, 1), (SECOND_HALF, 1), (FIRST_HALF, 0), (0, 0)],
        _ => vec![(0, 1), (0, 0)],
    };
    let script =
        |from: usize| joined(talk[from..].iter().take(5).map(frame).chain(bursts(from).into_iter().map(burst)));
    (0..16)
        .flat_map(|setting| (0..talk.len()).map(move |from| [vec![setting], script(from)].concat()))
        .chain([include_bytes!("../findings/sounding-runs-off-the-code").to_vec()])
        .collect()
}

/// Adds the missing kinds from the test vectors, which have one message of each.
fn with_every_kind(mut talk: Vec<Message>) -> Vec<Message> {
    let kind = |message: &Message| match message {
        Message::Transfer(payload) => (discriminant(message), payload.kind()),
        _ => (discriminant(message), (0, 0)),
    };
    for line in include_str!("../../vectors/messages.txt").lines() {
        let (_, bytes) = line.split_once(" = ").unwrap();
        let vector = postcard::from_bytes(&hex::decode(bytes).unwrap()).unwrap();
        if talk.iter().all(|message| kind(message) != kind(&vector)) {
            talk.push(vector);
        }
    }
    talk
}

fn voucher(stream: StreamId) -> Message {
    let symbol = |number| Symbol { number, xor: XorSet::NONE, half: None, bytes: vec![1; SYMBOL_SIZE].into() };
    let symbols = (0..8).map(|number| Fingerprint::of(stream.0, 4, &symbol(number))).collect();
    Message::Voucher(symbols)
}

fn beacon(stream: StreamId, milliseconds: u64) -> Message {
    let params = Params {
        from: 0,
        frame_time: 6250,
        delay: 30_000,
        delivery: Fraction(200),
        frames: 100,
        overhead: 0,
        duty: Fraction::ONE,
        short_rests: None,
        has_long_steps: false,
        phase: Some(0),
    };
    let schedule =
        Schedule { stream, coordinator: BoatId(2), latency: 20_000, expires: 70_000_000, params, next: None };
    let own =
        Claim { score: 9, chunk: 4, state: ClaimState { revision: 0, is_claimed: true }, ..Claim::default() };
    tdma::Message::Beacon(Box::new(Beacon {
        tag: schedule.tag(),
        clock: milliseconds * 1000 / Beacon::TICK,
        is_delegate: true,
        ttl: 2,
        idle: 0,
        worst_delivery: Fraction(170),
        delivery: Fraction(200),
        needs: Needs { chunks: BitSet::full(4), partial: vec![(1, 9)] },
        own,
        one_hop: vec![(BoatId(3), own)],
        two_hop: Vec::new(),
        gap: None,
        schedule: Some(schedule),
    }))
    .into()
}
