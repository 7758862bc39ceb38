//! Which reports clear a boat of a rolled-back version, and which do not.

use driftnet_release::*;
use driftnet_shore::{AuditAction, Order, Plan};

use crate::shore_alone::*;

fn unreverted(shore: &ShoreAlone) -> Vec<u16> {
    let boats = shore.view().boats.into_iter().take(3);
    boats.filter(|boat| boat.unreverted_from().any(|it| it == NEW)).map(|boat| boat.id.0).collect()
}

fn on_the_factory_version(report: &mut Report) {
    (report.state.running, report.state.newest) = (Some(Version::FACTORY), Version::FACTORY);
}

fn staged_for_all() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear([1], on_the_factory_version);
    shore.submit(&FLEET.stage(&RELEASE.release, 100.0));
    shore.hear([2], |_| {});
    shore
}

#[test]
fn a_report_that_was_written_before_the_rollback_clears_nobody_however_late_it_comes() {
    let mut shore = staged_for_all();
    let mut late = shore.report(3);
    on_the_factory_version(&mut late);
    shore.order(Order::Abort(NEW));
    (0..3).for_each(|_| shore.pass_a_second());
    shore.deliver(late.sign(&key(3), &FLEET.trust));
    assert_eq!(unreverted(&shore), [1, 2, 3]);
}

#[test]
fn a_boat_that_drops_the_version_is_clear_at_once_and_one_that_never_named_it_is_asked_again() {
    let mut shore = staged_for_all();
    let mut reverted = shore.report(2);
    on_the_factory_version(&mut reverted);
    shore.order(Order::Abort(NEW));
    shore.deliver(reverted.sign(&key(2), &FLEET.trust));
    assert_eq!(unreverted(&shore), [1, 3]);
    shore.wait(20);
    assert_eq!(unreverted(&shore), [3]);
    shore.wait(20);
    assert!(!shore.missing_list.polled.contains(&BoatId(1)));
}

/// The rolled-back version is such a boat's fallback.
#[test]
fn a_boat_that_last_named_a_newer_version_is_asked_again_too() {
    let on_a_newer_version = |report: &mut Report| {
        (report.state.running, report.state.newest) = (Some(Version(3)), Version(3));
    };
    let mut shore = staged_for_all();
    shore.hear([3], on_a_newer_version);
    shore.reports.remove(&BoatId(3));
    shore.order(Order::Abort(NEW));
    shore.wait(40);
    assert!(unreverted(&shore).contains(&3) && shore.missing_list.polled.contains(&BoatId(3)));
    shore.hear([3], on_a_newer_version);
    assert!(!unreverted(&shore).contains(&3));
}

#[test]
fn later_rollbacks_and_a_restart_clear_nobody() {
    let mut shore = staged_for_all();
    shore.order(Order::Abort(NEW));
    for version in 3..80 {
        let rollback = driftnet_release::Rollback {
            version: Version(version),
            ..driftnet_shore::rollback(shore.node.ledger(), NEW).unwrap()
        };
        assert_eq!(shore.submit(&rollback.sign(&FLEET.rollout_key, &FLEET.trust).unwrap()), Some(Ok(())));
    }
    assert!(shore.view().history.rollbacks.iter().all(|it| it.entry.version != NEW));
    assert_eq!(unreverted(&shore), [1, 2, 3]);
    shore.restart();
    shore.wait(2);
    shore.hear([2], on_the_factory_version);
    assert_eq!(unreverted(&shore), [1, 3]);
}

/// Boat 1 is silent from then on, and boat 2 speaks again before it has heard of the later rollback.
#[test]
fn nor_does_a_later_rollback_take_back_what_a_boat_has_confirmed() {
    let third = FLEET.publish(&RELEASE, fleet::one_file(&fleet::noise(3, 2000)));
    let knows_the_third = |report: &mut Report| {
        (report.state.running, report.state.newest) = (Some(Version::FACTORY), Version(3))
    };
    let mut shore = staged_for_all();
    assert_eq!(shore.publish(&third), Some(Ok(())));
    shore.order(Order::Abort(NEW));
    shore.wait(20);
    shore.hear([1, 2], knows_the_third);
    shore.reports.clear();
    assert_eq!(unreverted(&shore), [3]);
    assert_eq!(shore.order(Order::Abort(Version(3))), Some(Ok(())));
    for _ in 0..30 {
        assert_eq!(unreverted(&shore), [3]);
        shore.pass_a_second();
    }
    shore.hear([2, 3], knows_the_third);
    assert_eq!(unreverted(&shore), [3]);
    // An old disk brings the version back.
    shore.hear([1], |it| (it.state.running, it.state.newest) = (Some(NEW), NEW));
    shore.hear([1], knows_the_third);
    assert_eq!(unreverted(&shore), [1, 3]);
}

