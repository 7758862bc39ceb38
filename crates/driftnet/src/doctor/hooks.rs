//! Whether the detector's commands can be run.
//!
//! `activate` and `stop` would interrupt the detector, and a yes from `may_switch` may pause the survey, so those are only
//! read. `check` and `health` are run as well.

use driftnet_daemon::{
    health_output::HealthOutput, shell::why_unrunnable, station::detector::try_on_current,
};
use driftnet_host::config::{Config, Detector};
use driftnet_node::Hook;

use super::{Findings, Grade, timers};

const HOOKS: [(Hook, &str); 6] = [
    (Hook::Check, "check"),
    (Hook::MaySwitch, "may_switch"),
    (Hook::Activate, "activate"),
    (Hook::ActivateFolder, "activate_folder"),
    (Hook::Health, "health"),
    (Hook::Stop, "stop"),
];

pub fn examine(config: &Config, boat: &str, findings: &mut Findings) {
    let count = findings.checks.len();
    for (hook, key) in HOOKS {
        if let Some((grade, detail)) = examine_hook(config, boat, hook, key) {
            findings.add("detector", grade, detail);
        }
    }
    let (grade, detail) = match (&config.detector.activate, &config.detector.health) {
        _ if findings.checks.len() > count => return,
        (None, _) => (Grade::Warning, "set `activate`, or nothing tells the detector of a new model"),
        (_, None) => (Grade::Warning, "set `health`, or no rollout can advance by itself"),
        _ => (Grade::Ok, "its commands can be run"),
    };
    findings.add("detector", grade, detail);
}

fn examine_hook(config: &Config, boat: &str, hook: Hook, key: &str) -> Option<(Grade, String)> {
    let unrunnable = |why: String| {
        (Grade::Problem, format!("cannot run `{key}`: {why}; correct {}", Detector::table(config.track)))
    };
    let (line, limit) = config.detector.command(hook)?;
    if let Some(why) = why_unrunnable(line, &config.folder) {
        return Some(unrunnable(why));
    }
    let limit = match hook {
        Hook::Check => limit.min(timers::CHECK_TIMEOUT),
        Hook::Health => limit,
        _ => return None,
    };
    match try_on_current(config, boat, hook, limit)? {
        Err(failure) if !failure.ran => Some(unrunnable(failure.to_string())),
        Err(failure) if hook == Hook::Check && failure.exit_status.is_some() => Some((
            Grade::Warning,
            format!("`check` fails for the current version ({failure}), so it may get a good one recalled"),
        )),
        _ if hook == Hook::Check => None,
        Err(failure) => {
            Some((Grade::Warning, format!("`health` failed ({failure}); is the detector running?")))
        }
        Ok(printed) => {
            let complaint = HealthOutput::parse(&printed).complaint([])?;
            Some((Grade::Problem, format!("`health` gives no score: {complaint}")))
        }
    }
}
