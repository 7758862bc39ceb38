//! Four boats have run versions 2, 3 and 4, and lose power. Two of them are then killed in the revert that follows.

use driftnet_lab::{report::Report, scenario::Scenario, sim};

use crate::common;

fn play(seed: u64, events: &str, kills_at: impl IntoIterator<Item = u32>) -> Report {
    let releases = String::from_iter([(0, 2), (80, 3), (160, 4)].map(|(at, version)| {
        format!(
            "{{ at = '{at}s', do = 'publish', version = {version}, delta = '50kB' }},
            {{ at = '{at}s', do = 'stage', version = {version}, percent = 100 }},"
        )
    }));
    let kills = String::from_iter(kills_at.into_iter().map(|at| {
        format!(
            "{{ at = '{at}s', do = 'kill', boats = ['boat3', 'boat1'] }},
            {{ after = '200ms', do = 'start', boats = 'same' }},"
        )
    }));
    let text = format!(
        "seed = {seed}
        warm_up = '20s'
        limit = '20m'
        fleet = {{ positions = '', model = '2MB', disk = '1MB/s' }}
        radio = {{ kind = 'channel' }}
        event = [
            {releases}
            {{ at = '299s', do = 'power-cut', boats = 'all' }},
            {{ at = '300s', do = 'start', boats = 'all' }},
            {events}
            {kills}
            {{ at = '600s', do = 'heal' }},
        ]"
    );
    let chart = common::chart(&[[0.7, 0.0], [1.4, 0.0], [1.5, 0.1], [2.2, 0.0]]);
    sim::run(&Scenario::parse(&text, chart).unwrap(), Default::default()).unwrap().report
}

/// Far from shore, no run is as long as the wait at a start. So the starts must be counted while the revert has the disk.
#[test]
fn though_they_come_every_five_seconds() {
    let events = "{ at = '290s', do = 'cut', boats = ['boat2', 'boat3', 'boat4'] },
        { at = '300s', do = 'rollback', version = 4, via = 'boat2' },";
    let report = play(134, events, (306..=361).step_by(5));
    assert!(report.passed() && report.running[&3] == 4, "V37: {:#?}", report.violations);
}

/// The boats have fallen back to version 3 on a disk that takes no marks. Only the note says since when `stop` is owed.
#[test]
fn nor_its_stop_if_the_version_looks_like_an_old_fallback() {
    let events = "{ at = '255s', do = 'read-only', boats = 'all', place = 'data' },
        { at = '260s', do = 'rot', boats = 'all', what = 'running' },
        { at = '299s', do = 'rollback', version = 3, via = 'shore' },
        { at = '500s', do = 'writable', boats = 'all', place = 'data' },";
    let report = play(244, events, [314]);
    assert!(report.passed(), "V39: {:#?}", report.violations);
}
