//! A boat that nothing can reach breaks no promise, so the run passes. Whoever plans a fleet must still be told.

use driftnet_lab::{report::Report, sim};

use crate::{
    common,
    simulated::{event, release},
};

/// Two boats in a line from shore, then a pair beyond a gap, and one alone.
fn play(events: &[String]) -> Report {
    let boats = [[0.8, 0.0], [1.4, 0.0], [3.0, 0.0], [3.5, 0.0], [0.0, 4.0]];
    sim::run(&common::scenario(&boats, &events.concat()), sim::Options::default()).unwrap().report
}

#[test]
fn in_the_report_and_its_summary() {
    let report = play(&[release("at = '0s'", 2, "")]);
    assert_eq!(report.out_of_reach, ["boat3", "boat4", "boat5"]);
    let summary = report.to_string();
    assert!(
        summary.starts_with("pass: 5 boats, but") && summary.contains("3 (boat3, boat4, boat5)"),
        "{summary}"
    );
}

#[test]
fn also_when_their_relay_is_down() {
    let report = play(&[event("at = '0s'", "kill", "boats = 'boat1'"), release("at = '0s'", 2, "")]);
    assert_eq!(report.out_of_reach, ["boat2", "boat3", "boat4", "boat5"]);
}

#[test]
fn but_not_once_a_boat_has_carried_the_release_to_them() {
    let ferry = event("at = '3m'", "move", "boats = 'boat2'\nby = [1.0, 0.0]\nover = '1s'");
    assert_eq!(play(&[release("at = '0s'", 2, ""), ferry]).out_of_reach, ["boat5"]);
}

#[test]
fn nor_if_there_is_no_release_to_miss() {
    assert!(play(&[]).out_of_reach.is_empty());
}
