//! What `rollout` and `stage` both tell the operator about the boats of a stage.

use std::collections::BTreeSet;

use driftnet_control::status::words::list;
use driftnet_host::warn;
use driftnet_release::{BoatId, TrackName, Version, verdict::cohort_size};
use driftnet_shore::{FleetView, TrialView, Watch};

/// With fewer canaries than this, the verdict has little margin for faulty or captured ones.
const FEWEST_CANARIES: usize = 9;

/// Whether boats have reported, and none of them with a score.
fn gives_no_score(fleet: &FleetView) -> bool {
    let mut reports = fleet.boats.iter().filter_map(|boat| boat.report.as_ref()).peekable();
    reports.peek().is_some() && reports.all(|report| report.health.score.is_none())
}

pub fn warn_of_weak_evidence(
    fleet: &FleetView,
    track: TrackName,
    version: Version,
    percent: f64,
    watch: &Watch,
) {
    let canaries = cohort_size(fleet.audience(version).count(), percent);
    let kinds = BTreeSet::from_iter(fleet.audience(version).map(|boat| &boat.labels)).len();
    if canaries < kinds {
        warn(format_args!(
            "Warning: by their labels there are {kinds} kinds of boat, and {percent}% has room for only {canaries} of them."
        ));
    }
    if canaries < FEWEST_CANARIES && percent < 100.0 {
        warn(format_args!(
            "Warning: {percent}% is only {canaries} of the boats. Among fewer than {FEWEST_CANARIES} canaries, \
             faulty or captured ones can stop a good version or hide a bad one."
        ));
    }
    if watch.metrics.is_empty()
        && driftnet_host::own_tracks::kind_of(track).is_none()
        && gives_no_score(fleet)
    {
        warn(
            "Warning: no boat has reported a score. Without a `health` command in their configs, no stage is ever \
             found healthy. If it prints other metrics, name them with --metric.",
        );
    }
}

/// A sentence on the boats that earlier stages excluded, if the version's newest stage takes them in.
pub fn taken_in(fleet: &FleetView, version: Version) -> String {
    let is_last = |trial: &&TrialView| trial.version == version && trial.percent == 100.0;
    let Some(trial) = fleet.trial.as_ref().filter(is_last) else { return String::new() };
    let taken_in: Vec<_> =
        trial.excluded.iter().copied().filter(|it| !trial.held_back.contains(it)).collect();
    if taken_in.is_empty() {
        return String::new();
    }
    format!(" It takes in the boats that were excluded: {}.", names(fleet, &taken_in))
}

/// `boats` must be in order.
pub fn names(fleet: &FleetView, boats: &[BoatId]) -> String {
    list(fleet.boats.iter().filter(|boat| boats.binary_search(&boat.id).is_ok()).map(|boat| &boat.name))
}
