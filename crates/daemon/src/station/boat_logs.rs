//! The latest log that each boat has sent to shore.

use std::{
    collections::BTreeSet,
    fs, io, mem,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use driftnet_host::{
    config::Config,
    replica::{Queue, Replica},
};
use driftnet_release::BoatId;
use driftnet_shore::{BoatLog, Refusal, Station};

use super::timers;

const FOLDER: &str = "logs";

#[derive(Clone)]
pub struct BoatLogs {
    /// `None` on a boat.
    queue: Option<Queue>,
    /// How each save has ended, until shore has been told.
    outcomes: Arc<Mutex<Vec<(BoatId, bool)>>>,
}

impl BoatLogs {
    pub fn start(config: &Config, at_shore: bool) -> io::Result<Self> {
        let queue = at_shore.then(|| Queue::start("boat-logs", &Replica::at(&config.data))).transpose()?;
        Ok(Self { queue, outcomes: Arc::default() })
    }

    /// Begins to save the logs that have come, and tells shore of the saves that have ended.
    pub fn serve(&self, shore: &mut Station) {
        let Some(queue) = &self.queue else { return };
        while let Some(log) = shore.poll_boat_log() {
            let outcomes = self.outcomes.clone();
            queue.run(move |data| {
                let saved = save(data, &log).inspect_err(|error| {
                    tracing::warn!(error = format!("{error:#}"), "a boat's log has come, and cannot be kept")
                });
                outcomes.lock().expect("a panic ends the daemon").push((log.boat, saved.is_ok()));
            });
        }
        for (boat, is_saved) in mem::take(&mut *self.outcomes.lock().expect("a panic ends the daemon")) {
            shore.handle_boat_log_saved(boat, is_saved);
        }
    }

    /// Sees every save that came before. A boat that has sent no log is left out.
    pub fn read(&self, boats: BTreeSet<BoatId>) -> Result<Vec<BoatLog>> {
        let read = move |data: &Replica| {
            boats
                .into_iter()
                .filter_map(|boat| serde_json::from_slice(&data.read(&file(boat)).ok()??).ok())
                .collect()
        };
        self.queue
            .as_ref()
            .context(Refusal::NotShore)?
            .run(read)
            .recv_timeout(timers::BOAT_LOGS_TIMEOUT)
            .ok()
            .context("the disk does not answer")
    }
}

fn save(data: &Replica, log: &BoatLog) -> Result<()> {
    fs::create_dir_all(data.path(FOLDER))?;
    // The folder's own name must outlast a power cut too.
    fs::File::open(data.path("."))?.sync_all()?;
    data.save(&file(log.boat), &serde_json::to_vec(log)?)
}

fn file(boat: BoatId) -> String {
    format!("{FOLDER}/{}.json", boat.0)
}
