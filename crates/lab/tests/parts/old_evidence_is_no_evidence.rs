//! A promotion needs fresh word that the staged boats are no worse off. A recall needs boats that are low still.

use driftnet_release::*;
use driftnet_shore::*;

use crate::sea::{
    fleet::{noise, one_file},
    *,
};

#[test]
fn canaries_that_score_less_than_the_others_are_not_healthy_whatever_their_baseline() {
    for baseline in [0.70, 0.75, 0.80] {
        let mut sea = Sea::after(&[(baseline, 6)]).begin(plan(NINE_CANARIES));
        check!(sea, sea.recalls(5 * MINUTE, scores(FAIR, 0.75)) && sea.percent() < 25.0, baseline);
    }
}

#[test]
fn a_soak_does_not_end_while_a_fall_is_adding_up() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.sail(4 * MINUTE, well);
    check!(sea, !sea.reaches(25.0, 5 * MINUTE, scores(FAIR, 0.90)));
}

#[test]
fn a_rollout_that_is_resumed_does_not_go_on_on_the_word_of_canaries_that_have_since_gone_silent() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.order(Order::Pause(NEW));
    sea.sail(6 * MINUTE, well);
    check!(sea, sea.finding().verdict == Verdict::Healthy);
    sea.unheard = set(&sea.canaries());
    sea.sail(200, well);
    sea.order(Order::Resume(NEW));
    check!(sea, !sea.reaches(25.0, 30, well));
    sea.unheard.clear();
    check!(sea, sea.reaches(25.0, 2 * MINUTE, well));
}

#[test]
fn canaries_that_fall_and_are_then_lost_with_their_power_are_recalled_for() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.sail(40, sick(|_| true));
    sea.dead = set(&sea.canaries());
    check!(sea, sea.recalls(5 * MINUTE, sick(|_| true)));
}

/// The third version is rolled back, and its boats are slow to recover on the second.
#[test]
fn a_fall_that_was_carried_over_from_a_revert_recalls_no_fallback() {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    let third = FLEET.publish(&RELEASE, one_file(&noise(2, 2000)));
    sea.shore.publish(&third);
    sea.stage(third.release.version, 4.5);
    let canaries = sea.cohort(sea.shore.cohorts.len() - 1);
    check!(sea, !sea.recalls(20 * MINUTE, down(&canaries)));
    check!(sea, sea.shore.node.ledger().is_rolled_back(&third.release) && sea.running(NEW).len() == 200);
}

#[test]
fn a_storm_and_then_an_outage_recall_nothing() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    sea.order(Order::Promote(NEW));
    sea.sail(6 * MINUTE, well);
    let island = Vec::from_iter(1..=ISLAND * 2 / 3);
    sea.sail(MINUTE, down(&island));
    sea.away = set(&island);
    check!(sea, !sea.recalls(40 * MINUTE, well));
}

/// An island of so many boats is away while the rollout runs, and the release sickens it once it is back.
fn after_a_late_soak(island: u16) -> Sea {
    let mut sea = Sea::calm();
    sea.away = (1..=island).collect();
    sea.sail(16 * MINUTE, well);
    let mut sea = sea.begin(plan(NINE_CANARIES));
    check!(sea, sea.sail_until(40 * MINUTE, well, Sea::is_complete).is_some());
    sea.sail(10 * MINUTE, well);
    sea.away.clear();
    sea.recalls(20 * MINUTE, sick(|boat| boat <= island));
    sea
}

#[test]
fn an_island_that_falls_in_a_late_soak_is_recalled_for_or_alerts_if_it_is_too_few() {
    for island in [8, 18] {
        let sea = after_a_late_soak(island);
        check!(sea, sea.is_recalled() || sea.alerts(), island);
    }
}

#[test]
fn an_island_of_18_among_200_that_falls_in_a_late_soak_is_recalled_for() {
    assert!(after_a_late_soak(18).is_recalled(), "the island was left on the sick version");
}

#[test]
fn so_is_one_that_fell_while_shore_was_down_for_the_whole_last_stage() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    check!(sea, sea.reaches(100.0, 15 * MINUTE, well));
    let early = sea.cohort(1);
    let island = sick(|boat| boat <= 24 && !early.contains(&boat));
    sea.unheard = all_but(&[]);
    sea.sail(20 * MINUTE, island);
    sea.shore.restart();
    sea.unheard.clear();
    check!(sea, sea.recalls(5 * MINUTE, island));
}

