//! The logs that boats have sent to shore.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Context, Result, ensure};
use driftnet_release::{BoatId, printable};
use driftnet_shore::{Addressees, BoatLog, BoatView, FleetView, Refusal};
use serde::Serialize;
use utoipa::ToSchema;

use super::NOT_SHORE;
use crate::{client::Client, status::words};

#[derive(Serialize, ToSchema)]
pub struct SavedLogs {
    pub logs: Vec<SavedLog>,
}

#[derive(Serialize, ToSchema)]
pub struct SavedLog {
    pub boat: String,
    /// Whether shore is still asking this boat for a newer log.
    pub awaited: bool,
    /// Null, like `text`, if the boat has sent no log.
    pub received_s_ago: Option<u64>,
    text: Option<String>,
}

pub fn saved(shore: &Client, whom: &Addressees) -> Result<SavedLogs> {
    let fleet = look(shore)?;
    for name in &whom.names {
        ensure!(fleet.boats.iter().any(|boat| boat.name == *name), Refusal::NoSuchBoat(name.clone()));
    }
    let boats: BTreeSet<_> = whom.among(&fleet).map(|boat| boat.id).collect();
    ensure!(
        !boats.is_empty(),
        "that picks no boat; `driftnet status --boats` shows the boats and their labels"
    );
    Ok(SavedLogs::new(&fleet, &boats, &shore.boat_logs(boats.clone())?))
}

pub fn look(shore: &Client) -> Result<FleetView> {
    shore.status()?.fleet.context(NOT_SHORE)
}

impl SavedLogs {
    pub fn new(fleet: &FleetView, boats: &BTreeSet<BoatId>, logs: &[BoatLog]) -> Self {
        let logs: BTreeMap<_, _> = logs.iter().map(|log| (log.boat, log)).collect();
        let saved = |boat: &BoatView| SavedLog {
            boat: boat.name.clone(),
            awaited: boat.log_awaited,
            received_s_ago: logs.get(&boat.id).map(|log| fleet.unix_s.saturating_sub(log.unix_s)),
            text: logs.get(&boat.id).map(|log| printable(&log.text)),
        };
        Self { logs: fleet.boats.iter().filter(|boat| boats.contains(&boat.id)).map(saved).collect() }
    }
}

/// Each of a boat's lines begins with its name and a bar, so that none can pass for another boat's or for this program's.
impl fmt::Display for SavedLog {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = &self.boat;
        if self.awaited {
            write!(
                f,
                "{name} has not answered. Shore goes on asking, and `driftnet logs {name} --saved` will show the answer. "
            )?;
        }
        match self.received_s_ago {
            Some(age) => write!(f, "This log of {name} came {} ago:", words::span(age))?,
            None => write!(f, "Shore has no log of {name}.")?,
        }
        self.text.iter().flat_map(|text| text.lines()).try_for_each(|line| write!(f, "\n{name}| {line}"))
    }
}

impl fmt::Display for SavedLogs {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.logs.iter().map(SavedLog::to_string)).join("\n"))
    }
}
