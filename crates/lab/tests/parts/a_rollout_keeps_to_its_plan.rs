//! Soaks, turns, the holdback, exclusions and boats on `hold`, from the first stage until the last boat has the version.

use driftnet_release::{BoatId, Version};
use driftnet_shore::*;

use crate::sea::{
    fleet::{noise, one_file},
    *,
};

const HOLD_BACK_S: u64 = 3600;

fn holding_back() -> Sea {
    let hold_back = Some(HoldBack { percent: None, for_s: HOLD_BACK_S as u32 });
    let sea = Sea::complete(Plan { hold_back, ..plan(NINE_CANARIES) });
    assert_eq!(sea.trial().held_back.len(), 6);
    sea
}

fn is_everywhere(sea: &Sea) -> bool {
    sea.running(NEW).len() == usize::from(BOATS)
}

fn staging(percent: f64, pin: &[u16], exclude: &[u16]) -> Order {
    let picks = Picks { labels: Default::default(), pin: names(pin), exclude: names(exclude) };
    Order::Stage(Staging { version: NEW, percent, watch: Watch::default(), picks, named: None })
}

fn publish_a_third(sea: &mut Sea) -> Version {
    let third = FLEET.publish(&RELEASE, one_file(&noise(3, 2000)));
    sea.shore.publish(&third);
    third.release.version
}

#[test]
fn each_stage_serves_the_soak_and_keeps_to_its_share() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    for percent in [25.0, 100.0] {
        let took = sea.sail_until(10 * MINUTE, well, |sea| sea.percent() >= percent);
        check!(sea, took.is_some_and(|took| (300..420).contains(&took)), took);
    }
    check!(sea, sea.sail_until(10 * MINUTE, well, Sea::is_complete).is_some_and(|took| took >= 300));
    assert!(sea.shore.cohorts.iter().map(|(_, boats)| boats.len()).eq([9, 50, 200]));
}

#[test]
fn a_rollout_ends_in_turns_and_a_stage_by_hand_acts_at_once() {
    let mut sea = Sea::rolling_out(plan(&[100.0]));
    for running in [50, 100, 200] {
        sea.sail(60, well);
        assert_eq!(sea.running(NEW).len(), running);
        sea.sail(60, well);
    }
    let mut sea = Sea::calm();
    sea.stage(NEW, 100.0);
    sea.sail(1, well);
    assert!(is_everywhere(&sea) && sea.trial().held_back.is_empty());
}

#[test]
fn held_back_boats_get_the_version_when_their_time_is_up_whatever_restarts_come_between() {
    let mut sea = holding_back();
    let held: Vec<_> = sea.trial().held_back.iter().map(|boat| boat.0).collect();
    let left_s = u64::from(sea.trial().held_for_s.unwrap());
    assert!((HOLD_BACK_S - 900..HOLD_BACK_S).contains(&left_s), "{left_s}");
    sea.sail(left_s / 2, well);
    sea.shore.restart();
    sea.sail(left_s / 2 - 10, well);
    assert_eq!(sea.running(Version::FACTORY), held);
    check!(sea, sea.sail_until(MINUTE, well, is_everywhere).is_some());
    sea.sail(20 * MINUTE, well);
    check!(sea, sea.trial().held_back.is_empty() && !sea.has_alerted());
}

#[test]
fn a_boat_that_is_enrolled_during_a_holdback_is_staged() {
    let sea = holding_back();
    assert!(sea.shore.node.ledger().allows(&RELEASE.release, BoatId(BOATS + 1)));
}

#[test]
fn a_holdback_tells_a_late_sickness_from_a_storm() {
    for is_sickness in [false, true] {
        let mut sea = holding_back();
        sea.sail(20 * MINUTE, well);
        let on_old = if is_sickness { FAIR } else { SICK };
        check!(sea, sea.recalls(10 * MINUTE, scores(on_old, SICK)) == is_sickness, is_sickness);
    }
}

#[test]
fn a_holdback_still_shows_a_late_sickness_once_a_newer_rollout_has_begun() {
    let mut sea = holding_back();
    let third = publish_a_third(&mut sea);
    sea.order(Order::Begin(third, gated(NINE_CANARIES)));
    sea.sail(10 * MINUTE, well);
    check!(sea, sea.running(third).len() == 9);
    let health = |boat: &Boat| if boat.running == NEW { SICK } else { FAIR };
    check!(sea, sea.sail_until(10 * MINUTE, health, |sea| sea.running(NEW).is_empty()).is_some());
}

