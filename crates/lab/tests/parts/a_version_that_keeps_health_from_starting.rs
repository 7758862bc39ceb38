//! See journal/bugs/Z31-a-health-command-that-never-ran.md.

use crate::shore_alone::*;
use driftnet_release::*;
use driftnet_shore::*;

fn rolling_out(stages: &[f64]) -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, |_| {});
    shore.order(Order::Begin(NEW, Plan { stages: stages.into(), ..Plan::default() }));
    shore.wait(2);
    shore
}

fn run_short(report: &mut Report) {
    let (version, line) = (report.state.running.unwrap(), Line::new("too many open files"));
    (report.health.score, report.health.watched_s) = (None, 0);
    report.diagnosis.failure = Some(HookFailure { hook: Hook::Health, version, exit_status: None, line });
}

/// Every boat reports twice a minute. Those that pass the test cannot run their `health` command.
fn sail(shore: &mut ShoreAlone, minutes: u32, cannot_run: impl Fn(&Report) -> bool) {
    for _ in 0..2 * minutes {
        shore.hear(1..=BOATS, |report| {
            if cannot_run(report) {
                run_short(report);
            }
        });
        shore.wait(24);
    }
}

fn on_the_new(report: &Report) -> bool {
    report.state.running == Some(NEW)
}

#[test]
fn is_recalled_once_it_has_done_so_on_a_few_more_boats() {
    for first in [1.5, 4.5, 25.0] {
        let mut shore = rolling_out(&[first, 100.0]);
        sail(&mut shore, 4, on_the_new);
        assert!(shore.is_rolled_back(), "Z31: {first}");
        assert_eq!(shore.cohorts.len(), 2);
    }
}

#[test]
fn canaries_that_run_short_by_themselves_recall_nothing() {
    let mut shore = rolling_out(&[4.5, 100.0]);
    let canaries = shore.cohorts[0].1.clone();
    sail(&mut shore, 20, |report| canaries.contains(&report.boat));
    assert!(!shore.is_rolled_back() && shore.view().trial.unwrap().finding.unwrap().alert);
    sail(&mut shore, 3, |_| false);
    assert_eq!(shore.percent(), 100.0);
}

#[test]
fn nor_does_a_whole_fleet_that_does() {
    for canaries_first in [0, 1, 2] {
        let mut shore = rolling_out(&[4.5, 100.0]);
        sail(&mut shore, canaries_first, on_the_new);
        sail(&mut shore, 20, |_| true);
        assert!(!shore.is_rolled_back(), "{canaries_first}");
    }
}

#[test]
fn nor_if_the_other_boats_say_so_only_when_they_are_polled() {
    let mut shore = rolling_out(&[4.5, 100.0]);
    for boat in 1..=BOATS {
        run_short(shore.reports.get_mut(&BoatId(boat)).unwrap());
    }
    for _ in 0..20 {
        let staged: Vec<_> = shore.cohorts.last().unwrap().1.iter().map(|boat| boat.0).collect();
        shore.hear(staged, run_short);
        shore.wait(24);
    }
    assert!(!shore.is_rolled_back(), "V34");
}

/// A known issue: no boat is left to add, so these are the reports of a fleet that ran short just then.
#[test]
#[should_panic(expected = "Z31: it was not recalled")]
fn one_that_went_straight_to_every_boat_is_recalled_too() {
    let mut shore = rolling_out(&[100.0]);
    sail(&mut shore, 22, on_the_new);
    assert!(shore.is_rolled_back() || shore.view().trial.unwrap().finding.unwrap().alert);
    assert!(shore.is_rolled_back(), "Z31: it was not recalled");
}
