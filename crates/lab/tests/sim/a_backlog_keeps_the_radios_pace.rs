//! Schedules that begin amid the traffic of other releases run at the radio's own pace.

use driftnet_lab::{
    scenario::{Chart, Scenario},
    sim,
};
use driftnet_node::{transfer::tdma, wire::Body};

use crate::{
    common,
    simulated::{event, release},
};

/// One from each beacon that describes a schedule.
fn frame_times(scenario: &Scenario) -> Vec<u32> {
    let mut frame_times = Vec::new();
    let outcome = sim::run_tapped(scenario, sim::Options::default(), |frame| {
        if let Body::Messages(messages) = &frame.body
            && let Some(tdma::Message::Beacon(beacon)) = messages.first().and_then(|message| message.decode())
        {
            frame_times.extend(beacon.schedule.map(|schedule| schedule.params.frame_time));
        }
    });
    assert!(outcome.unwrap().report.passed());
    frame_times
}

#[test]
fn along_a_line_whose_senders_slow_each_other() {
    let line: Vec<_> = (1..=9).map(|hop| [0.8 * f64::from(hop), 0.0]).collect();
    let releases = [2, 3, 4].map(|version| release("after = '5s'", version, "")).concat();
    let scenario = common::scenario(&line, &format!("[radio]\nkind = 'channel'\nsense = 2\n{releases}"));
    let frame_times = frame_times(&scenario);
    let slow = frame_times.iter().filter(|&&time| time > frame_times[0] * 5 / 4).count();
    assert!(slow * 20 < frame_times.len(), "{slow} of {} beacons were in slow schedules", frame_times.len());
}

/// Under a cap nothing is timed after the first probe, so each schedule takes its pace from the last.
#[test]
fn however_many_follow_each_other() {
    let publish = |version| {
        event("after = '4m'", "publish", &format!("version = {version}\nbase = 1\ndelta = '300kB'"))
    };
    let rest =
        format!("[radio]\nkind = 'channel'\nshare = 0.5\n{}", String::from_iter((2..=21).map(publish)));
    let mut scenario = common::scenario(&[[0.9, 0.0], [1.8, 0.0]], &rest);
    scenario.limit.0 *= 5;
    let frame_times = frame_times(&scenario);
    let (first, last) = (frame_times[0], frame_times[frame_times.len() - 1]);
    assert!(last < first + first / 100, "the pace crept from {first} to {last}");
}

/// With each delta weighed by itself, they took 1.6 to 1.9 times as long.
#[test]
fn six_small_deltas_take_little_longer_than_one_of_their_size() {
    let last_s = |deltas: u32| {
        let publish = |version| {
            let keys = format!("version = {version}\nbase = {}\ndelta = '{}MB'", version - 1, 18 / deltas);
            event("after = '2s'", "publish", &keys)
        };
        let text = format!(
            "limit = '20m'\nsettled_for = '1s'\n[fleet]\npositions = ''\nmodel = '46MB'\n[radio]\nkind = 'channel'\n{}{}",
            String::from_iter((2..2 + deltas).map(publish)),
            event("after = '1s'", "stage", &format!("version = {}\npercent = 100", 1 + deltas)),
        );
        let bay =
            Chart::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/bay.csv").as_ref()).unwrap();
        let report = sim::run(&Scenario::parse(&text, bay).unwrap(), sim::Options::default()).unwrap().report;
        report.releases.iter().map(|release| release.last_s.unwrap()).fold(0.0, f64::max)
    };
    let [six, one] = [6, 1].map(last_s);
    assert!(six < 1.4 * one, "{six} s for {one}");
}
