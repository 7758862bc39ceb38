//! A version that no boat has built is at shore alone, however few deltas the fleet keeps.

use driftnet_lab::{scenario::Scenario, sim};

use crate::common;

/// Shore loses its data folder, and then the boat comes into range.
const LOSS: &str =
    "{ after = '1m', do = 'wipe', boats = 'shore', place = 'data' }, { after = '1m', do = 'heal' },";

fn assert_it_ends_on(version: u32, keep: &str, events: &str) {
    let text = format!(
        "limit = '60m'
        fleet = {{ positions = '', model = '2MB'{keep} }}
        radio = {{ kind = 'links' }}
        event = [{{ at = '0s', do = 'cut', boats = 'shore' }}, {events}]"
    );
    let scenario = Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap();
    let report = sim::run(&scenario, Default::default()).unwrap().report;
    assert!(report.running.contains_key(&version), "Z37: the version is lost: {report:#?}");
    assert!(report.passed(), "{report:#?}");
}

/// Versions 2 to `last` are published while the boat is away, and `sound` is staged for all. The later ones are built
/// on the factory's, so the boat has no use for any earlier delta. Shore loses its data folder, and they are rolled back.
fn assert_the_boat_comes_to_run(sound: u32, last: u32, keep: &str) {
    let publish = |version| {
        let base = if version > sound { 1 } else { version - 1 };
        format!("{{ after = '5s', do = 'publish', version = {version}, base = {base}, delta = '50kB' }},")
    };
    let rollback = |version| format!("{{ after = '1s', do = 'rollback', version = {version} }},");
    let events = format!(
        "{} {{ after = '1s', do = 'stage', version = {sound}, percent = 100 }},
        {} {{ after = '1s', do = 'stage', version = {last}, percent = 100 }},
        {LOSS}
        {{ after = '5m', do = 'rollback', version = {last} }}, {}",
        (2..=sound).map(publish).collect::<String>(),
        (sound + 1..=last).map(publish).collect::<String>(),
        (sound + 1..last).map(rollback).collect::<String>(),
    );
    assert_it_ends_on(sound, keep, &events);
}

#[test]
fn a_version_whose_delta_was_cleared_away_is_built_again_from_the_second_place() {
    assert_the_boat_comes_to_run(2, 5, ", keep.deltas = 2");
}

#[test]
fn so_is_one_that_needs_several_such_deltas() {
    assert_the_boat_comes_to_run(5, 7, ", keep.deltas = 1");
}

#[test]
fn and_one_that_shore_no_longer_kept_built() {
    assert_the_boat_comes_to_run(4, 16, ", keep.deltas = 2");
}

#[test]
fn with_no_limit_set_shore_never_cleared_it_away() {
    assert_the_boat_comes_to_run(4, 20, "");
}

/// Each is built on the last, and only `staged` is staged. Nothing is rolled back.
fn assert_it_outlives_a_long_line(staged: u32, last: u32) {
    let publish =
        |version| format!("{{ after = '5s', do = 'publish', version = {version}, delta = '50kB' }},");
    let events = format!(
        "{} {{ after = '1s', do = 'stage', version = {staged}, percent = 100 }}, {} {LOSS}",
        (2..=staged).map(publish).collect::<String>(),
        (staged + 1..=last).map(publish).collect::<String>(),
    );
    assert_it_ends_on(staged, "", &events);
}

#[test]
fn a_staged_version_outlives_it_however_many_releases_follow() {
    assert_it_outlives_a_long_line(4, 70);
}

#[test]
fn even_if_no_boat_has_any_of_the_sixty_four_before_it() {
    assert_it_outlives_a_long_line(70, 70);
}
