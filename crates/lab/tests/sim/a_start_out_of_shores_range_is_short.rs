//! The far boats of the usual dozen hear five neighbours, and not shore.

use driftnet_lab::history::Happening;

use crate::{
    seeds::Figures,
    simulated::{RADIOS, Run, event, release},
};

/// The seconds from a start until the boat runs its model again, with these boats dead.
fn start_takes(seed: u64, radio: &str, dead: &str) -> f64 {
    let events = [
        release("at = '0s'", 2, ""),
        event("at = '4m'", "kill", &format!("boats = ['boat11', {dead}]")),
        event("at = '6m'", "start", "boats = 'boat11'"),
    ];
    let run = Run::passing_on(seed, radio, &events, "running = 2");
    let loads = run.times(Some("boat11"), |event| matches!(event, Happening::Activated { version: 2, .. }));
    loads.last().unwrap() - 360.0
}

#[test]
fn among_five_neighbours_but_not_beside_two() {
    for radio in RADIOS {
        Figures::over_seeds(9, |seed| start_takes(seed, radio, "")).assert_under(Figures::median, 6.0, 1.5);
        assert!(start_takes(1, radio, "'boat7', 'boat10', 'boat12'") >= 20.0);
    }
}
