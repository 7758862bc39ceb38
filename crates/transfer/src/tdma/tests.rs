//! What one boat does when it hears its neighbours.

use driftnet_base::{Fraction, Radio, millis, seconds};

use super::{
    testing::{RADIO, SCHEDULE, SYMBOLS, TWIN, World},
    timers, *,
};

const NEIGHBOUR: BoatId = BoatId::SHORE;

struct Boat {
    world: World,
    tdma: Box<dyn Strategy>,
}

impl Boat {
    fn new() -> Self {
        let mut world = World::new(1);
        world.neighbours.greeted(world.now, NEIGHBOUR, 0);
        Self { world, tdma: new(&crate::Config::default()) }
    }

    /// The neighbour has every chunk, and bids for the round. Its clock is `ahead` of ours, and it keeps renewing the lease.
    fn hear_beacon(&mut self, ahead: Duration) {
        let clock = self.world.now + ahead;
        let expires = (clock.0 / 20_000_000 + 3) * 20_000_000;
        let beacon = Beacon {
            tag: SCHEDULE.tag(),
            clock: clock.0 / Beacon::TICK,
            is_delegate: true,
            own: Claim { score: 500, ..Claim::default() },
            schedule: Some(Schedule { expires, ..SCHEDULE }),
            ..Beacon::default()
        };
        let payload = &Payload::new(&Message::Beacon(Box::new(beacon)));
        self.tdma.handle(&mut self.world.cx(), Input::Message { from: NEIGHBOUR, payload });
    }

    /// Beacons keep coming, and no symbol does.
    fn wait(&mut self, span: Duration) {
        let end = self.world.now + span;
        while self.world.now < end {
            self.hear_beacon(Duration::ZERO);
            self.tdma.handle(&mut self.world.cx(), Input::Changed);
            self.tdma.poll(&mut self.world.cx());
            self.world.now = self.tdma.deadline().min(self.world.now + millis(50));
        }
    }

    /// A boat that holds the delta, and has been up for long enough to have heard of any schedule.
    fn holder(radio: Radio) -> Self {
        let mut boat = Self::new();
        boat.world.radio = radio;
        boat.world.hold_a_delta();
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.now += seconds(3600);
        boat.world.neighbours.greeted(boat.world.now, NEIGHBOUR, 0);
        boat
    }

    fn hear(&mut self, payload: Payload) {
        self.tdma.handle(&mut self.world.cx(), Input::Message { from: NEIGHBOUR, payload: &payload });
    }

    fn hear_ask(&mut self, stream: StreamId) {
        let ask = Ask { provider: self.world.id, chunk: stream.chunk(0), missing: SYMBOLS, lacking: 10 };
        self.hear(Payload::new(&pull::Message::Ask(ask)));
    }

    /// Is asked for the delta, and probes to the end. The neighbour answers pings, and times each batch thus if at all.
    /// Returns what the boat said, and when.
    fn probe(&mut self, frame_time: Option<u32>) -> Vec<(Time, Message)> {
        let ended = |boat: &Self| boat.count("schedule", "started") + boat.count("schedule", "probe_failed");
        let (before, to, mut said) = (ended(self), self.world.id, Vec::new());
        self.hear_ask(SCHEDULE.stream);
        while ended(self) == before {
            self.tdma.poll(&mut self.world.cx());
            self.world.now += millis(1);
            let now = self.world.now;
            for payload in std::mem::take(&mut self.world.air.0) {
                let Some(message) = payload.decode::<Message>() else { continue };
                let answer = match *message {
                    Message::Ping { sent, .. } => Some(Message::Pong { to, sent, heard: sent + 500 }),
                    Message::TimeBatch { .. } => frame_time.map(|frame_time| Message::Timing {
                        to,
                        frame_time,
                        delivery: Fraction(204),
                    }),
                    _ => None,
                };
                answer.iter().for_each(|answer| self.hear(Payload::new(answer)));
                said.push((now, message.clone()));
            }
        }
        said
    }

    fn count(&self, event: &'static str, reason: &'static str) -> u64 {
        self.world.counters.get(&(event, reason)).copied().unwrap_or(0)
    }

