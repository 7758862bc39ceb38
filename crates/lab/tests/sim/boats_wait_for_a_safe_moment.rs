//! Rollouts to boats with a `may_switch` command, over four hops that each lose 20% of their frames.

use driftnet_lab::{checker, director::Outcome, history::Happening, sim};
use driftnet_shore::{Alert, AuditAction};

use crate::simulated::{RADIOS, Run, event, release, scenario};

const DUSK: u32 = 1500;

fn at(seconds: u32, action: &str, keys: &str) -> String {
    event(&format!("at = '{seconds}s'"), action, keys)
}

fn reply(seconds: u32, boats: &str, reply: &str) -> String {
    at(seconds, "may-switch", &format!("boats = '{boats}'\nreply = '{reply}'"))
}

fn play(events: &[String], expect: &str) -> Run {
    let mut scenario = scenario(&format!("{}\nloss = 0.2", RADIOS[0]), events, expect);
    scenario.limit.0 *= 3;
    let Outcome { report, history } = sim::run(&scenario, sim::Options::default()).unwrap();
    assert!(report.passed(), "{report:#?}");
    Run { report, history }
}

fn loads(run: &Run, boat: Option<&str>) -> Vec<f64> {
    run.times(boat, |it| matches!(it, Happening::Running { version: 2, .. }))
}

/// Scores fall at dusk on any version.
fn until_dusk(keys: &str) -> [String; 5] {
    [
        reply(0, "all", "no"),
        at(0, "publish", &format!("version = 2\ndelta = '1MB'\n{keys}")),
        at(100, "rollout", "version = 2\nstages = [25, 100]\nsoak = '2m'"),
        at(DUSK - 600, "weather", "by = -0.2\nover = '5m'"),
        reply(DUSK, "all", "yes"),
    ]
}

#[test]
fn shore_draws_no_more_boats_before_dusk_and_then_completes_the_rollout() {
    let run = play(&until_dusk(""), "running = 2");
    let stages = run.times(Some("shore"), |it| matches!(it, Happening::Stage { .. }));
    assert!(stages[1] > f64::from(DUSK + 120) && loads(&run, None)[0] >= f64::from(DUSK), "{stages:?}");
    let alerts = |it: &Happening| matches!(it, Happening::Audit { action: AuditAction::Judged { finding, .. }, .. } if finding.alert);
    assert!(run.times(Some("shore"), alerts).is_empty());
}

#[test]
fn a_sick_release_is_recalled_by_what_both_sides_measured_at_dusk() {
    let run = play(&until_dusk("health = 0.6"), "running = 1");
    let mut comparisons = run.history.iter().filter_map(|line| match &line.event {
        Happening::Audit { action: AuditAction::Judged { finding, .. }, .. } => finding.comparison.as_ref(),
        _ => None,
    });
    let last = comparisons.next_back().unwrap();
    assert!(last.staged.before < 0.8 && last.others.unwrap().before < 0.8, "{last}");
    assert!(loads(&run, None).len() <= 6);
}

#[test]
fn a_failing_command_alerts_until_it_is_waived_and_the_checker_knows_a_waiver() {
    let events = [
        reply(0, "boat12", "hangs"),
        release("at = '0s'", 2, ""),
        at(600, "waive", "version = 2\nboats = 'boat12'"),
    ];
    let mut run = play(&events, "running = 2");
    let logged = |wanted: AuditAction| {
        run.times(Some("shore"), |it| matches!(it, Happening::Audit { action, .. } if *action == wanted))
    };
    let (begun, ended) = (
        logged(AuditAction::Alerted(Alert::MaySwitchFails)),
        logged(AuditAction::Cleared(Alert::MaySwitchFails)),
    );
    let switched = loads(&run, Some("boat12"))[0];
    assert!(begun.len() == 1 && begun[0] < 600.0 && 600.0 < switched && switched < ended[0]);

    run.history.retain(|line| !matches!(line.event, Happening::Waive { .. }));
    let violations = checker::check(&run.history);
    assert!(matches!(&violations[..], [it] if it.boat == "boat12" && it.promise == 4), "{violations:?}");
}