#[test]
fn a_newer_version_for_everyone_or_a_stage_by_hand_ends_a_holdback() {
    let mut sea = holding_back();
    let third = publish_a_third(&mut sea);
    sea.order(Order::Begin(third, Plan { hold_back: None, ..plan(NINE_CANARIES) }));
    let runs_the_third = |sea: &Sea| sea.running(third).len() == usize::from(BOATS);
    check!(sea, sea.sail_until(20 * MINUTE, well, runs_the_third).is_some());
    sea.sail(HOLD_BACK_S, well);
    check!(sea, runs_the_third(&sea) && !sea.has_alerted());

    let mut sea = holding_back();
    sea.stage(NEW, 100.0);
    check!(sea, sea.sail_until(5, well, is_everywhere).is_some());
}

/// Every boat on the version has fallen, and shore cannot hear the ones that would tell why.
#[test]
fn nothing_ends_the_holdback_of_a_version_that_is_in_doubt() {
    let mut sea = holding_back();
    let held = sea.running(Version::FACTORY);
    sea.unheard = set(&held);
    sea.sail(HOLD_BACK_S - 20 * MINUTE, scores(FAIR, SICK));
    sea.sail(30 * MINUTE, scores(FAIR, SICK));
    check!(sea, sea.alerts() && sea.trial().held_for_s == Some(0));
    let third = publish_a_third(&mut sea);
    sea.order(Order::Begin(third, gated(NINE_CANARIES)));
    sea.sail(MINUTE, scores(FAIR, SICK));
    check!(sea, held.iter().all(|&boat| !sea.shore.node.ledger().allows(&RELEASE.release, BoatId(boat))));
    check!(sea, sea.running(third).len() == 9);
}

#[test]
fn an_exclusion_lasts_through_every_stage_below_the_last_unless_the_boat_is_pinned() {
    let (mut sea, excluded) = (Sea::calm(), Vec::from_iter(1..=40));
    sea.order(staging(3.0, &[], &excluded));
    sea.shore.restart();
    sea.sail(10, well);
    sea.order(staging(50.0, &[40], &[]));
    let mut sea = sea.begin(gated(&[80.0, 100.0]));
    sea.order(Order::Promote(NEW));
    let staged = sea.cohort(sea.shore.cohorts.len() - 1);
    assert_eq!((staged.len(), staged[0]), (160, 40));
    assert!(sea.shore.order(staging(90.0, &[], &[])).unwrap().unwrap_err().contains("exclude"));
    sea.order(Order::Promote(NEW));
    sea.sail(5, well);
    sea.shore.restart();
    sea.sail(5, well);
    let took_in = AuditAction::TookIn(names(&excluded[..39]));
    assert_eq!(sea.shore.view().audit.iter().filter(|entry| entry.action == took_in).count(), 1);
}

#[test]
fn boats_on_hold_are_not_drawn_and_raise_no_alert() {
    let mut sea = Sea::after(&[]);
    sea.on_hold = (1..=BOATS).filter(|boat| boat % 4 == 0).collect();
    sea.sail(6 * MINUTE, well);
    let mut sea = sea.begin(plan(NINE_CANARIES));
    assert!(sea.canaries().iter().all(|boat| !sea.on_hold.contains(boat)));
    check!(sea, sea.sail_until(25 * MINUTE, well, Sea::is_complete).is_some());
    sea.sail(40 * MINUTE, well);
    let is_blamed = |boat: &BoatView| boat.unhealthy && sea.on_hold.contains(&boat.id.0);
    check!(sea, !sea.has_alerted() && !sea.shore.view().boats.iter().any(is_blamed));
}

#[test]
fn canaries_that_go_on_hold_are_replaced_and_pass_no_stage() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.on_hold = set(&sea.canaries());
    check!(sea, sea.sail_until(15 * MINUTE, well, |sea| !sea.running(NEW).is_empty()).is_some());
    check!(sea, !sea.reaches(25.0, 290, well));
    check!(sea, sea.reaches(25.0, 15 * MINUTE, well) && !sea.has_alerted());
}

#[test]
fn boats_that_cannot_load_a_version_have_not_soaked() {
    let mut sea = Sea::calm();
    sea.refusing = all_but(&[]);
    let mut sea = sea.begin(plan(NINE_CANARIES));
    check!(sea, sea.recalls(3 * MINUTE, well));
    let soaked =
        |it: &AuditAction| matches!(it, AuditAction::Judged { finding, .. } if finding.evidence.soaked > 0);
    check!(sea, !sea.shore.has_logged(soaked));
}

