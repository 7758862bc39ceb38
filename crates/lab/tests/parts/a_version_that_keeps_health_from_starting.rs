//! A `health` command that cannot be run counts against a release once a fresh lot has shown the same, if
//! there can be one.

use crate::sea::*;

fn cannot_run(test: impl Fn(&Boat) -> bool + Copy) -> impl Fn(&Boat) -> Reading + Copy {
    move |boat| if test(boat) { Reading::CannotBeRun } else { FAIR.into() }
}

#[test]
fn is_recalled_short_of_the_next_stage() {
    for first in [1.5, 4.5, 25.0] {
        let mut sea = Sea::rolling_out(plan(&[first, 100.0]));
        check!(sea, sea.recalls(5 * MINUTE, cannot_run(Boat::is_new)) && sea.percent() < 100.0, first);
        check!(sea, sea.shore.last_finding().cause.is_some_and(|it| it.contains("too many open files")));
        check!(sea, sea.shore.cohorts.len() == 2, first);
    }
}

#[test]
fn canaries_that_run_short_by_themselves_recall_nothing() {
    let mut sea = Sea::rolling_out(plan(&[4.5, 100.0]));
    let canaries = sea.canaries();
    check!(sea, !sea.recalls(20 * MINUTE, cannot_run(|boat| canaries.contains(&boat.id))));
    check!(sea, sea.alerts() && sea.percent() < 100.0);
    check!(sea, sea.reaches(100.0, 3 * MINUTE, well));
}

#[test]
fn a_whole_fleet_that_runs_short_recalls_nothing_and_is_told_why() {
    for canaries_first in [0, 1, 2] {
        let mut sea = Sea::rolling_out(plan(&[4.5, 100.0]));
        sea.sail(canaries_first * MINUTE, cannot_run(Boat::is_new));
        check!(sea, !sea.recalls(35 * MINUTE, cannot_run(|_| true)), canaries_first);
        check!(
            sea,
            sea.alerts() && sea.finding().cause.is_some_and(|it| it.contains("too many open files")),
            canaries_first
        );
    }
}

#[test]
fn one_that_went_straight_to_every_boat_is_recalled_too() {
    let mut sea = Sea::rolling_out(plan(&[100.0]));
    check!(sea, sea.recalls(22 * MINUTE, cannot_run(Boat::is_new)));
}

#[test]
fn and_so_is_one_that_was_staged_by_hand() {
    for percent in [1.0, 4.5, 100.0] {
        let mut sea = Sea::calm();
        sea.stage(NEW, percent);
        check!(sea, sea.recalls(8 * MINUTE, cannot_run(Boat::is_new)), percent);
    }
}