    /// The schedule's clock, by this boat's last beacon.
    fn clock(&self) -> Option<Time> {
        self.world.air.0.iter().rev().find_map(|payload| match payload.decode()? {
            Message::Beacon(beacon) => Some(Time(beacon.sent_at())),
            _ => None,
        })
    }
}

#[test]
fn a_boat_joins_on_two_beacons_that_agree_and_not_on_an_altered_one() {
    let mut boat = Boat::new();
    let joins = [seconds(9), seconds(0), seconds(0)].map(|ahead| {
        boat.hear_beacon(ahead);
        boat.count("schedule", "joined")
    });
    assert_eq!(joins, [0, 0, 1]);
}

#[test]
fn a_gateway_that_gets_a_large_delta_at_once_waits_for_a_schedule_before_it_offers_any() {
    let mut boat = Boat::new();
    boat.world.neighbours.set_uplink(true);
    (boat.world.delta.layout.chunks, boat.world.delta.want) = (42, (0..42).collect());
    boat.tdma.handle(&mut boat.world.cx(), Input::Changed);
    boat.world.hold_a_delta();
    let refusals = [seconds(1), timers::MAX_QUIET_START].map(|wait| {
        boat.world.now += wait;
        boat.hear_ask(SCHEDULE.stream);
        boat.count("not_sent", "no_air_for_a_pull")
    });
    assert_eq!(refusals, [1, 1]);
}

#[test]
fn a_boat_that_the_schedule_sends_nothing_asks_its_neighbours_in_the_end() {
    let mut boat = Boat::new();
    let asks = [seconds(10), seconds(200)].map(|span| {
        boat.wait(span);
        boat.world.air.0.iter().any(|it| matches!(it.decode(), Some(crate::floor::Message::Plea(_))))
    });
    assert_eq!(asks, [false, true]);
}

/// A release comes by a schedule, which a cap slows far less than it does a pull.
#[test]
fn under_a_cap_on_a_slow_radio_it_asks_within_the_hour() {
    let mut boat = Boat::new();
    boat.world.radio = Radio { bits_per_second: 100_000, share: 0.5, ..boat.world.radio };
    let asks = [seconds(1800), seconds(1800)].map(|span| {
        boat.wait(span);
        boat.count("plea", "") > 0
    });
    assert_eq!(asks, [false, true]);
}

/// An open bug: see journal/bugs/U1-a-replayed-schedule.md.
#[test]
#[should_panic(expected = "it joined a replay")]
fn with_signed_talk_a_recording_of_shores_beacon_is_not_believed() {
    let mut boat = Boat::new();
    boat.world.is_wary = true;
    let beacon = Beacon { tag: SCHEDULE.tag(), schedule: Some(SCHEDULE), ..Beacon::default() };
    boat.world.now += seconds(3600);
    boat.hear(Payload::new(&Message::Beacon(Box::new(beacon))));
    assert_eq!(boat.count("schedule", "joined"), 0, "it joined a replay");
}

#[test]
fn one_beacon_does_not_move_the_clock() {
    let mut boat = Boat::new();
    boat.wait(seconds(5));
    boat.hear_beacon(seconds(9));
    boat.wait(seconds(10));
    assert!(boat.clock().unwrap() < boat.world.now + seconds(1));
}

#[test]
fn a_stream_waits_its_turn_behind_others_but_not_for_ever_nor_behind_a_liars_own_symbols() {
    let first_plea_s = |symbols_apart| {
        let mut boat = Boat::new();
        let input = Input::Symbol { from: NEIGHBOUR, symbol: SymbolId::plain(TWIN.chunk(0), 0), of: None };
        while boat.count("plea", "") == 0 {
            [input, Input::Changed].into_iter().for_each(|it| boat.tdma.handle(&mut boat.world.cx(), it));
            boat.tdma.poll(&mut boat.world.cx());
            boat.world.now += millis(symbols_apart);
        }
        boat.world.now.0 / 1_000_000
    };
    assert!((1200..1300).contains(&first_plea_s(25)));
    assert!(first_plea_s(200) < 60 && first_plea_s(63) < 120);
}

fn is_batch(said: &(Time, Message)) -> bool {
    matches!(said.1, Message::TimeBatch { .. })
}