#[test]
fn a_recall_keeps_the_fall_that_decided_it_though_most_canaries_are_well() {
    let mut sea = Sea::rolling_out(plan(&[25.0, 100.0]));
    check!(sea, sea.recalls(5 * MINUTE, sick(|boat| boat % 3 == 0)));
    sea.shore.restart();
    let fall = sea.shore.last_finding().comparison.unwrap().staged;
    assert!((fall.before - FAIR).abs() < 0.05 && (fall.now - SICK).abs() < 0.05, "{fall:?}");
}

#[test]
fn a_boat_that_keeps_restarting_is_shown_as_unhealthy() {
    let mut sea = Sea::calm();
    sea.stage(NEW, 100.0);
    sea.sail(2, well);
    sea.restarting = set(&[1]);
    sea.sail(72, well);
    assert_eq!(sea.finding().evidence.unhealthy, [BoatId(1)]);
    let view = sea.shore.view();
    assert!(view.boats[0].unhealthy && !view.boats[1].unhealthy);
}

/// Three of ten canaries cannot load the version. Two are told to try again, and then load it.
#[test]
fn a_boat_that_is_retried_must_soak() {
    let mut sea = Sea::calm();
    sea.refusing = set(&[1, 2, 3]);
    let picks =
        Picks { labels: Default::default(), pin: names(&Vec::from_iter(1..=10)), exclude: Vec::new() };
    let mut sea = sea.begin(Plan { picks, ..gated(&[5.0, 100.0]) });
    let is_healthy = |sea: &Sea| {
        sea.shore.view().trial.and_then(|it| it.finding).is_none_or(|it| it.verdict == Verdict::Healthy)
    };
    sea.sail(2, well);
    check!(sea, !sea.recalls(7 * MINUTE, well) && !is_healthy(&sea));
    sea.refusing = set(&[3]);
    sea.order(Order::Retry(NEW, names(&[1, 2])));
    check!(sea, sea.sail_until(290, well, is_healthy).is_none());
    check!(sea, sea.sail_until(3 * MINUTE, well, is_healthy).is_some());
}

#[test]
fn a_shore_that_has_restarted_neither_calls_a_version_healthy_nor_ends_its_holdback_until_it_hears_the_boats()
{
    let mut sea = holding_back();
    sea.sail(HOLD_BACK_S - 15 * MINUTE, well);
    sea.unheard = all_but(&[1]);
    sea.shore.restart();
    sea.sail(15 * MINUTE, well);
    check!(sea, sea.finding().verdict != Verdict::Healthy && sea.trial().held_for_s == Some(0));
    sea.unheard.clear();
    check!(sea, sea.sail_until(11 * MINUTE, well, is_everywhere).is_some());
}

#[test]
fn promote_completes_a_rollout_only_once_its_last_stage_is_stuck() {
    let mut sea = Sea::rolling_out(plan(&[100.0]));
    sea.unheard = (51..=BOATS).collect();
    sea.sail(MINUTE, well);
    assert!(sea.shore.order(Order::Promote(NEW)).unwrap().unwrap_err().contains("no further stage"));
    check!(sea, sea.sail_until(30 * MINUTE, well, Sea::alerts).is_some() && !sea.is_complete());
    sea.order(Order::Promote(NEW));
    check!(sea, sea.is_complete() && sea.shore.view().rollout.is_none());
    assert_eq!(sea.shore.view().history.promoted, [NEW].into());
}

#[test]
fn a_stage_waits_for_a_pinned_canary_that_is_on_hold() {
    let mut sea = Sea::calm();
    sea.on_hold = set(&[7]);
    let mut sea =
        sea.begin(Plan { picks: Picks { pin: names(&[7]), ..Picks::default() }, ..plan(NINE_CANARIES) });
    check!(sea, !sea.reaches(25.0, 15 * MINUTE, well) && sea.alerts());
    sea.on_hold.clear();
    check!(sea, sea.reaches(25.0, 10 * MINUTE, well));
}

#[test]
fn a_holdback_ends_though_all_the_other_boats_have_moved_on() {
    let mut sea = holding_back();
    let (held, third) = (sea.running(Version::FACTORY), publish_a_third(&mut sea));
    let picks = Picks { exclude: names(&held), ..Picks::default() };
    sea.order(Order::Begin(third, Plan { picks, ..plan(&[97.0]) }));
    sea.sail(20 * MINUTE, well);
    check!(sea, sea.running(NEW).is_empty() && sea.running(Version::FACTORY) == held);
    check!(sea, sea.sail_until(HOLD_BACK_S, well, |sea| sea.running(NEW) == held).is_some());
    check!(sea, !sea.has_alerted());
}

