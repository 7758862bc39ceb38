//! `cargo demo` is the first thing that a newcomer runs. Its soaks are seconds long, so any wait for reports shows.

use std::path::Path;

use driftnet_lab::{history::Happening, scenario::Scenario, sim};
use driftnet_shore::{AuditAction, Ending};

#[test]
fn a_good_rollout_is_complete_before_a_bad_one_begins_and_is_recalled_at_its_first_stage() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/demo.toml");
    for seed in 1..=24 {
        let scenario = Scenario { seed, ..Scenario::load(&path, &[]).unwrap() };
        let outcome = sim::run(&scenario, sim::Options::default()).unwrap();
        assert!(outcome.report.passed(), "seed {seed}: {}", outcome.report);
        let endings = outcome.history.iter().filter_map(|line| match &line.event {
            Happening::Audit { action: AuditAction::Ended(ending), .. } => Some(ending),
            _ => None,
        });
        assert_eq!(Vec::from_iter(endings), [&Ending::Complete, &Ending::RolledBack], "seed {seed}");
    }
}
