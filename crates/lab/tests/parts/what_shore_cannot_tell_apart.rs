//! Known issues: a good release and a sick one can give shore the very same reports, so it is wrong about one of them.
//! Each expected failure has a twin that passes on those reports. See journal/bugs/L3-the-same-evidence.md.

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

/// For 20 minutes every boat reports, and those that pass the test say that they fell so long after they switched.
fn is_recalled(mut shore: ShoreAlone, fell_at_s: u32, has_fallen: impl Fn(BoatId) -> bool) -> bool {
    for _ in 0..10 {
        shore.hear(1..=BOATS, |report| {
            if report.state.running == Some(NEW) && has_fallen(report.boat) {
                (report.health.fell_at_s, report.health.score) = (Some(fell_at_s), Some(Score::new(0.5)));
            }
        });
        shore.wait(114);
    }
    shore.is_rolled_back()
}

fn when_five_canaries_of_nine_fall() -> bool {
    let shore = rolling_out(&[4.5, 25.0, 100.0]);
    let five: Vec<_> = shore.cohorts[0].1.iter().copied().take(5).collect();
    is_recalled(shore, 60, |boat| five.contains(&boat))
}

fn when_all_three_canaries_fall_after_the_rollout() -> bool {
    let mut shore = rolling_out(&[1.5, 25.0, 100.0]);
    (0..3).for_each(|_| shore.hear(1..=BOATS, well));
    let canaries = shore.cohorts[0].1.clone();
    assert_eq!((shore.percent(), canaries.len()), (100.0, 3));
    is_recalled(shore, 900, |boat| canaries.contains(&boat))
}

fn when_all_fall_in_the_only_soak() -> bool {
    is_recalled(rolling_out(&[100.0]), 60, |_| true)
}

fn when_the_canaries_fall_and_no_other_boat_answers() -> bool {
    let mut shore = rolling_out(&[4.5, 25.0, 100.0]);
    let canaries: Vec<_> = shore.cohorts[0].1.iter().map(|boat| boat.0).collect();
    shore.reports.clear();
    for _ in 0..5 {
        shore.hear(canaries.clone(), |report| {
            (report.health.fell_at_s, report.health.score) = (Some(60), Some(Score::new(0.5)));
        });
        shore.wait(114);
    }
    shore.is_rolled_back()
}

