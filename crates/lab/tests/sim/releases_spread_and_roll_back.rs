//! The shipped protocol and store, on a dozen simulated boats.

use std::collections::BTreeSet;

use driftnet_lab::history::Happening;

use crate::simulated::{RADIOS, Run, event, release};

#[test]
fn a_release_reaches_every_boat_and_runs() {
    for radio in RADIOS {
        let run = Run::passing(radio, &[release("at = '0s'", 2, "")], "running = 2\nbusiest_link = 3.0");
        assert_eq!((run.report.hops, run.report.releases[0].delivered), (4, 12));
    }
}

#[test]
fn a_release_survives_a_rough_radio() {
    for radio in RADIOS {
        let rough = "loss = 0.3\nloss_spread = 0.1\nloss_burst = '200ms'\ncorrupt = 0.05\njitter = '50ms'";
        Run::passing(&format!("{radio}\n{rough}"), &[release("at = '0s'", 2, "")], "running = 2");
        Run::passing(&format!("{radio}\nlatency = '0s'"), &[release("at = '0s'", 2, "")], "running = 2");
    }
}

#[test]
fn bytes_go_to_everyone_and_stages_gate_only_activation() {
    for radio in RADIOS {
        let events = [
            event("at = '0s'", "publish", "version = 2\ndelta = '1MB'"),
            event("at = '0s'", "stage", "version = 2\npercent = 25"),
            event("at = '5m'", "stage", "version = 2\npercent = 100"),
        ];
        let run =
            Run::passing(radio, &events, "running = 2\ndelivered_within = { version = 2, time = '4m' }");
        let ran = run.times(None, |event| matches!(event, Happening::Running { version: 2, .. }));
        assert_eq!(ran.iter().filter(|&&t| t < 300.0).count(), 3);
        assert!(ran.iter().all(|&t| t < 330.0), "{ran:?}");
    }
}

#[test]
fn a_rollback_reverts_every_boat_from_wherever_it_is_handed_in() {
    for (radio, via) in RADIOS.into_iter().zip(["shore", "boat12"]) {
        let events = [
            release("at = '0s'", 2, ""),
            event("at = '5m'", "rollback", &format!("version = 2\nvia = '{via}'")),
        ];
        let run =
            Run::passing(radio, &events, "running = 1\nrolled_back = [2]\nrollback_heard_within = '10s'");
        assert_eq!(run.report.releases[0].ever_ran, 12);
    }
}

#[test]
fn a_rollback_overtakes_its_release() {
    for radio in RADIOS {
        let half_way = "when = { version = 2, boats = 'all', hold = 0.4 }";
        let events = [release("at = '0s'", 2, ""), event(half_way, "rollback", "version = 2")];
        let run = Run::passing(radio, &events, "running = 1\nrollback_heard_within = '10s'");
        assert!(run.report.releases[0].delivered < 12, "the downloads were not cancelled");
    }
}

#[test]
fn a_boat_falls_further_when_its_fallback_is_rolled_back_too() {
    for (radio, [first, second]) in RADIOS.into_iter().zip([[2, 3], [3, 2]]) {
        let events = [
            release("at = '0s'", 2, ""),
            release("at = '4m'", 3, ""),
            event("at = '8m'", "rollback", &format!("version = {first}")),
            event("after = '1s'", "rollback", &format!("version = {second}")),
        ];
        let run = Run::passing(radio, &events, "running = 1\nrolled_back = [2, 3]");
        assert_eq!(run.report.releases[1].ever_ran, 12);
    }
}

#[test]
fn a_release_can_stand_on_a_base_that_is_rolled_back_later() {
    for radio in RADIOS {
        let events = [
            event("at = '0s'", "cut", "boats = 'group:east'"),
            release("at = '0s'", 2, ""),
            release("at = '2m'", 3, ""),
            event("at = '4m'", "rollback", "version = 2"),
            event("at = '5m'", "heal", ""),
        ];
        Run::passing(radio, &events, "running = 3\never_ran_at_most = { version = 2, boats = 6 }");
    }
}

#[test]
fn a_model_that_fails_to_load_is_tried_once_and_the_next_one_runs() {
    let next = release("at = '5m'", 3, "");
    let recalled_at_once = [release("at = '0s'", 2, "starts = false"), next.clone()];
    // A recall spares the boats that have yet to try, so only a shore that is down lets every boat try.
    let with_shore_down = [
        event("at = '0s'", "publish", "version = 2\ndelta = '2MB'\nstarts = false"),
        event("at = '2m'", "stage", "version = 2\npercent = 100"),
        event("after = '200ms'", "kill", "boats = 'shore'"),
        event("at = '4m'", "start", "boats = 'shore'"),
        next,
    ];
    for radio in RADIOS {
        for (events, fewest) in [(&recalled_at_once[..], 1), (&with_shore_down[..], 12)] {
            let expect = "running = 3\nrolled_back = [2]\never_ran_at_most = { version = 2, boats = 0 }";
            let run = Run::passing(radio, events, expect);
            let failures =
                run.history.iter().filter(|line| line.event == Happening::LoadFailed { version: 2 });
            let boats: Vec<_> = failures.map(|line| &line.boat).collect();
            assert!(boats.len() >= fewest && BTreeSet::from_iter(&boats).len() == boats.len(), "{boats:?}");
        }
    }
}
