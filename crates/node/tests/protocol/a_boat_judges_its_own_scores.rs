//! What a boat says of its health, sample by sample.

use std::time::Duration;

use driftnet_node::Cusum;
use driftnet_release::{Health, Score, Version, Watch};

/// It runs `version`, and scores this so many times.
fn score(boat: &mut Cusum, version: u32, score: impl Into<Option<f64>> + Copy, times: usize) -> Health {
    boat.set_running(Version(version));
    (0..times).for_each(|_| boat.sample(score.into(), Duration::from_secs(10)));
    boat.health()
}

fn stage(boat: &mut Cusum, version: u32) {
    boat.set_trial(Version(version), Watch::default(), None);
}

/// Version 2 is staged after it has scored this so many times on version 1.
fn staged_after(usual: f64, times: usize) -> Cusum {
    let mut boat = Cusum::default();
    score(&mut boat, 1, usual, times);
    stage(&mut boat, 2);
    boat
}

fn accuses(health: Health) -> bool {
    health.fell_at_s.is_some() && health.baseline.is_some()
}

#[test]
fn a_baseline_from_bad_weather_rises_when_that_clears() {
    let mut boat = staged_after(0.70, 30);
    score(&mut boat, 1, 0.95, 3);
    let health = score(&mut boat, 2, 0.75, 2);
    assert!(accuses(health) && health.baseline == Some(Score::new(0.95)));
}

#[test]
fn but_no_storm_lowers_one() {
    for samples in [1, 30] {
        assert!(accuses(score(&mut staged_after(0.95, samples), 1, 0.70, 100)));
    }
}

#[test]
fn a_baseline_of_one_sample_fills() {
    let mut boat = staged_after(0.90, 1);
    score(&mut boat, 1, 0.90, 5);
    assert!(accuses(score(&mut boat, 2, 0.85, 10)));
}

#[test]
fn one_low_score_is_no_fall() {
    assert_eq!(score(&mut staged_after(0.90, 30), 2, 0.0, 1).fell_at_s, None);
}

#[test]
fn a_boat_whose_latest_score_is_good_accuses_nobody() {
    for low in [Some(0.5), None] {
        let mut boat = staged_after(0.90, 30);
        assert!(accuses(score(&mut boat, 2, low, 20)));
        assert!(!accuses(score(&mut boat, 2, 0.90, 1)));
        assert!(accuses(score(&mut boat, 2, low, 1)));
    }
}

#[test]
fn a_fall_after_a_revert_counts_only_once_the_boat_has_been_well_again() {
    let mut boat = staged_after(0.90, 30);
    score(&mut boat, 2, 0.90, 40);
    stage(&mut boat, 3);
    score(&mut boat, 3, 0.30, 5);
    let health = score(&mut boat, 2, 0.60, 100);
    assert!(health.fell_at_s.is_some() && !accuses(health));
    score(&mut boat, 2, 0.90, 15);
    assert!(accuses(score(&mut boat, 2, 0.60, 2)));
}

#[test]
fn a_newer_stage_hides_no_fall_on_the_version_that_runs() {
    let mut boat = staged_after(0.90, 30);
    score(&mut boat, 2, 0.50, 40);
    stage(&mut boat, 3);
    let health = score(&mut boat, 2, 0.50, 10);
    assert!(accuses(health) && health.trial == Some(Version(2)));
}

#[test]
fn a_rise_that_does_not_last_is_given_up_on_any_version() {
    for version in [1, 2] {
        let mut boat = staged_after(0.85, 30);
        score(&mut boat, 1, 0.95, 6);
        assert!(accuses(score(&mut boat, version, 0.85, 55)));
        let health = score(&mut boat, version, 0.85, 15);
        assert_eq!((health.baseline, health.fell_at_s), (Some(Score::new(0.85)), None));
    }
}

#[test]
fn a_soak_that_begins_in_a_storm_does_not_end_in_it_though_the_boat_restarts() {
    let mut before = Cusum::default();
    score(&mut before, 1, 0.95, 360);
    score(&mut before, 1, 0.70, 30);
    stage(&mut before, 2);
    let mut boat = Cusum::default();
    boat.set_trial(Version(2), Watch::default(), before.checkpoint(Version(2)));
    assert!(Watch::default().is_sagging(&score(&mut boat, 2, 0.70, 60)));
    assert!(!Watch::default().is_sagging(&score(&mut boat, 2, 0.95, 6)));
    assert!(accuses(score(&mut boat, 2, 0.85, 3)));
}

#[test]
fn nor_if_it_restarted_in_the_storm_before_the_stage() {
    for (minutes, is_held) in [(2, true), (40, true), (70, false)] {
        let mut before = staged_after(0.95, 30);
        score(&mut before, 2, 0.95, 360);
        let mut boat = Cusum::default();
        boat.set_trial(Version(2), Watch::default(), before.checkpoint(Version(2)));
        score(&mut boat, 2, 0.70, 6 * minutes);
        stage(&mut boat, 3);
        assert_eq!(Watch::default().is_sagging(&score(&mut boat, 3, 0.70, 60)), is_held, "{minutes}");
    }
}

/// Or a canary, whose baseline rose only once, would be the only one to stay fallen when the storm is back.
#[test]
fn a_second_rise_does_not_put_off_the_standing_of_the_first() {
    for version in [2, 1] {
        let mut boat = staged_after(0.70, 30);
        score(&mut boat, 1, 0.85, 20);
        score(&mut boat, version, 0.95, 25);
        assert!(accuses(score(&mut boat, 2, 0.70, 70)), "I8: {version}");
    }
}