#[test]
fn a_release_that_sickens_those_boats_is_recalled() {
    assert!(when_the_canaries_fall_and_no_other_boat_answers());
    assert!(when_five_canaries_of_nine_fall());
    assert!(when_all_three_canaries_fall_after_the_rollout());
    assert!(when_all_fall_in_the_only_soak());
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn liars_that_are_well_until_they_are_staged_recall_nothing() {
    assert!(!when_five_canaries_of_nine_fall(), "a good release was recalled");
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn nor_does_a_squall_over_the_only_three_canaries() {
    assert!(!when_all_three_canaries_fall_after_the_rollout(), "a good release was recalled");
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn nor_a_storm_in_the_soak_of_a_release_that_went_straight_to_every_boat() {
    assert!(!when_all_fall_in_the_only_soak(), "a good release was recalled");
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn nor_one_that_comes_while_all_other_boats_are_cut_off() {
    assert!(!when_the_canaries_fall_and_no_other_boat_answers(), "a good release was recalled");
}

/// Two of the canaries, and none that is added, are on it.
fn when_a_small_island_falls() -> bool {
    let shore = rolling_out(&[4.5, 25.0, 100.0]);
    let two: Vec<_> = shore.cohorts[0].1.iter().copied().take(2).collect();
    is_recalled(shore, 60, |boat| two.contains(&boat))
}

fn when_the_canaries_fall_silent() -> bool {
    let mut shore = rolling_out(&[4.5, 25.0, 100.0]);
    for _ in 0..30 {
        let staged = shore.cohorts.last().unwrap().1.clone();
        shore.reports.retain(|boat, _| !staged.contains(boat));
        shore.hear((1..=BOATS).filter(|&boat| !staged.contains(&BoatId(boat))), well);
        shore.wait(114);
    }
    assert!(shore.is_rolled_back() || shore.view().trial.unwrap().finding.unwrap().alert);
    assert!(shore.percent() < 25.0);
    shore.is_rolled_back()
}

#[test]
fn two_liars_or_an_outage_recall_nothing() {
    assert!(!when_a_small_island_falls() && !when_the_canaries_fall_silent());
}

#[test]
#[should_panic(expected = "a sick release was not recalled")]
fn a_release_that_sickens_only_two_boats_is_recalled() {
    assert!(when_a_small_island_falls(), "a sick release was not recalled");
}

#[test]
#[should_panic(expected = "a sick release was not recalled")]
fn so_is_one_that_silences_its_boats() {
    assert!(when_the_canaries_fall_silent(), "a sick release was not recalled");
}

/// Four of nine canaries restart every 12 s, and never score. So many others are low for so long. When is it recalled?
fn recalled_beside_restarts(low: usize, low_for_s: u16) -> Option<u16> {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let canaries: Vec<_> = shore.cohorts[0].1.iter().copied().collect();
    (0..600).step_by(12).find(|&at| {
        let heard = (1..=BOATS).filter(|&boat| at % 120 == 0 || canaries.contains(&BoatId(boat)));
        shore.hear(heard, |report| {
            report.health.watched_s = at.into();
            if canaries[..4].contains(&report.boat) {
                (report.boot, report.health) = (at, Health::default());
                report.state.running = (at == 0).then_some(NEW);
            } else if canaries[4..][..low].contains(&report.boat) && at < low_for_s {
                (report.health.fell_at_s, report.health.score) = (Some(10), Some(Score::new(0.5)));
            }
        });
        shore.wait(6);
        shore.is_rolled_back()
    })
}

/// Time tells these apart.
#[test]
fn three_cold_detectors_recall_nothing_though_four_canaries_keep_restarting() {
    assert_eq!(recalled_beside_restarts(3, 120), None, "Z26");
    assert_eq!(recalled_beside_restarts(2, 600), None);
    assert!(recalled_beside_restarts(3, 600).is_some_and(|at| at < 330));
    assert!(recalled_beside_restarts(5, 600).is_some_and(|at| at < 60));
}

/// The operator has signed a stage of four. Two of them fall, one is well, and the last may restart every 12 s.
fn when_two_of_four_fall(last_restarts: bool) -> bool {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    let (watch, picks) = Default::default();
    shore.order(Order::Stage(Staging { version: NEW, percent: 2.0, watch, picks }));
    let staged: Vec<_> = shore.cohorts[0].1.iter().copied().collect();
    assert_eq!(staged.len(), 4);
    for at in (0..900).step_by(12) {
        let heard = (1..=BOATS).filter(|&boat| at % 120 == 0 || staged.contains(&BoatId(boat)));
        shore.hear(heard, |report| {
            report.health.watched_s = at.into();
            if staged[..2].contains(&report.boat) {
                (report.health.fell_at_s, report.health.score) = (Some(10), Some(Score::new(0.5)));
            } else if report.boat == staged[3] && last_restarts {
                (report.boot, report.health) = (at, Health::default());
                report.state.running = (at == 0).then_some(NEW);
            }
        });
        shore.wait(6);
    }
    shore.is_rolled_back()
}

#[test]
fn two_boats_of_four_recall_a_release_only_if_another_cannot_speak_for_it() {
    assert!(when_two_of_four_fall(true) && !when_two_of_four_fall(false));
}

#[test]
#[should_panic(expected = "a good release was recalled")]
fn two_liars_in_a_stage_of_four_recall_nothing_though_a_third_boat_keeps_restarting() {
    assert!(!when_two_of_four_fall(true), "a good release was recalled");
}