#[test]
fn a_wider_stage_does_not_wipe_out_a_pending_recall() {
    for percent in [25.0, 100.0] {
        let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
        let fallen = sea.canaries()[..5].to_vec();
        sea.sail(35, down(&fallen));
        check!(sea, !sea.is_recalled());
        sea.stage(NEW, percent);
        check!(sea, sea.recalls(4 * MINUTE, down(&fallen)), percent);
    }
}

/// The boats restart too soon to say again what they run.
#[test]
fn restarts_on_a_newer_version_are_not_held_against_its_fallback() {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    let newer = FLEET.publish(&RELEASE, one_file(&noise(2, 2000)));
    sea.shore.publish(&newer);
    sea.stage(newer.release.version, 50.0);
    sea.sail(5, well);
    sea.restarting = set(&sea.running(newer.release.version));
    let is_back = |sea: &Sea| sea.running(Version(3)).is_empty();
    check!(sea, sea.sail_until(5 * MINUTE, well, is_back).is_some());
    sea.restarting.clear();
    check!(sea, !sea.recalls(10 * MINUTE, well));
}

/// Half the fleet goes on restarting, whatever it runs, and never says what that is.
#[test]
fn nor_are_they_if_the_newer_version_was_staged_for_every_boat() {
    let mut sea = Sea::complete(plan(NINE_CANARIES));
    let newer = publish_a_third(&mut sea);
    let early = sea.cohort(1);
    sea.stage(newer, 100.0);
    sea.sail(5, well);
    sea.restarting = (1..=BOATS / 2).filter(|boat| !early.contains(boat)).collect();
    check!(sea, !sea.recalls(10 * MINUTE, well));
}

fn is_healthy(sea: &Sea) -> bool {
    sea.shore.view().trial.and_then(|it| it.finding).is_some_and(|it| it.verdict == Verdict::Healthy)
}

fn publish_a_third(sea: &mut Sea) -> Version {
    let third = FLEET.publish(&RELEASE, one_file(&noise(2, 2000)));
    sea.shore.publish(&third);
    third.release.version
}

#[test]
fn boats_that_were_last_heard_on_a_rolled_back_version_have_soaked_no_other() {
    for is_the_fallback in [false, true] {
        let mut sea = Sea::calm();
        let third = publish_a_third(&mut sea);
        let (first, next) = if is_the_fallback { (third, NEW) } else { (NEW, third) };
        sea.stage(first, 100.0);
        sea.sail(MINUTE, well);
        sea.away = (21..=BOATS).collect();
        sea.order(Order::Abort(first));
        sea.sail(2 * MINUTE, well);
        sea.stage(next, 100.0);
        check!(sea, sea.sail_until(10 * MINUTE, well, is_healthy).is_none(), is_the_fallback);
        assert_eq!((sea.finding().evidence.soaked, sea.finding().evidence.included), (20, 200));
    }
}

#[test]
fn a_stage_does_not_inherit_the_verdict_of_another_with_its_share() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 4.5);
    check!(sea, sea.sail_until(7 * MINUTE, well, is_healthy).is_some());
    sea.sail(2 * MINUTE, well);
    let watch = Watch { soak_s: 3600, ..Watch::default() };
    sea.order(Order::Stage(Staging {
        version: NEW,
        percent: 4.5,
        watch,
        picks: Picks::default(),
        named: None,
    }));
    sea.shore.restart();
    check!(sea, sea.sail_until(5 * MINUTE, well, is_healthy).is_none());
}

#[test]
fn no_holdback_ends_on_reports_that_cannot_show_a_fall() {
    let hold_back = Some(HoldBack { percent: None, for_s: 1200 });
    let mut sea = Sea::complete(Plan { hold_back, ..plan(NINE_CANARIES) });
    let now = sea.shore.time();
    sea.running(NEW).into_iter().for_each(|boat| sea.boat(boat).lose_baselines(now));
    sea.sail(20 * MINUTE, sick(|_| true));
    check!(sea, sea.running(Version::FACTORY).len() == 6 && sea.alerts());
}

/// Version 0.2.0 stored such a plan if no boat had given a score yet.
#[test]
fn a_plan_that_names_no_drop_still_watches_the_score() {
    let metrics = vec![verdict::Metric { name: "latency".into(), better: verdict::Better::Lower, drop: 9.0 }];
    let watch = Watch { drop: None, metrics, ..Watch::default() };
    let mut sea = Sea::rolling_out(Plan { watch, ..plan(NINE_CANARIES) });
    check!(sea, sea.recalls(5 * MINUTE, sick(|_| true)));
}
