//! Whether the detector's commands can be run.
//!
//! `activate` and `stop` would interrupt the detector, so they are only read. `check` and `health` are run as well.

use std::time::Duration;

use driftnet_node::Hook;

use super::{Findings, Grade, shell::why_unrunnable};
use crate::{config::Config, daemon::detector::try_on_current};

/// A shell finds out at once that it cannot run something, so the doctor does not wait for a long `check` to end.
const CHECK_TIME: Duration = Duration::from_secs(5);

const HOOKS: [(Hook, &str); 5] = [
    (Hook::Check, "check"),
    (Hook::Activate, "activate"),
    (Hook::ActivateFolder, "activate_folder"),
    (Hook::Health, "health"),
    (Hook::Stop, "stop"),
];

pub fn examine(config: &Config, boat: &str, findings: &mut Findings) {
    let problems = findings.problems();
    for (hook, key) in HOOKS {
        if let Some(why) = problem(config, boat, hook) {
            findings.add(
                "detector",
                Grade::Problem,
                format!("cannot run `{key}`: {why}; correct [detector]"),
            );
        }
    }
    let (grade, detail) = match (&config.detector.activate, &config.detector.health) {
        _ if findings.problems() > problems => return,
        (None, _) => (Grade::Warning, "set `activate`, or nothing tells the detector of a new model"),
        (_, None) => (Grade::Warning, "set `health`, or no rollout can advance by itself"),
        _ => (Grade::Ok, "its commands can be run"),
    };
    findings.add("detector", grade, detail);
}

fn problem(config: &Config, boat: &str, hook: Hook) -> Option<String> {
    let (line, limit) = config.detector.command(hook)?;
    why_unrunnable(line, &config.folder).or_else(|| {
        let limit = match hook {
            Hook::Check => limit.min(CHECK_TIME),
            Hook::Health => limit,
            _ => return None,
        };
        let failure = try_on_current(config, boat, hook, limit)?.err()?;
        (!failure.ran).then(|| failure.to_string())
    })
}
