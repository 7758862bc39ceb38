//! Known issues of shore's, each as an expected failure. journal/bugs tells of each under its number.

use std::time::Duration;

use crate::shore_alone::*;
use driftnet_node::Cusum;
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

/// K1. This shore has one disk, so to put that back is to lose both places.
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

/// Every boat scores 0.95 for an hour, and then `at_signing` for so many minutes. On the new version it scores 0.70 in any
/// weather. Returns whether shore recalls that, or at least alerts.
fn notices_a_sick_release(at_signing: f64, minutes: usize) -> bool {
    let score = |boat: &mut Cusum, score, times| {
        (0..times).for_each(|_| boat.sample(Some(score), Duration::from_secs(10)));
    };
    let (mut shore, mut boat) = (rolling_out(&[100.0]), Cusum::default());
    boat.set_running(Version::FACTORY);
    score(&mut boat, 0.95, 360);
    score(&mut boat, at_signing, 6 * minutes);
    boat.set_trial(NEW, Watch::default(), None);
    boat.set_running(NEW);
    for _ in 0..20 {
        score(&mut boat, 0.70, 6);
        shore.hear(1..=BOATS, |report| report.health = boat.health());
        shore.wait(54);
    }
    assert!(shore.is_rolled_back() || shore.percent() == 100.0);
    shore.is_rolled_back() || shore.view().trial.unwrap().finding.unwrap().alert
}

#[test]
fn a_sick_release_that_goes_straight_to_every_boat_is_noticed_in_fair_weather() {
    assert!(notices_a_sick_release(0.95, 5));
}

#[test]
fn a_sick_release_that_goes_straight_to_every_boat_is_noticed_in_a_storm() {
    assert!(notices_a_sick_release(0.70, 5), "the sick release passed");
}

/// What is left of B1. As far back as the boats remember, they have scored what they score now.
#[test]
#[should_panic(expected = "the sick release passed")]
fn it_is_noticed_in_a_storm_that_has_blown_for_hours() {
    assert!(notices_a_sick_release(0.70, 180), "the sick release passed");
}

/// What is left of B8. The island is 4% of the fleet, and so many may be captured.
#[test]
#[should_panic(expected = "the island was left on the sick version")]
fn a_small_island_that_falls_in_a_late_soak_is_recalled_for() {
    let (mut shore, island) = (rolling_out(&[4.5, 25.0, 100.0]), 8);
    (0..3).for_each(|_| shore.hear(island + 1..=BOATS, well));
    assert_eq!((shore.percent(), shore.view().rollout), (100.0, None));
    for _ in 0..10 {
        shore.hear(island + 1..=BOATS, |report| report.health.watched_s = 900);
        shore.hear(1..=island, |report| {
            (report.health.fell_at_s, report.health.score) = (Some(60), Some(Score::new(0.5)));
        });
        shore.wait(108);
    }
    assert!(shore.is_rolled_back(), "the island was left on the sick version");
}
