//! How the operator is told of the boats that may still run a rolled-back version. Shore has decided which they are.

use std::collections::BTreeMap;

use driftnet_node::ReleaseStatus;
use driftnet_release::{BoatId, Version};
use driftnet_shore::{BoatView, FleetView};
use serde::Serialize;

use super::{recall::Recall, words};

#[derive(Serialize)]
pub struct Unreverted {
    pub version: Version,
    pub boats: Vec<BoatId>,
    pub text: String,
}

/// Each boat is listed once: under the latest recall if it may run that version, and otherwise under the newest.
pub fn all(fleet: &FleetView, releases: &[ReleaseStatus]) -> Vec<Unreverted> {
    let latest = Recall::latest(fleet, releases).map(|recall| recall.version);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for boat in &fleet.boats {
        let first = boat.unreverted_from().map(|version| (Some(version) == latest, version)).max();
        first.into_iter().for_each(|rank| groups.entry(rank).or_default().push(boat));
    }
    let group = |((_, version), boats): (_, Vec<&BoatView>)| {
        let names =
            words::names(boats.iter().map(|boat| format!("{} ({})", boat.name, last_word(fleet, boat))));
        let text = format!(
            "{} not reverted from version {version}, as far as shore knows: {names}.",
            match boats.len() {
                1 => "1 boat has".into(),
                many => format!("{many} boats have"),
            }
        );
        Unreverted { version, boats: boats.iter().map(|it| it.id).collect(), text }
    };
    groups.into_iter().rev().map(group).collect()
}

pub fn boats(fleet: &FleetView, version: Version) -> impl Iterator<Item = &BoatView> {
    fleet.boats.iter().filter(move |boat| boat.unreverted_from().any(|it| it == version))
}

fn last_word(fleet: &FleetView, boat: &BoatView) -> String {
    match boat.heard_s_ago {
        _ if fleet.is_cloned(boat.id) => "two boats have this name".into(),
        Some(ago_s) if boat.is_current => format!("heard {} ago", words::span(ago_s)),
        _ => "not heard since shore started".into(),
    }
}
