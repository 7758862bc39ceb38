//! `cargo demo` is the first thing that a newcomer runs. Its soaks are seconds long, so any wait for reports shows.

use std::path::Path;

use driftnet_lab::{history::Happening, scenario::Scenario, sim};
use driftnet_shore::{AuditAction, Ending};

/// Noise makes shore draw more boats on about one seed in twelve. Nothing else may make the first rollout late.
#[test]
fn a_good_rollout_is_complete_before_a_bad_one_begins_and_is_recalled_at_its_first_stage() {
    let mut late = Vec::new();
    for seed in 1..=16 {
        let (endings, has_drawn_again) = play(seed);
        if has_drawn_again && endings == [Ending::RolledBack] {
            late.push(seed);
        } else {
            assert_eq!(endings, [Ending::Complete, Ending::RolledBack], "seed {seed}");
        }
    }
    assert!(late.len() <= 1, "the first rollout was late on seeds {late:?}");
}

/// An open bug: see journal/bugs/6.41-an-extra-draw-makes-the-demo-late.md.
#[test]
#[should_panic(expected = "the first rollout was late")]
fn even_if_shore_draws_more_boats() {
    (1..=150)
        .for_each(|seed| assert!(play(seed).0.contains(&Ending::Complete), "the first rollout was late"));
}

/// Returns how the rollouts ended, and whether the first had more than its three stages.
fn play(seed: u64) -> (Vec<Ending>, bool) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/demo.toml");
    let scenario = Scenario { seed, ..Scenario::load(&path, &[]).unwrap() };
    let outcome = sim::run(&scenario, sim::Options::default()).unwrap();
    assert!(outcome.report.passed(), "seed {seed}: {}", outcome.report);
    let stages = outcome
        .history
        .iter()
        .filter(|line| matches!(line.event, Happening::Stage { version: 2, .. }))
        .count();
    let endings = outcome.history.into_iter().filter_map(|line| match line.event {
        Happening::Audit { action: AuditAction::Ended(ending), .. } => Some(ending),
        _ => None,
    });
    (endings.collect(), stages > 3)
}
