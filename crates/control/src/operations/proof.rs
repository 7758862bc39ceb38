//! Shore may lack releases and rollbacks, as after a restore. What would build on its records, or vouch for them, waits until
//! shore has proved that they are current.

use std::{thread, time::Instant};

use anyhow::{Error, Result};
use driftnet_host::warn;
use driftnet_shore::{FleetView, Patience, Refusal, Unproven};

use super::timers;
use crate::{client::Client, requests::Refused, status::StationStatus};

/// Why the view may be old. A restored shore that has its proof may still owe a rollback.
pub fn doubt_of(fleet: &FleetView) -> Option<Unproven> {
    fleet.may_be_old.clone().or(fleet.restored.then_some(Unproven::Restored))
}

/// Since when this command has found shore waiting for boats or other shores.
#[derive(Default)]
pub struct Behind(Option<Instant>);

impl Behind {
    /// Whether to go on waiting. Fails once that has lasted too long. Shore itself has waited for a majority.
    pub fn still(&mut self, fleet: &FleetView) -> Result<bool, Refusal> {
        let Some(why) = doubt_of(fleet).filter(|why| !matches!(why, Unproven::CutOff { .. })) else {
            self.0 = None;
            return Ok(false);
        };
        let since = self.0.get_or_insert_with(|| {
            warn(format_args!("Waiting, because {why}..."));
            Instant::now()
        });
        if since.elapsed() < timers::CATCH_UP_TIMEOUT { Ok(true) } else { Err(Refusal::Unproven(why)) }
    }
}

/// The station's status as soon as its records can be relied on, or else the last one, and why they cannot.
pub fn await_proof(station: &Client) -> Result<(StationStatus, Option<Unproven>)> {
    let (station, mut behind) = (station.with_patience(Patience::Full), Behind::default());
    loop {
        let status = station.status()?;
        if status.fleet.as_ref().is_none_or(|fleet| behind.still(fleet) != Ok(true)) {
            let doubt = status.fleet.as_ref().and_then(doubt_of);
            return Ok((status, doubt));
        }
        thread::sleep(timers::CATCH_UP_POLL_INTERVAL);
    }
}

/// The station's status, as soon as its records can be relied on.
pub fn caught_up(station: &Client) -> Result<StationStatus> {
    match await_proof(station)? {
        (status, None) => Ok(status),
        (_, Some(why)) => Err(refusal(why)),
    }
}

pub fn refusal(why: Unproven) -> Error {
    Refused(Refusal::Unproven(why).to_string()).into()
}