#[test]
fn a_boats_row_does_not_grow_with_rollbacks_and_names_the_newest_version_that_it_may_run() {
    let mut shore = staged_for_all();
    shore.order(Order::Abort(NEW));
    let first = driftnet_shore::rollback(shore.node.ledger(), NEW).unwrap();
    // The newest number is rolled back first, so it is not among the latest rollbacks.
    for version in (3..40).rev().map(Version) {
        shore.submit(&Rollback { version, ..first }.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    }
    shore.wait(20);
    shore.hear([2], on_the_factory_version);
    let view = shore.view();
    let newest = |boat: usize| view.boats[boat - 1].unreverted_from().last();
    assert_eq!([newest(2), newest(3)], [None, Some(Version(39))]);
    assert!(view.history.rollbacks.iter().all(|it| it.entry.version != Version(39)));
    assert!(view.boats.iter().all(|it| it.rolled_back_stages.len() <= view.history.rollbacks.len() + 2));
}

#[test]
fn a_newer_release_does_not_hide_that_a_boat_is_bound_for_the_version() {
    let mut shore = staged_for_all();
    shore.order(Order::Abort(NEW));
    shore.wait(60);
    for (bound_for, listed) in [(Some(NEW), vec![1, 2, 3]), (None, vec![2, 3])] {
        shore.hear([1], |report| {
            on_the_factory_version(report);
            (report.state.newest, report.health.bound_for) = (Version(NEW.0 + 1), bound_for);
        });
        assert_eq!(unreverted(&shore), listed);
    }
}

/// Boat 1 runs the withdrawn release, and boat 2 is about to. Both hear shore's lists before they hear the rotation.
#[test]
fn a_boat_that_names_a_reused_number_must_show_that_it_means_the_new_release() {
    let mut shore = staged_for_all();
    let unaware = [1, 2].map(|boat| shore.report(boat));
    let keys = Keys { release: Secret::from_seed([9; 32]).public(), ..FLEET.trust.keys() };
    let rotation = Rotation { keys, releases: [].into(), stages: [].into() };
    shore.submit(&Change::Rotate(rotation).sign(&FLEET.root, &FLEET.trust).unwrap());
    shore.wait(5);
    let (release_key, trust) = (Secret::from_seed([9; 32]), shore.node.ledger().trust().clone());
    let later = fleet::Fleet { release_key, trust, ..FLEET.clone() };
    let fix = later.publish(&FLEET.factory, fleet::one_file(&fleet::noise(7, 2000)));
    assert_eq!(shore.publish(&fix), Some(Ok(())));
    assert_eq!(shore.order(Order::Stage(Plan::default().staging(NEW, 100.0))), Some(Ok(())));
    shore.wait(60);
    shore.hear([1], |report| (report.state, report.health) = (unaware[0].state, unaware[0].health.clone()));
    shore.hear([2], |report| {
        report.health = unaware[1].health.clone();
        (report.state.running, report.state.waiting) = (Some(Version::FACTORY), Some(Waiting::Installing));
    });
    shore.hear([3], |report| report.state.running = Some(NEW));
    assert_eq!(unreverted(&shore), [1, 2]);
    shore.hear([1, 2], |report| report.state.running = Some(NEW));
    assert_eq!(unreverted(&shore), [0; 0]);
}

/// The boat writes a report every 200 seconds, and each takes so long to come. Returns the age that shore gives the last.
fn age_after(delays_s: &[u64]) -> u64 {
    let mut shore = ShoreAlone::new();
    let mut age = None;
    for (&delay_s, turn) in delays_s.iter().zip(1..) {
        let report = Report { serial: 200 * turn, ..shore.report(1) };
        shore.wait(delay_s);
        shore.deliver(report.sign(&key(1), &FLEET.trust));
        age = shore.view().boats[0].heard_s_ago;
        shore.wait(200 - delay_s);
    }
    age.unwrap()
}

#[test]
fn a_report_that_was_long_on_its_way_is_shown_as_old() {
    for delays_s in [&[0, 120][..], &[150, 0, 60, 120]] {
        assert!((114..=120).contains(&age_after(delays_s)), "{delays_s:?}: {}", age_after(delays_s));
    }
    assert_eq!(age_after(&[0, 120, 0]), 0);
}

/// An open bug: shore has no faster report to measure it by.
#[test]
#[should_panic(expected = "it looks new")]
fn so_is_the_first_that_shore_has_of_a_boot() {
    assert!(age_after(&[120]) >= 114, "it looks new");
}

#[test]
fn a_shore_that_never_had_an_old_versions_manifest_rolls_it_back_and_lists_its_boats() {
    let mut shore = ShoreAlone::new();
    shore.lose_disk();
    shore.restart();
    let mut last = FLEET.publish(&RELEASE, fleet::one_file(&fleet::noise(3, 2000)));
    for seed in 4..80 {
        last.records.iter().for_each(|record| _ = shore.submit(record));
        last = FLEET.publish(&last, fleet::one_file(&fleet::noise(seed, 2000)));
    }
    assert!(shore.node.ledger().release(NEW).is_none());
    assert!(shore.order(Order::Abort(Version(200))).unwrap().is_err());
    assert_eq!(shore.order(Order::Abort(NEW)), Some(Ok(())));
    shore.wait(20);
    assert_eq!(unreverted(&shore), [1, 2, 3]);
}

/// What a boat says that only relays, and has inherited a detector with this version.
fn of_an_heir(may_have: Version) -> impl Fn(&mut Report) {
    move |report| {
        report.state = State::of_a_relay(Version::FACTORY);
        report.health = Health { last_ran: Some(may_have), ..Health::default() };
    }
}

/// Boat 3 is an heir, and no stage of the version has included it.
fn rolled_back_with_an_heir_away() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    let for_all = Stage::for_all(RELEASE.release.id(), NEW, FLEET.trust.epoch());
    let stage = Stage { percent: 0.5, boats: Some([1].into_iter().collect()), ..for_all };
    shore.submit(&stage.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    shore.wait(20);
    shore.hear([3], of_an_heir(NEW));
    shore.reports.clear();
    shore.restart();
    shore.order(Order::Abort(NEW));
    shore.wait(60);
    shore
}

#[test]
fn an_heir_counts_until_it_says_as_an_heir_that_it_is_rid_of_the_version() {
    let mut shore = rolled_back_with_an_heir_away();
    assert_eq!(unreverted(&shore), [1, 3]);
    let says = |shore: &mut ShoreAlone, amend: &dyn Fn(&mut Report)| {
        shore.hear([3], amend);
        shore.reports.clear();
        shore.wait(70);
        unreverted(shore)
    };
    assert_eq!(says(&mut shore, &of_an_heir(NEW)), [1, 3]);
    let as_a_plain_relay = |report: &mut Report| {
        of_an_heir(NEW)(report);
        report.health.last_ran = None;
    };
    assert_eq!(says(&mut shore, &as_a_plain_relay), [1, 3]);
    assert_eq!(says(&mut shore, &of_an_heir(Version::FACTORY)), [1]);
    let entries =
        shore.view().audit.into_iter().filter(|it| matches!(it.action, AuditAction::Declared { .. }));
    assert_eq!(entries.count(), 1);
}

#[test]
fn an_heir_whose_stop_fails_is_shown_so_until_it_has_succeeded() {
    let mut shore = rolled_back_with_an_heir_away();
    shore.hear([3], |report| {
        of_an_heir(Version::UNKNOWN)(report);
        report.state.waiting = Some(Waiting::StopFailed);
    });
    assert_eq!(shore.view().boats[2].no_fallback, Some(Waiting::StopFailed));
    assert_eq!(unreverted(&shore), [1, 3]);
    shore.hear([3], of_an_heir(Version::UNKNOWN));
    assert_eq!(unreverted(&shore), [1]);
    assert_eq!(shore.view().boats[2].report, None);
}
