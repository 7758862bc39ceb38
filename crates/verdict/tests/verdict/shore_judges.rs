//! What the judge makes of a fleet, and how it explains that.

use driftnet_base::BoatId;
use driftnet_verdict::*;

use crate::fleet::{Fleet, Member, WELL, sick, time};

fn staged(boats: usize, size: usize) -> Fleet {
    let mut fleet = Fleet::new(boats);
    fleet.stage(size, &[], Style::Rollout { hold_back: default_hold_back(boats) });
    fleet
}

#[test]
fn a_good_release_passes_once_it_has_soaked_and_not_before() {
    for (boats, size) in [(900, 27), (12, 3), (3, 1), (3, 3)] {
        let mut fleet = staged(boats, size);
        fleet.sail(290, |_| WELL);
        assert_eq!(fleet.finding().verdict, Verdict::Wait(Reason::Soaking));
        fleet.sail(10, |_| WELL);
        assert_eq!(fleet.finding().verdict, Verdict::Promote);
    }
}

#[test]
fn a_recall_gives_the_figures_that_decided_it() {
    let mut fleet = staged(900, 27);
    fleet.sail(60, sick(0.5));
    assert_eq!(
        fleet.recall().unwrap().to_string(),
        "27 of 27 boats drawn by lot went from 0.950 to 0.500 in score, while their neighbours went from 0.950 to \
         0.950 in score (odds of over a million to 1 against chance)"
    );
}

#[test]
fn a_storm_neither_recalls_a_good_release_nor_hides_a_sick_one() {
    for cost in [0.0, 0.05] {
        let mut fleet = staged(900, 27);
        fleet.sail(300, |boat| sick(WELL - cost)(boat) - 0.3);
        assert_eq!(fleet.recall().is_some(), cost > 0.0);
        assert_eq!(fleet.finding().verdict == Verdict::Promote, cost == 0.0);
    }
}

#[test]
fn a_second_metric_recalls_in_its_own_direction_only() {
    for (latency, is_recalled) in [(90.0, true), (10.0, false)] {
        let mut fleet = Fleet::new(100);
        fleet.metrics.push(Metric { name: "latency".to_owned(), better: Better::Lower, drop: 10.0 });
        fleet.stage(10, &[], Style::ByHand);
        fleet.sail_with(120, |boat| {
            vec![(Metric::SCORE, WELL), ("latency", if boat.runs == Runs::This { latency } else { 40.0 })]
        });
        assert_eq!(fleet.recall().map(|it| it.metric), is_recalled.then(|| "latency".to_owned()));
    }
}

#[test]
fn a_metric_that_no_boat_prints_holds_the_stage_and_is_named() {
    let mut fleet = Fleet::new(100);
    fleet.metrics.push(Metric { name: "recall".to_owned(), better: Better::Higher, drop: 0.1 });
    fleet.next_size = Some(100);
    fleet.stage(10, &[], Style::ByHand);
    fleet.sail(700, |_| WELL);
    assert_eq!(fleet.finding().alert, Some(Alert::Stuck(Reason::Unmeasured("recall".to_owned()))));
}

#[test]
fn the_holdback_tells_a_fall_six_hours_later_from_a_storm() {
    for boats in [900, 60] {
        let mut fleet = staged(boats, boats);
        fleet.sail(6 * 3600, |_| WELL);
        fleet.sail(400, |_| 0.6);
        let finding = fleet.finding();
        assert_eq!((finding.verdict, finding.alert), (Verdict::Promote, None));
        fleet.sail(120, sick(0.6));
        assert!(fleet.recall().is_some(), "{boats} boats");
    }
}

