//! What a boat measures, remembers and reports.

use driftnet_base::{BoatId, seconds};
use driftnet_verdict::*;
use proptest::prelude::*;

use crate::fleet::{Fleet, WELL, sick, time};

fn assert_near(value: Option<f64>, expected: f64) {
    assert!(value.is_some_and(|it| (it - expected).abs() < 0.003), "{value:?} is not {expected}");
}

#[test]
fn a_restart_costs_neither_the_baseline_nor_the_soak() {
    let mut fleet = Fleet::new(1);
    fleet.stage(1, &[], Style::ByHand);
    let signed_at = Clock(fleet.now);
    fleet.sail(200, sick(0.5));
    let saved = fleet.boats[0].logbook.take_unsaved(time(fleet.now)).unwrap();
    let saved = postcard::from_bytes(&postcard::to_stdvec(&saved).unwrap()).unwrap();

    let mut logbook = Logbook::new(time(0), BoatId(1), Some(seconds(10)), saved);
    logbook.follow(time(0), &[(2, &fleet.views())]);
    logbook.note_load(time(0), 2);
    logbook.note_sample(time(40), &[(Metric::SCORE, 0.5)]);
    let measurements = logbook.measurements(time(40));
    assert_eq!(measurements.ran_s, 240);
    assert_near(measurements.baseline(Metric::SCORE, signed_at), WELL);
    assert_near(measurements.latest(Metric::SCORE), 0.5);
    assert!(logbook.has_fallen());
}

#[test]
fn a_baseline_from_a_version_that_the_boat_has_reverted_from_is_measured_again() {
    let mut fleet = Fleet::new(2);
    fleet.boats[1].logbook.note_load(time(fleet.now), 5);
    fleet.sail(300, |_| 0.5);
    fleet.stage(1, &[BoatId(1)], Style::ByHand);
    let signed_at = Clock(fleet.now);
    fleet.boats[1].logbook.note_load(time(fleet.now), 1);
    fleet.sail(100, |_| WELL);
    assert_near(
        fleet.boats[1].logbook.measurements(time(fleet.now)).baseline(Metric::SCORE, signed_at),
        WELL,
    );
}

#[test]
fn a_boat_that_has_reverted_is_no_longer_low_for_the_fall_or_the_faults_of_the_version_that_it_left() {
    let mut fleet = Fleet::new(1);
    fleet.stage(1, &[], Style::ByHand);
    fleet.sail(200, sick(0.5));
    let (now, logbook) = (fleet.now, &mut fleet.boats[0].logbook);
    (0..3).for_each(|_| logbook.note_failed_sample(time(now)));
    assert!(logbook.is_low(time(now)));
    logbook.note_load(time(now), 1);
    assert!(!logbook.is_low(time(now)));
}

#[test]
fn a_boat_outside_the_watched_groups_speaks_only_of_changes_and_when_asked() {
    let mut fleet = Fleet::new(2);
    fleet.stage(1, &[BoatId(1)], Style::ByHand);
    let due = |fleet: &Fleet, radio| fleet.boats[1].logbook.report_due(time(fleet.now), radio);
    fleet.boats[1].logbook.note_reported(time(fleet.now));
    fleet.sail(200, |_| WELL - 0.01);
    assert_eq!(due(&fleet, Radio::default()), None);
    assert_eq!(due(&fleet, Radio { is_asked: true, is_busy: false }), Some(Urgency::Watched));
    fleet.sail(60, |_| 0.8);
    assert_eq!(due(&fleet, Radio::default()), Some(Urgency::News));
    assert_eq!(fleet.boats[0].logbook.report_due(time(fleet.now), Radio::default()), Some(Urgency::Alarm));
}

#[test]
fn a_boat_whose_score_swings_all_day_sends_a_report_every_five_minutes() {
    let mut fleet = Fleet::new(2);
    fleet.stage(1, &[BoatId(1)], Style::ByHand);
    let mut reports = 0;
    for minute in 0..600 {
        fleet.sail(60, |_| if minute % 2 == 0 { 0.5 } else { WELL });
        let logbook = &mut fleet.boats[1].logbook;
        if logbook.report_due(time(fleet.now), Radio::default()).is_some() {
            logbook.note_reported(time(fleet.now));
            reports += 1;
        }
    }
    assert!((60..=124).contains(&reports), "{reports}");
}

