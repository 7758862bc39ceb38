//! How a rollout stands, or how it ended.

use anyhow::{Context, Result, bail};
use driftnet_release::Version;
use driftnet_shore::{Alert, AuditAction, Ending, FleetView};
use serde::Serialize;
use utoipa::ToSchema;

use super::{NOT_SHORE, proof::doubt_of};
use crate::{
    client::Client,
    status::{Recall, StationStatus, held_back, words},
};

/// How a rollout ended.
// Each number is an exit code. 1 is any error, and 2 a wrong command line.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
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
    pub version: u32,
    /// Null while the rollout is under way, or while this shore cannot know how it ended.
    pub outcome: Option<Outcome>,
    pub text: String,
}

/// One look, for a caller that does its own waiting.
pub fn look(shore: &Client, version: Version) -> Result<Standing> {
    let station = shore.status()?;
    let fleet = station.fleet.as_ref().context(NOT_SHORE)?;
    let (outcome, text) = known_ending(&station, fleet, version)?.unzip();
    let progress = || format!("{}; {}.", standing(fleet, version), counts(fleet, version));
    Ok(Standing { version: version.0, outcome, text: text.unwrap_or_else(progress) })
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
pub fn known_ending(
    station: &StationStatus,
    fleet: &FleetView,
    version: Version,
) -> Result<Option<(Outcome, String)>> {
    let end = ending(station, fleet, version);
    let is_recalled = matches!(end, Ok(Some((Outcome::Recalled, _))));
    if doubt_of(fleet).is_none() || is_recalled && !fleet.restored { end } else { Ok(None) }
}

pub fn standing(fleet: &FleetView, version: Version) -> String {
    let paused = match &fleet.rollout {
        Some(rollout) if rollout.paused => " (paused)",
        Some(rollout) if fleet.awaits_approval(rollout.version) => " (waiting for approval)",
        _ => "",
    };
    let trial = fleet.trial_of(version);
    let stage = trial.map_or("No stage is signed yet".into(), |trial| {
        let verdict = trial.finding.as_ref().map_or("just signed".into(), words::verdict);
        format!("At {}%: {verdict}", trial.percent)
    });
    let old = doubt_of(fleet).map(|why| format!(", which may be old, because {why}"));
    stage + paused + &old.unwrap_or_default()
}

pub fn counts(fleet: &FleetView, version: Version) -> String {
    let reports = fleet.boats.iter().filter_map(|boat| boat.report.as_ref());
    let running = reports.filter(|report| report.state.running == Some(version)).count();
    let delivery = fleet.delivery.as_ref().filter(|delivery| delivery.version == version);
    let left = delivery.and_then(|delivery| delivery.remaining_range).map(words::range);
    let left = left.map(|left| format!("; it should arrive in {left}")).unwrap_or_default();
    format!("{running} of {} boats have said that they run it{left}", fleet.audience(version).count())
}
