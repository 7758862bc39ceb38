//! The model of other traffic, mostly on a bare radio whose frames the test sends itself.

use driftnet_base::{Rests, Time, millis};
use driftnet_lab::{
    radio::{InterfaceCounters, MAX_DATAGRAM, OtherTrafficFigures, Radio},
    scenario::{Point, SHORE, Scenario, Station},
    sim,
    units::{MILLISECOND, MINUTE, Micros, SECOND},
};

use crate::{common, simulated};

const KINDS: [&str; 3] = ["kind = 'channel'", "propagation = 'physical'", "kind = 'links'"];
/// Shore cannot hear the second boat, whose only neighbour is the first.
const LINE: [Point; 2] = [[0.9, 0.0], [1.8, 0.0]];
/// The warm-up of [`common::scenario`].
const ZERO: Micros = 20 * SECOND;

struct Air {
    scenario: Scenario,
    radio: Radio<()>,
    now: Micros,
}

impl Air {
    fn new(boats: &[Point], radio: &str, traffic: &str) -> Self {
        Self::of(common::scenario(boats, &format!("[radio]\n{radio}\nother_traffic = {{ {traffic} }}")))
    }

    fn of(scenario: Scenario) -> Self {
        Self { radio: Radio::new(&scenario), scenario, now: 0 }
    }

    fn idle(&mut self, time: Micros) -> &mut Self {
        self.now += time;
        self.radio.run(self.now, |_| panic!("other traffic was handed to a station"));
        self
    }

    /// Shore broadcasts a full frame at these moments of each period. Returns the share that the first boat hears.
    fn deliver(&mut self, time: Micros, period: Micros, moments: &[Micros]) -> f64 {
        let (mut sent, mut heard) = (0, 0);
        self.radio.medium().set_counting(true);
        for start in (self.now..self.now + time).step_by(period as usize) {
            for moment in moments {
                self.radio.run(start + moment, |arrival| heard += u32::from(arrival.intact.contains(&1)));
                self.radio.send(SHORE, None, MAX_DATAGRAM, ());
                sent += 1;
            }
        }
        self.radio.medium().set_counting(false);
        self.now += time + SECOND;
        self.radio.run(self.now, |_| {});
        f64::from(heard) / f64::from(sent.max(1))
    }

    fn counters(&mut self, station: Station) -> InterfaceCounters {
        self.radio.medium().interface_counters(station)
    }

    fn figures(&mut self) -> OtherTrafficFigures {
        self.radio.medium().other_traffic().unwrap().figures(&self.scenario)
    }
}

#[track_caller]
fn assert_near(figure: f64, expected: f64, part: f64) {
    assert!((figure / expected - 1.0).abs() < part, "{figure}, and not {expected}");
}

/// A crowd beside shore, and a thin line beyond it.
fn crowd_and_line() -> Vec<Point> {
    let crowd = (0..12).map(|boat| [0.3 + 0.02 * f64::from(boat), 0.1]);
    crowd.chain((2..10).map(|boat| [0.6 * f64::from(boat), 0.0])).collect()
}

#[test]
fn it_takes_its_share_with_retries_and_acknowledgements_counted() {
    for kind in KINDS {
        for pattern in ["local", "even", "relayed"] {
            let mut air = Air::new(&crowd_and_line(), kind, &format!("share = 0.1, pattern = '{pattern}'"));
            let OtherTrafficFigures { busiest_share, mean_share, .. } = air.idle(10 * MINUTE).figures();
            assert_near(if pattern == "even" { mean_share } else { busiest_share }, 0.1, 0.06);
        }
    }
}

#[test]
fn local_rates_are_the_same_and_even_rates_level_the_places() {
    let play = |pattern| {
        let mut air = Air::new(&crowd_and_line(), "", &format!("share = 0.1, pattern = '{pattern}'"));
        let figures = air.idle(20 * MINUTE).figures();
        let (in_crowd, in_line) = (air.counters(1).frames_sent, air.counters(18).frames_sent);
        (in_line as f64 / in_crowd as f64, figures.busiest_share / figures.mean_share)
    };
    let (local, even) = (play("local"), play("even"));
    assert_near(local.0, 1.0, 0.1);
    assert!(even.0 > 2.0 && even.1 < local.1 - 0.1, "{local:?} {even:?}");
}

