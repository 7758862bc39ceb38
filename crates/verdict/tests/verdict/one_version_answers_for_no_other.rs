//! Version 2 is good. Some of its boats go on to a sick version 3, and come back by a rollback or by stepping back.

use driftnet_base::BoatId;
use driftnet_verdict::*;

use crate::{
    fleet::{Fleet, Member, WELL, time},
    voyage::Voyage,
};

/// Version 2 has soaked where the plain rule, lots or a holdback judge it. Also returns the boats that will leave it.
fn fleets() -> impl Iterator<Item = (Fleet, Vec<BoatId>)> {
    let by_hand = [(18, 18, 5), (12, 3, 3)].map(|it| (it, Style::ByHand));
    let drawn = [(200, 9, 9), (60, 60, 54)].map(|it| (it, Style::Rollout { hold_back: 6 }));
    by_hand.into_iter().chain(drawn).map(|((boats, size, leaving), style)| {
        let mut fleet = Fleet::new(boats);
        fleet.stage(size, &[], style);
        fleet.sail(300, |_| WELL);
        let leaving = fleet.staged()[..leaving].to_vec();
        (fleet, leaving)
    })
}

fn each(fleet: &mut Fleet, boats: &[BoatId], act: impl Fn(&mut Logbook, driftnet_base::Time)) {
    let chosen = fleet.boats.iter_mut().filter(|boat| boats.contains(&boat.id));
    chosen.for_each(|boat| act(&mut boat.logbook, time(fleet.now)));
}

fn low(boats: &[BoatId]) -> impl Fn(&Member) -> f64 {
    move |boat| if boats.contains(&boat.id) { 0.5 } else { WELL }
}

#[track_caller]
fn sails_unrecalled(fleet: &mut Fleet, span_s: u32, score: impl Fn(&Member) -> f64) {
    for _ in 0..span_s / 10 {
        fleet.sail(10, &score);
        assert_eq!(fleet.recall(), None, "among {} boats", fleet.boats.len());
    }
}

/// The reports name version 2 throughout, as they do while a boat is still loading the version that it goes back to.
#[test]
fn the_scores_and_faults_of_a_newer_version_never_recall_its_fallback() {
    for (mut fleet, leaving) in fleets() {
        each(&mut fleet, &leaving, |logbook, now| logbook.note_load(now, 3));
        for _ in 0..8 {
            each(&mut fleet, &leaving, Logbook::note_crash);
            each(&mut fleet, &leaving, Logbook::note_failed_sample);
            sails_unrecalled(&mut fleet, 20, low(&leaving));
        }
        each(&mut fleet, &leaving, |logbook, now| logbook.note_load(now, 2));
        sails_unrecalled(&mut fleet, 400, |_| WELL);
        assert_eq!(fleet.finding().tally.fallen, []);
    }
}

#[test]
fn scores_that_stay_low_after_a_revert_count_only_after_five_minutes() {
    for (mut fleet, leaving) in fleets().skip(1) {
        each(&mut fleet, &leaving, |logbook, now| logbook.note_load(now, 3));
        fleet.sail(100, low(&leaving));
        each(&mut fleet, &leaving, |logbook, now| logbook.note_load(now, 2));
        sails_unrecalled(&mut fleet, 290, low(&leaving));
        fleet.sail(140, low(&leaving));
        assert!(fleet.recall().is_some(), "among {} boats", fleet.boats.len());
    }
}

#[test]
fn the_scores_and_faults_from_before_a_retry_count_no_more() {
    for (mut fleet, retried) in fleets() {
        (0..8).for_each(|_| each(&mut fleet, &retried, Logbook::note_crash));
        fleet.sail(100, low(&retried));
        each(&mut fleet, &retried, Logbook::note_retry);
        sails_unrecalled(&mut fleet, 300, |_| WELL);
    }
}

#[test]
fn a_boat_is_named_for_faults_only_once_they_cannot_be_the_last_versions() {
    let (mut fleet, ailing) = (Fleet::new(12), [BoatId(1)]);
    (0..4).for_each(|_| each(&mut fleet, &ailing, Logbook::note_failed_sample));
    fleet.stage(3, &ailing, Style::ByHand);
    for _ in 0..32 {
        fleet.sail(10, |_| WELL);
        assert_eq!(fleet.finding().tally.fallen, []);
    }
    (0..4).for_each(|_| each(&mut fleet, &ailing, Logbook::note_failed_sample));
    fleet.sail(20, |_| WELL);
    assert_eq!(fleet.finding().tally.fallen, ailing);
}

/// Only the boats that the lot left behind revert, and they take their baselines again in the storm.
#[test]
fn the_rollback_of_an_older_version_in_a_storm_does_not_recall_the_next() {
    for rolls_back in [false, true] {
        let mut voyage = Voyage::new(100);
        voyage.stage_all(2);
        voyage.sail(900, |_| WELL);
        voyage.stage(3, 25, &[], Style::Rollout { hold_back: 0 });
        voyage.sail(400, |_| WELL);
        if rolls_back {
            voyage.roll_back(2);
        }
        assert!(!voyage.recalls(3, 600, |_| 0.8), "recalled, with a rollback: {rolls_back}");
    }
}

/// The newer version may be for other labels, and then only the end of this holdback moves the held boats on.
#[test]
fn a_holdback_can_end_once_most_boats_have_moved_on() {
    for (score, is_healthy) in [(WELL, true), (0.6, false)] {
        let mut voyage = crate::weather_after_a_rollout::complete(100);
        voyage.stage(3, 70, &[], Style::ByHand);
        voyage.sail(600, |boat| if boat.version == 2 { score } else { WELL });
        voyage.passed.clear();
        assert_eq!(voyage.verdict(2) == Verdict::Promote, is_healthy);
    }
}

/// These logbooks know nothing of the release between, and so report as those of version 0.2.0 do.
#[test]
fn a_held_back_boat_need_not_say_that_it_has_skipped_a_release() {
    for (score, is_recalled) in [(0.8, false), (0.6, true)] {
        let (mut fleet, held) = (Fleet::new(15), [1, 2, 3].map(driftnet_base::BoatId));
        fleet.held_before = held.to_vec();
        fleet.sail(400, |boat| if held.contains(&boat.id) { WELL } else { 0.8 });
        fleet.stage(3, &held, Style::ByHand);
        fleet.sail(400, |boat| if held.contains(&boat.id) { score } else { 0.8 });
        assert_eq!(fleet.recall().is_some(), is_recalled);
    }
}

/// Version 2 has not soaked, so version 3 is measured against version 1, on which the boat scored a little better.
#[test]
fn a_level_that_is_carried_over_is_no_surer_than_its_samples() {
    let is_recalled = |measured_s| {
        let mut voyage = Voyage::new(1);
        let mut noise = [-0.012, -0.012, -0.012, 0.012, 0.012, 0.012].into_iter().cycle();
        voyage.start_afresh(1);
        voyage.sail(measured_s, |_| WELL + 0.05);
        [(2, 12), (3, 60)].into_iter().any(|(version, samples)| {
            voyage.stage_all(version);
            noise
                .by_ref()
                .take(samples)
                .any(|noise| voyage.recalls(version, 10, |_| WELL + noise) && version == 3)
        })
    };
    assert_eq!([30, 300].map(is_recalled), [false, true]);
}
