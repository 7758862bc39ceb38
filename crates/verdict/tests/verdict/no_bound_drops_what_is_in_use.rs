//! A report has room for four metrics and six baselines, and a boat keeps 256 names. None of that hides a fall.

use driftnet_base::BoatId;
use driftnet_verdict::*;

use crate::{
    fleet::{WELL, time},
    voyage::{Vessel, Voyage},
};

const CANARIES: &[u16] = &[1, 2, 3];
/// Its tag is that of `score`.
const TWIN_OF_THE_SCORE: &str = "class_939_tp";

fn lower(name: &str) -> Metric {
    Metric { name: name.to_owned(), better: Better::Lower, drop: 20.0 }
}

#[test]
fn a_metric_with_the_tag_of_the_score_is_no_part_of_it() {
    for (score, twin, is_sick) in [(0.6, 4.0, true), (WELL, 2.0, false)] {
        let mut voyage = Voyage::new(12);
        let health = |boat: &Vessel| match boat.version {
            1 => vec![(TWIN_OF_THE_SCORE, 3.0), (Metric::SCORE, WELL)],
            _ => vec![(TWIN_OF_THE_SCORE, twin), (Metric::SCORE, score)],
        };
        voyage.sail_with(400, health);
        voyage.pin(2, CANARIES);
        voyage.sail_with(300, health);
        assert_eq!((voyage.is_sick(2), voyage.verdict(2) == Verdict::Promote), (is_sick, !is_sick));
    }
}

#[test]
fn a_boat_awaits_a_baseline_of_a_metric_that_it_had_no_room_for() {
    // The score is one of the 256.
    for (classes, must_wait) in [(254, false), (255, true)] {
        let names = Vec::from_iter((0..classes).map(|class| &*format!("ap_{class}").leak()));
        let health = |boat: &Vessel| {
            let delay = if boat.version == 2 { 400.0 } else { 40.0 };
            let classes = names.iter().map(|&name| (name, 0.8));
            [(Metric::SCORE, WELL)].into_iter().chain(classes).chain([("delay", delay)]).collect()
        };
        let mut voyage = Voyage::new(12);
        (1..=12).for_each(|boat| voyage.start_afresh(boat));
        voyage.sail_with(400, health);
        voyage.metrics.push(lower("delay"));
        voyage.pin(2, CANARIES);
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
        voyage.sail_with(0, health);
        let waits = |voyage: &Voyage| voyage.boats[0].logbook.needs_baseline(time(voyage.now));
        assert_eq!(waits(&voyage), must_wait);
        while waits(&voyage) {
            voyage.sail_with(10, health);
        }
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = true);
        voyage.sail_with(200, health);
        assert!(voyage.is_sick(2), "with {classes} classes");
    }
}

#[test]
fn a_boat_reports_the_metrics_of_the_version_that_it_runs_before_any_other() {
    let others = ["memory", "power", "heat"];
    for named in [2, 3] {
        let mut voyage = Voyage::new(12);
        let health = |latency: f64| {
            move |boat: &Vessel| {
                let own =
                    [(Metric::SCORE, WELL), ("latency", if boat.version == 2 { latency } else { 40.0 })];
                own.into_iter().chain(others.map(|name| (name, 1.0))).collect()
            }
        };
        voyage.metrics.push(lower("latency"));
        voyage.pin(2, CANARIES);
        voyage.sail_with(400, health(40.0));
        voyage.metrics.splice(1.., others.into_iter().take(named).map(lower));
        voyage.pin(3, &[12]);
        voyage.sail_with(200, health(400.0));
        assert_eq!(voyage.boats[0].logbook.measurements(time(voyage.now)).latest("latency"), Some(400.0));
    }
}

#[test]
fn trials_on_one_boat_leave_the_controls_their_baselines() {
    for trials in [5, 6, 12] {
        let mut voyage = Voyage::new(12);
        let signed_at = Clock(voyage.now);
        voyage.pin(2, CANARIES);
        for version in 3..3 + trials {
            voyage.sail(400, |_| WELL);
            voyage.pin(version, &[12]);
        }
        voyage.sail(10, |_| WELL);
        assert!(
            voyage
                .boats
                .iter()
                .all(|it| it.id.0 == 12 || it.logbook.measurements(time(voyage.now)).follows(signed_at))
        );
        assert!(voyage.recalls(2, 200, |boat| if boat.version == 2 { 0.4 } else { WELL }), "{trials} trials");
    }
}

#[test]
fn versions_that_wait_do_not_crowd_out_the_baseline_of_the_one_that_runs() {
    for waiting in [1, 2] {
        let mut voyage = Voyage::new(12);
        voyage.pin(2, CANARIES);
        voyage.boats[0].kept = Some(Runs::Waiting);
        voyage.sail(400, |_| 0.7);
        voyage.boats[0].kept = None;
        voyage.sail(400, |_| 0.7);
        voyage.boats[0].kept = Some(Runs::Waiting);
        for version in 3..3 + waiting {
            voyage.pin(version, CANARIES);
            voyage.sail(100, |_| 0.7);
        }
        assert!(!voyage.boats[0].logbook.has_fallen(), "with {waiting} waiting");
    }
}

/// Each version is on trial on a boat of its own.
fn follows_the_oldest_of(versions: u16) -> bool {
    let mut voyage = Voyage::new(12);
    let signed_at = Clock(voyage.now);
    for boat in 1..=versions {
        voyage.pin(u64::from(boat) + 1, &[boat]);
        voyage.sail(10, |_| WELL);
    }
    voyage.boats[11].logbook.measurements(time(voyage.now)).follows(signed_at)
}

#[test]
fn a_control_follows_six_versions_in_service() {
    assert!(follows_the_oldest_of(6));
}

/// What is left of journal/bugs/29.41.
#[test]
#[should_panic(expected = "it has no room")]
fn a_control_follows_seven_versions_in_service() {
    assert!(follows_the_oldest_of(7), "it has no room");
}

#[test]
fn strangers_do_not_crowd_out_a_mates_word() {
    for strangers in [256, 257, 1000] {
        let mut voyage = Voyage::new(12);
        voyage.has_last_words = true;
        voyage.pin(2, CANARIES);
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
        voyage.sail(0, |_| WELL);
        for boat in &mut voyage.boats {
            (0..strangers).for_each(|at| boat.logbook.note_in_hand(time(voyage.now), BoatId(100 + at), 1));
        }
        CANARIES.iter().for_each(|&boat| voyage.die_loading(boat, 2));
        assert!(voyage.recalls(2, 150, |_| WELL), "with {strangers} strangers");
    }
}
