//! Two boats that have missed twelve releases meet shore, beside a liar that spoils the gossip of records.

use driftnet_lab::{scenario::Scenario, sim};

use crate::common;

/// Whether the fleet settles in 20 minutes, under a cap of 0.2, once this has been done to the third boat. Shore also
/// does that before they meet.
fn settles(third_boat: &str, also: &str) -> bool {
    let release = |version| {
        format!(
            "{{ after = '1s', do = 'publish', version = {version}, delta = '10kB' }},
            {{ after = '0s', do = 'stage', version = {version}, percent = 100 }},"
        )
    };
    let releases: String = (2..14).map(release).collect();
    let text = format!(
        "limit = '8h'
        fleet = {{ positions = '', model = '600kB' }}
        radio = {{ kind = 'channel', share = 0.2 }}
        expect.settled_within = '20m'
        event = [
            {{ at = '0s', boats = 'boat3', {third_boat} }},
            {{ at = '0s', do = 'cut', boats = 'shore' }},
            {releases}
            {also}
            {{ at = '5m', do = 'heal' }},
        ]"
    );
    let scenario = Scenario::parse(&text, common::chart(&[[0.6, 0.0], [1.2, 0.0], [0.7, 0.3]])).unwrap();
    let report = sim::run(&scenario, Default::default()).unwrap().report;
    assert!(report.settled_s.is_some(), "the backlog never came");
    report.passed()
}

#[test]
fn it_is_soon_made_up_in_peace() {
    assert!(settles("do = 'kill'", ""));
}

#[test]
fn and_beside_a_liar() {
    assert!(settles("do = 'hostile', tactic = 'spoil'", ""), "the liar held records back");
}

/// A known limit: the liar's repeats of a true record use up the air for reminders, and its names stretch each boat's own part.
#[test]
#[should_panic(expected = "the liar held records back")]
fn and_beside_one_that_also_makes_up_a_crowd_and_repeats_a_record() {
    let liar =
        "do = 'hostile', tactic = { scheme = { names = 'aliases', lies = { hops = 1, records = 9 } } }";
    assert!(settles(liar, "{ after = '1s', do = 'rollback', version = 2 },"), "the liar held records back");
}
