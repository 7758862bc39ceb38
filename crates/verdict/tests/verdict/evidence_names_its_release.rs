//! In a fleet with a past, no release hides behind another, and none is blamed for another.

use driftnet_verdict::*;

use crate::{
    fleet::{WELL, time},
    voyage::{Vessel, Voyage},
};

const CANARIES: &[u16] = &[1, 2, 3];

fn well(_: &Vessel) -> f64 {
    WELL
}

fn latency() -> Metric {
    Metric { name: "latency".to_owned(), better: Better::Lower, drop: 20.0 }
}

/// Version 2 has passed on the canaries, and then on every boat that is not held back.
fn on_version_two(boats: usize, hold_back: usize) -> Voyage {
    let mut voyage = Voyage::new(boats);
    voyage.pin(2, CANARIES);
    voyage.sail(400, well);
    voyage.stage(2, boats, &[], Style::Rollout { hold_back });
    voyage.sail(400, well);
    assert_eq!(voyage.verdict(2), Verdict::Promote);
    voyage.passed.insert(2);
    voyage
}

fn cut_off_the_canaries(voyage: &mut Voyage) {
    voyage.boats[..CANARIES.len()].iter_mut().for_each(|boat| boat.away_since = Some(voyage.now));
}

#[test]
fn newer_stages_hide_no_late_fall_of_the_version_that_the_fleet_runs() {
    for newest in [4, 9] {
        let mut voyage = on_version_two(20, 4);
        for version in 3..=newest {
            voyage.pin(version, &[1]);
            voyage.sail(60, well);
        }
        assert!(voyage.recalls(2, 400, |boat| if boat.version == 2 { 0.3 } else { WELL }), "{newest}");
    }
}

#[test]
fn a_quick_fix_is_not_measured_against_the_sick_release_that_it_replaces() {
    for (sick_for_s, on_three) in [(60, 0.1), (2000, 0.1), (60, WELL)] {
        let mut voyage = Voyage::new(12);
        let score = |boat: &Vessel| [WELL, 0.1, on_three][boat.version as usize - 1];
        voyage.pin(2, CANARIES);
        voyage.sail(sick_for_s, score);
        voyage.pin(3, CANARIES);
        voyage.sail(10, score);
        voyage.roll_back(2);
        voyage.sail(300, score);
        let found = (voyage.is_sick(3), voyage.verdict(3) == Verdict::Promote);
        assert_eq!(found, (on_three < WELL, on_three == WELL), "after {sick_for_s} s");
    }
}

#[test]
fn a_storm_in_the_last_releases_soak_is_not_held_against_the_next() {
    let mut voyage = Voyage::new(12);
    voyage.pin(2, CANARIES);
    voyage.sail(400, |_| 0.7);
    voyage.pin(3, CANARIES);
    assert!(!voyage.recalls(3, 300, |_| 0.7));
    assert_eq!(voyage.verdict(3), Verdict::Promote);
}

#[test]
fn the_silence_of_a_newer_releases_canaries_accuses_that_release_alone() {
    let mut voyage = on_version_two(16, 0);
    voyage.pin(3, CANARIES);
    cut_off_the_canaries(&mut voyage);
    assert!(!voyage.recalls(2, 200, well) && voyage.is_sick(3));
    voyage.roll_back(3);
    assert!(!voyage.recalls(2, 600, well));
}

#[test]
fn so_do_their_crashes_as_they_load_it() {
    let mut voyage = Voyage::new(12);
    voyage.pin(2, CANARIES);
    voyage.sail(400, well);
    voyage.pin(3, CANARIES);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    for _ in 0..8 {
        assert!(!voyage.recalls(2, 30, well));
        for &boat in CANARIES {
            voyage.try_out(boat, 3);
            voyage.crash(boat);
        }
    }
    voyage.roll_back(3);
    assert!(!voyage.recalls(2, 300, well));
}

#[test]
fn crashes_that_began_before_a_newer_stage_stay_with_the_older_version() {
    let mut voyage = Voyage::new(12);
    voyage.stage_all(2);
    voyage.sail(10, well);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    assert!((1..=8).any(|crashes| {
        (1..=12).for_each(|boat| voyage.crash(boat));
        if crashes == 2 {
            voyage.stage_all(3);
        }
        voyage.recalls(2, 30, well)
    }));
}

#[test]
fn a_newer_release_on_other_boats_ends_no_evidence_of_silence() {
    let mut voyage = Voyage::new(16);
    voyage.pin(2, CANARIES);
    cut_off_the_canaries(&mut voyage);
    voyage.sail(90, well);
    voyage.pin(3, &[9]);
    assert!(voyage.recalls(2, 60, well) && !voyage.is_sick(3));
}

#[test]
fn nor_does_one_on_the_same_boats() {
    let mut voyage = Voyage::new(16);
    voyage.has_last_words = true;
    voyage.pin(2, CANARIES);
    CANARIES.iter().for_each(|&boat| voyage.die_loading(boat, 2));
    voyage.sail(90, well);
    voyage.pin(3, CANARIES);
    assert!(voyage.recalls(2, 600, well) && !voyage.is_sick(3), "the silence was forgotten");
}

/// What is left of journal/bugs/6.4. Their reports name the boats that have gone silent, but not since which release.
#[test]
#[should_panic(expected = "the silence was forgotten")]
fn even_among_neighbours_on_0_4_0() {
    let mut voyage = Voyage::new(16);
    voyage.pin(2, CANARIES);
    cut_off_the_canaries(&mut voyage);
    voyage.sail(90, well);
    voyage.pin(3, CANARIES);
    assert!(voyage.recalls(2, 600, well), "the silence was forgotten");
}