#[test]
fn a_probe_that_gets_no_timing_slows_down() {
    let six_batches = |frame_time| {
        let batches: Vec<_> = Boat::holder(RADIO).probe(frame_time).into_iter().filter(is_batch).collect();
        batches[5].0 - batches[0].0
    };
    assert!(six_batches(None) > six_batches(Some(6250)).mul_f64(1.5));
}

#[test]
fn so_under_a_cap_does_one_that_follows_a_neighbours() {
    let slower = |share| {
        let [alone, after] = [false, true].map(|follows| {
            let mut boat = Boat::holder(Radio { share, ..RADIO });
            if follows {
                boat.hear(Payload::new(&Message::TimeBatch { last: 39 }));
            }
            boat.world.now += seconds(10);
            let batches: Vec<_> = boat.probe(Some(6250)).into_iter().filter(is_batch).collect();
            batches[3].0 - batches[0].0
        });
        after.div_duration_f64(alone)
    };
    assert!(slower(0.3) > 1.9 && slower(1.0) < 1.1);
}

#[test]
fn under_a_cap_signed_pings_are_further_apart() {
    let further = |share| {
        let [plain, signed] = [false, true].map(|is_wary| {
            let mut boat = Boat::holder(Radio { share, ..RADIO });
            boat.world.is_wary = is_wary;
            let mut said = boat.probe(Some(6250));
            said.retain(|it| matches!(it.1, Message::Ping { .. }));
            said[10].0 - said[0].0
        });
        signed.div_duration_f64(plain)
    };
    assert!(further(0.2) > 1.8 && further(1.0) == 1.0);
}

/// The symbols that a holder sends in two minutes, when a neighbour pulls a chunk under a cap.
fn symbols_pulled(mut hinder: impl FnMut(&mut World)) -> u32 {
    let mut boat = Boat::holder(Radio { share: 0.2, bits_per_second: 500_000, ..RADIO });
    let ask = Ask { provider: boat.world.id, chunk: SCHEDULE.stream.chunk(0), missing: SYMBOLS, lacking: 0 };
    boat.hear(Payload::new(&pull::Message::Ask(ask)));
    let end = boat.world.now + seconds(120);
    while boat.world.now < end {
        hinder(&mut boat.world);
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.now = boat.tdma.deadline();
    }
    boat.world.air.1.sent
}

#[test]
fn a_pull_goes_on_where_no_spell_is_long_enough_for_a_symbol() {
    let sent = symbols_pulled(|world| world.air.1.clear_at = world.now + seconds(1));
    assert!(sent > 25, "{sent} symbols");
}

#[test]
fn and_only_slows_down_while_a_cap_has_no_room() {
    let (free, hindered) =
        (symbols_pulled(|_| {}), symbols_pulled(|world| world.air.1.room_at = Time::NEVER));
    assert!((free / 10..free / 6).contains(&hindered), "{hindered} symbols for {free}");
}

#[test]
fn endless_pings_get_half_of_the_time() {
    assert_pings_get_half(1.0);
}

#[test]
fn so_they_do_under_a_cap() {
    assert_pings_get_half(0.3);
}

fn assert_pings_get_half(share: f64) {
    let mut boat = Boat::holder(Radio { share, ..RADIO });
    // The ask is for too little to start a probe. One asker would soon be passed over.
    let ask = Ask { provider: boat.world.id, chunk: SCHEDULE.stream.chunk(0), missing: 1, lacking: 0 };
    let refusals_in_an_hour = |boat: &mut Boat| {
        let before = boat.count("not_sent", "no_air_for_a_pull");
        for asker in 10..36_010 {
            boat.hear(Payload::new(&Message::Ping { to: BoatId(9), sent: 0 }));
            boat.world.now += millis(100);
            let (from, payload) = (BoatId(asker), &Payload::new(&pull::Message::Ask(ask)));
            boat.tdma.handle(&mut boat.world.cx(), Input::Message { from, payload });
        }
        boat.count("not_sent", "no_air_for_a_pull") - before
    };
    refusals_in_an_hour(&mut boat);
    let refusals = refusals_in_an_hour(&mut boat);
    assert!((15_000..18_500).contains(&refusals), "{refusals} of 36,000 under {share}");
}

