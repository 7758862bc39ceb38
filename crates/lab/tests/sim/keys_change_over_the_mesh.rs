use driftnet_lab::history::Happening;

use crate::simulated::{RADIOS, Run, event, release};

fn revoke_and_rotate(boat: &str) -> String {
    event("after = '3m'", "revoke", &format!("boats = '{boat}'")) + &event("after = '0s'", "rotate", "")
}

#[test]
fn an_island_that_slept_through_two_rotations_and_revocations_catches_up() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            event("after = '3m'", "cut", "boats = 'group:east'"),
            revoke_and_rotate("boat1"),
            release("after = '0s'", 3, ""),
            revoke_and_rotate("boat12"),
            release("after = '0s'", 4, ""),
            event("after = '3m'", "rollback", "version = 2"),
            event("after = '1m'", "heal", ""),
            event("after = '5m'", "kill", "boats = ['boat1', 'boat12']"),
        ];
        let run = Run::passing(radio, &events, "running = 4\nrolled_back = [2]");
        let got = |boat, version| {
            !run.times(Some(boat), |event| *event == Happening::Delivered { version }).is_empty()
        };
        assert!(got("boat1", 2) && !got("boat1", 3) && !got("boat1", 4) && !got("boat12", 4), "{radio}");
    }
}

#[test]
fn a_release_under_way_survives_a_change_of_every_key() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            event("when = { version = 2, boats = 'boat4', hold = 0.3 }", "revoke", "boats = 'boat5'"),
            event("after = '0s'", "rotate", ""),
            event("after = '0s'", "kill", "boats = 'boat5'"),
        ];
        assert_eq!(Run::passing(radio, &events, "running = 2").report.releases[0].ever_ran, 11);
    }
}

#[test]
fn an_island_gets_a_revocation_from_boats_that_run_a_second_track() {
    for radio in RADIOS {
        let events = [
            "[fleet.tracks.sorter]\nmodel = '3MB'\nboats = 'all'\n".into(),
            release("at = '0s'", 2, "track = 'sorter'"),
            event("after = '3m'", "cut", "boats = 'group:east'"),
            event("after = '1s'", "revoke", "boats = 'boat1'"),
            event("after = '0s'", "kill", "boats = 'boat1'"),
            release("after = '1m'", 3, ""),
            event("after = '1m'", "heal", ""),
        ];
        Run::passing(radio, &events, "running = [3, 2]");
    }
}
