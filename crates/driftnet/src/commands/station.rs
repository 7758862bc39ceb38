//! Commands that work on any station.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use clap::Args;

use super::{Format, Station, say};
use crate::{Parcel, config::Config, control::Client, data::Data, files};

/// Where something that was just signed goes.
#[derive(Args)]
pub struct Destination {
    /// Do not give it to the station: write it to this file, for `driftnet import`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Destination {
    pub fn deliver(&self, parcel: &Parcel, station: &Client) -> Result<()> {
        let Some(path) = &self.out else { return station.submit(parcel) };
        files::create(path, &parcel.0, files::SECRET)?;
        eprintln!("No station has this until `driftnet import {}`.", path.display());
        Ok(())
    }
}

#[derive(Args)]
pub struct Import {
    file: PathBuf,
    #[command(flatten)]
    station: Station,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let name = || format!("cannot import {}", self.file.display());
        let parcel = Parcel(fs::read(&self.file).with_context(name)?.into());
        Client::new(&self.station.config()?).submit(&parcel).with_context(name)?;
        say("The station has saved it, and is passing it on.")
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