#[test]
fn no_batch_of_a_probe_goes_among_its_pings() {
    let said = Boat::holder(RADIO).probe(Some(6250));
    let pings: Vec<_> = (0..said.len()).filter(|&at| matches!(said[at].1, Message::Ping { .. })).collect();
    assert!(pings.len() > 30 && !said[pings[0]..pings[pings.len() - 1]].iter().any(is_batch));
}

#[test]
fn a_probe_takes_an_earlier_schedules_latency_only_if_symbols_may_have_held_up_its_pings() {
    let latency = |is_busy: bool| {
        let mut world = World::new(1);
        world.hold_a_delta();
        let told = Schedule { latency: 5000, params: Params { delay: 6000, ..SCHEDULE.params }, ..SCHEDULE };
        let (mut prober, to) = (Prober::new(Config::default()), world.id);
        prober.cached.note(world.now, told);
        prober.start(&world.cx(), NEIGHBOUR, SCHEDULE.stream.chunk(0));
        loop {
            if let Some(timing) = prober.poll(&mut world.cx(), None, false, false) {
                return timing.schedule.latency;
            }
            world.now += millis(42);
            is_busy.then(|| prober.hear_symbol());
            for payload in std::mem::take(&mut world.air.0) {
                let Some(&Message::Ping { sent, .. }) = payload.decode() else { continue };
                let pong = Message::Pong { to, sent, heard: sent + 21_000 };
                prober.hear(&mut world.cx(), &Topology::default(), &Arrivals::default(), NEIGHBOUR, &pong);
            }
        }
    };
    assert_eq!([latency(true), latency(false)], [5000, 21_000]);
}

#[test]
fn a_schedule_that_follows_another_has_its_spells_at_the_same_moments_and_no_longer_a_latency() {
    let mut world = World::new(1);
    world.hold_a_delta();
    world.spells = Some(Spells::of_length(millis(12), 0.58, SCHEDULE.params.frame_duration()));
    let earlier = super::testing::joined(&world.cx());
    world.now += seconds(70);
    let (mut prober, to) = (Prober::new(Config::default()), world.id);
    prober.cached.note(world.now, SCHEDULE);
    prober.start(&world.cx(), NEIGHBOUR, SCHEDULE.stream.chunk(0));
    let timing = loop {
        if let Some(timing) = prober.poll(&mut world.cx(), Some(&earlier), false, false) {
            break timing;
        }
        world.now += millis(50);
        for payload in std::mem::take(&mut world.air.0) {
            let Some(&Message::Ping { sent, .. }) = payload.decode() else { continue };
            let pong = Message::Pong { to, sent, heard: sent + 25_000 };
            prober.hear(&mut world.cx(), &Topology::default(), &Arrivals::default(), NEIGHBOUR, &pong);
        }
    };
    let phase = |it: &Timing| u128::from(it.clock.read(world.now)) % world.spells.unwrap().period.as_micros();
    assert_eq!((phase(&timing), timing.schedule.latency), (phase(&earlier), SCHEDULE.latency));
}

/// The latency that a probe finds, if frames take `one_way` once they are on the air. Other talk is queued ahead of the first
/// ping, and pings and answers share the air. The neighbour that asked holds its own answers back for `held`.
fn latency_found(bits_per_second: u64, one_way: Duration, held: Duration) -> Option<Duration> {
    let mut world = World::new(1);
    world.radio.bits_per_second = bits_per_second;
    world.hold_a_delta();
    (2..6).for_each(|boat| world.neighbours.greeted(world.now, BoatId(boat), 0));
    let (mut prober, asker, airtime) = (Prober::new(Config::default()), BoatId(2), world.radio.airtime(40));
    let frame_time = world.radio.airtime(MAX_DATAGRAM).as_micros() as u32;
    prober.cached.note(world.now, Schedule { params: Params { frame_time, ..SCHEDULE.params }, ..SCHEDULE });
    prober.start(&world.cx(), asker, SCHEDULE.stream.chunk(0));
    let (mut air_is_free, mut answers) = (world.now + millis(300), Vec::new());
    while prober.needs_quiet(world.now) {
        if let Some(timing) = prober.poll(&mut world.cx(), None, false, false) {
            return Some(Duration::from_micros(timing.schedule.latency.into()));
        }
        for payload in std::mem::take(&mut world.air.0) {
            let Some(&Message::Ping { to, sent }) = payload.decode() else { continue };
            air_is_free = air_is_free.max(world.now) + 2 * airtime;
            let heard = air_is_free + one_way + if to == asker { held } else { Duration::ZERO };
            answers.push((heard + one_way, to, Message::Pong { to: world.id, sent, heard: heard.0 as u32 }));
        }
        world.now += Duration::from_micros(100);
        for (_, from, pong) in Vec::from_iter(answers.extract_if(.., |it| it.0 <= world.now)) {
            prober.hear(&mut world.cx(), &Topology::default(), &Arrivals::default(), from, &pong);
        }
    }
    None
}

