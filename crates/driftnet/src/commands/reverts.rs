//! What a rollback will change, told to the operator who gives it.
//!
//! A rollback forbids one version. A later version that was made from it stays live, and may have the same weights.

use std::{
    fmt::{self, Display},
    iter,
};

use driftnet_control::{Client, status::no_model};
use driftnet_node::Ledger;
use driftnet_release::{Release, TrackName, Version};
use driftnet_shore::{BoatView, FleetView};
use serde::Serialize;

use super::timers;

#[derive(Serialize)]
pub struct Reverts {
    #[serde(skip_serializing_if = "TrackName::is_default")]
    track: TrackName,
    rolled_back: Version,
    /// `None` away from shore, since only shore has the boats' reports.
    boats: Option<Boats>,
    /// The live versions that were made from the rolled-back one, directly or through others, or are the same model.
    /// Oldest first.
    built_on_it: Vec<Descendant>,
    /// Set if boats can be left with no model.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<&'static str>,
}

#[derive(Serialize)]
struct Boats {
    fleet: usize,
    /// The boats whose last report has them running the version.
    reverting: usize,
    /// The boats that may have switched to the version since their last report, or whose version shore does not know.
    may_revert: usize,
}

#[derive(Serialize)]
struct Descendant {
    version: Version,
    /// By the boats' last reports.
    running: Option<usize>,
}

impl Reverts {
    /// Call before the rollback, since boats near shore revert at once.
    pub fn foresee(version: Version, ledger: &Ledger, station: &Client) -> Self {
        // A rollback must not fail or wait for want of these counts.
        let status = station.with_timeout(timers::REVERT_COUNT_TIMEOUT).status().ok();
        let fleet = status.as_ref().and_then(|status| status.fleet.as_ref());
        let model = ledger.release(version).map(|release| release.model);
        let is_built_on_it = |release: &&Release| {
            let mut lineage = iter::successors(Some(*release), |it| ledger.base_of(it));
            release.version > version && lineage.any(|it| it.version == version || Some(it.model) == model)
        };
        let descendant = |release: &Release| Descendant {
            version: release.version,
            running: fleet.map(|fleet| running(fleet, release.version)),
        };
        let mut built_on_it: Vec<_> = ledger.live().filter(is_built_on_it).map(descendant).collect();
        built_on_it.reverse();
        Self {
            track: ledger.track(),
            rolled_back: version,
            boats: fleet.map(|fleet| Boats::count(fleet, version)),
            built_on_it,
            warning: status.as_ref().and_then(|it| no_model::warning(&it.status.releases, version)),
        }
    }
}

impl Boats {
    fn count(fleet: &FleetView, version: Version) -> Self {
        // Boats move only to a staged version, and the one on trial is the newest of those.
        let on_trial = fleet.trial.as_ref().map(|trial| trial.version);
        let may_run = |boat: &&BoatView| match runs(boat) {
            _ if on_trial < Some(version) => false,
            None => boat.staged || on_trial > Some(version),
            Some(running) => running < version && boat.staged && on_trial == Some(version),
        };
        let may_revert = fleet.boats.iter().filter(may_run).count();
        Self { fleet: fleet.boats.len(), reverting: running(fleet, version), may_revert }
    }
}

fn runs(boat: &BoatView) -> Option<Version> {
    boat.report.as_ref()?.state.running
}

fn running(fleet: &FleetView, version: Version) -> usize {
    fleet.boats.iter().filter(|boat| runs(boat) == Some(version)).count()
}

impl Display for Reverts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.boats {
            None => {
                write!(f, "A boat that runs it reverts on hearing of this. Only shore knows how many do.")?
            }
            Some(Boats { reverting: 0, .. }) => write!(f, "No boat last said that it runs this version.")?,
            Some(Boats { fleet, reverting, .. }) => {
                write!(
                    f,
                    "Boats that last said they run it, and revert on hearing of this: {reverting} of {fleet}."
                )?;
            }
        }
        if let Some(Boats { may_revert: more @ 1.., .. }) = self.boats {
            write!(f, " Boats that may run it without having said so, and would revert: {more}.")?;
        }
        self.warning.iter().try_for_each(|warning| write!(f, " {warning}"))?;
        self.built_on_it.iter().try_for_each(|Descendant { version, running }| {
            let boats = running.map(|boats| format!(" Boats that run it: {boats}.")).unwrap_or_default();
            write!(
                f,
                "\nVersion {version} is built on version {}, and stays live.{boats} If it has the same fault, run \
                 `driftnet rollback {version}{}`.",
 self.rolled_back, self.track.flag()
            )
        })
    }
}
