//! The demo's first rollout has three stages, each with a soak of five seconds.

use driftnet_lab::{history::Happening, scenario::Scenario, sim};
use driftnet_shore::{AuditAction, Ending};

use crate::seeds::Figures;

fn seconds_to_complete(seed: u64) -> f64 {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/demo.toml");
    let scenario = Scenario { seed, ..Scenario::load(file.as_ref(), &[]).unwrap() };
    let history = sim::run(&scenario, sim::Options::default()).unwrap().history;
    let is_complete =
        |it: &Happening| matches!(it, Happening::Audit { action: AuditAction::Ended(Ending::Complete), .. });
    history.iter().find(|line| is_complete(&line.event)).unwrap().t
}

/// An open bug: see journal/362-the-old-demands.md.
#[test]
#[should_panic(expected = "the rollout took longer than on 0.1.0")]
fn it_is_complete_in_55_seconds() {
    let seconds = Figures::over_seeds(200, seconds_to_complete);
    let (median, worst) = (seconds.median(), seconds.worst());
    println!("{median:.0} s, and {worst:.0} s at worst");
    assert!(median < 80.0 && worst < 200.0, "the bug has grown");
    // Noise has shore draw more boats on about one seed in 15. See journal/402-three-tests-that-passed-by-luck.md.
    assert!(seconds.count_over(85.0) <= 20, "the bug has grown");
    assert!(worst < 55.0, "the rollout took longer than on 0.1.0");
}