#[test]
fn measurements_of_one_metric_take_under_seventy_bytes() {
    let mut fleet = Fleet::new(100);
    for size in [3, 25, 100] {
        fleet.stage(size, &[], Style::Rollout { hold_back: 6 });
        fleet.sail(400, |_| WELL);
    }
    let size = |boat: &crate::fleet::Member| {
        postcard::to_stdvec(&boat.logbook.measurements(time(fleet.now))).unwrap().len()
    };
    assert!(fleet.boats.iter().map(size).max() < Some(70));
}

#[test]
fn a_late_list_does_not_set_the_clock_back_but_a_restart_of_shore_does() {
    let mut logbook = Logbook::new(time(0), BoatId(1), None, Saved::default());
    logbook.set_clock(time(0), Clock(5000));
    logbook.set_clock(time(100), Clock(5010));
    assert_eq!(logbook.measurements(time(100)).until, Clock(5100));
    logbook.set_clock(time(200), Clock(1000));
    assert_eq!(logbook.measurements(time(200)).until, Clock(1000));
}

proptest! {
    /// A captured boat can sign any bytes.
    #[test]
    fn no_measurements_upset_the_judge(edits in prop::collection::vec((0..80_usize, any::<u8>()), 1..6), staged in 1..=12_usize) {
        let mut fleet = Fleet::new(12);
        fleet.stage(staged, &[], Style::Rollout { hold_back: 2 });
        fleet.sail(100, sick(0.5));
        let mut bytes = postcard::to_stdvec(&fleet.boats[0].logbook.measurements(time(fleet.now))).unwrap();
        let length = bytes.len();
        edits.iter().for_each(|&(at, byte)| bytes[at % length] = byte);
        if let Some(forged) = postcard::from_bytes::<Measurements>(&bytes).ok().filter(|it| it.check().is_ok()) {
            let boat = |it: &crate::fleet::Member| Boat { id: it.id, runs: it.runs, measurements: Some(&forged) };
            let boats: Vec<_> = fleet.boats.iter().map(boat).collect();
            let case = Case { now: forged.until, listening_since: Clock(0), in_transit_until: Clock(0), paused_until: Clock(0), stages: &fleet.views(), boats: &boats, next_size: None, has_passed: false, shortfalls: &[], preludes: &[], waited_until: Clock(0), newer: &[], newer_rolled_back: &[], version: 2, staying: &[], last_words: &[], held_before: &[], positions: &[], is_gated: false };
            if let Verdict::Recall(evidence) | Verdict::Wait(Reason::Doubt(evidence)) = judge(&case).verdict {
                prop_assert!(evidence.staged.before.is_finite() && evidence.staged.now.is_finite());
            }
        }
    }
}

#[test]
fn a_staged_boat_raises_no_alarm_about_its_scores_until_it_has_switched() {
    let mut fleet = Fleet::new(1);
    fleet.boats[0].runs = Runs::Testing; // This keeps the fleet from switching it.
    fleet.stage(1, &[], Style::ByHand);
    fleet.sail(100, |_| WELL);
    fleet.sail(100, |_| 0.5);
    let is_alarmed = |fleet: &Fleet| {
        let (logbook, now) = (&fleet.boats[0].logbook, time(fleet.now));
        (logbook.is_low(now), logbook.report_due(now, Radio::default()) == Some(Urgency::Alarm))
    };
    assert_eq!(is_alarmed(&fleet), (false, false));

    fleet.boats[0].logbook.note_load(time(fleet.now), 2);
    fleet.sail(100, |_| 0.2);
    assert!(is_alarmed(&fleet).0);
}

#[test]
fn a_boat_that_soaks_one_release_raises_alarms_while_it_waits_for_the_next() {
    let mut fleet = Fleet::new(1);
    fleet.stage(1, &[], Style::ByHand);
    fleet.sail(100, |_| WELL);
    let plan = Plan::new(Clock(fleet.now), fleet.soak_s, fleet.metrics.clone());
    let stages = fleet.stages.clone();
    let soaking = [Stage { boats: None, plan: &stages[0].1 }];
    let next = [Stage { boats: None, plan: &plan }];
    fleet.boats[0].logbook.follow(time(fleet.now), &[(2, &soaking), (3, &next)]);
    fleet.sail(100, |_| 0.5);
    assert!(fleet.boats[0].logbook.is_low(time(fleet.now)));
}
