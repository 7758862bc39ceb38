//! Looking at a running station.

use std::{
    io::{self, IsTerminal, Write},
    thread,
};

use anyhow::{Context, Result};
use clap::Args;
use driftnet_control::{
    Client,
    operations::{
        NOT_SHORE,
        status::{Part, look},
    },
};
use serde_json::json;

use super::{ClientArgs, Format, terminal::say, timers};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(Args)]
pub struct Status {
    /// At shore: show this boat's progress, what it waits for, and its route to shore
    #[arg(conflicts_with_all = ["boats", "audit", "transfer"], value_parser = driftnet_host::quantities::name)]
    boat: Option<String>,
    /// At shore: list every boat
    #[arg(long, conflicts_with = "audit")]
    boats: bool,
    /// At shore: list its orders, verdicts and signatures
    #[arg(long)]
    audit: bool,
    /// Count what the transfer has done since the station started: rounds, collisions, chunks not sent and why
    #[arg(long, conflicts_with_all = ["boats", "audit"])]
    transfer: bool,
    /// Look again every two seconds, until interrupted
    #[arg(long)]
    watch: bool,
    #[command(flatten)]
    station: ClientArgs,
}

impl Status {
    pub fn run(self, format: Format) -> Result<()> {
        let station = self.station.client()?;
        let look_again = || look(&station, self.station.track().is_none(), self.part(), format.form());
        let mut look = look_again()?;
        if !self.watch {
            return say(look);
        }
        let mut out = io::stdout();
        let clear = if out.is_terminal() && !format.json { CLEAR_SCREEN } else { "" };
        while writeln!(out, "{clear}{look}").is_ok() {
            thread::sleep(timers::WATCH_INTERVAL);
            // A watch outlasts a restart of the station.
            look = look_again().unwrap_or_else(|error| {
                let error = format!("{error:#}");
                format.render(json!({ "error": error }), error)
            });
        }
        Ok(())
    }

    fn part(&self) -> Part<'_> {
        match self {
            Self { boat: Some(name), .. } => Part::Boat(name),
            Self { boats: true, .. } => Part::Boats,
            Self { audit: true, .. } => Part::Audit,
            Self { transfer: true, .. } => Part::Transfer,
            _ => Part::All,
        }
    }
}

pub fn dashboard(shore: &Client, format: Format) -> Result<()> {
    shore.status()?.fleet.context(NOT_SHORE)?;
    let mut link = shore.dashboard()?;
    if !shore.track().is_default() {
        link = link.replacen('#', &format!("?track={}#", shore.track()), 1);
    }
    format.tell(json!({ "url": link }), &link)
}
