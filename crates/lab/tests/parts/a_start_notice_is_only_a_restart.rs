//! A start notice counts for restarts, and for nothing else. See journal/bugs/V9-restarts-that-shore-does-not-hear-of.md.

use crate::shore_alone::{fleet::*, *};
use driftnet_release::*;
use driftnet_shore::*;

fn stage(shore: &mut ShoreAlone, version: Version, percent: f64) {
    let staging = Staging { version, percent, watch: Watch::default(), picks: Picks::default() };
    assert_eq!(shore.order(Order::Stage(staging)), Some(Ok(())));
}

/// Every boat has reported, and runs the factory's version.
fn heard() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, |_| {});
    shore
}

fn notify(shore: &mut ShoreAlone, boat: u16, boot: u16, last_ran: Version) {
    let Report { state, stamp, .. } = shore.report(boat);
    let blank = Report::new(BoatId(boat), State { running: Some(last_ran), ..state });
    let notice = Report { boot, serial: Report::START_NOTICE, stamp, ..blank };
    shore.deliver(notice.sign(&key(boat), &FLEET.trust));
}

fn first_boat(shore: &ShoreAlone) -> BoatView {
    shore.view().boats.remove(0)
}

#[test]
fn it_replaces_no_fall() {
    let mut shore = heard();
    stage(&mut shore, NEW, 4.5);
    shore.hear(1..=BOATS, |it| (it.health.fell_at_s, it.health.score) = (Some(60), Some(Score::new(0.5))));
    shore.reports.clear();
    let (before, canaries) = (first_boat(&shore), shore.cohorts[0].1.clone());
    for boat in (1..=BOATS).filter(|&boat| !canaries.contains(&BoatId(boat))) {
        notify(&mut shore, boat, 1, Version::FACTORY);
    }
    shore.wait(30);
    let after = first_boat(&shore);
    assert!(!after.staged && after.unhealthy && after.quiet_s >= before.quiet_s + 30);
    assert_eq!(after.report, before.report);
    let others = shore.view().trial.unwrap().finding.unwrap().evidence.others;
    assert_eq!(others.unhealthy, usize::from(BOATS) - canaries.len());
    assert!(!shore.is_rolled_back());
}

#[test]
fn a_start_counts_once_however_its_notice_and_its_report_arrive() {
    let mut shore = heard();
    shore.reports.clear();
    for boot in 1..=4 {
        assert!(!first_boat(&shore).unhealthy, "after {} restarts", boot - 1);
        if boot != 2 {
            notify(&mut shore, 1, boot, Version::FACTORY);
        }
        shore.hear([1], |it| (it.boot, it.health.watched_s) = (boot, 0));
        (0..=boot).for_each(|earlier| notify(&mut shore, 1, earlier, Version::FACTORY));
    }
    assert!(first_boat(&shore).unhealthy);
}

/// The first boat's notice, with a count of starts.
fn counted(shore: &mut ShoreAlone, boot: u16, starts: u32) -> Report {
    let Report { state, stamp, .. } = shore.report(1);
    Report { boot, stamp, ..Report::start_notice(BoatId(1), state, starts) }
}

/// Whether the first boat keeps restarting, after notices with these counts.
fn is_restarting_after(counts: &[u32]) -> bool {
    let mut shore = heard();
    shore.reports.clear();
    for (&starts, boot) in counts.iter().zip(1..) {
        shore.wait(10);
        let notice = counted(&mut shore, boot, starts);
        shore.deliver(notice.sign(&key(1), &FLEET.trust));
    }
    first_boat(&shore).unhealthy
}

#[test]
fn the_starts_that_shore_missed_count_once_each() {
    assert!(is_restarting_after(&[4]) && is_restarting_after(&[1, 4]) && is_restarting_after(&[u32::MAX]));
    assert!(!is_restarting_after(&[3]) && !is_restarting_after(&[1, 2, 3]) && !is_restarting_after(&[2, 3]));
    // A disk that cannot be written gives the same count each time.
    assert!(!is_restarting_after(&[2, 2]));
}

#[test]
fn a_notice_that_was_held_up_counts_as_one_restart() {
    let mut shore = heard();
    let notice = counted(&mut shore, 1, 9);
    shore.wait(120);
    shore.hear([1], |it| it.boot = 2);
    shore.deliver(notice.sign(&key(1), &FLEET.trust));
    assert!(!first_boat(&shore).unhealthy);
}

#[test]
fn notices_alone_tell_a_shore_that_has_restarted_nothing() {
    for restart in [ShoreAlone::restart, ShoreAlone::restart_without_its_key] {
        let mut shore = heard();
        shore.reports.clear();
        restart(&mut shore);
        for boot in 1..=5 {
            notify(&mut shore, 1, boot, Version::FACTORY);
            shore.wait(8);
        }
        let boat = first_boat(&shore);
        assert!(boat.report.is_none() && !boat.unhealthy);
    }
}

/// The boats take version 2, which keeps restarting them before they can say so. None ever gets version 3.
#[test]
fn a_release_that_no_boat_has_run_is_not_blamed_for_restarts_on_the_one_before() {
    let mut shore = heard();
    let third = FLEET.publish(&RELEASE, one_file(&noise(2, 2000)));
    stage(&mut shore, NEW, 100.0);
    shore.publish(&third);
    stage(&mut shore, third.release.version, 100.0);
    shore.reports.clear();
    for boot in 1..=40 {
        (1..=BOATS).for_each(|boat| notify(&mut shore, boat, boot, NEW));
        shore.wait(8);
    }
    assert!(!shore.node.ledger().is_rolled_back(&third.release), "a good release was recalled");
    assert!(shore.is_rolled_back());
}
