//! Deciding who runs a release: stages and rollbacks.

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::{
    Client, Unanswered,
    bundle::BundleWriter,
    operations::{options::StagingArgs, rollback::unless_shared},
    status::{pause, words},
};
use driftnet_host::{identity, keys::Key, warn};
use driftnet_node::Ledger;
use driftnet_release::{Version, role};
use driftnet_shore::{self as shore, Order, Staging};
use serde::Serialize;

use super::{
    ClientArgs, Format,
    carry::Destination,
    evidence::{taken_in, warn_of_weak_evidence},
    reverts::Reverts,
};

/// This many names are enough to list the canaries of a thousand boats.
const NAMES_SHOWN: usize = 30;

#[derive(Args)]
pub struct Stage {
    version: u32,
    #[command(flatten)]
    staging: StagingArgs,
    #[command(flatten)]
    station: ClientArgs,
}

impl Stage {
    pub fn run(self, format: Format) -> Result<()> {
        let shore = self.station.client()?;
        let staging = self.staging.parse(Version(self.version))?;
        shore.check_release()?;
        let (fleet, synced) = shore.put_in_force(Order::Stage(staging.clone()))?;
        let Staging { version, percent, watch, .. } = staging;
        let watch = fleet.trial_of(version).map_or(&watch, |trial| &trial.watch);
        warn_of_weak_evidence(&fleet, shore.track(), version, percent, watch);
        let taken_in = taken_in(&fleet, version) + &pause::freed(&fleet, version);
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
        synced.and(format.tell(&staged, format_args!("{staged}{taken_in}")))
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
    station: ClientArgs,
    #[command(flatten)]
    destination: Destination,
}

impl Rollback {
    pub fn run(self, format: Format) -> Result<()> {
        let (station, version) =
            (self.station.client()?.with_patience(shore::Patience::None), Version(self.version));
        let ledger = station.outline()?;
        let (key, rollback) = (self.key_here(&ledger)?, shore::rollback(&ledger, version)?);
        let reverts = Reverts::foresee(version, &ledger, &station);
        let signed = key.map(|key| rollback.sign(&key, ledger.trust())).transpose()?;
        // A record that shore has already gets no entry, so only an order can put this caller's name in the audit log.
        let is_repeat_at_shore = self.destination.is_station()
            && signed.as_ref().is_some_and(|it| ledger.record(it.id.into()).is_some())
            && station.status().is_ok_and(|it| it.fleet.is_some());
        let synced = if let Some(signed) = signed.filter(|_| !is_repeat_at_shore) {
            let mut bundle = BundleWriter::new(Vec::new(), &ledger)?;
            bundle.record(&signed)?;
            let bundle = bundle.finish()?;
            self.destination.deliver(bundle.len() as u64, &station, |out| Ok(out.write_all(&bundle)?))
        } else {
            ensure!(
                self.destination.is_station(),
                "only shore can use its rollout key, so --out needs --key"
            );
            station.order(Order::Abort(version)).map(drop)
        };
        if synced.as_ref().is_err_and(|error| !Client::is_unsynced(error)) {
            return synced;
        }
        if self.destination.is_station() {
            warn_unless_shared(&station, &synced);
        }
        let track = words::of_track(station.track());
        synced.and(
            format.tell(&reverts, format_args!("Signed the rollback of version {version}{track}. {reverts}")),
        )
    }

    /// The key to sign with in this command, which works the same at shore and on an island. With `None`, shore must sign.
    fn key_here(&self, ledger: &Ledger) -> Result<Option<Key<role::Rollout>>> {
        let wanted = ledger.trust().keys().rollout;
        let key = match &self.key {
            Some(path) => identity::read_key(path, &wanted).map(Some),
            None if self.station.is_remote() => Ok(None),
            // Only the daemon may have a signer's credentials, and root must not run a command that shore's user can edit.
            None => identity::find_key(&self.station.config()?.identity, &wanted)
                .map(|key| Some(key).filter(|key| !key.is_outside())),
        };
        key.context("a rollback needs the rollout key; name it with --key")
    }
}

pub fn warn_unless_shared(station: &Client, synced: &Result<()>) {
    unless_shared(station, synced).into_iter().for_each(warn);
}

/// For a pause or a token's revocation, which no signed record tells of.
pub fn warn_unless_witnessed(shore: &Client) {
    if !shore.is_soon_witnessed() {
        warn(
            "Warning: this is in force, but no boat has confirmed hearing of it yet. Until one has, putting back an older \
             copy of shore's disks would undo it unnoticed.",
        );
    }
}
