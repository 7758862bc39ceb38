//! The latest log that each boat has sent to shore. A boat can be asked again, so these files are not synced.

use std::{fs, io, time::Duration};

use anyhow::{Context, Result};
use driftnet_release::BoatId;
use driftnet_shore::BoatLog;

use crate::replica::{Mirror, Replica, Replicas};

const FOLDER: &str = "logs";
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct BoatLogs(Mirror);

impl BoatLogs {
    pub fn start(replicas: &Replicas) -> io::Result<Self> {
        Mirror::start("boat-logs", replicas).map(Self)
    }

    pub fn save(&self, log: BoatLog) {
        let save = move |data: &Replica| {
            fs::create_dir_all(data.path(FOLDER))?;
            data.write_unsynced(&file(log.boat), &serde_json::to_vec(&log)?)
        };
        let warn = |error| tracing::warn!(error = format!("{error:#}"), "a boat's log has come, and cannot be kept");
        self.0.data.run(move |data| save(data).unwrap_or_else(warn));
    }

    /// Sees every save that came before. A boat that has sent no log is left out.
    pub fn read(&self, mut boats: Vec<BoatId>) -> Result<Vec<BoatLog>> {
        boats.sort();
        boats.dedup();
        let read = move |data: &Replica| {
            boats.into_iter().filter_map(|boat| serde_json::from_slice(&data.read(&file(boat)).ok()??).ok()).collect()
        };
        self.0.data.run(read).recv_timeout(PATIENCE).ok().context("the disk does not answer")
    }
}

fn file(boat: BoatId) -> String {
    format!("{FOLDER}/{}.json", boat.0)
}
