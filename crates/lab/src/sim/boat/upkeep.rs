//! What the operator's tools do to a simulated shore, and what they can see of it.

use std::time::Duration;

use anyhow::Result;
use driftnet_store::{Job, Noted, Store};
use rand::RngExt;

use super::Boat;
use crate::{
    checker::Standing,
    director::Tamper,
    history::Mishap,
    sim::{disk::MemoryDisk, world::World},
};

impl Boat {
    /// As `driftnet restore` does. Call while the station is down.
    pub fn mark_restored(&mut self, world: &World) -> Result<()> {
        let (store, contents) = Store::open(self.disk.clone(), world.math.clone())?;
        let (notes, _) = driftnet_shore::notes_of_restore(&contents.notes, 0, self.seeds.random());
        let sure = notes.into_iter().map(|note| Noted { record: None, note: Some(note) }).collect();
        let now = Duration::from_micros(self.time().0);
        self.disk.timed(now, || store.run(Job::SaveOrders { sure, refusable: Vec::new() }));
        Ok(())
    }

    pub(super) fn swap_disks(&mut self, now: u64, provisioned: &MemoryDisk) {
        let earlier = self.snapshot.take();
        self.tamper(now, Tamper::Snapshot, provisioned);
        let later = std::mem::replace(&mut self.snapshot, earlier);
        self.tamper(now, Tamper::Strike(Mishap::Restore, None), provisioned);
        self.snapshot = later;
    }

    pub fn standing(&self) -> Option<Standing> {
        Some(Standing::of(&self.view()?, self.daemon.as_ref()?.node.tokens()?.values()))
    }
}
