//! The beat spreads by a hop a round. A boat that joins it unaware of a change that is due carries the old tempo on.

use std::collections::BTreeMap;

use driftnet_lab::sim;
use driftnet_node::{
    Frame,
    wire::{Ballot, Body, Message},
};

use crate::common;

/// The loss rises while the beat is still on its way out, so the conductor must lengthen the rounds.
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

fn ballot(frame: &Frame) -> Option<&Ballot> {
    let Body::Messages(messages) = &frame.body else { return None };
    let Message::Ballot(ballot) = messages.first()? else { return None };
    Some(ballot)
}

#[test]
fn all_along_a_line_of_nine_hops() {
    let line: Vec<_> = (1..=9).map(|hop| [0.8 * f64::from(hop), 0.0]).collect();
    let mut described = Vec::new();
    let outcome = sim::run_tapped(&common::scenario(&line, STORM), sim::Options::default(), |frame| {
        described
            .extend(ballot(frame).and_then(|ballot| Some((frame.sender, ballot.sent_at(), ballot.beat?))));
    });
    assert!(outcome.unwrap().report.passed());
    let conductor = described[0].2.conductor;
    described.retain(|(.., beat)| beat.conductor == conductor);

    // By the time of each change, the rounds of notice that it was first announced with.
    let mut notices = BTreeMap::new();
    for (boat, at, beat) in described {
        let known = beat.next.unwrap_or(beat.tempo).from;
        assert!(
            !notices.keys().any(|&due| known < due && due <= at),
            "{boat:?} missed a change: {beat:?} at {at}"
        );
        if let Some(next) = beat.next {
            let round = u64::from(beat.tempo.frames) * u64::from(beat.tempo.frame_time);
            notices.entry(next.from).or_insert(next.from.saturating_sub(at) / round);
        }
    }
    assert!(!notices.is_empty() && notices.values().all(|&rounds| rounds >= 3), "{notices:?}");
}
