//! The boats that may still run a rolled-back version.
//!
//! Every boat that a stage included counts, until it says otherwise. The stages are signed records, so a restart of
//! shore forgets only the good news.

use std::collections::BTreeSet;

use driftnet_node::ReleaseStatus;
use driftnet_release::{BoatId, Version};
use driftnet_shore::{BoatView, FleetView};
use serde::Serialize;

use super::{
    recall::{self, Recall},
    words,
};

/// The time of a rollback and the age of a report are each rounded to a second.
const ROUNDING_S: u64 = 1;

#[derive(Serialize)]
pub struct Unreverted {
    pub version: Version,
    pub boats: Vec<BoatId>,
    pub text: String,
}

pub fn all(fleet: &FleetView, releases: &[ReleaseStatus]) -> Vec<Unreverted> {
    let latest = Recall::latest(fleet, releases).map(|recall| recall.version);
    let older = recall::forbidden(fleet, releases).into_iter().rev();
    let mut listed = BTreeSet::new();
    let group = |version| {
        let boats: Vec<_> = boats(fleet, version).filter(|boat| listed.insert(boat.id)).collect();
        let names = words::names(boats.iter().map(|boat| format!("{} ({})", boat.name, last_word(boat))));
        let text = format!(
            "{} not reverted from version {version}, as far as shore knows: {names}.",
            match boats.len() {
                1 => "1 boat has".into(),
                many => format!("{many} boats have"),
            }
        );
        (!boats.is_empty()).then(|| Unreverted {
            version,
            boats: boats.iter().map(|it| it.id).collect(),
            text,
        })
    };
    latest.into_iter().chain(older).filter_map(group).collect()
}

/// A boat names no model while it loads one, and its detector may then still have the last. So only a report that
/// names a model counts.
pub fn boats(fleet: &FleetView, version: Version) -> impl Iterator<Item = &BoatView> {
    let rollback = recall::rollback_of(fleet, version);
    let age_s = fleet.unix_s.saturating_sub(rollback.as_ref().map_or(0, |it| it.entry.unix_s));
    let is_included = move |boat: &BoatView| boat.rolled_back_stages.contains(&version);
    let are_stages_lost = rollback.is_some_and(|it| it.reached > 0.0) && !fleet.boats.iter().any(is_included);
    let has_left = move |boat: &BoatView| {
        let Some((state, ago_s)) = boat.last_ran.filter(|_| boat.is_current) else { return false };
        // A boat on an older version could have moved on to this one after its report.
        state.running > Some(version) || state.newest != version && ago_s <= age_s + ROUNDING_S
    };
    fleet.boats.iter().filter(move |boat| {
        let runs_it = boat.last_ran.is_some_and(|(state, _)| state.running == Some(version));
        runs_it || (is_included(boat) || are_stages_lost) && !has_left(boat)
    })
}

fn last_word(boat: &BoatView) -> String {
    match boat.heard_s_ago {
        Some(ago_s) if boat.is_current => format!("heard {} ago", words::span(ago_s)),
        _ => "not heard since shore started".into(),
    }
}
