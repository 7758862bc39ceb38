//! Fetching the end of boats' logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftnet_node::Unconfirmed;
use driftnet_release::{BoatId, printable};
use driftnet_shore::{Addressees, BoatLog, BoatView, FleetView, Order, Refusal};
use serde::Serialize;
use utoipa::ToSchema;

use super::{
    ClientArgs, Format,
    addressees::{self, AddresseeArgs},
    station::NOT_SHORE,
};
use crate::{Unfinished, control::Client, status::words};

#[derive(Args)]
pub struct Logs {
    #[command(flatten)]
    boats: AddresseeArgs,
    /// Stop waiting after this long, and exit with 4. Shore goes on asking
    #[arg(long, value_name = "TIME", value_parser = super::quantities::duration, default_value = "2m")]
    timeout: Duration,
    /// Ask for nothing, and show the last log that each boat has sent
    #[arg(long, conflicts_with = "timeout")]
    saved: bool,
    #[command(flatten)]
    station: ClientArgs,
}

#[derive(Serialize, ToSchema)]
pub struct SavedLogs {
    logs: Vec<SavedLog>,
}

#[derive(Serialize, ToSchema)]
struct SavedLog {
    boat: String,
    /// Whether shore is still asking this boat for a newer log.
    awaited: bool,
    /// Null, like `text`, if the boat has sent no log.
    received_s_ago: Option<u64>,
    text: Option<String>,
}

impl Logs {
    pub fn run(self, format: Format) -> Result<ExitCode> {
        let (shore, whom) = (self.station.client()?, self.boats.parse()?);
        if self.saved {
            return format.print(&saved(&shore, &whom)?).map(|()| ExitCode::SUCCESS);
        }
        let (shore, asked_at) = (addressees::for_the_order(shore, Some(self.timeout)), Instant::now());
        let fleet = match shore.order(Order::Logs(whom.clone())) {
            // The request is out, and a log counts only once it has come.
            Err(error) if error.is::<Unconfirmed>() => look(&shore).context(error)?,
            fleet => fleet?,
        };
        let boats: BTreeSet<_> = whom.among(&fleet).map(|boat| boat.id).collect();
        let names: Vec<_> = whom.among(&fleet).map(|boat| boat.name.clone()).collect();
        let awaited = |fleet: &FleetView| {
            let named = fleet.boats.iter().filter(|it| boats.contains(&it.id));
            Vec::from_iter(named.filter(|it| it.log_awaited).map(|it| it.id))
        };
        let logs = shore
            .boat_logs(boats.clone())
            .context(Unfinished("the logs are asked for, and `--saved` shows them".into()))?;
        // The logs are read as they come, so that nothing is left to ask once the time is up.
        let take_in = |shore: &Client, (fleet, logs): &mut (FleetView, Vec<BoatLog>)| {
            let latest = look(shore)?;
            if awaited(&latest) != awaited(fleet) {
                *logs = shore.boat_logs(boats.clone())?;
            }
            *fleet = latest;
            Ok(())
        };
        let mut seen = (fleet, logs);
        let code = addressees::wait(&shore, &mut seen, self.timeout, take_in, |it| awaited(&it.0).len())?;
        let logs = SavedLogs::new(&seen.0, &boats, &seen.1);
        // A request can end without a log here, as when only another shore got it. Ages are in whole seconds.
        let is_new =
            |log: &SavedLog| log.received_s_ago.is_some_and(|age| age <= asked_at.elapsed().as_secs() + 1);
        let accounted_for: BTreeSet<_> =
            logs.logs.iter().filter(|log| log.awaited || is_new(log)).map(|log| &log.boat).collect();
        if let Some(boat) = names.iter().find(|name| !accounted_for.contains(name)) {
            bail!(Unfinished(format!(
                "this shore is not asking {boat} for its log any more, and does not have it; ask again"
            )));
        }
        format.print(&logs).map(|()| code)
    }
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

fn look(shore: &Client) -> Result<FleetView> {
    shore.status()?.fleet.context(NOT_SHORE)
}

impl SavedLogs {
    fn new(fleet: &FleetView, boats: &BTreeSet<BoatId>, logs: &[BoatLog]) -> Self {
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