#[test]
fn the_plain_rule_judges_three_boats_and_pinned_canaries() {
    for (boats, pinned) in [(3, vec![BoatId(2)]), (900, (1..=5).map(BoatId).collect())] {
        let mut fleet = Fleet::new(boats);
        fleet.stage(pinned.len(), &pinned, Style::ByHand);
        fleet.sail(200, |_| 0.6);
        assert_eq!(fleet.recall(), None, "a storm");
        fleet.sail(80, sick(0.6));
        assert_eq!(fleet.recall().map(|it| (it.rule, it.boats)), Some((Rule::Plain, pinned)));
    }
}

#[test]
fn with_no_other_boats_only_a_fall_within_the_soak_recalls() {
    for (well_s, is_recalled) in [(100, true), (400, false)] {
        let mut fleet = Fleet::new(12);
        fleet.stage(12, &[], Style::ByHand);
        fleet.sail(well_s, |_| WELL);
        fleet.sail(400, |_| 0.6);
        assert_eq!(fleet.recall().is_some(), is_recalled);
        assert!(is_recalled || fleet.finding().alert.is_some());
    }
}

#[test]
fn a_boat_on_hold_is_no_evidence_and_raises_no_alert() {
    let mut fleet = staged(12, 3);
    fleet.next_size = Some(12);
    fleet.boats.iter_mut().filter(|it| it.runs == Runs::This).for_each(|it| it.runs = Runs::Held);
    fleet.sail(700, |boat| if boat.runs == Runs::Held { 0.0 } else { WELL });
    let finding = fleet.finding();
    assert!(matches!(finding.verdict, Verdict::TossAgain(_)), "{finding:?}");
    assert_eq!((finding.alert, finding.tally.excused, finding.tally.fallen), (None, 3, Vec::new()));
}

#[test]
fn one_boat_only_raises_an_alert_while_the_rest_of_its_stage_is_on_hold_and_two_recall() {
    for free in [1, 2] {
        let mut fleet = Fleet::new(8);
        fleet.stage(8, &[], Style::ByHand);
        fleet.boats[free..].iter_mut().for_each(|it| it.runs = Runs::Held);
        fleet.sail(700, sick(0.0));
        let finding = fleet.finding();
        assert_eq!(fleet.recall().is_some(), free == 2, "{finding:?}");
        assert!(free == 2 || finding.alert.is_some() && finding.verdict != Verdict::Promote, "{finding:?}");
    }
}

#[test]
fn a_relay_that_hides_the_other_boats_in_a_storm_recalls_nothing() {
    for (boats, size) in [(900, 27), (12, 3)] {
        let mut fleet = staged(boats, size);
        fleet.sail(60, |_| WELL);
        fleet.boats.iter_mut().for_each(|boat| boat.is_heard = boat.runs == Runs::This);
        for _ in 0..60 {
            fleet.sail(10, |_| 0.6);
            assert_eq!(fleet.recall(), None);
        }
        assert!(!fleet.finding().wanted.is_empty());
    }
}

#[test]
fn silence_alerts_and_accuses_only_on_the_word_of_two_neighbours() {
    for witnesses in 0..=2 {
        let mut fleet = staged(900, 27);
        fleet.sail(60, |_| WELL);
        let last_heard = time(fleet.now);
        fleet.boats.iter_mut().for_each(|boat| boat.is_heard = boat.runs != Runs::This);
        fleet.sail(1500, |_| WELL);
        for toss in fleet.stages[0].1.lots.draws[0].tosses.clone() {
            for witness in &toss.controls[..witnesses] {
                let logbook = &mut fleet.boats[usize::from(witness.0) - 1].logbook;
                logbook.look_around(time(fleet.now), |mate| (mate == toss.drawn).then_some(last_heard));
            }
        }
        fleet.sail(10, |_| WELL);
        assert_eq!(fleet.recall().map(|it| it.fault), (witnesses == 2).then_some(Some(Fault::Silence)));
        assert!(witnesses == 2 || fleet.finding().alert.is_some());
    }
}

