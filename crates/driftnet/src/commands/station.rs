//! Commands that work on any station.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use humantime_serde::re::humantime;

use super::{Format, Station, say};
use crate::{
    config::Config,
    control::Client,
    data::Data,
    report::{AuditLog, Boats},
};

#[derive(Args)]
pub struct Hold {
    /// How long from now, as in 40m. It replaces any earlier hold, so 0s ends one
    #[arg(value_parser = humantime::parse_duration)]
    lease: Duration,
    #[command(flatten)]
    station: Station,
}

impl Hold {
    pub fn run(self) -> Result<()> {
        Client::new(&self.station.config()?).hold(self.lease)?;
        if self.lease.is_zero() {
            return say("Activation is not held.");
        }
        say(format_args!(
            "For {}, only a rollback changes the model.",
            humantime::format_duration(self.lease)
        ))
    }
}

#[derive(Args)]
pub struct Status {
    /// At shore: list every boat
    #[arg(long, conflicts_with_all = ["audit", "json"])]
    boats: bool,
    /// At shore: list its orders, verdicts and signatures
    #[arg(long, conflicts_with = "json")]
    audit: bool,
    #[command(flatten)]
    station: Station,
    #[command(flatten)]
    format: Format,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let report = Client::new(&self.station.config()?).status()?;
        let fleet =
            report.fleet.as_ref().context("only shore knows the fleet; name its config with --config");
        match self {
            Self { boats: true, .. } => say(Boats(fleet?)),
            Self { audit: true, .. } => say(AuditLog(fleet?)),
            _ => self.format.print(&report),
        }
    }
}

pub fn recover(config: &Config) -> Result<()> {
    let data = Data::open(&config.data)?;
    let release = data.store.recover(&data.contents).context(
        "no version on this disk can be made current; start `driftnet boat`, which mends models from its neighbours",
    )?;
    say(format_args!("`current` is version {}, verified.", release.version))
}
