//! `rollout --wait`: follows a rollout to its end, and tells a pipeline by the exit code how it ended.
//!
//! The command only looks. The rollout outlasts the command, and the command outlasts a restart of shore. With `--shore`
//! it also moves to another shore when its own is lost.

use std::{
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use driftnet_release::Version;
use driftnet_shore::{Alert, AuditAction, Ending, FleetView, Patience, Unproven};
use indicatif::ProgressBar;
use serde::Serialize;
use utoipa::ToSchema;

use super::{
    Format,
    restored::{Behind, doubt_of},
    terminal::{live_line, shown},
    timers,
};
use crate::{
    control::{Client, Denied, Refused},
    status::{Recall, StationStatus, held_back, words},
    warn,
};

/// How a rollout ended.
// Each number is an exit code. 1 is any error, and 2 a wrong command line.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Done = 0,
    Recalled = 3,
    TimedOut = 4,
    /// A newer version, another plan or another release with this number, has taken its place.
    Replaced = 5,
    /// The operator has completed it with `promote`, though its last stage was stuck.
    Promoted = 9,
}

#[derive(Serialize, ToSchema)]
pub struct Standing {
    version: u32,
    /// Null while the rollout is under way, or while this shore cannot know how it ended.
    outcome: Option<Outcome>,
    text: String,
}

/// One look, for a caller that does its own waiting.
pub fn look(shore: &Client, version: Version) -> Result<Standing> {
    let station = shore.status()?;
    let fleet = station.fleet.as_ref().context(super::station::NOT_SHORE)?;
    let (outcome, text) = known_ending(&station, fleet, version)?.unzip();
    let progress = || format!("{}; {}.", standing(fleet, version), counts(fleet, version));
    Ok(Standing { version: version.0, outcome, text: text.unwrap_or_else(progress) })
}

/// Follows the rollout that `ordered` shows, which is shore's reply to an order, or else the first that it sees.
pub fn wait(
    shore: &Client,
    version: Version,
    ordered: Option<&FleetView>,
    timeout: Option<Duration>,
    format: Format,
) -> Result<ExitCode> {
    let mut plan = ordered.map(|fleet| plan_number(fleet, version));
    let (start, mut progress) = (Instant::now(), Progress::new());
    let mut behind = Behind::default();
    let (outcome, text) = loop {
        let left =
            timeout.map(|timeout| timeout.saturating_sub(start.elapsed()).max(timers::ROLLOUT_POLL_INTERVAL));
        let shore = left.map_or_else(|| shore.clone(), |left| shore.with_timeout(left));
        let is_nearly_over = left.is_some_and(|left| left < timers::CATCH_UP_TIMEOUT);
        match shore.with_patience(if is_nearly_over { Patience::Brief } else { Patience::Full }).status() {
            Ok(station) => {
                let fleet = station.fleet.as_ref().context(super::station::NOT_SHORE)?;
                // A restore pauses the rollout, so waiting cannot end it. After any other doubt it goes on by itself.
                if matches!(doubt_of(fleet), Some(Unproven::Restored | Unproven::FewBoats { .. })) {
                    progress.live.suspend(|| behind.still(fleet))?;
                }
                plan = plan.or(doubt_of(fleet).is_none().then(|| plan_number(fleet, version)));
                match known_ending(&station, fleet, version)? {
                    Some(end @ (Outcome::Recalled, _)) => break end,
                    _ if plan.is_some_and(|plan| plan < plan_number(fleet, version)) => {
                        break (
                            Outcome::Replaced,
                            format!(
                                "A rollout of version {version} with another plan has taken this one's place."
                            ),
                        );
                    }
                    Some(end) => break end,
                    None => {}
                }
                progress.show(start.elapsed(), standing(fleet, version), counts(fleet, version));
            }
            Err(error) if error.is::<Refused>() || error.is::<Denied>() => return Err(error),
            Err(error) => {
                progress.show(start.elapsed(), "Shore does not answer".into(), format!("{error:#}"))
            }
        }
        if timeout.is_some_and(|timeout| start.elapsed() >= timeout) {
            let text =
                format!("The rollout of version {version} has not ended in time. {}.", progress.shown.0);
            break (Outcome::TimedOut, text);
        }
        thread::sleep(timers::ROLLOUT_POLL_INTERVAL);
    };
    drop(progress);
    format.tell(Standing { version: version.0, outcome: Some(outcome), text: text.clone() }, text)?;
    Ok(ExitCode::from(outcome as u8))
}

/// Rises whenever the version's rollout is begun again with another plan before it has ended.
fn plan_number(fleet: &FleetView, version: Version) -> u32 {
    fleet.history.replaced.get(&version).copied().unwrap_or(0)
}

