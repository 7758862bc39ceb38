//! Errors that pass leave every byte as it was, so no boat may give up a model or a chunk for them.

use driftnet_lab::{history::Happening, scenario::Scenario, sim};

use crate::{
    common,
    simulated::{RADIOS, Run, event, release},
};

const FAULTS: [&str; 3] = ["descriptors", "device", "reads"];

fn fail(trigger: &str, what: &str, over: &str) -> String {
    event(trigger, "fail-disk", &format!("boats = 'all'\nwhat = '{what}'\nover = '{over}'"))
}

#[track_caller]
fn assert_nothing_is_condemned(events: &[String]) -> Run {
    let run = Run::passing(RADIOS[1], events, "");
    let damage = run.times(None, |event| matches!(event, Happening::Damaged { .. }));
    assert!(damage.is_empty(), "{}{damage:?}", events.concat());
    run
}

#[test]
fn not_in_a_scrub_nor_at_a_start() {
    for what in FAULTS {
        assert_nothing_is_condemned(&[
            release("at = '0s'", 2, ""),
            fail("at = '2m'", what, "100s"),
            event("at = '3m'", "kill", "boats = 'group:east'"),
            event("at = '3m'", "start", "boats = 'group:east'"),
        ]);
    }
}

#[test]
fn not_while_chunks_are_served_or_built_on() {
    for what in FAULTS {
        let run = assert_nothing_is_condemned(&[
            release("at = '0s'", 2, ""),
            fail("when = { version = 2, boats = 'boat1', hold = 0.9 }", what, "60s"),
        ]);
        assert_eq!(run.report.running[&2], 12);
    }
}

#[test]
fn a_revert_waits_for_its_fallback() {
    for (what, over) in [("descriptors", "15s"), ("device", "15s"), ("reads", "4s")] {
        let run = assert_nothing_is_condemned(&[
            release("at = '0s'", 2, ""),
            release("at = '2m'", 3, ""),
            fail("at = '4m'", what, over),
            event("at = '4m'", "rollback", "version = 3"),
        ]);
        assert_eq!(run.report.running[&2], 12);
    }
}

#[test]
fn a_shortage_is_never_corruption_however_long_it_lasts() {
    let later = event("at = '15m'", "heal", "");
    assert_nothing_is_condemned(&[
        release("at = '0s'", 2, ""),
        fail("at = '2m'", "descriptors", "12m"),
        later,
    ]);
}

#[test]
fn what_stays_unreadable_is_corruption_until_it_can_be_read() {
    let events =
        [release("at = '0s'", 2, ""), fail("at = '2m'", "reads", "5m"), event("at = '10m'", "heal", "")];
    let scenario: Scenario =
        common::scenario(&[[0.5, 0.0]], &format!("[radio]\n{}\n{}", RADIOS[1], events.concat()));
    let outcome = sim::run(&scenario, Default::default()).unwrap();
    assert!(outcome.history.iter().any(|line| matches!(line.event, Happening::Damaged { version: 2 })));
    assert_eq!(outcome.report.running[&2], 1);
}
