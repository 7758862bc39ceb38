//! The schedule spreads by a hop a round. A boat that joins it unaware of a change that is due carries the old parameters on.

use std::collections::BTreeMap;

use driftnet_lab::sim;
use driftnet_node::{
    Frame,
    transfer::tdma::{self, Beacon},
    wire::Body,
};

use crate::common;

/// The loss rises while the schedule is still on its way out, so the coordinator must lengthen the rounds.
const STORM: &str = "
    [radio]
    kind = 'channel'
    [[event]]
    at = '0s'
    do = 'publish'
    version = 2
    delta = '3MB'
    [[event]]
    at = '8s'
    do = 'radio'
    loss = 0.35
";

fn beacon(frame: &Frame) -> Option<&Beacon> {
    let Body::Messages(messages) = &frame.body else { return None };
    let tdma::Message::Beacon(beacon) = messages.first()?.decode()? else { return None };
    Some(beacon)
}

#[test]
fn all_along_a_line_of_nine_hops() {
    let line: Vec<_> = (1..=9).map(|hop| [0.8 * f64::from(hop), 0.0]).collect();
    let mut described = Vec::new();
    let outcome = sim::run_tapped(&common::scenario(&line, STORM), sim::Options::default(), |frame| {
        described.extend(
            beacon(frame).and_then(|beacon| Some((frame.sender, beacon.sent_at(), beacon.schedule?))),
        );
    });
    assert!(outcome.unwrap().report.passed());
    let coordinator = described[0].2.coordinator;
    described.retain(|(.., schedule)| schedule.coordinator == coordinator);

    // By the time of each change, the rounds of notice that it was first announced with.
    let mut notices = BTreeMap::new();
    for (boat, at, schedule) in described {
        let known = schedule.next.unwrap_or(schedule.params).from;
        assert!(
            !notices.keys().any(|&due| known < due && due <= at),
            "{boat:?} missed a change: {schedule:?} at {at}"
        );
        if let Some(next) = schedule.next {
            let round = u64::from(schedule.params.frames) * u64::from(schedule.params.frame_time);
            notices.entry(next.from).or_insert(next.from.saturating_sub(at) / round);
        }
    }
    assert!(!notices.is_empty() && notices.values().all(|&rounds| rounds >= 3), "{notices:?}");
}
