//! A shore that was restored or replaced may have forgotten releases and rollbacks. What would build on its records, or vouch for
//! them, waits until it has compared them with a boat's.

use std::{thread, time::Instant};

use anyhow::{Result, ensure};
use driftnet_release::{TrackName, Version};
use driftnet_shore::FleetView;
use driftnet_store::{Done, Job, Noted};

use super::{terminal::warn, timers};
use crate::{control::Client, data::Data, notify, status::StationStatus};

/// Tells a new shore that another came before it. Returns the versions whose rollouts that pauses.
pub fn mark(data: &Data) -> Result<Vec<(TrackName, Version)>> {
    let name = getrandom::u32()?;
    let (notes, paused) = driftnet_shore::notes_of_restore(&data.contents.notes, notify::unix_s(), name);
    let sure = notes.into_iter().map(|note| Noted { record: None, note: Some(note) }).collect();
    let Done::SaveOrders(saved) = data.store.run(Job::SaveOrders { sure, refusable: Vec::new() }) else {
        unreachable!("a job is answered in kind")
    };
    Ok(saved.map(|_| paused)?)
}

/// Since when this command has found shore behind.
#[derive(Default)]
pub struct Behind(Option<Instant>);

impl Behind {
    /// Whether to go on waiting. Fails once that has lasted too long.
    pub fn still(&mut self, fleet: &FleetView) -> Result<bool> {
        if !fleet.restored {
            self.0 = None;
            return Ok(false);
        }
        let since = self.0.get_or_insert_with(|| {
            warn("Shore was restored or replaced. Waiting for it to compare records with a boat...");
            Instant::now()
        });
        ensure!(
            since.elapsed() < timers::CATCH_UP_TIMEOUT,
            "shore has met no boat since it was restored or replaced, so it may lack releases and rollbacks; check its radio, \
             and try again"
        );
        Ok(true)
    }
}

/// The station's status, as soon as its records can be relied on.
pub fn caught_up(station: &Client) -> Result<StationStatus> {
    let mut behind = Behind::default();
    loop {
        let status = station.status()?;
        if !status.fleet.as_ref().map_or(Ok(false), |fleet| behind.still(fleet))? {
            return Ok(status);
        }
        thread::sleep(timers::CATCH_UP_POLL_INTERVAL);
    }
}