/// The liar scores zero, rejects the release or keeps crashing. Of the other boats, shore hears only the first few.
#[derive(Clone, Copy, Debug)]
enum Lie {
    Falls,
    /// The liar's score rises so far that every other boat looks low beside it.
    Soars,
    Rejects,
    Crashes,
}

/// Whether forty minutes of this lie recall the release. Shore hears the liar, and the boats up to the number `heard`.
fn is_recalled_by(mut fleet: Fleet, liar: BoatId, lie: Lie, heard: usize) -> bool {
    fleet.boats.iter_mut().for_each(|it| it.is_heard = it.id == liar || usize::from(it.id.0) <= heard);
    (0..40).any(|_| {
        let (boat, mut score) = (&mut fleet.boats[usize::from(liar.0) - 1], WELL);
        match lie {
            Lie::Falls => score = 0.0,
            Lie::Soars => score = 2.0,
            Lie::Rejects => boat.runs = Runs::Rejected,
            Lie::Crashes => boat.logbook.note_crash(time(fleet.now)),
        }
        fleet.sail(60, |boat| if boat.id == liar { score } else { WELL });
        fleet.recall().is_some()
    })
}

/// The liar is a staged boat, or else one of the others.
fn assert_one_boat_recalls_nothing(stage: impl Fn() -> Fleet, case: &str) {
    let boats = stage().boats;
    let first_that = |runs| boats.iter().find(|boat| boat.runs == runs).map(|boat| boat.id);
    for liar in [Runs::This, Runs::Older].into_iter().filter_map(first_that) {
        for lie in [Lie::Falls, Lie::Soars, Lie::Rejects, Lie::Crashes] {
            for heard in [0, 1, 2, boats.len() / 2, boats.len()] {
                assert!(
                    !is_recalled_by(stage(), liar, lie, heard),
                    "{case}: {liar:?} {lie:?}, {heard} heard"
                );
            }
        }
    }
}

#[test]
fn one_boat_cannot_recall_a_release_whatever_it_says_and_whoever_else_is_heard() {
    for boats in [2, 3, 4, 5, 6, 8, 9, 10, 12, 20, 40, 100] {
        for size in (2..=boats).filter(|&size| size <= 10 || size == boats / 2 || size == boats) {
            let case = format!("{size} of {boats}");
            for next_size in [None, Some(boats).filter(|_| size < boats)] {
                let stage = || {
                    let mut fleet = staged(boats, size);
                    fleet.next_size = next_size;
                    fleet
                };
                assert_one_boat_recalls_nothing(stage, &case);
            }
            let by_hand = || {
                let mut fleet = Fleet::new(boats);
                fleet.stage(size, &[], Style::ByHand);
                fleet
            };
            assert_one_boat_recalls_nothing(by_hand, &format!("{case} by hand"));
        }
    }
}

/// The liar is low for forty seconds of each minute. It is a third of the stage, so shore must draw more boats.
#[test]
fn one_boat_of_three_cannot_stall_a_stage_by_wavering() {
    let mut fleet = staged(12, 3);
    fleet.next_size = Some(12);
    let liar = fleet.staged()[0];
    for tick in 0..60 {
        fleet.sail(10, |boat| if boat.id == liar && tick % 6 < 4 { 0.0 } else { WELL });
    }
    assert!(matches!(fleet.finding().verdict, Verdict::TossAgain(_) | Verdict::Promote));
}

#[test]
fn one_boat_cannot_hold_a_release_up_by_wavering() {
    let mut fleet = staged(300, 9);
    let liar = fleet.staged()[0];
    for minute in 0..10 {
        fleet.sail(60, |boat| if boat.id == liar && minute % 2 == 0 { 0.0 } else { WELL });
        assert!(minute < 5 || fleet.finding().verdict == Verdict::Promote, "minute {minute}");
    }
}

#[test]
fn one_boat_cannot_pass_a_sick_release_as_the_only_boat_outside_the_stage() {
    let mut fleet = staged(4, 3);
    fleet.sail(700, |_| 0.6);
    let finding = fleet.finding();
    assert!(finding.verdict != Verdict::Promote && finding.alert.is_some(), "{finding:?}");
}

