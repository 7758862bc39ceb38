//! Whether the fleet has settled: every boat that is up knows every record that can reach it, runs what the
//! records say, and holds the newest live release if that can reach it.
//!
//! What can reach a boat is what its island has: the stations that it can exchange frames with, over any
//! number of hops. A version can reach it if any of them has the model on its disk, or they have the delta and
//! can get its base.

use std::{cell::LazyCell, collections::BTreeSet, sync::Arc};

use driftnet_store::Disk;

use super::{
    disks::models_on,
    knowledge::{Knowledge, State},
};
use crate::{
    history::Life,
    radio::Media,
    scenario::{FACTORY, Station, Version},
};

#[derive(Default)]
pub(super) struct Review {
    pub settled: bool,
    /// Whether some boat in reach of a holder lacks a live delta.
    pub delta_moving: bool,
    /// Awake boats that lack a live delta which nobody in reach holds whole.
    pub stranded: Vec<(Station, Version)>,
    /// Boats that are up and lack a track's newest live release, which nobody in reach holds.
    pub out_of_reach: BTreeSet<Station>,
}

/// Adds one track to the review.
pub(super) fn review(knowledge: &Knowledge, media: &Media, disks: &[Arc<dyn Disk>], review: &mut Review) {
    let stations = knowledge.stations.iter().enumerate();
    let talks: Vec<_> = stations.map(|(at, state)| state.life == Life::Awake && !media.is_deaf(at)).collect();
    for island in islands(knowledge, media, &talks) {
        let pooled = pool(knowledge, &island);
        let built = LazyCell::new(|| models(knowledge, &island, disks));
        let can_reach = |version| {
            let mut links = knowledge.lineage(version);
            let Some(gap) = links.position(|link| !pooled.holds.contains(&link)) else { return true };
            knowledge.lineage(version).take(gap + 1).any(|link| built.contains(&link))
        };
        for &boat in island.iter().filter(|station| knowledge.boats.contains(station)) {
            let state = &knowledge.stations[boat];
            let may_advance = island.len() > 1 || !state.may_be_waiting;
            let can_reach = |version| may_advance && can_reach(version);
            review.settled = review.settled && is_settled(knowledge, &pooled, boat, can_reach);
            let newest = knowledge.newest_live();
            let lacks_it = newest != FACTORY && state.running != Some(newest);
            if lacks_it && knowledge.runners.contains(&boat) && !pooled.holds.contains(&newest) {
                review.out_of_reach.insert(boat);
            }
            for version in knowledge
                .live()
                .filter(|version| knowledge.is_kept(*version) && !state.holds.contains(version))
            {
                if pooled.holds.contains(&version) {
                    review.delta_moving = true;
                } else if island.len() > 1 {
                    review.stranded.push((boat, version));
                }
            }
        }
    }
}

/// Every station that is up is on one island. One that is paused or deaf is alone on its own.
fn islands(knowledge: &Knowledge, media: &Media, talks: &[bool]) -> Vec<Vec<Station>> {
    let mut placed: Vec<_> = knowledge.stations.iter().map(|state| !state.life.is_up()).collect();
    let mut islands = Vec::new();
    for first in 0..placed.len() {
        if std::mem::replace(&mut placed[first], true) {
            continue;
        }
        let (mut island, mut explored) = (vec![first], 0);
        while let Some(&station) = island.get(explored).filter(|&&station| talks[station]) {
            let sides = &knowledge.backhaul_sides;
            let linked = sides.keys().filter(|other| sides.get(other) == sides.get(&station));
            let in_range = media.neighbours(station);
            let near = in_range.iter().chain(linked).copied();
            island.extend(near.filter(|&near| talks[near] && !std::mem::replace(&mut placed[near], true)));
            explored += 1;
        }
        islands.push(island);
    }
    islands
}

/// All that the stations of an island know and hold between them.
fn pool(knowledge: &Knowledge, island: &[Station]) -> State {
    let mut pooled = State::default();
    for state in island.iter().map(|&station| &knowledge.stations[station]) {
        pooled.holds.extend(&state.holds);
        pooled.rollbacks.extend(&state.rollbacks);
        state.stages.iter().for_each(|(&version, &percent)| pooled.hear_stage(version, percent));
    }
    let handed = knowledge.rollbacks.iter().filter(|(_, via)| via.iter().any(|via| island.contains(via)));
    pooled.rollbacks.extend(handed.map(|(version, _)| version));
    pooled
}

/// The sound models on an island's disks, each with the manifest that proves it.
fn models(knowledge: &Knowledge, island: &[Station], disks: &[Arc<dyn Disk>]) -> BTreeSet<Version> {
    let sound = |&station: &Station| {
        let State { corrupt, orphans, .. } = &knowledge.stations[station];
        &(&models_on(&*disks[station]) - corrupt) - orphans
    };
    island.iter().flat_map(sound).collect()
}

fn is_settled(
    knowledge: &Knowledge,
    island: &State,
    boat: Station,
    can_reach: impl Fn(Version) -> bool,
) -> bool {
    let state = &knowledge.stations[boat];
    let only_relays = !knowledge.runners.contains(&boat);
    let Some(running) = state.running.or(only_relays.then_some(FACTORY)) else { return false };
    let is_live = |version: &Version| !island.rollbacks.contains(version);
    let live = knowledge.releases.keys().rev().copied().filter(is_live);
    let newest = live.clone().next().filter(|newest| island.holds.contains(newest));
    let mut newer = live
        .take_while(|&version| version > running)
        .filter(|version| !state.blame.lies_on(*version) && !state.stepped_back.contains_key(version));
    let is_testing = state.stepped_back.iter().any(|(version, has_helped)| is_live(version) && !has_helped);

    let mut stages =
        island.stages.iter().filter(|(version, _)| is_live(version) && knowledge.is_recent(**version));
    stages.all(|(version, widest)| state.stages.get(version) == Some(widest))
        && state.rollbacks == island.rollbacks
        && is_live(&running)
        && !is_testing
        && !newer.any(|version| may_run(knowledge, island, boat, version) && can_reach(version))
        && newest.is_none_or(|newest| state.holds.contains(&newest))
}

/// Whether the island has a stage that includes the boat, and the model loads.
fn may_run(knowledge: &Knowledge, island: &State, boat: Station, version: Version) -> bool {
    let release = &knowledge.releases[&version];
    let known = |percent: &f64| island.stages.get(&version).is_some_and(|widest| percent <= widest);
    knowledge.runners.contains(&boat)
        && !release.refused_by.contains(&boat)
        && release.stages.iter().any(|(percent, boats)| known(percent) && boats.contains(&boat))
}
