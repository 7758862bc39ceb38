//! Commands that work on any station.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use humantime_serde::re::humantime;

use super::{Format, Station, say};
use crate::{config::Config, control::Client, data::Data};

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
    #[command(flatten)]
    station: Station,
    #[command(flatten)]
    format: Format,
}

impl Status {
    pub fn run(self) -> Result<()> {
        self.format.print(&Client::new(&self.station.config()?).status()?)
    }
}

pub fn recover(config: &Config) -> Result<()> {
    let data = Data::open(&config.data)?;
    let release = data.store.recover(&data.contents).context(
        "no version on this disk can be made current; start `driftnet boat`, which mends models from its neighbours",
    )?;
    say(format_args!("`current` is version {}, verified.", release.version))
}
