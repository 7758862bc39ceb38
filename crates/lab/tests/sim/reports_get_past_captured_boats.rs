use driftnet_lab::history::Happening;

use crate::simulated::{RADIOS, Run, event};

/// The middle of the second column plays shore, and draws in the reports of the two columns behind it.
fn rollout(keys: &str) -> Vec<String> {
    vec![
        event("at = '0s'", "hostile", "boats = 'boat5'\ntactic = 'lure'"),
        event("at = '1m'", "publish", &format!("version = 2\ndelta = '200kB'\n{keys}")),
        event("after = '0s'", "rollout", "version = 2\nstages = [75, 100]\nsoak = '2m'"),
    ]
}

fn recalled_at(run: &Run) -> f64 {
    run.times(Some("shore"), |event| matches!(event, Happening::Rollback { .. }))[0]
}

#[test]
fn a_good_release_reaches_every_boat_past_a_false_shore() {
    for radio in RADIOS {
        Run::passing(radio, &rollout(""), "running = 2\nrolled_back = []");
    }
}

#[test]
fn a_sick_release_is_recalled_past_a_false_shore() {
    for radio in RADIOS {
        let run = Run::passing(radio, &rollout("health = 0.8"), "running = 1\nrolled_back = [2]");
        assert!(recalled_at(&run) < 400.0, "{radio}: {}", recalled_at(&run));
    }
}

#[test]
fn a_restarted_shore_hears_the_fleet_again_past_a_false_one() {
    let restart = event("after = '100s'", "kill", "boats = 'shore'")
        + &event("after = '5s'", "start", "boats = 'shore'");
    for radio in RADIOS {
        Run::passing(radio, &[rollout("").concat(), restart.repeat(2)], "running = 2\nrolled_back = []");
    }
}
