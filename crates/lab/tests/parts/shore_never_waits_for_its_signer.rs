//! Shore with a rollout key that it does not hold. The test plays the signer.

use driftnet_release::{MissingList, TrackName};
use driftnet_shore::*;

use crate::{sea::plan, shore_alone::*};

fn shore() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.restart_with_an_outside_key();
    shore.wait(2);
    shore.hear(1..=BOATS, |_| {});
    shore
}

fn stage(percent: f64) -> Order {
    Order::Stage(Staging {
        version: NEW,
        percent,
        watch: Watch::default(),
        picks: Picks::default(),
        named: None,
    })
}

#[test]
fn lists_cost_one_signature_an_hour() {
    let mut shore = shore();
    shore.order(stage(10.0)).unwrap().unwrap();
    shore.wait(3 * 3600);
    assert!(shore.missing_list.stamp.number > 100);
    assert!(MissingList::verify(&shore.signed_missing_list, &FLEET.trust).is_ok());
    assert_eq!(shore.signer.calls, 1 + 1 + 3);
}

#[test]
fn a_slow_signer_signs_a_stage_once_though_reports_come_meanwhile() {
    let mut shore = shore();
    shore.signer.mood = Mood::Hangs;
    shore.order(Order::Begin(NEW, plan(&[10.0, 100.0]))).unwrap().unwrap();
    (0..4).for_each(|_| shore.hear(1..=BOATS, |_| {}));
    assert_eq!(shore.percent(), 0.0);
    shore.signer.mood = Mood::Signs;
    shore.wait(1);
    assert_eq!((shore.percent(), shore.signer.calls), (10.0, 2));
}

#[test]
fn a_pause_overtakes_a_stage_that_is_with_the_signer() {
    let mut shore = shore();
    shore.signer.mood = Mood::Hangs;
    shore.order(Order::Begin(NEW, plan(&[10.0, 100.0]))).unwrap().unwrap();
    shore.wait(3);
    shore.order(Order::Pause(NEW)).unwrap().unwrap();
    shore.signer.mood = Mood::Signs;
    shore.wait(60);
    assert_eq!((shore.percent(), shore.signer.calls), (0.0, 2));
}

#[test]
fn a_rollback_overtakes_an_order_that_is_with_the_signer() {
    let mut shore = shore();
    shore.signer.mood = Mood::Hangs;
    let ticket = shore.node.order_as(shore.time(), TrackName::DEFAULT, stage(10.0), None);
    shore.wait(3);
    shore.submit(&FLEET.rollback(&RELEASE.release)).unwrap().unwrap();
    shore.signer.mood = Mood::Signs;
    shore.wait(3);
    assert!(
        shore.cohorts.is_empty() && shore.answers.iter().any(|(it, result)| *it == ticket && result.is_err())
    );
}

#[test]
fn a_revocation_overtakes_an_order_that_its_token_gave() {
    let (mut shore, hash) = (shore(), TokenHash("hash".into()));
    let make = Order::MakeToken { name: "ci".into(), role: Role::Release, hash: hash.clone() };
    shore.order(make).unwrap().unwrap();
    shore.signer.mood = Mood::Hangs;
    let caller = Caller { name: "token ci".into(), token: Some(hash) };
    let ticket = shore.node.order_as(shore.time(), TrackName::DEFAULT, stage(10.0), Some(caller));
    shore.wait(3);
    assert_eq!(shore.order(Order::RevokeToken("ci".into())), Some(Ok(())));
    shore.signer.mood = Mood::Signs;
    shore.wait(3);
    assert_eq!(shore.percent(), 0.0);
    assert!(shore.answers.iter().any(|(it, result)| *it == ticket && result.is_err()));
}

#[test]
fn a_false_signature_is_refused_and_the_rollout_goes_on_with_the_signer() {
    let mut shore = shore();
    shore.signer.mood = Mood::Lies;
    assert!(shore.order(stage(10.0)).unwrap().unwrap_err().contains("no signature by rollout key"));
    shore.order(Order::Begin(NEW, plan(&[10.0, 100.0]))).unwrap().unwrap();
    shore.wait(60);
    assert!(shore.cohorts.is_empty() && shore.signer.calls < 20);
    assert!(matches!(shore.view().alerts[..], [Alert::SignerFails(_)]));
    shore.signer.mood = Mood::Signs;
    shore.wait(10);
    assert_eq!((shore.percent(), shore.view().alerts), (10.0, Vec::new()));
}

