//! Deciding who runs a release: stages and rollbacks.

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use driftnet_release::Version;
use driftnet_shore::{self as shore, Order, Staging};
use serde::Serialize;

use super::{
    Format, StationArgs,
    carry::Destination,
    label::SelectionArgs,
    quantities::Share,
    reverts::Reverts,
    rules::{Rules, taken_in, warn_of_weak_evidence},
    terminal::warn,
};
use crate::{
    BundleWriter,
    control::{Client, NOT_SHARED, Unanswered},
    identity,
    status::words,
};

/// Enough to list the canaries of a thousand boats.
const NAMES_SHOWN: usize = 30;

#[derive(Args)]
pub struct Stage {
    version: u32,
    /// The share of the fleet, rounded up to whole boats. It includes the boats of smaller stages
    #[arg(long)]
    percent: Share,
    #[command(flatten)]
    rules: Rules,
    #[command(flatten)]
    labels: SelectionArgs,
    #[command(flatten)]
    station: StationArgs,
}

impl Stage {
    pub fn run(self, format: Format) -> Result<()> {
        let (version, percent) = (Version(self.version), self.percent.percent);
        let config = self.station.config()?;
        let shore = Client::new(&config);
        let (watch, picks) = self.rules.parse(self.labels, &shore)?;
        let fleet = shore.order(Order::Stage(Staging { version, percent, watch: watch.clone(), picks }))?;
        warn_of_weak_evidence(&fleet, version, percent, &watch);
        let taken_in = taken_in(&fleet, version);
        let ledger = shore.ledger().context(Unanswered)?;
        let stages = ledger.release(version).map_or(&[][..], |release| ledger.stages(release));
        let included =
            fleet.boats.into_iter().filter(|boat| stages.iter().any(|stage| stage.includes(boat.id)));
        let among = match stages.iter().any(|stage| stage.audience.is_some()) {
            true => "the boats that its labels pick",
            false if fleet.track.is_default() => "the fleet",
            false => "the boats that run its track",
        };
        let staged = Staged { version, percent, among, boats: included.map(|boat| boat.name).collect() };
        format.tell(&staged, format_args!("{staged}{taken_in}"))
    }
}

#[derive(Serialize)]
struct Staged {
    version: Version,
    percent: f64,
    boats: Vec<String>,
    /// The boats of which `percent` is a share, in words.
    #[serde(skip)]
    among: &'static str,
}

impl fmt::Display for Staged {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Staged version {} to {}% of {}: ", self.version, self.percent, self.among)?;
        match self.boats.len() {
            1..=NAMES_SHOWN => write!(f, "{}.", self.boats.join(", ")),
            count => write!(f, "{count} boats."),
        }
    }
}

#[derive(Args)]
pub struct Rollback {
    version: u32,
    /// The fleet's rollout.key, or a signer, to roll back from a boat [default: the shore station's own]
    #[arg(long, value_name = "KEY")]
    key: Option<PathBuf>,
    #[command(flatten)]
    station: StationArgs,
    #[command(flatten)]
    destination: Destination,
}

impl Rollback {
    /// Signed here and not by the station, so that it works the same at shore and on an island.
    pub fn run(self, format: Format) -> Result<()> {
        let config = self.station.config()?;
        let station = Client::new(&config);
        let ledger = station.outline()?;
        let wanted = ledger.trust().keys().rollout;
        let key = match &self.key {
            Some(path) => identity::read_key(path, &wanted),
            None => identity::find_key(&config.identity, &wanted),
        };
        let key = key.context("a rollback needs the rollout key; name it with --key")?;
        let rollback = shore::rollback(&ledger, Version(self.version))?;
        let reverts = Reverts::foresee(rollback.version, &ledger, &station);
        if key.is_outside() && self.key.is_none() {
            // Only the daemon may have the signer's credentials, and root must not run a command that shore's user can edit.
            anyhow::ensure!(
                self.destination.is_station(),
                "the rollout key is kept outside, so --out needs --key"
            );
            station.order(Order::Abort(rollback.version))?;
        } else {
            let mut bundle = BundleWriter::new(Vec::new(), &ledger)?;
            bundle.record(&rollback.sign(&key, ledger.trust())?)?;
            let bundle = bundle.finish()?;
            self.destination.deliver(bundle.len() as u64, &station, |out| Ok(out.write_all(&bundle)?))?;
        }
        if self.destination.is_station() {
            warn_unless_shared(&station);
        }
        format.tell(
            &reverts,
            format_args!(
                "Signed the rollback of version {}{}. {reverts}",
                self.version,
                words::of_track(config.track)
            ),
        )
    }
}

pub fn warn_unless_shared(station: &Client) {
    if !station.is_soon_in_step() {
        warn(NOT_SHARED);
    }
}
