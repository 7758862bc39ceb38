//! Promises that no design can keep, each as an expected failure, beside a test of what does hold there.
//! The proofs are in journal/bugs, K1 to K4.

use driftnet_lab::{
    history::{Happening, Line},
    scenario::Scenario,
    sim,
};

use crate::common;

/// One boat beside shore, which is given version 2 at ten seconds.
fn play(fleet: &str, events: &str) -> Vec<Line> {
    let text = format!(
        "limit = '20m'
        fleet = {{ positions = '', {fleet} }}
        radio = {{ kind = 'links' }}
        event = [
            {{ at = '10s', do = 'publish', version = 2, delta = '50kB' }},
            {{ after = '0s', do = 'stage', version = 2, percent = 100 }},
            {events}
        ]"
    );
    let scenario = Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap();
    sim::run(&scenario, Default::default()).unwrap().history
}

const SMALL: &str = "model = '2MB'";
const STOPPED: u32 = 0;

/// What the boat's detector was given, and when.
fn loads(history: &[Line]) -> Vec<(f64, u32)> {
    let load = |line: &Line| match line.event {
        Happening::Running { version, .. } => Some((line.t, version)),
        Happening::Stopped => Some((line.t, STOPPED)),
        _ => None,
    };
    history.iter().filter(|line| line.boat == "boat1").filter_map(load).collect()
}

fn has_at(history: &[Line], time: f64) -> u32 {
    loads(history).into_iter().rfind(|&(at, _)| at <= time).unwrap().1
}

/// Shore signs a rollback with no boat in range, and is then put back to a backup from before that.
fn assert_the_rollback_outlives(place: &str) {
    let events = format!(
        "{{ at = '3m', do = 'snapshot', boats = 'shore' }},
        {{ at = '4m', do = 'cut', boats = 'shore' }},
        {{ at = '5m', do = 'rollback', version = 2 }},
        {{ at = '6m', do = 'restore', boats = 'shore'{place} }},
        {{ at = '7m', do = 'heal' }}"
    );
    let history = play(SMALL, &events);
    assert_eq!(has_at(&history, 420.0), 2);
    assert!(has_at(&history, f64::MAX) == 1, "the rollback was lost");
}

#[test]
fn a_rollback_that_no_boat_heard_outlives_shores_data_folder() {
    assert_the_rollback_outlives(", place = 'data'");
}

#[test]
#[should_panic(expected = "the rollback was lost")]
fn a_rollback_that_no_boat_heard_outlives_both_of_shores_places() {
    assert_the_rollback_outlives("");
}

/// The crew signs a rollback with no station in range, and the boat is then put back to a backup from before that.
fn assert_the_crews_rollback_outlives(place: &str) {
    let events = format!(
        "{{ at = '3m', do = 'snapshot', boats = 'boat1' }},
        {{ at = '4m', do = 'cut', boats = 'boat1' }},
        {{ at = '5m', do = 'rollback', version = 2, via = 'boat1' }},
        {{ at = '6m', do = 'restore', boats = 'boat1'{place} }},
        {{ at = '7m', do = 'heal' }}"
    );
    let history = play(SMALL, &events);
    assert_eq!([290.0, 350.0].map(|time| has_at(&history, time)), [2, 1]);
    let has_spread =
        |line: &Line| line.boat == "shore" && line.event == Happening::HeardRollback { version: 2 };
    assert!(has_at(&history, f64::MAX) == 1 && history.iter().any(has_spread), "the rollback was lost");
}

#[test]
fn a_rollback_that_was_signed_aboard_outlives_either_of_the_boats_places() {
    assert_the_crews_rollback_outlives(", place = 'data'");
    assert_the_crews_rollback_outlives(", place = 'second'");
}

#[test]
#[should_panic(expected = "the rollback was lost")]
fn a_rollback_that_was_signed_aboard_outlives_both_of_the_boats_places() {
    assert_the_crews_rollback_outlives("");
}

fn assert_the_release_outlives(place: &str) {
    let events = "{ at = '3m', do = 'snapshot', boats = 'shore' },
        { at = '4m', do = 'cut', boats = 'shore' },
        { at = '5m', do = 'publish', version = 3, delta = '50kB' },
        { after = '0s', do = 'stage', version = 3, percent = 100 },
        { at = '6m', do = 'restore', boats = 'shore'PLACE },
        { at = '7m', do = 'heal' }";
    assert!(has_at(&play(SMALL, &events.replace("PLACE", place)), f64::MAX) == 3, "the release was lost");
}

