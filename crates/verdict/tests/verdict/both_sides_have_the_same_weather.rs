//! A comparison is fair only if no sample was chosen by its value, and both sides measured in the same minutes.

use driftnet_base::BoatId;
use driftnet_verdict::*;

use crate::{
    fleet::{Fleet, WELL, sick, time},
    voyage::Voyage,
};

/// The report of a boat that reverts, and then has these scores.
fn after_a_revert(scores: &[f64]) -> Measurements {
    let mut fleet = Fleet::new(1);
    fleet.stage(1, &[], Style::ByHand);
    fleet.sail(400, |_| WELL);
    for version in [3, 2] {
        fleet.boats[0].logbook.note_load(time(fleet.now), version);
    }
    scores.iter().for_each(|&score| fleet.sail(10, |_| score));
    fleet.boats[0].logbook.measurements(time(fleet.now))
}

#[test]
fn a_boat_that_drops_its_low_samples_after_a_revert_drops_the_better_ones_too() {
    let then_well = |first: [f64; 8]| after_a_revert(&[&first[..], &[WELL; 6]].concat());
    assert_eq!(then_well([0.8, WELL, 0.8, WELL, 0.8, 0.8, WELL, 0.8]), then_well([0.8; 8]));
}

#[test]
fn the_first_sample_after_a_recovery_counts_whatever_it_is() {
    let latest = after_a_revert(&[WELL, WELL, 0.8, 0.8]).latest(Metric::SCORE);
    assert!(latest.is_some_and(|it| it < 0.81), "{latest:?}");
}

/// A quarter of 200 boats have run the release well for ten minutes.
fn soaked() -> Fleet {
    let mut fleet = Fleet::new(200);
    fleet.stage(50, &[], Style::ByHand);
    fleet.sail(600, |_| WELL);
    fleet
}

/// Version 0.3.0 reports a sample that it drops after a revert as a load of the version that it runs.
#[test]
fn shore_takes_no_earlier_samples_from_a_boat_that_has_dropped_one() {
    for has_dropped_one in [false, true] {
        let mut fleet = soaked();
        fleet.sail(60, sick(0.8));
        for boat in fleet.boats.iter_mut().filter(|boat| has_dropped_one && boat.runs == Runs::Older) {
            boat.logbook.note_load(time(fleet.now), 1);
        }
        fleet.sail(10, sick(0.8));
        assert_eq!(fleet.recall().is_none(), has_dropped_one);
    }
}

fn while_the_controls_check() -> Fleet {
    let mut fleet = soaked();
    fleet.boats.iter_mut().for_each(|boat| boat.health_is_busy = boat.runs == Runs::Older);
    fleet
}

#[test]
fn a_storm_that_comes_while_the_controls_run_their_checks_recalls_nothing() {
    let mut fleet = while_the_controls_check();
    for _ in 0..15 {
        fleet.sail(10, |_| 0.5);
        assert_eq!(fleet.recall(), None);
    }
}

#[test]
fn nor_do_failures_of_health_that_the_controls_had_no_chance_to_share() {
    let mut fleet = while_the_controls_check();
    for _ in 0..2 {
        fleet.sail(50, |_| WELL);
        for boat in fleet.boats.iter_mut().filter(|boat| !boat.health_is_busy) {
            boat.logbook.note_failed_sample(time(fleet.now));
        }
    }
    fleet.sail(20, |_| WELL);
    assert_eq!(fleet.recall(), None);
}

#[test]
fn a_storm_over_three_canaries_and_the_few_boats_around_them_recalls_nothing() {
    for (reach, is_recalled) in [(0, true), (2, false)] {
        let mut fleet = Fleet::new(100);
        let canaries = [10, 50, 90];
        fleet.stage(3, &canaries.map(BoatId), Style::ByHand);
        fleet.line_up(|id| id.0);
        fleet.sail(
            200,
            |boat| if canaries.iter().any(|it| it.abs_diff(boat.id.0) <= reach) { 0.5 } else { WELL },
        );
        assert_eq!(fleet.recall().is_some(), is_recalled);
    }
}

/// Twelve boats go back from version 3, on which they had this score, and a squall comes. Ten seconds later a third of them are
/// staged for version 4. Returns how long each then waits for its baseline.
fn waits_for_a_baseline(on_third: f64) -> Vec<u32> {
    let mut voyage = Voyage::new(12);
    for (version, score) in [(2, WELL), (3, on_third)] {
        voyage.stage_all(version);
        voyage.sail(400, |_| score);
    }
    voyage.roll_back(3);
    voyage.sail(10, |_| 0.85);
    voyage.stage(4, 4, &[], Style::ByHand);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    let mut waits = vec![0; 12];
    for _ in 0..40 {
        voyage.sail(10, |_| 0.85);
        for (boat, wait) in voyage.boats.iter().zip(&mut waits) {
            *wait += 10 * u32::from(boat.logbook.needs_baseline(time(voyage.now)));
        }
    }
    waits
}

#[test]
fn canaries_recover_from_a_revert_no_sooner_than_their_controls() {
    let waits = waits_for_a_baseline(0.5);
    assert!(waits.iter().all(|&it| it == waits[0]), "{waits:?}");
}

#[test]
fn and_neither_has_anything_to_recover_from_if_the_version_had_scored_well() {
    let waits = waits_for_a_baseline(WELL);
    assert!(waits.iter().all(|&it| it <= 30), "{waits:?}");
}
