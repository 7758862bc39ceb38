//! A promotion needs fresh word and scores no worse than the other boats'. A recall needs accusers whose scores are low still.

use crate::shore_alone::{
    fleet::{noise, one_file},
    *,
};
use driftnet_release::*;
use driftnet_shore::*;

fn well(_: &mut Report) {}

fn fell(report: &mut Report) {
    (report.health.fell_at_s, report.health.score) = (Some(60), Some(Score::new(0.5)));
}

/// Returns the nine canaries too.
fn rolling_out(gate: bool) -> (ShoreAlone, Vec<u16>) {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    shore.order(Order::Begin(NEW, Plan { stages: vec![4.5, 25.0, 100.0], gate, ..Plan::default() }));
    shore.wait(2);
    let canaries = shore.cohorts[0].1.iter().map(|boat| boat.0).collect();
    (shore, canaries)
}

fn finding(shore: &ShoreAlone) -> Finding {
    shore.view().trial.unwrap().finding.unwrap()
}

/// The fleet says the same every two minutes, for twenty.
fn goes_on(shore: &mut ShoreAlone, boats: &[u16], amend: impl Fn(&mut Report)) {
    for _ in 0..10 {
        shore.hear(boats.iter().copied(), &amend);
        shore.wait(114);
    }
}

#[test]
fn canaries_that_score_less_than_the_others_are_not_healthy_whatever_their_baseline() {
    for baseline in [0.70, 0.75, 0.80] {
        let (mut shore, _) = rolling_out(false);
        goes_on(&mut shore, &Vec::from_iter(1..=BOATS), |report| {
            if report.state.running == Some(NEW) {
                (report.health.score, report.health.baseline) =
                    (Some(Score::new(0.75)), Some(Score::new(baseline)));
            }
        });
        assert!(shore.percent() < 25.0 && finding(&shore).alert, "{baseline}");
    }
}

#[test]
fn a_soak_does_not_end_while_a_fall_is_adding_up() {
    let (mut shore, _) = rolling_out(false);
    shore.hear(1..=BOATS, |report| report.health.score = Some(Score::new(0.90)));
    assert_eq!(shore.percent(), 4.5);
}

#[test]
fn a_rollout_that_is_resumed_does_not_go_on_on_the_word_of_canaries_that_have_since_died() {
    let (mut shore, canaries) = rolling_out(false);
    shore.order(Order::Pause(NEW));
    shore.hear(1..=BOATS, well);
    shore.reports.retain(|boat, _| !canaries.contains(&boat.0));
    shore.wait(200);
    shore.order(Order::Resume(NEW));
    shore.hear((1..=BOATS).filter(|boat| !canaries.contains(boat)), well);
    assert_eq!(shore.percent(), 4.5);
    shore.hear(canaries, well);
    assert_eq!(shore.percent(), 25.0);
}

#[test]
fn accusers_that_do_not_say_so_again_put_off_a_recall_by_four_minutes() {
    let (mut shore, canaries) = rolling_out(false);
    shore.reports.retain(|boat, _| !canaries.contains(&boat.0));
    for boat in canaries {
        let mut report = shore.report(boat);
        fell(&mut report);
        shore.deliver(report.sign(&key(boat), &FLEET.trust));
    }
    shore.wait(205);
    assert!(!shore.is_rolled_back());
    shore.wait(40);
    assert!(shore.is_rolled_back());
}

#[test]
fn a_fall_that_was_carried_over_from_a_revert_only_alerts() {
    let (mut shore, canaries) = rolling_out(true);
    goes_on(&mut shore, &canaries, |report| {
        fell(report);
        (report.health.baseline, report.health.fell_at_s) = (None, Some(0));
    });
    assert!(!shore.is_rolled_back() && finding(&shore).alert);
}

#[test]
fn a_storm_and_then_an_outage_recall_nothing() {
    let (mut shore, _) = rolling_out(true);
    shore.order(Order::Promote(NEW));
    shore.hear(1..=BOATS, well);
    let island = 1..=ISLAND * 2 / 3;
    shore.hear(island.clone(), fell);
    shore.reports.retain(|boat, _| !island.contains(&boat.0));
    (0..2).for_each(|_| goes_on(&mut shore, &Vec::from_iter(island.end() + 1..=BOATS), well));
    assert!(!shore.is_rolled_back());
}

#[test]
fn an_island_that_falls_in_a_late_soak_is_recalled_for_or_alerts_if_it_is_too_few() {
    for (island, is_recalled) in [(18, true), (8, false)] {
        let (mut shore, _) = rolling_out(false);
        (0..3).for_each(|_| shore.hear(island + 1..=BOATS, well));
        assert_eq!((shore.percent(), shore.view().rollout), (100.0, None));
        shore.hear(island + 1..=BOATS, |report| report.health.watched_s = 900);
        shore.hear(1..=island, fell);
        shore.wait(300);
        assert_eq!(shore.is_rolled_back(), is_recalled, "{island}");
        assert!(is_recalled || finding(&shore).alert);
    }
}

#[test]
fn a_wider_stage_does_not_wipe_out_a_pending_recall() {
    for percent in [25.0, 100.0] {
        let (mut shore, canaries) = rolling_out(true);
        shore.hear(canaries[..5].to_vec(), |report| {
            fell(report);
            report.health.watched_s = 100;
        });
        assert_eq!(finding(&shore).verdict, Verdict::NotEnoughEvidence(Doubt::Confirming));
        let staging = Staging { version: NEW, percent, watch: Watch::default(), picks: Picks::default() };
        assert_eq!(shore.order(Order::Stage(staging)), Some(Ok(())));
        shore.hear((1..=BOATS).filter(|boat| !canaries.contains(boat)), |report| report.health.watched_s = 1);
        shore.wait(20);
        assert!(shore.is_rolled_back(), "{percent}");
    }
}

/// They restart too soon to say again what they run.
#[test]
fn restarts_on_a_newer_version_are_not_held_against_its_fallback() {
    let (mut shore, _) = rolling_out(false);
    (0..3).for_each(|_| shore.hear(1..=BOATS, well));
    let newer = FLEET.publish(&RELEASE, one_file(&noise(2, 2000)));
    shore.publish(&newer);
    shore.submit(&FLEET.stage(&newer.release, 100.0));
    let boats = Vec::from_iter((1..=BOATS / 2).filter(|&boat| !shore.cohorts[1].1.contains(&BoatId(boat))));
    for boot in 0..12 {
        shore.hear(boats.clone(), |report| {
            (report.boot, report.health) = (boot, Health::default());
            report.state.running = (boot == 0).then_some(newer.release.version);
        });
    }
    assert!(!shore.is_rolled_back());
}
