//! Who is in range of each boat that has lost a rollback. Only a boat that is alone may run that version again.

use std::collections::{BTreeMap, BTreeSet};

use super::Director;
use crate::{
    radio::Media,
    scenario::{Station, Version},
};

#[derive(Default)]
pub(super) struct Company(BTreeMap<Station, Watch>);

#[derive(Default)]
struct Watch {
    rollbacks: BTreeSet<Version>,
    in_range: Option<Vec<Station>>,
}

impl Company {
    /// Call as its daemon ends. The station is watched until it is up, and knows all that it does now.
    pub fn watch(&mut self, station: Station, known: BTreeSet<Version>) {
        self.0.entry(station).or_default().rollbacks.extend(known);
    }

    pub fn changes(&mut self, director: &Director, media: &Media) -> Vec<(Station, Vec<Station>)> {
        let mut changes = Vec::new();
        self.0.retain(|&station, Watch { rollbacks, in_range }| {
            let (state, near) = (&director.knowledge.stations[station], media.neighbours(station));
            let has_lost = !rollbacks.is_subset(&director.rollbacks_at(station));
            if has_lost && in_range.as_deref() != Some(&near[..]) {
                changes.push((station, in_range.insert(near.to_vec()).clone()));
            }
            has_lost || !state.life.is_up()
        });
        changes
    }
}
