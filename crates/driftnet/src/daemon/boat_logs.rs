//! The latest log that each boat has sent to shore.

use std::{collections::BTreeSet, fs, io};

use anyhow::{Context, Result};
use driftnet_release::BoatId;
use driftnet_shore::{BoatLog, Refusal};

use super::timers;
use crate::{
    config::Config,
    replica::{Queue, Replica},
};

const FOLDER: &str = "logs";

/// `None` on a boat.
#[derive(Clone)]
pub struct BoatLogs(Option<Queue>);

impl BoatLogs {
    pub fn start(config: &Config, at_shore: bool) -> io::Result<Self> {
        at_shore.then(|| Queue::start("boat-logs", &Replica::at(&config.data))).transpose().map(Self)
    }

    pub fn save(&self, log: BoatLog) {
        let save = move |data: &Replica| {
            fs::create_dir_all(data.path(FOLDER))?;
            data.save(&file(log.boat), &serde_json::to_vec(&log)?)
        };
        let warn =
            |error| tracing::warn!(error = format!("{error:#}"), "a boat's log has come, and cannot be kept");
        if let Some(queue) = &self.0 {
            queue.run(move |data| save(data).unwrap_or_else(warn));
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
        self.0
            .as_ref()
            .context(Refusal::NotShore)?
            .run(read)
            .recv_timeout(timers::BOAT_LOGS_TIMEOUT)
            .ok()
            .context("the disk does not answer")
    }
}

fn file(boat: BoatId) -> String {
    format!("{FOLDER}/{}.json", boat.0)
}
