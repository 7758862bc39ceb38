//! Positions, processor time and what captured boats pay. The physical channel is in `radio_follows_the_contract`.

use driftnet_lab::{
    gnss::Gnss,
    scenario::Scenario,
    sim::{self, Options},
};
use driftnet_node::wire::{Body, Message};

use crate::{
    common,
    simulated::{Run, event, release},
};

const PAIR: [[f64; 2]; 2] = [[0.5, 0.0], [0.0, 0.5]];

#[test]
fn fixes_are_5_m_out_and_a_range_is_from_2_to_10_km() {
    let (mut ranges, mut squares) = (Vec::new(), 0.0);
    for seed in 0..2000 {
        let scenario = Scenario { seed, ..common::scenario(&PAIR, "") };
        let [mut one, mut other] = [1, 2].map(|boat| Gnss::new(&scenario, boat).unwrap());
        let here = one.fix([6.0, 1.0]).unwrap();
        squares += here.square_distance_to(&other.fix([6.0, 1.0]).unwrap());
        let five_ranges = here.distance_to(&other.fix([3.0, -3.0]).unwrap());
        assert!((five_ranges - 5.0 * one.range_metres).abs() < 30.0, "seed {seed}");
        ranges.push(one.range_metres);
    }
    // Two errors add up.
    assert!(((squares / 2000.0 / 2.0).sqrt() - 5.0).abs() < 0.25, "{squares}");
    ranges.sort_by(f64::total_cmp);
    assert!((2000.0..2100.0).contains(&ranges[0]) && (9900.0..=10_000.0).contains(&ranges[1999]));
    assert!(Gnss::new(&common::scenario(&PAIR, "gnss = false"), 1).is_none());
}

#[test]
fn decoding_and_encoding_take_their_time_for_each_megabyte() {
    let last_s = |fleet: &str| {
        let rest = format!("{fleet}\n[radio]\nkind = 'links'\n{}", release("at = '0s'", 2, ""));
        let report = sim::run(&common::scenario(&PAIR[..1], &rest), Options::default()).unwrap().report;
        assert!(report.passed(), "{report:#?}");
        report.releases[0].last_s.unwrap()
    };
    let (quick, decoding, encoding) = (last_s(""), last_s("decode = '20s'"), last_s("encode = '10s'"));
    // The delta is 2 MB, and each chunk is decoded once and encoded at least once.
    assert!(
        quick < 20.0 && (40.0..40.0 + quick).contains(&decoding) && encoding > 20.0,
        "{quick} {decoding} {encoding}"
    );
}

#[test]
fn a_boat_that_is_charged_its_airtime_uses_its_whole_tenth() {
    let share = |seed, charge: &str| {
        let hostile = event("at = '0s'", "hostile", &format!("boats = 'boat1'\ntactic = 'greedy'\n{charge}"));
        let events = [release("at = '0s'", 2, ""), hostile, event("at = '10m'", "heal", "")];
        let scenario = Scenario { seed, ..common::scenario(&PAIR, &events.concat()) };
        let mut airtime = 0;
        let outcome = sim::run_tapped(&scenario, Options::default(), |frame| {
            airtime += u64::from(frame.sender.0 == 1) * scenario.radio.airtime(true_size(&frame.body));
        });
        airtime as f64 / 1e6 / outcome.unwrap().report.seconds
    };
    for seed in 1..=3 {
        let (by_frame, by_airtime) = (share(seed, ""), share(seed, "charge = 'airtime'"));
        assert!(by_frame < 0.02 && (0.097..0.101).contains(&by_airtime), "{by_frame} {by_airtime}");
    }
}

/// `datagram_size` allows two bytes for each message's length, and a short message takes one.
fn true_size(body: &Body) -> usize {
    let Body::Messages(messages) = body else { return body.datagram_size() };
    let size = |messages: &[Message]| Body::Messages(messages.to_vec()).datagram_size();
    body.datagram_size() - messages.chunks(1).filter(|&one| size(one) - size(&[]) < 2 + 128).count()
}

#[test]
fn a_release_crosses_a_physical_channel() {
    Run::passing("propagation = 'physical'\nshadowing = 3.0", &[release("at = '0s'", 2, "")], "running = 2");
}