#[test]
fn reports_that_arrive_a_minute_apart_decide_a_soak_of_seconds() {
    for (boats, size, score) in [(30, 15, 0.85), (30, 9, WELL), (300, 9, 0.85), (300, 9, WELL), (6, 2, 0.85)]
    {
        let mut fleet = Fleet::sampling_every(1, boats);
        (fleet.soak_s, fleet.next_size) = (6, Some(boats));
        fleet.stage(size, &[], Style::Rollout { hold_back: 0 });
        // Shore hears the staged boats and the others by turns, for a second in each minute.
        let verdict = (0..6).find_map(|minute| {
            fleet.boats.iter_mut().for_each(|boat| boat.is_heard = false);
            fleet.sail(59, sick(score));
            fleet.boats.iter_mut().for_each(|it| it.is_heard = (it.runs == Runs::This) == (minute % 2 == 1));
            fleet.sail(1, sick(score));
            Some(fleet.finding().verdict).filter(|it| !matches!(it, Verdict::Wait(_)))
        });
        let is_right = match verdict {
            Some(Verdict::Recall(_)) => score < WELL,
            Some(Verdict::Promote) => score == WELL,
            _ => false,
        };
        assert!(is_right, "{size} of {boats} at {score}: {verdict:?}");
    }
}

#[test]
fn a_minority_of_pinned_boats_recalls_only_if_chance_does_not_explain_it() {
    for fallen in [2, 3, 5] {
        let mut fleet = Fleet::new(22);
        fleet.stage(11, &Vec::from_iter((1..=11).map(BoatId)), Style::ByHand);
        fleet.sail(200, |boat| if boat.id.0 <= fallen { 0.0 } else { WELL });
        assert_eq!(fleet.recall().is_some(), fallen == 5, "{fallen} fell");
    }
}

#[test]
fn two_captured_boats_never_recall_a_release_that_the_rest_of_the_fleet_runs_well() {
    for boats in [4, 6, 12, 30] {
        for lie_from_s in [0, 400] {
            let mut fleet = staged(boats, 2);
            let liars = fleet.staged();
            fleet.sail(300, |_| WELL);
            fleet.stage(boats, &[], Style::ByHand);
            for second in (0..900).step_by(20) {
                let lies = |boat: &Member| second >= lie_from_s && liars.contains(&boat.id);
                fleet.sail(20, |boat| if lies(boat) { 0.0 } else { WELL });
                assert_eq!(fleet.recall(), None, "{boats} boats, at {second} s");
            }
        }
        let mut fleet = Fleet::new(boats);
        fleet.stage(boats, &[], Style::ByHand);
        fleet.sail(200, |boat| if boat.id.0 <= 2 { 0.0 } else { WELL });
        assert_eq!(fleet.recall(), None, "{boats} boats");
    }
}

#[test]
fn a_baseline_of_one_noisy_sample_is_no_fall() {
    let five_noisy_minutes = |fleet: &mut Fleet| {
        [0.02, -0.02].repeat(4).into_iter().for_each(|noise| fleet.sail(40, |_| WELL + noise));
    };
    let mut fleet = Fleet::new(12);
    five_noisy_minutes(&mut fleet);
    fleet.boats.iter_mut().for_each(|boat| boat.logbook.note_load(time(fleet.now), 1));
    fleet.sail(30, |boat| if boat.id.0 <= 4 { WELL + 0.05 } else { WELL });
    fleet.stage(12, &[], Style::ByHand);
    five_noisy_minutes(&mut fleet);
    let finding = fleet.finding();
    assert!(fleet.recall().is_none() && finding.tally.fallen.is_empty(), "{finding:?}");
}

