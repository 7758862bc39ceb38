//! Once shore has seen two boats under one name, no report in that name is good news until the operator says that one is left.

use std::time::Duration;

use driftnet_release::*;
use driftnet_shore::{Addressees, Alert, AuditAction, Order};

use crate::shore_alone::*;

fn alert() -> Alert {
    Alert::Cloned { boat: BoatId(7), name: "boat7".into() }
}

fn is_alerting(shore: &ShoreAlone) -> bool {
    shore.view().alerts.contains(&alert())
}

fn hear_both(shore: &mut ShoreAlone) {
    for _ in 0..3 {
        shore.hear([7], |report| report.boot = 1);
        shore.hear([7], |report| report.boot = 2);
        shore.wait(600);
    }
    assert!(is_alerting(shore));
}

/// Shore has been restarted since, and only one of the two is in range.
fn with_a_clone_away() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.submit(&FLEET.stage(&RELEASE.release, 100.0));
    hear_both(&mut shore);
    shore.restart();
    shore.wait(20);
    shore
}

fn resolve(shore: &mut ShoreAlone) -> Result<(), String> {
    let answer = shore.order(Order::ResolveClone("boat7".into())).unwrap();
    shore.reports.remove(&BoatId(7));
    shore.wait(20);
    answer
}

#[test]
fn neither_silence_nor_a_restart_ends_the_alert_or_repeats_it() {
    let mut shore = ShoreAlone::new();
    hear_both(&mut shore);
    for _ in 0..3 {
        shore.hear([7], |report| report.boot = 2);
        shore.wait(1200);
        assert!(is_alerting(&shore));
        shore.restart();
    }
    assert_eq!(resolve(&mut shore), Ok(()));
    assert!(!is_alerting(&shore));
    let (begun, ended) = (AuditAction::Alerted(alert()), AuditAction::Cleared(alert()));
    let actions = shore.view().audit.into_iter().map(|entry| entry.action);
    assert_eq!(Vec::from_iter(actions.filter(|it| [&begun, &ended].contains(&it))), [begun, ended]);
    assert!(resolve(&mut shore).unwrap_err().contains("no clone"));
}

/// The alert has only just been shown.
fn with_a_new_clone() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear([7], |report| report.boot = 1);
    let is_shown = (0..4000).any(|second| {
        shore.pass_a_second();
        let report = Report { boot: 1 + second % 2, serial: 100 + u32::from(second), ..shore.report(7) };
        shore.deliver(report.sign(&key(7), &FLEET.trust));
        is_alerting(&shore)
    });
    assert!(is_shown);
    shore
}

#[test]
fn nor_does_a_crash_in_the_moment_that_it_is_first_shown() {
    let mut shore = with_a_new_clone();
    shore.restart();
    assert!(is_alerting(&shore));
}

#[test]
fn a_clone_that_is_resolved_in_that_moment_is_forgotten_and_can_be_named_again() {
    let mut shore = with_a_new_clone();
    resolve(&mut shore).unwrap();
    assert!(shore.view().boats[6].report.is_none(), "the word of the hull that has gone still counts");
    hear_both(&mut shore);
}

#[test]
fn a_clone_that_still_runs_is_named_again() {
    let mut shore = ShoreAlone::new();
    hear_both(&mut shore);
    resolve(&mut shore).unwrap();
    assert!(!is_alerting(&shore));
    hear_both(&mut shore);
}

#[test]
fn only_a_report_after_the_operators_word_clears_the_boat_of_a_rollback() {
    let mut shore = with_a_clone_away();
    let hear_reverted = |shore: &mut ShoreAlone| {
        shore.hear([7, 8], |it| {
            (it.state.running, it.state.newest) = (Some(Version::FACTORY), Version::FACTORY)
        })
    };
    let are_clear = |shore: &ShoreAlone| {
        [7, 8].map(|id| shore.view().boats.iter().any(|it| it.id.0 == id && it.has_left == [NEW]))
    };
    shore.order(Order::Abort(NEW)).unwrap().unwrap();
    shore.wait(40);
    hear_reverted(&mut shore);
    shore.wait(40);
    assert_eq!(are_clear(&shore), [false, true]);
    resolve(&mut shore).unwrap();
    assert_eq!(are_clear(&shore), [false, true]);
    hear_reverted(&mut shore);
    assert_eq!(are_clear(&shore), [true, true]);
}

#[test]
fn a_hold_is_unconfirmed_and_stays_listed_for_the_other_hull() {
    let mut shore = with_a_clone_away();
    let boats = Addressees { names: vec!["boat7".into(), "boat8".into()], ..Addressees::default() };
    shore
        .order(Order::Hold { boats, length: Duration::from_secs(3600), on_every_track: true })
        .unwrap()
        .unwrap();
    let boat = |shore: &ShoreAlone, id| shore.view().boats.into_iter().find(|it| it.id.0 == id).unwrap();
    let number = boat(&shore, 7).hold_order.unwrap().number;
    shore.hear([7, 8], |it| (it.health.shore_hold, it.health.is_held) = (Some(number), true));
    shore.wait(700);
    assert_eq!([7, 8].map(|id| boat(&shore, id).hold.unwrap().confirmed), [false, true]);
    assert!(shore.missing_list.instructions.iter().any(|it| it.is_for(BoatId(7))));
}
