//! Stages whose boats have a `may_switch` command.

use driftnet_verdict::*;

use crate::fleet::{Fleet, Member, WELL, sick};

const ALL: usize = usize::MAX;

fn waiting(boats: usize, staged: usize, pinned: usize) -> Fleet {
    let mut fleet = Fleet::new(boats);
    (fleet.has_may_switch, fleet.next_size) = (true, Some(boats / 2));
    let pinned = Vec::from_iter(fleet.boats.iter().map(|boat| boat.id).take(pinned));
    fleet.stage(staged, &pinned, Style::Rollout { hold_back: 0 });
    fleet
}

/// Shore looks after each round of reports. Returns every finding.
fn watch(fleet: &mut Fleet, span_s: u32, score: impl Fn(&Member) -> f64) -> Vec<Finding> {
    let look = |_| {
        fleet.sail(20, &score);
        fleet.finding()
    };
    (0..span_s / 20).map(look).collect()
}

fn only_waits(findings: &[Finding]) -> bool {
    findings.iter().all(|it| matches!(it.verdict, Verdict::Wait(_)) && it.alert.is_none())
}

fn ends_as(findings: &[Finding]) -> &Verdict {
    &findings.last().unwrap().verdict
}

#[test]
fn shore_neither_passes_nor_widens_nor_alerts_until_the_last_needed_boat_has_soaked() {
    let mut fleet = waiting(100, 12, 0);
    for switching in [0, 1, 7] {
        fleet.let_switch(switching);
        let findings = watch(&mut fleet, 2400, |_| WELL);
        assert!(only_waits(&findings) && *ends_as(&findings) == Verdict::Wait(Reason::Moment), "{switching}");
        assert!(findings.last().unwrap().wanted.is_empty(), "a wait takes no air");
    }
    fleet.let_switch(2);
    assert!(only_waits(&watch(&mut fleet, 280, |_| WELL)));
    assert_eq!(*ends_as(&watch(&mut fleet, 60, |_| WELL)), Verdict::Promote);
}

#[test]
fn a_pinned_boat_is_awaited_without_an_alert() {
    let mut fleet = waiting(100, 12, 1);
    fleet.boats[0].runs = Runs::Held;
    fleet.let_switch(ALL);
    fleet.boats[0].runs = Runs::Waiting;
    assert!(only_waits(&watch(&mut fleet, 2400, |_| WELL)));
    fleet.let_switch(1);
    assert!(only_waits(&watch(&mut fleet, 280, |_| WELL)));
    assert_eq!(*ends_as(&watch(&mut fleet, 60, |_| WELL)), Verdict::Promote);
}

#[test]
fn a_stage_that_has_waited_for_over_a_day_alerts() {
    let mut fleet = waiting(6, 2, 0);
    fleet.sail(24 * 3600, |_| WELL);
    assert_eq!(fleet.finding().alert, None);
    fleet.sail(3600, |_| WELL);
    assert_eq!(fleet.finding().alert, Some(Alert::Stuck(Reason::Moment)));
}

#[test]
fn a_doubt_replaces_up_to_32_boats_and_alerts_if_none_can_switch() {
    let mut fleet = waiting(300, 20, 0);
    fleet.let_switch(2);
    let mut staged = 20;
    for _ in 0..100 {
        fleet.sail(20, sick(0.5));
        match fleet.finding().verdict {
            Verdict::TossAgain(widening) => {
                staged = widening.size;
                fleet.stage(widening.size, &[], Style::Again(widening));
            }
            verdict => assert!(matches!(verdict, Verdict::Wait(_)), "two boats may be captured: {verdict:?}"),
        }
    }
    assert_eq!((staged, fleet.finding().alert), (52, Some(Alert::NoneCanSwitch)));
    fleet.let_switch(ALL);
    assert!(matches!(ends_as(&watch(&mut fleet, 200, sick(0.5))), Verdict::Recall(_)));
}

/// By dusk the canaries have drifted by this much, and the release then costs them that much.
fn verdict_at_dusk(boats: usize, staged: usize, drift: f64, cost: f64) -> Verdict {
    let mut fleet = waiting(boats, staged, 0);
    let at_dusk = |boat: &Member| match boat.runs {
        Runs::Older => 0.8,
        Runs::Waiting => 0.8 + drift,
        _ => 0.8 + drift - cost,
    };
    watch(&mut fleet, 1000, at_dusk);
    fleet.let_switch(ALL);
    let findings = watch(&mut fleet, 400, at_dusk);
    let mut verdicts = findings.iter().map(|it| &it.verdict);
    verdicts.find(|it| !matches!(it, Verdict::Wait(_))).unwrap_or(ends_as(&findings)).clone()
}

#[test]
fn both_sides_are_measured_from_just_before_the_switch() {
    for (boats, staged) in [(200, 20), (6, 3)] {
        assert_eq!(verdict_at_dusk(boats, staged, -0.1, 0.0), Verdict::Promote, "{boats}");
        let Verdict::Recall(evidence) = verdict_at_dusk(boats, staged, 0.1, 0.1) else { panic!("{boats}") };
        let befores = [evidence.staged.before, evidence.others.unwrap().before];
        assert!((befores[0] - 0.9).abs() < 0.005 && (befores[1] - 0.8).abs() < 0.005, "{evidence}");
    }
}

#[test]
fn controls_are_asked_while_their_reports_still_reach_back() {
    let mut fleet = waiting(200, 20, 0);
    watch(&mut fleet, 1000, |_| WELL);
    fleet.boats.iter_mut().for_each(|boat| boat.is_heard = boat.runs != Runs::Older);
    fleet.sail(40, |_| WELL);
    fleet.let_switch(1);
    let drawn = fleet.staged()[0];
    let toss = fleet.stages[0].1.lots.draws[0].tosses.iter().find(|it| it.drawn == drawn).unwrap().clone();
    let findings = watch(&mut fleet, 300, |_| WELL);
    assert_eq!((&findings[0].wanted, findings.last().unwrap().wanted.len()), (&toss.controls, 0));
}

#[test]
fn a_shore_that_missed_the_switch_compares_both_sides_from_the_stage() {
    for (cost, is_recalled) in [(0.0, false), (0.2, true)] {
        let mut fleet = waiting(200, 20, 0);
        fleet.sail(1000, |_| 0.8);
        fleet.let_switch(ALL);
        fleet.sail(400, |boat| if boat.runs == Runs::This { 0.8 - cost } else { 0.8 });
        let verdict = fleet.finding().verdict;
        assert!(if is_recalled {
            matches!(verdict, Verdict::Recall(_))
        } else {
            verdict == Verdict::Promote
        });
    }
}