#[test]
fn acknowledgements_take_air_and_a_lost_one_costs_another_try() {
    for kind in KINDS {
        let messages = |loss: f64| {
            let mut air = Air::new(&[[0.5, 0.0]], &format!("{kind}\nloss = {loss:?}"), "share = 0.1");
            air.idle(10 * MINUTE).counters(1).frames_sent as f64
        };
        // A frame takes 1,012 us and its acknowledgement 156. A try succeeds if both arrive.
        assert_near(messages(0.0), 60e6 / 1168.0, 0.03);
        let each_try = if kind.contains("links") { 1168.0 } else { 1012.0 + 0.8 * 156.0 };
        assert_near(messages(0.2), 60e6 / each_try * 0.64, 0.03);
    }
}

#[test]
fn a_message_is_lost_only_if_every_try_is_and_arrives_only_once() {
    for kind in KINDS {
        for (tries, lost) in [(1, 0.5), (3, 0.125)] {
            let mut air = Air::new(
                &[[0.5, 0.0]],
                &format!("{kind}\nloss = 0.5"),
                &format!("share = 0.1, tries = {tries}"),
            );
            assert_near(air.idle(20 * MINUTE).figures().lost, lost, 0.06);
            let (boat, shore) = (air.counters(1), air.counters(SHORE));
            assert_near(shore.frames_received as f64 / boat.frames_sent as f64, 1.0 - lost, 0.03);
            assert_eq!(
                (boat.bytes_sent, shore.bytes_received),
                (228 * boat.frames_sent, 228 * shore.frames_received)
            );
            assert_eq!((boat.frames_received, shore.frames_sent), (0, 0));
        }
    }
}

#[test]
fn each_retry_doubles_the_backoff() {
    let mut air = Air::new(&[[0.5, 0.0]], "loss = 1.0", "share = 0.001");
    // The last try follows six others, and backoffs of up to 16, 32, ... 1,024 slots: at most 48 ms, and 9 ms undoubled.
    let waited = air.idle(10 * 60 * MINUTE).figures().delay_s;
    assert!((0.038..0.048).contains(&waited), "{waited}");
}

#[test]
fn relayed_messages_go_both_ways_through_each_hosts_interface() {
    for kind in KINDS {
        let mut air = Air::new(&LINE, &format!("{kind}\nloss = 0.0"), "share = 0.05, pattern = 'relayed'");
        let figures = air.idle(20 * MINUTE).figures();
        let [shore, near, far] = [SHORE, 1, 2].map(|station| air.counters(station));
        for (frames, times) in [
            (far.frames_received, 1.0),
            (shore.frames_sent, 2.0),
            (shore.frames_received, 2.0),
            (near.frames_sent, 3.0),
        ] {
            assert_near(frames as f64 / far.frames_sent as f64, times, 0.08);
        }
        assert!(figures.lost < 0.002 && (0.05..0.08).contains(&figures.journey_s), "{figures:?}");
    }
}

#[test]
fn it_waits_in_the_stations_own_queue() {
    for kind in KINDS {
        let mut air =
            Air::new(&[[0.5, 0.0]], &format!("{kind}\nloss = 0.0"), "share = 0.02, pattern = 'relayed'");
        air.idle(ZERO).deliver(2 * MINUTE, 3 * MILLISECOND, &[0]);
        // Shore's queue of 64 frames takes 0.4 s to send, and turns some messages away.
        let figures = air.figures();
        assert!(
            (0.35..0.45).contains(&figures.delay_s) && figures.lost > 0.1 && figures.lost_alone == 0.0,
            "{figures:?}"
        );
    }
}

#[test]
fn the_report_finds_the_worst_minute_and_the_boat_behind_a_hidden_sender() {
    let play = |time| {
        let mut air = Air::new(&LINE, "", "share = 0.05");
        air.idle(5 * MINUTE).deliver(time, 6300, &[0]);
        air.idle(5 * MINUTE).figures()
    };
    // Shore drowns nearly all that the second boat sends, which is half of the fleet's messages.
    let (long, short) = (play(3 * MINUTE), play(15 * SECOND));
    assert_eq!(long.worst_boat.as_deref(), Some("boat2"));
    assert!(long.worst_loss > Some(0.95) && long.lost_alone < 0.002, "{long:?}");
    assert_near(long.loss, 0.5, 0.2);
    assert_near(short.loss, 0.125, 0.35);
    assert_eq!(play(SECOND).worst_loss, None);
}

