//! One boat whose model takes six seconds to read, as Kestrel's does. The factory version is corrupted as the boat
//! leaves it, and the rollback comes before the scrub does, with no neighbour in reach.

use driftnet_lab::{director::Outcome, history::Happening, report::Report, scenario::Scenario, sim};

use crate::common;

/// On several seeds. Now and then the stage is lost in the five seconds before the cut, and there is nothing to revert.
fn reverts_after(corruptions: usize) -> Vec<Report> {
    let ran_it = |run: &Outcome| {
        run.history.iter().any(|line| matches!(line.event, Happening::Activated { version: 2 }))
    };
    let runs = (1..=12).map(|seed| play(seed, corruptions));
    let reports: Vec<_> = runs.filter(ran_it).map(|run| run.report).take(3).collect();
    assert_eq!(reports.len(), 3, "the boat seldom runs version 2");
    reports
}

fn play(seed: u64, corruptions: usize) -> Outcome {
    let rot = "{ at = '145s', do = 'rot', boats = 'all', what = 'running' },".repeat(corruptions);
    let text = format!(
        "seed = {seed}
        limit = '30m'
        fleet = {{ positions = '', model = '60MB', disk = '10MB/s' }}
        radio = {{ kind = 'links', rate = '20Mbps' }}
        event = [
            {{ at = '0s', do = 'publish', version = 2, delta = '60MB' }},
            {{ at = '140s', do = 'stage', version = 2, percent = 100 }},
            {{ at = '145s', do = 'cut', boats = 'all' }},
            {rot}
            {{ at = '172s', do = 'rollback', version = 2, via = 'boat1' }},
            {{ at = '5m', do = 'heal' }},
        ]"
    );
    sim::run(&Scenario::parse(&text, common::chart(&[[0.5, 0.0]])).unwrap(), Default::default()).unwrap()
}

#[test]
fn what_the_parity_covers_is_repaired_within_the_limit() {
    for report in reverts_after(1) {
        assert!(report.passed() && report.running[&1] == 1, "{report:#?}");
        assert!(report.rollbacks[0].slowest_revert_s > Some(15.0), "it found no corruption: {report:#?}");
    }
}

#[test]
fn beyond_that_the_detector_is_stopped_within_the_limit() {
    for report in reverts_after(4) {
        assert!(report.violations.iter().all(|violation| violation.what.starts_with("stopped version 2")));
        assert!(report.violations.len() == 1 && report.running[&1] == 1, "{report:#?}");
    }
}