#[test]
fn on_a_slow_radio_a_queue_does_not_pass_for_latency() {
    let found = latency_found(200_000, millis(20), Duration::ZERO).unwrap();
    assert!(found < millis(26), "{found:?}");
}

#[test]
fn a_probe_finds_a_long_latency_but_takes_no_one_neighbours_word_for_it() {
    let found =
        |one_way, held| latency_found(2_000_000, millis(one_way), millis(held)).map(|it| it.as_millis());
    assert_eq!([found(900, 0), found(2000, 0), found(20, 1700)], [Some(900), Some(2000), Some(20)]);
}

#[test]
fn a_boat_that_has_just_started_listens_for_a_schedule_before_it_probes() {
    let probes_after = |up| {
        let mut boat = Boat::new();
        boat.world.hold_a_delta();
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.now += up;
        boat.hear_ask(SCHEDULE.stream);
        boat.world.now += seconds(3);
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.air.1.sent > 0
    };
    assert!(!probes_after(seconds(3)) && probes_after(seconds(10)));
}

#[test]
fn beside_other_traffic_it_listens_for_as_much_longer_as_rounds_take() {
    let pings_after = |up| {
        let mut boat = Boat::new();
        boat.world.hold_a_delta();
        boat.world.spells = Some(Spells::of_length(millis(12), 0.5, SCHEDULE.params.frame_duration()));
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.now += up;
        boat.hear_ask(SCHEDULE.stream);
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.air.0.iter().any(|it| matches!(it.decode(), Some(Message::Ping { .. })))
    };
    assert!(!pings_after(seconds(10)) && pings_after(seconds(20)));
}

#[test]
fn under_a_cap_a_pace_that_is_far_too_slow_must_be_found_twice() {
    let probes_needed = |share, frame_time| {
        let mut boat = Boat::holder(Radio { share, ..RADIO });
        (1..=3).find(|_| {
            boat.world.now += timers::PROBE_RETRY.end;
            boat.probe(Some(frame_time));
            boat.count("schedule", "started") > 0
        })
    };
    let needed = [probes_needed(0.5, 6250), probes_needed(0.5, 11_000), probes_needed(1.0, 11_000)];
    assert_eq!(needed, [1, 2, 1].map(Some));
}

#[test]
fn under_a_cap_a_probe_sends_no_more_batches_once_another_station_is_sending() {
    for (share, has_batches) in [(0.5, false), (1.0, true)] {
        let mut boat = Boat::holder(Radio { share, ..RADIO });
        boat.hear_ask(SCHEDULE.stream);
        boat.tdma.handle(&mut boat.world.cx(), Input::Frame { from: BoatId(7), len: 1472, is_symbol: true });
        let said = boat.probe(Some(6250));
        assert_eq!(said.iter().any(|(_, it)| matches!(it, Message::TimeBatch { .. })), has_batches);
        assert_eq!(boat.count("schedule", "started"), 1);
    }
}

#[test]
fn a_probe_slows_down_while_the_account_has_no_room_but_still_ends() {
    let takes = |room_at| {
        let mut boat = Boat::holder(Radio { share: 0.5, ..RADIO });
        boat.world.air.1.room_at = room_at;
        let began = boat.world.now;
        boat.probe(Some(6250));
        assert_eq!(boat.count("schedule", "started"), 1);
        boat.world.now - began
    };
    let [free, crowded] = [Time(0), Time::NEVER].map(takes);
    assert!((free * 3 / 2..free * 5).contains(&crowded), "{free:?}, {crowded:?}");
}

