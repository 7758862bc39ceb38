//! A comparison is fair only if no sample was chosen by its value, and both sides measured in the same minutes.

use driftnet_verdict::*;

use crate::fleet::{Fleet, WELL, sick, time};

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