/// Each of these loses many messages with nothing else on the air, and none of that may be laid to the delivery.
#[test]
fn fades_drift_cuts_and_moves_are_the_same_without_the_delivery() {
    let radio = "loss_burst = '5s'\nloss_spread = 0.1\nother_traffic = { share = 0.02, pattern = 'relayed' }";
    let mut air = Air::of(common::scenario(&crowd_and_line(), &format!("drift = 30.0\n[radio]\n{radio}")));
    air.idle(MINUTE).radio.medium().set_loss(&[1, 2, 3], 0.6);
    air.deliver(20 * MINUTE, 2 * SECOND, &[0]);
    air.radio.medium().cut(&[4, 5, 19, 20]);
    air.idle(MINUTE).radio.medium().sail(&[6, 7], [2.0, 0.0], MINUTE);
    air.deliver(20 * MINUTE, 2 * SECOND, &[0]);
    let figures = air.figures();
    assert!(
        figures.lost_alone > 0.2 && figures.loss < 0.03 && figures.worst_loss.unwrap() < 0.02,
        "{figures:?}"
    );
}

#[test]
fn fades_beside_it_keep_their_share_and_their_length() {
    let mut air = Air::new(&[[0.5, 0.0]], "loss_burst = '200ms'", "share = 0.0001");
    let mut heard = vec![false; 200_000];
    for (frame, heard) in heard.iter_mut().enumerate() {
        air.radio.send(SHORE, None, 10, ());
        air.radio.run((frame as Micros + 1) * 10 * MILLISECOND, |_| *heard = true);
    }
    let fades = Vec::from_iter(heard.split(|&heard| heard).map(<[_]>::len).filter(|&frames| frames > 0));
    let lost = fades.iter().sum::<usize>() as f64;
    assert_near(lost / 200_000.0, 0.2, 0.1);
    assert_near(lost / fades.len() as f64, 20.0, 0.12);
}

#[test]
fn it_is_not_charged_to_driftnets_cap_or_copies() {
    for kind in KINDS {
        let mut air = Air::new(&LINE, &format!("{kind}\nshare = 0.5"), "share = 0.3");
        air.radio.medium().set_counting(true);
        let used = air.idle(MINUTE).radio.medium().air_use(1000);
        assert_eq!((used.busiest_share, used.busiest_link), (Some(0.0), 0.0));
    }
}

#[test]
fn a_run_is_held_to_its_expectations_on_any_number_of_threads() {
    for radio in simulated::RADIOS {
        let unmet = |loss, delay, threads: usize| {
            let expect = format!(
                "running = 2\nother_traffic_loss_at_most = {loss}\nother_traffic_worst_loss_at_most = {loss}\n\
                 other_traffic_delay_at_most = '{delay}'"
            );
            let radio = format!("{radio}\nother_traffic = {{ share = 0.05, tries = 1 }}");
            let scenario = simulated::scenario(&radio, &[simulated::release("at = '0s'", 2, "")], &expect);
            sim::run(&scenario, sim::Options { threads: threads.try_into().ok(), progress: false })
                .unwrap()
                .report
        };
        let (loose, strict) = (unmet("1.0", "1m", 1), unmet("0.0", "5ms", 3));
        assert!(loose.passed() && loose.other_traffic == strict.other_traffic, "{loose:#?}");
        let keys = Vec::from_iter(strict.unmet.iter().filter_map(|unmet| unmet.split(':').next()));
        assert!(keys.contains(&"other_traffic_delay_at_most"), "{strict:#?}");
        // On links nothing collides, so only chance adds to the loss.
        assert!(radio.contains("links") || keys.len() == 3, "{strict:#?}");
    }
}