#[test]
fn a_pull_keeps_to_a_limit_as_it_would_to_that_cap() {
    let symbols_in_a_second = |share, limit| {
        let mut boat = Boat::holder(Radio { share, ..RADIO });
        boat.tdma = pull::new(&crate::Config::default());
        boat.world.air.1.limit = limit;
        boat.hear_ask(SCHEDULE.stream);
        for _ in 0..1000 {
            boat.world.now += millis(1);
            boat.tdma.poll(&mut boat.world.cx());
        }
        boat.world.air.1.sent
    };
    let limited = symbols_in_a_second(1.0, Some(0.5));
    assert_eq!(limited, symbols_in_a_second(0.5, None));
    assert!((1..symbols_in_a_second(1.0, None) / 4).contains(&limited), "{limited}");
}

#[test]
fn on_a_slow_radio_no_pull_is_answered_between_two_batches_of_a_neighbours_probe() {
    let is_refused_after = |span| {
        let mut boat = Boat::holder(Radio { bits_per_second: 500_000, share: 0.2, ..RADIO });
        boat.hear(Payload::new(&Message::TimeBatch { last: 39 }));
        boat.world.now += boat.world.radio.airtime(MAX_DATAGRAM) * span;
        boat.hear_ask(SCHEDULE.stream);
        boat.count("not_sent", "no_air_for_a_pull") > 0
    };
    let batch = u32::from(probe::BATCH);
    assert!(is_refused_after(batch * 3 / 2) && !is_refused_after(batch * 10));
}

#[test]
fn under_a_cap_a_winner_takes_its_turn_though_it_is_answering_a_pull() {
    let mut boat = Boat::holder(Radio { share: 0.3, ..RADIO });
    boat.probe(Some(6250));
    for _ in 0..30_000 {
        boat.world.now += millis(1);
        boat.tdma.poll(&mut boat.world.cx());
        // The neighbour keeps the same schedule, lacks a chunk of it, and goes on asking for another delta.
        for payload in std::mem::take(&mut boat.world.air.0) {
            if let Some(Message::Beacon(own)) = payload.decode() {
                let needs = Needs { chunks: [0].into_iter().collect(), partial: Vec::new() };
                let beacon =
                    Beacon { tag: own.tag, clock: own.clock, needs, is_delegate: true, ..Beacon::default() };
                boat.hear(Payload::new(&Message::Beacon(Box::new(beacon))));
                boat.hear_ask(TWIN);
            }
        }
    }
    assert!(
        boat.count("pull_answer", "") > 0
            && boat.count("win", "") > 0
            && boat.count("win", "") == boat.count("claim", ""),
        "{:?}",
        boat.world.counters
    );
}

#[test]
fn a_capped_boat_passes_on_no_schedule_without_its_cap_and_soon_leaves_one_that_brings_nothing() {
    let mut boat = Boat::new();
    boat.world.radio.share = 0.5;
    boat.wait(seconds(80));
    assert_eq!([boat.count("schedule", "joined"), boat.count("schedule", "left")], [1, 1]);
    let describes = |it: &Payload| matches!(it.decode(), Some(Message::Beacon(it)) if it.schedule.is_some());
    assert!(boat.clock().is_some() && !boat.world.air.0.iter().any(describes));
}

#[test]
fn rests_are_foretold_only_while_some_boat_has_lately_had_something_to_give() {
    let mut boat = Boat::new();
    let spells = Spells::gated(millis(250), 0.8, millis(6)).unwrap();
    let foretells = |boat: &Boat| boat.tdma.spell_ends_at(boat.world.now, spells).is_some();
    boat.wait(seconds(30));
    assert!(foretells(&boat));
    // The neighbour falls silent, and the schedule lasts for some rounds more.
    let end = boat.world.now + seconds(20);
    while boat.world.now < end {
        boat.tdma.poll(&mut boat.world.cx());
        boat.world.now = boat.tdma.deadline().min(end);
    }
    assert!(!foretells(&boat) && boat.count("schedule", "left") == 0);
    boat.hear_beacon(Duration::ZERO);
    assert!(foretells(&boat));
}