#[test]
fn weather_around_a_rollback_does_not_recall_the_fallback() {
    for (soak_s, at_the_rollback) in [(600, 0.85), (300, WELL)] {
        let mut voyage = Voyage::new(8);
        voyage.soak_s = soak_s;
        for version in [2, 3] {
            voyage.stage_all(version);
            voyage.sail(soak_s + 20, well);
        }
        voyage.sail(100, |_| at_the_rollback);
        voyage.roll_back(3);
        voyage.sail(60, |_| at_the_rollback);
        assert!(!voyage.recalls(2, 1200, |_| 0.85), "with a soak of {soak_s} s");
    }
}

#[test]
fn the_last_few_boats_on_a_version_do_not_undo_the_good_soaks_of_the_rest() {
    for (boats, odd, has_passed) in [(12, 1, true), (12, 1, false), (200, 3, true)] {
        let mut voyage = Voyage::new(boats);
        let score = |boat: &Vessel| if boat.id.0 <= odd { 0.8 } else { WELL };
        voyage.stage_all(2);
        assert!(!voyage.recalls(2, 400, score));
        voyage.passed.extend(has_passed.then_some(2));
        voyage.pin(3, &Vec::from_iter(odd + 1..=boats as u16));
        assert!(!voyage.recalls(2, 400, score), "{odd} of {boats}");
    }
}

#[test]
fn boats_that_left_a_version_with_no_good_soak_do_not_speak_for_it() {
    for stayed_s in [10, 400] {
        let mut voyage = Voyage::new(12);
        let score = |boat: &Vessel| if boat.version == 2 { 0.5 } else { WELL };
        voyage.pin(2, CANARIES);
        voyage.sail(stayed_s, score);
        voyage.pin(3, &[1]);
        assert!(voyage.recalls(2, 200, score), "after {stayed_s} s");
    }
}

#[test]
fn a_metric_of_the_last_rollout_is_not_asked_of_the_next() {
    let mut voyage = Voyage::new(12);
    let health =
        |boat: &Vessel| vec![(Metric::SCORE, WELL), (if boat.version < 3 { "latency" } else { "lag" }, 40.0)];
    voyage.metrics.push(latency());
    voyage.stage_all(2);
    voyage.sail_with(400, health);
    voyage.metrics.pop();
    voyage.pin(3, CANARIES);
    voyage.sail_with(300, health);
    assert_eq!(voyage.verdict(3), Verdict::Promote);
}

#[test]
fn held_back_canaries_blame_the_next_release_only_for_its_own_change() {
    for (on_three, passes_through) in [(100.0, false), (100.0, true), (150.0, false), (150.0, true)] {
        let mut voyage = on_version_two(15, 3);
        let health = |boat: &Vessel| {
            vec![(Metric::SCORE, WELL), ("latency", [40.0, 100.0, on_three][boat.version as usize - 1])]
        };
        voyage.sail_with(300, health);
        voyage.stage_all(2);
        voyage.now += 1;
        voyage.metrics.push(latency());
        voyage.pin(3, &voyage.running(1));
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
        voyage.sail_with(10, health);
        for boat in &mut voyage.boats {
            boat.can_switch = true;
            if passes_through && boat.version == 1 {
                boat.logbook.note_load(time(voyage.now), 2);
            }
        }
        voyage.sail_with(300, health);
        let found = (voyage.is_sick(3), voyage.verdict(3) == Verdict::Promote);
        assert_eq!(found, (on_three > 100.0, on_three == 100.0));
    }
}

#[test]
fn canaries_that_hear_of_their_stage_late_are_still_compared_with_the_other_boats() {
    for on_old in [0.7, WELL] {
        let mut voyage = Voyage::new(12);
        cut_off_the_canaries(&mut voyage);
        voyage.sail(100, well);
        voyage.pin(2, CANARIES);
        voyage.sail(200, well);
        voyage.boats.iter_mut().for_each(|boat| boat.away_since = None);
        voyage.sail(60, well);
        let is_recalled = voyage.recalls(2, 400, |boat| if boat.version == 2 { 0.7 } else { on_old });
        assert_eq!(is_recalled, on_old == WELL);
    }
}

#[test]
fn a_release_that_begins_to_give_a_score_is_judged_by_its_other_metrics() {
    for (on_two, passes) in [(40.0, true), (400.0, false)] {
        let mut voyage = Voyage::new(12);
        let health = |boat: &Vessel| match boat.version {
            1 => vec![("latency", 40.0)],
            _ => vec![(Metric::SCORE, WELL), ("latency", on_two)],
        };
        voyage.metrics.push(latency());
        voyage.sail_with(1200, health);
        voyage.pin(2, CANARIES);
        voyage.sail_with(300, health);
        assert_eq!(voyage.verdict(2) == Verdict::Promote, passes, "{:?}", voyage.verdict(2));
    }
}

#[test]
fn a_revert_before_the_first_sample_costs_no_control_its_baseline() {
    let mut voyage = Voyage::new(6);
    voyage.stage_all(2);
    voyage.sail(10, well);
    voyage.stage(3, 3, &[], Style::ByHand);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    voyage.sail(10, well);
    voyage.roll_back(2);
    voyage.sail(0, well);
    for boat in &mut voyage.boats {
        boat.version = 1;
        boat.logbook.note_load(time(voyage.now), 1);
    }
    voyage.sail(130, well);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = true);
    assert!(voyage.recalls(3, 200, |boat| if boat.version == 3 { 0.5 } else { WELL }));
}