#[test]
fn a_release_that_no_boat_heard_outlives_shores_data_folder() {
    assert_the_release_outlives(", place = 'data'");
}

/// A second place that had no room for the release is as good as lost.
#[test]
#[should_panic(expected = "the release was lost")]
fn a_release_that_no_boat_heard_outlives_both_of_shores_places() {
    assert_the_release_outlives("");
}

/// What the detector has 30 s after the boat hears the rollback of version 2.
fn after_a_revert(fleet: &str, faults: &str) -> u32 {
    let history = play(fleet, &format!("{faults} {{ at = '10m', do = 'rollback', version = 2 }}"));
    let is_hearing =
        |line: &&Line| line.boat == "boat1" && line.event == Happening::HeardRollback { version: 2 };
    let heard = history.iter().find(is_hearing).unwrap().t;
    assert_eq!(has_at(&history, heard), 2);
    has_at(&history, heard + 30.0)
}

/// The model takes a minute to read.
fn on_a_slow_disk() -> u32 {
    after_a_revert("model = '6MB', disk = '100kB/s'", "")
}

fn with_a_detector_that_loads_nothing() -> u32 {
    after_a_revert(SMALL, "{ at = '9m', do = 'detector', boats = 'all', misbehaviour = 'refuses' },")
}

fn on_a_read_only_disk_with_no_activate_folder() -> u32 {
    let faults = "{ at = '9m', do = 'detector', boats = 'all', misbehaviour = 'only-current' },
        { at = '9m', do = 'read-only', boats = 'all' },";
    after_a_revert(SMALL, faults)
}

#[test]
#[should_panic(expected = "no revert in 30 s")]
fn a_boat_reverts_in_time_on_a_read_only_disk_with_a_detector_that_loads_only_current() {
    let has = on_a_read_only_disk_with_no_activate_folder();
    assert_ne!(has, 2);
    assert!(has == 1, "no revert in 30 s");
}

#[test]
fn a_rolled_back_model_is_off_in_time_though_no_other_can_be_loaded() {
    assert_eq!([on_a_slow_disk(), with_a_detector_that_loads_nothing()], [STOPPED; 2]);
}

/// The case with no sound model is in the node's `what_a_boat_still_gets_wrong`.
#[test]
#[should_panic(expected = "no revert in 30 s")]
fn a_boat_reverts_in_time_on_a_disk_that_cannot_read_a_model_in_that_time() {
    assert!(on_a_slow_disk() == 1, "no revert in 30 s");
}

#[test]
#[should_panic(expected = "no revert in 30 s")]
fn a_boat_reverts_in_time_with_a_detector_that_loads_nothing() {
    assert!(with_a_detector_that_loads_nothing() == 1, "no revert in 30 s");
}

/// The versions that the boat runs once its data folder is put back to before version 2.
fn after_an_old_data_folder() -> Vec<u32> {
    let history = play(
        SMALL,
        "{ at = '5s', do = 'snapshot', boats = 'all' },
        { at = '4m', do = 'cut', boats = 'all' },
        { at = '5m', do = 'restore', boats = 'all', place = 'data' },
        { at = '7m', do = 'heal' }",
    );
    assert_eq!(has_at(&history, 299.0), 2);
    loads(&history).into_iter().filter(|&(at, _)| at >= 300.0).map(|(_, version)| version).collect()
}

#[test]
fn a_boat_whose_data_folder_is_older_than_its_model_fetches_that_again() {
    assert_eq!(after_an_old_data_folder().last(), Some(&2));
}

#[test]
#[should_panic(expected = "it stepped back with no rollback")]
fn a_boat_whose_data_folder_is_older_than_its_model_does_not_step_back() {
    assert!(!after_an_old_data_folder().contains(&1), "it stepped back with no rollback");
}

#[test]
#[should_panic(expected = "it stepped back with no rollback")]
fn nor_does_one_whose_model_and_delta_are_both_corrupt() {
    let history = play(
        "model = '100kB'",
        "{ at = '4m', do = 'cut', boats = 'all' },
        { at = '4m', do = 'rot', boats = 'all', what = 'chunks' },
        { at = '4m', do = 'rot', boats = 'all', what = 'running' },
        { at = '15m', do = 'heal' }",
    );
    assert_eq!([has_at(&history, 239.0), has_at(&history, f64::MAX)], [2, 2]);
    assert!(has_at(&history, 899.0) != 1, "it stepped back with no rollback");
}