#[test]
fn crashes_of_pinned_boats_recall_only_if_the_boats_that_are_drawn_next_crash_too() {
    for is_sick in [false, true] {
        let mut fleet = Fleet::new(6);
        fleet.next_size = Some(6);
        fleet.stage(3, &[1, 2, 3].map(BoatId), Style::Rollout { hold_back: 0 });
        for _ in 0..30 {
            let crashes = |boat: &&mut Member| boat.id.0 <= 3 || is_sick && boat.runs == Runs::This;
            fleet.boats.iter_mut().filter(crashes).for_each(|boat| boat.crash(fleet.now, &fleet.stages));
            fleet.sail(20, |_| WELL);
            match fleet.finding().verdict {
                Verdict::TossAgain(widening) => fleet.stage(widening.size, &[], Style::Again(widening)),
                Verdict::Wait(_) => {}
                Verdict::Recall(_) | Verdict::Promote => break,
            }
        }
        assert_eq!((fleet.staged().len(), fleet.recall().is_some()), (5, is_sick));
    }
}

#[test]
fn shore_asks_nobody_and_raises_no_alert_while_the_release_is_on_its_way() {
    let mut fleet = Fleet::new(100);
    fleet.boats.iter_mut().for_each(|boat| boat.is_heard = false);
    fleet.stage(25, &[], Style::Rollout { hold_back: 6 });
    let after = |fleet: &mut Fleet, span_s, is_moving: bool| {
        fleet.sail(span_s, |_| WELL);
        if is_moving {
            fleet.in_transit_until = Clock(fleet.now);
        }
        let finding = fleet.finding();
        (!finding.wanted.is_empty(), finding.alert.is_some())
    };
    assert_eq!(after(&mut fleet, 900, true), (false, false));
    assert_eq!(after(&mut fleet, 300, false), (true, false));
    assert!(after(&mut fleet, 1200, true).1, "a delta that never stops moving must not hide a stuck stage");
}

#[test]
fn shore_asks_the_boats_whose_last_word_of_a_storm_holds_up_the_last_stage() {
    let mut fleet = staged(18, 18);
    fleet.sail(400, |_| WELL);
    fleet.sail(100, |_| 0.6);
    fleet.boats.iter_mut().for_each(|boat| boat.is_heard = false);
    fleet.sail(120, |_| WELL);
    let finding = fleet.finding();
    assert_eq!((finding.verdict, finding.wanted), (Verdict::Wait(Reason::Inconclusive), fleet.staged()));
}

#[test]
fn a_release_that_makes_health_slow_does_not_pass_through_the_gaps() {
    for (boats, size) in [(3, 1), (8, 2), (12, 3), (900, 27)] {
        for (gap, pins) in (2..12).flat_map(|gap| [(gap, 0), (gap, size as u16)]) {
            let mut fleet = Fleet::new(boats);
            fleet.stage(size, &Vec::from_iter((1..=pins).map(BoatId)), Style::Rollout { hold_back: 0 });
            for sample in 0..60 {
                for boat in &mut fleet.boats {
                    boat.health_is_busy = boat.runs == Runs::This && (sample + boat.id.0) % gap != 0;
                }
                fleet.sail(10, sick(0.0));
                assert_ne!(fleet.finding().verdict, Verdict::Promote, "{boats} boats, one sample in {gap}");
            }
        }
    }
}

#[test]
fn a_health_that_is_always_slow_hides_no_sickness() {
    for (boats, size, one_in) in [(12, 3, 3), (12, 3, 5), (100, 10, 4), (900, 27, 3)] {
        let mut fleet = Fleet::new(boats);
        for sample in 0..70 {
            if sample == 30 {
                fleet.stage(size, &[], Style::Rollout { hold_back: 0 });
            }
            fleet.boats.iter_mut().for_each(|boat| boat.health_is_busy = sample % one_in != 0);
            fleet.sail(10, sick(0.5));
        }
        assert!(
            matches!(fleet.finding().verdict, Verdict::Recall(_)),
            "{boats} boats, one sample in {one_in}"
        );
    }
}