fn ending(station: &StationStatus, fleet: &FleetView, version: Version) -> Result<Option<(Outcome, String)>> {
    // The signed records decide this, so that a rollback after a complete rollout is never taken for success.
    if station.status.releases.iter().any(|release| release.version == version && release.rolled_back) {
        let is_being_logged = fleet.rollout_of(version).is_some() && doubt_of(fleet).is_none();
        let text = Recall::of(fleet, version).map(|recall| recall.to_string());
        let text = text.or_else(|| (!is_being_logged).then(|| format!("Version {version} is recalled.")));
        return Ok(text.map(|text| (Outcome::Recalled, text)));
    }
    if fleet.rollout_of(version).is_some() {
        return Ok(None);
    }
    if fleet.alerts.contains(&Alert::StageVoided(version)) {
        bail!(
            "a rotation has voided a stage of version {version}; `driftnet rollout {version}{}` signs it again",
            fleet.track.flag()
        );
    }
    let is_known = station.status.releases.iter().any(|release| release.version == version);
    // A live release with this number came after any that a rotation withdrew.
    let is_of_another = |it: &AuditAction| {
        use AuditAction::*;
        is_known && matches!(it, Published { .. } | Withdrawn { .. } | Ended(Ending::RolledBack))
    };
    let entries = fleet.audit.iter().rev().filter(|entry| entry.version == version);
    let last = entries
        .take_while(|entry| !is_of_another(&entry.action))
        .find(|entry| matches!(entry.action, AuditAction::Began(_) | AuditAction::Ended(_)));
    let amended = fleet.audit.iter().rfind(|entry| matches!(entry.action, AuditAction::Amended { .. }));
    let is_amended_since = amended.zip(last).is_some_and(|(amended, last)| last.serial < amended.serial);
    // Until shore has compared records, a release may only be missing from an old data folder.
    let is_withdrawn = !is_known && (fleet.recovered || is_amended_since);
    let archived = fleet.history.endings.get(&version).copied().map(AuditAction::Ended);
    Ok(Some(match last.map(|entry| &entry.action).or(archived.as_ref()) {
        Some(last) if is_withdrawn || *last == AuditAction::Ended(Ending::RolledBack) => {
            (Outcome::Recalled, format!("Version {version} is recalled."))
        }
        Some(AuditAction::Ended(Ending::Complete)) => {
            let is_promoted = last.map_or(fleet.history.promoted.contains(&version), |it| it.who.is_some());
            let (outcome, how) = match is_promoted {
                true => (Outcome::Promoted, " by `promote`, and its last stage was not found healthy"),
                false => (Outcome::Done, ""),
            };
            let (counts, held) = (counts(fleet, version), held_back::now(fleet, version));
            (outcome, format!("The rollout of version {version} is complete{how}: {counts}.{held}"))
        }
        Some(AuditAction::Began(_)) => {
            (Outcome::Replaced, format!("Another rollout has taken the place of version {version}'s."))
        }
        Some(ended) => (Outcome::Replaced, format!("Version {version}: {}.", words::action(ended))),
        None => {
            bail!(
                "shore knows of no rollout of version {version}; `driftnet rollout {version}{}` begins one",
                fleet.track.flag()
            )
        }
    }))
}

/// The ending, if this shore can know it. A signed rollback is for good, so it is true even in a view that may be old.
fn known_ending(
    station: &StationStatus,
    fleet: &FleetView,
    version: Version,
) -> Result<Option<(Outcome, String)>> {
    let end = ending(station, fleet, version);
    let is_recalled = matches!(end, Ok(Some((Outcome::Recalled, _))));
    if doubt_of(fleet).is_none() || is_recalled && !fleet.restored { end } else { Ok(None) }
}

fn standing(fleet: &FleetView, version: Version) -> String {
    let paused = if fleet.rollout.as_ref().is_some_and(|rollout| rollout.paused) { " (paused)" } else { "" };
    let trial = fleet.trial_of(version);
    let stage = trial.map_or("No stage is signed yet".into(), |trial| {
        let verdict = trial.finding.as_ref().map_or("just signed".into(), words::verdict);
        format!("At {}%: {verdict}", trial.percent)
    });
    let old = doubt_of(fleet).map(|why| format!(", which may be old, because {why}"));
    stage + paused + &old.unwrap_or_default()
}

fn counts(fleet: &FleetView, version: Version) -> String {
    let reports = fleet.boats.iter().filter_map(|boat| boat.report.as_ref());
    let running = reports.filter(|report| report.state.running == Some(version)).count();
    let delivery = fleet.delivery.as_ref().filter(|delivery| delivery.version == version);
    let left = delivery.and_then(|delivery| delivery.remaining_range).map(words::range);
    let left = left.map(|left| format!("; it should arrive in {left}")).unwrap_or_default();
    format!("{running} of {} boats have said that they run it{left}", fleet.audience(version).count())
}

/// Progress goes to stderr. A terminal gets one live line, and a pipeline's log gets whole lines.
struct Progress {
    live: ProgressBar,
    /// The standing and the detail of the last whole line, and when that was.
    shown: (String, String),
    at: Duration,
}

impl Progress {
    fn new() -> Self {
        Self { live: live_line(), shown: Default::default(), at: Duration::ZERO }
    }

    fn show(&mut self, now: Duration, standing: String, detail: String) {
        self.live.set_message(shown(&format!("{detail}. {standing}.")));
        let repeat_after = if detail == self.shown.1 {
            timers::UNCHANGED_PROGRESS_INTERVAL
        } else {
            timers::PROGRESS_INTERVAL
        };
        if standing != self.shown.0 || self.live.is_hidden() && now >= self.at + repeat_after {
            self.live.suspend(|| warn(format_args!("{:>5} s  {standing}; {detail}.", now.as_secs())));
            self.shown = (standing, detail);
            self.at = now;
        }
    }
}
