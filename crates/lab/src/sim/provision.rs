//! What each simulated station's disk holds at first, and after a wipe.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use anyhow::Result;
use driftnet_store::{Job, Store};

use super::{disk::MemoryDisk, world::World};
use crate::{
    model::{self, Model},
    scenario::Scenario,
    signer::FleetKeys,
};

/// Returns a disk for each station. Those that run the same tracks share one, so it must be forked before use.
pub(super) fn disks(
    scenario: &Scenario,
    signer: &FleetKeys,
    factory: &Model,
    world: &mut World,
) -> Result<Vec<Arc<MemoryDisk>>> {
    let trust = signer.trust();
    world.add_model(trust.factory(), signer.model(trust.factory()), factory.hash())?;
    let mut tracks = Vec::new();
    for release in scenario.other_tracks().filter_map(|track| trust.factory_of(track)) {
        let files = signer.model(release);
        world.add_model(release, files, &model::hash(&files.blocks))?;
        tracks.push((release, scenario.runners(release.track())));
    }
    let mut made = BTreeMap::<Vec<_>, Arc<MemoryDisk>>::new();
    let disk_of = |station| {
        let own =
            tracks.iter().filter(|(_, boats)| scenario.chart.is_shore(station) || boats.contains(&station));
        let place = match made.entry(own.clone().map(|(release, _)| release.track()).collect()) {
            Entry::Occupied(known) => return Ok(known.get().clone()),
            Entry::Vacant(place) => place,
        };
        let disk = MemoryDisk::new(world.math.clone(), scenario.fleet.disk.0);
        let disk = Arc::new(disk.with_sharing(scenario.fleet.shared_disk));
        Store::provision(&*disk, trust, signer.model(trust.factory()))?;
        // This reserves the room for records, as `new-fleet` does.
        let (store, _) = Store::open(disk.clone(), world.math.clone())?;
        if !tracks.is_empty() {
            store.run(Job::SaveRecords(signer.records()));
        }
        for (release, _) in own {
            Store::provision_track(&*disk, release, signer.model(release))?;
        }
        Ok(place.insert(disk).clone())
    };
    scenario.chart.stations().map(disk_of).collect()
}
