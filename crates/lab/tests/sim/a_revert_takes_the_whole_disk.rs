//! Kestrel's 600 MB model, on the slowest disk that keeps promise 2, with a detector that loads in five seconds.
//! One rollback finds each boat at a different point in its work.

use driftnet_lab::{report::Report, scenario::Scenario, sim};

use crate::{common, simulated::event};

/// Every boat runs version 2 by 5 minutes, and holds the delta of version 3.
fn play(boats: usize, events: &[String]) -> Report {
    let text = format!(
        "limit = '30m'
        [fleet]
        positions = ''
        model = '600MB'
        disk = '120MB/s'
        shared_disk = {{ read = '30MB/s', write = '15MB/s' }}
        [radio]
        kind = 'links'
        rate = '20Mbps'
        {}",
        [
            event("at = '0s'", "publish", "version = 2\ndelta = '1MB'"),
            event("at = '0s'", "stage", "version = 2\npercent = 100"),
            event("at = '200s'", "publish", "version = 3\ndelta = '1MB'"),
            events.concat(),
        ]
        .concat()
    );
    let places: Vec<_> = (0..boats).map(|boat| [0.5, 0.01 * boat as f64]).collect();
    sim::run(&Scenario::parse(&text, common::chart(&places)).unwrap(), Default::default()).unwrap().report
}

fn on(boat: usize, seconds: usize, action: &str) -> String {
    event(&format!("at = '{seconds}s'"), action, &format!("boats = 'boat{boat}'"))
}

fn rollback(seconds: usize, version: u32) -> String {
    event(&format!("at = '{seconds}s'"), "rollback", &format!("version = {version}"))
}

/// An upgrade takes under two minutes: two passes of the build, the check after it, and the load.
#[test]
fn at_every_point_of_an_upgrade_or_a_start() {
    let mut events = vec![event("at = '300s'", "stage", "version = 3\npercent = 100"), rollback(430, 2)];
    for boat in 1..=24 {
        events.extend([on(boat, 303, "pause"), on(boat, 433 - 5 * boat, "resume")]);
    }
    for (boat, before) in [(25, 3), (26, 10), (27, 18), (28, 23)] {
        events.extend([on(boat, 299, "kill"), on(boat, 430 - before, "start")]);
    }
    let report = play(28, &events);
    assert!(report.passed() && report.running[&3] == 28, "{report:#?}");
    assert!(report.rollbacks[0].slowest_revert_s > Some(25.0), "the disk was not slow: {report:#?}");
}

/// Each boat scrubs from its own start, so they are all at different places.
#[test]
fn during_a_scrub_and_when_the_fallback_is_rolled_back_too() {
    let mut events = vec![event("at = '300s'", "stage", "version = 3\npercent = 100")];
    events.extend((1..=4).flat_map(|boat| [on(boat, 500, "kill"), on(boat, 500 + boat, "start")]));
    events.extend([rollback(600, 3), rollback(603, 2)]);
    let report = play(4, &events);
    assert!(report.passed() && report.running[&1] == 4, "{report:#?}");
}