/// The figures are from `bench/unicast.py`, with every overlap spoiling both frames. In the line, the first boat sends to
/// shore, and shore broadcasts so many frames in each period.
#[test]
fn other_traffic_agrees_with_ns3() {
    const STAR: [Point; 4] = [[0.9, 0.0], [-0.9, 0.0], [0.0, 0.9], [0.0, -0.9]];
    const TIMING: &str = "preamble = '386us'\nwindow = 32\nlatency = '0s'\njitter = '0s'";
    for (boats, share, frames, period, [rate, lost, journey_ms, heard]) in [
        (&[[0.1, 0.0]; 10][..], 0.3, 0, SECOND, [11.51, 0.0, 16.8, 0.0]),
        (&STAR, 0.1, 0, SECOND, [8.57, 0.0049, 36.4, 0.0]),
        (&STAR, 0.4, 0, SECOND, [25.85, 0.0629, 87.1, 0.0]),
        (&LINE, 0.05, 1, 13_600, [9.62, 0.016, 41.1, 0.7]),
        (&LINE, 0.05, 1, 8_500, [9.62, 0.281, 96.2, 0.585]),
        (&LINE, 0.05, 1, 7_000, [9.62, 0.5015, 604.9, 0.528]),
        (&LINE, 0.05, 4, 40_000, [9.62, 0.0932, 67.6, 0.637]),
        (&LINE, 0.05, 20, 200_000, [9.62, 0.2279, 97.3, 0.584]),
    ] {
        let mut air = Air::new(boats, TIMING, &format!("share = {share}"));
        let moments = Vec::from_iter((0..frames).map(|frame| frame * 6800));
        let ours_heard = air.idle(ZERO).deliver(10 * MINUTE, period, &moments);
        let ours = air.figures();
        println!("lost {:.4}, 99% within {:.4} s, heard {ours_heard:.3}", ours.lost, ours.journey_s);
        assert_near(ours.messages as f64 / 600.0 / boats.len() as f64, rate, 0.04);
        assert!(
            (ours.lost - lost).abs() < 0.003 + 0.25 * lost && (ours_heard - heard).abs() < 0.02,
            "{ours:?}"
        );
        // Where shore leaves next to no room, its queue decides the slowest journeys, and they vary widely.
        assert_near(ours.journey_s * 1e3, journey_ms, if period == 7_000 { 0.5 } else { 0.3 });
    }
}

/// Shore sends through the first 120 ms of every 200, and every station says that it rests in the last 70.
fn beside_rests(boats: &[Point], traffic: &str) -> OtherTrafficFigures {
    let mut air = Air::new(boats, "loss = 0.0", traffic);
    air.idle(ZERO);
    let rests = Rests { first: Time(130_000), length: millis(70), period: millis(200), until: Time::NEVER };
    (0..=boats.len()).for_each(|station| air.radio.medium().publish_rests(station, Some(rests)));
    air.deliver(3 * MINUTE, 200 * MILLISECOND, &Vec::from_iter((0..20).map(|frame| frame * 6 * MILLISECOND)));
    air.figures()
}

#[test]
fn a_gate_keeps_messages_from_a_hidden_sender_and_holds_none_for_a_period() {
    let [open, gated] = ["none", "every-hop"]
        .map(|gate| beside_rests(&LINE, &format!("share = 0.02, pattern = 'relayed', gate = '{gate}'")));
    assert!(open.lost > 0.1 && gated.lost < 0.01, "{open:?} {gated:?}");
    assert!((0.13..0.2).contains(&gated.delay_s), "{gated:?}");
}

#[test]
fn relayed_messages_cross_several_hops_in_a_rest_and_only_every_hop_holds_them_again() {
    let line = Vec::from_iter((1..=9).map(|boat| [0.9 * f64::from(boat), 0.0]));
    let [every_hop, source] = ["every-hop", "source"]
        .map(|gate| beside_rests(&line, &format!("share = 0.02, pattern = 'relayed', gate = '{gate}'")));
    assert!(
        source.journey_s + 0.2 < every_hop.journey_s && every_hop.journey_s < 1.0,
        "{every_hop:?} {source:?}"
    );
    assert!(every_hop.lost + 0.05 < source.lost, "{every_hop:?} {source:?}");
}