#[test]
fn a_recall_is_owed_until_it_is_signed_whatever_the_boats_say_later() {
    let mut shore = shore();
    shore.order(Order::Begin(NEW, plan(&[10.0, 100.0]))).unwrap().unwrap();
    shore.wait(2);
    shore.signer.mood = Mood::Fails;
    shore.hear_a_sickness();
    assert!(shore.has_logged(|it| *it == AuditAction::Alerted(Alert::CannotRecall(NEW))));
    (0..100).for_each(|_| shore.hear(1..=BOATS, |_| {}));
    assert!(!shore.is_rolled_back());
    shore.signer.mood = Mood::Signs;
    shore.wait(7);
    assert_eq!((shore.is_rolled_back(), shore.percent()), (true, 10.0));
    assert_eq!(shore.view().alerts, [Alert::Recalled(NEW)]);
}

/// Shore has found the first stage sick, and its signer fails.
fn shore_that_owes_a_recall() -> ShoreAlone {
    let mut shore = shore();
    shore.order(Order::Begin(NEW, plan(&[10.0, 100.0]))).unwrap().unwrap();
    shore.wait(2);
    shore.signer.mood = Mood::Fails;
    shore.hear_a_sickness();
    shore
}

#[test]
fn a_restart_owes_the_same_recall_though_no_boat_is_heard() {
    let mut shore = shore_that_owes_a_recall();
    shore.signer.mood = Mood::Signs;
    shore.restart_with_an_outside_key();
    (0..3).for_each(|_| shore.pass_a_second());
    assert_eq!((shore.is_rolled_back(), shore.percent()), (true, 10.0));
}

#[test]
fn a_sick_version_stays_sick_after_a_restart_and_no_order_widens_it() {
    let mut shore = shore_that_owes_a_recall();
    shore.restart_with_an_outside_key();
    (0..3).for_each(|_| shore.hear(1..=BOATS, |_| {}));
    assert!(shore.view().alerts.contains(&Alert::CannotRecall(NEW)));
    assert_eq!(shore.view().trial.unwrap().finding.unwrap().verdict, Verdict::Sick);
    for order in [Order::Promote(NEW), stage(50.0), Order::Retry(NEW, vec!["boat1".into()])] {
        assert!(shore.order(order).unwrap().unwrap_err().contains("was found sick"));
    }
}

#[test]
fn a_pause_refuses_the_waiting_orders_that_would_widen_its_rollout_and_no_later_one() {
    for order in [Order::Promote(NEW), stage(100.0)] {
        let mut shore = shore();
        shore.order(Order::Begin(NEW, Plan { gate: true, ..plan(&[10.0, 100.0]) })).unwrap().unwrap();
        shore.wait(2);
        shore.signer.mood = Mood::Hangs;
        let ticket = shore.node.order(shore.time(), order.clone());
        shore.wait(2);
        shore.order(Order::Pause(NEW)).unwrap().unwrap();
        shore.signer.mood = Mood::Signs;
        shore.wait(3);
        assert_eq!(shore.percent(), 10.0);
        assert!(shore.answers.iter().any(|(it, result)| *it == ticket && result.is_err()));
        shore.order(order).unwrap().unwrap();
        assert_eq!(shore.percent(), 100.0);
    }
}

#[test]
fn a_revocation_overtakes_its_tokens_retry_and_rollback_too() {
    let (mut shore, hash) = (shore(), TokenHash("hash".into()));
    shore.order(stage(100.0)).unwrap().unwrap();
    let make = Order::MakeToken { name: "ci".into(), role: Role::Release, hash: hash.clone() };
    shore.order(make).unwrap().unwrap();
    shore.signer.mood = Mood::Hangs;
    for order in [Order::Retry(NEW, vec!["boat1".into()]), Order::Abort(NEW)] {
        let caller = Caller { token: Some(hash.clone()), .."token ci".into() };
        shore.node.order_as(shore.time(), TrackName::DEFAULT, order, Some(caller));
    }
    shore.order(Order::RevokeToken("ci".into())).unwrap().unwrap();
    shore.signer.mood = Mood::Signs;
    shore.wait(3);
    assert!(
        !shore.has_logged(|it| matches!(it, AuditAction::Retried { .. } | AuditAction::RolledBack { .. }))
    );
    assert_eq!(shore.answers.iter().filter(|(_, result)| result.is_err()).count(), 2);
}

#[test]
fn a_hold_is_refused_while_no_list_can_carry_it() {
    let mut shore = ShoreAlone::new();
    let length = std::time::Duration::from_secs(3600);
    let hold = Order::Hold { boats: Addressees::default(), length, on_every_track: true };
    shore.restart_without_its_key();
    assert!(shore.order(hold.clone()).unwrap().is_err());
    shore.signer.mood = Mood::Fails;
    shore.restart_with_an_outside_key();
    for order in [hold.clone(), Order::Logs(Addressees::default())] {
        assert!(shore.order(order).unwrap().unwrap_err().contains("out of reach"));
    }
    shore.signer.mood = Mood::Signs;
    shore.order(hold).unwrap().unwrap();
}
