//! Known issues of shore's, each as an expected failure. journal/bugs tells of each under its number.

use crate::shore_alone::*;
use driftnet_release::*;
use driftnet_shore::*;

fn well(_: &mut Report) {}

fn rolling_out(stages: &[f64]) -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    shore.order(Order::Begin(NEW, Plan { stages: stages.into(), gate: false, ..Plan::default() }));
    shore.wait(2);
    shore
}

/// This shore has one disk, so to put that back is to lose both places.
#[test]
#[should_panic(expected = "the audit entry was lost")]
fn an_audit_entry_outlives_both_places() {
    let has_pause = |shore: &ShoreAlone| shore.view().audit.iter().any(|it| it.action == AuditAction::Paused);
    let mut shore = rolling_out(&[4.5, 100.0]);
    let backup = shore.disk.fork();
    assert_eq!(shore.order(Order::Pause(NEW)), Some(Ok(())));
    shore.restart();
    assert!(has_pause(&shore));

    shore.disk.restore(&backup);
    shore.restart();
    shore.hear(1..=BOATS, well);
    assert!(has_pause(&shore), "the audit entry was lost");
}