/// Pins a boat on hold once a quarter of the fleet is staged. Returns nothing if shore refuses that.
fn pinning_late(stages: &[f64]) -> Option<Sea> {
    let mut sea = Sea::calm();
    sea.on_hold = set(&[1]);
    sea.order(staging(25.0, &[], &[1]));
    let picks = Picks { pin: names(&[1]), ..Picks::default() };
    sea.shore.order(Order::Begin(NEW, Plan { picks, ..plan(stages) })).unwrap().ok()?;
    sea.sail(25 * MINUTE, well);
    Some(sea)
}

#[test]
fn the_last_stage_awaits_a_boat_that_was_pinned_just_before_it() {
    let mut sea = pinning_late(&[25.0, 100.0]).unwrap();
    check!(sea, sea.percent() == 100.0 && !sea.is_complete());
    sea.on_hold.clear();
    check!(sea, sea.sail_until(15 * MINUTE, well, Sea::is_complete).is_some());
}

#[test]
fn a_rollout_straight_to_everyone_has_room_for_a_pin_beside_its_holdback() {
    let picks = Picks { pin: names(&[1]), ..Picks::default() };
    let hold_back = Some(driftnet_shore::HoldBack { percent: None, for_s: 86_400 });
    let mut sea = Sea::calm().begin(Plan { picks, hold_back, ..plan(&[100.0]) });
    check!(sea, sea.sail_until(30 * MINUTE, well, Sea::is_complete).is_some());
    assert!(!sea.shore.view().trial.unwrap().held_back.is_empty());
}

#[test]
fn a_pin_is_refused_if_no_stage_is_left_to_await_it_unless_the_order_is_a_repeat() {
    assert!(pinning_late(&[25.0]).is_none(), "the pin was confirmed");
    let pinning = |boat| Plan { picks: Picks { pin: names(&[boat]), ..Picks::default() }, ..plan(&[25.0]) };
    let mut sea = Sea::complete(pinning(1));
    sea.order(Order::Begin(NEW, pinning(1)));
    let drawn = sea.canaries()[1];
    let refusal = sea.shore.order(Order::Begin(NEW, pinning(drawn))).unwrap().unwrap_err();
    assert!(refusal.contains("no stage left"), "{refusal}");
}

#[test]
fn a_stage_for_everyone_by_hand_awaits_its_pinned_boat() {
    for earlier_pins in [None, Some(&[][..]), Some(&[1][..])] {
        let mut sea = Sea::calm();
        sea.on_hold = set(&[1]);
        if let Some(pins) = earlier_pins {
            sea.order(staging(100.0, pins, &[]));
        }
        sea.order(staging(100.0, &[1], &[]));
        sea.sail(15 * MINUTE, well);
        check!(sea, sea.finding().verdict != Verdict::Healthy, earlier_pins);
        sea.on_hold.clear();
        let is_healthy = |sea: &Sea| sea.finding().verdict == Verdict::Healthy;
        check!(sea, sea.sail_until(15 * MINUTE, well, is_healthy).is_some());
    }
}

#[test]
fn a_pin_of_a_narrower_stage_is_awaited_only_if_the_order_names_it_again() {
    for pins in [&[1][..], &[]] {
        let mut sea = Sea::calm();
        sea.on_hold = set(&[1]);
        sea.order(staging(40.0, &[1], &[]));
        sea.order(staging(100.0, pins, &[]));
        sea.sail(15 * MINUTE, well);
        check!(sea, (sea.finding().verdict == Verdict::Healthy) == pins.is_empty(), pins);
    }
}

#[test]
fn a_rollout_that_is_begun_again_does_not_complete_while_its_version_alerts() {
    let is_over = |sea: &Sea| sea.shore.view().rollout.is_none();
    for stages in [&[25.0][..], NINE_CANARIES] {
        let mut sea = Sea::complete(plan(stages));
        sea.sail(20 * MINUTE, well);
        sea = sea.begin(plan(stages));
        check!(sea, sea.sail_until(10, well, is_over).is_some());
        let fallen = sea.running(NEW)[10..14].to_vec();
        check!(sea, sea.sail_until(20 * MINUTE, down(&fallen), Sea::alerts).is_some());
        sea = sea.begin(plan(stages));
        check!(sea, sea.sail_until(5 * MINUTE, down(&fallen), is_over).is_none() && sea.alerts(), stages);
        check!(sea, sea.sail_until(20 * MINUTE, well, is_over).is_some() && !sea.is_recalled());
    }
}