#[test]
fn staged_boats_that_stop_measuring_before_they_switch_do_not_accuse_the_release() {
    let mut fleet = Fleet::new(100);
    // Only a boat that runs an older version would switch here.
    fleet.boats.iter_mut().for_each(|boat| boat.runs = Runs::Rejected);
    fleet.stage(10, &[], Style::Rollout { hold_back: 0 });
    let is_staged = Vec::from_iter(fleet.boats.iter().map(|boat| fleet.views()[0].includes(boat.id)));
    for (boat, is_staged) in fleet.boats.iter_mut().zip(is_staged) {
        (boat.runs, boat.health_is_busy) = (Runs::Older, is_staged);
    }
    for _ in 0..30 {
        fleet.sail(10, |_| WELL);
        assert_eq!(fleet.finding().verdict, Verdict::Wait(Reason::Soaking));
    }
}

#[test]
fn a_short_soak_draws_no_more_boats_while_its_pinned_canaries_score_low() {
    for gap in 2..12 {
        let mut fleet = Fleet::sampling_every(2, 8);
        (fleet.soak_s, fleet.next_size) = (10, Some(8));
        fleet.stage(2, &[BoatId(1), BoatId(2)], Style::Rollout { hold_back: 0 });
        for sample in 0..60 {
            for boat in &mut fleet.boats {
                boat.health_is_busy = boat.runs == Runs::This && sample % gap != 0;
            }
            fleet.sail(2, sick(0.0));
            let verdict = fleet.finding().verdict;
            assert!(!matches!(verdict, Verdict::TossAgain(_)), "at sample {sample}, with one in {gap}");
        }
    }
}

#[test]
fn earlier_power_cuts_excuse_crashes_only_while_the_boats_on_the_old_version_have_them_too() {
    for cuts_go_on in [false, true] {
        let mut fleet = Fleet::new(12);
        for _ in 0..3 {
            fleet.boats.iter_mut().for_each(|boat| boat.logbook.note_crash(time(fleet.now)));
            fleet.sail(40, |_| WELL);
        }
        fleet.stage(10, &[], Style::ByHand);
        let is_recalled = (0..15).any(|_| {
            fleet.sail(40, |_| WELL);
            for boat in &mut fleet.boats {
                if boat.runs == Runs::This || cuts_go_on {
                    boat.crash(fleet.now, &fleet.stages);
                }
            }
            fleet.recall().is_some()
        });
        assert_eq!(is_recalled, !cuts_go_on);
    }
}

#[test]
fn an_outage_that_silences_other_boats_too_recalls_nothing() {
    for (others_lost, is_recalled) in [(0, true), (3, false)] {
        let mut fleet = Fleet::new(12);
        fleet.stage(4, &[1, 2, 3, 12].map(BoatId), Style::ByHand);
        fleet.sail(100, |_| WELL);
        let (last_heard, is_lost) = (time(fleet.now), |boat: BoatId| boat.0 <= 3 + others_lost);
        fleet.boats.iter_mut().for_each(|boat| boat.is_heard = !is_lost(boat.id));
        fleet.sail(200, |_| WELL);
        for boat in &mut fleet.boats {
            boat.logbook.look_around(time(fleet.now), |mate| is_lost(mate).then_some(last_heard));
        }
        fleet.sail(10, |_| WELL);
        assert_eq!(fleet.recall().is_some(), is_recalled);
    }
}

#[test]
fn a_boat_that_was_last_heard_on_the_old_version_holds_up_no_recall_of_a_stage_for_everyone() {
    let mut fleet = Fleet::new(12);
    fleet.boats[0].is_heard = false;
    fleet.stage(12, &[], Style::ByHand);
    fleet.sail(200, sick(0.5));
    assert!(fleet.recall().is_some());
}
