//! Power cuts, and disks that are old, empty, full or rotten, may cost time and never a promise.

mod common;
mod simulated;

use driftnet_lab::history::Happening;
use simulated::{RADIOS, Run, event, release};

fn on_east(trigger: &str, action: &str) -> String {
    event(trigger, action, "boats = 'group:east'")
}

#[test]
fn a_download_survives_power_cuts() {
    for radio in RADIOS {
        let mut events = vec![release("at = '0s'", 2, "")];
        for _ in 0..10 {
            events.extend([
                event("after = '3s'", "power-cut", "boats = 'random:4'"),
                event("after = '1s'", "start", "boats = 'same'"),
            ]);
        }
        Run::passing(radio, &events, "running = 2");
    }
}

#[test]
fn a_wiped_boat_catches_up() {
    for radio in RADIOS {
        let events = [release("at = '0s'", 2, ""), release("at = '2m'", 3, ""), on_east("at = '5m'", "wipe")];
        let run = Run::passing(radio, &events, "running = 3\nsettled_within = '3m'");
        assert_eq!(run.times(Some("boat12"), |event| *event == Happening::Activated { version: 3 }).len(), 2);
    }
}

#[test]
fn a_restored_boat_learns_the_rollback_again() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            on_east("at = '3m'", "snapshot"),
            event("at = '4m'", "rollback", "version = 2"),
            on_east("at = '5m'", "restore"),
        ];
        let run = Run::passing(radio, &events, "running = 1\nsettled_within = '30s'");
        assert_eq!(
            run.times(Some("boat12"), |event| *event == Happening::HeardRollback { version: 2 }).len(),
            2
        );
    }
}

#[test]
fn a_full_disk_delays_a_release_and_never_a_rollback() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            on_east("at = '3m'", "fill-disk"),
            event("after = '0s'", "rollback", "version = 2"),
            on_east("after = '30s'", "power-cut"),
            on_east("after = '1s'", "start"),
            release("after = '1s'", 3, ""),
            on_east("at = '8m'", "free-disk"),
        ];
        let run =
            Run::passing(radio, &events, "running = 3\nrollback_heard_within = '10s'\nsettled_within = '3m'");
        assert!(run.report.releases[1].last_s.unwrap() > 260.0);
    }
}

#[test]
fn rot_found_at_a_start_is_mended() {
    for (radio, what) in
        RADIOS.into_iter().flat_map(|radio| ["chunks", "running", "records"].map(|what| (radio, what)))
    {
        let events = [
            release("at = '0s'", 2, ""),
            on_east("at = '3m'", "kill"),
            event("after = '0s'", "rot", &format!("boats = 'same'\nwhat = '{what}'")),
            event("after = '0s'", "skew", "boats = 'same'\nby = '-3h'"),
            on_east("after = '1s'", "start"),
        ];
        Run::passing(radio, &events, "running = 2\nsettled_within = '3m'");
    }
}
