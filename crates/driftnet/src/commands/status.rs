//! Looking at a running station.

use std::{
    fmt,
    io::{self, IsTerminal, Write},
    thread,
};

use anyhow::{Context, Result};
use clap::Args;
use driftnet_shore::Unproven;
use serde::Serialize;
use serde_json::json;

use super::{ClientArgs, Format, restored::doubt_of, station::NOT_SHORE, terminal::say, timers};
use crate::{
    control::Client,
    status::{AuditLog, Boats, Counters, StationStatus, WithTracks},
};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(Args)]
pub struct Status {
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
        let look_again = || look(&station, self.station.track().is_none(), self.part(), format);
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

    fn part(&self) -> Part {
        match self {
            Self { boats: true, .. } => Part::Boats,
            Self { audit: true, .. } => Part::Audit,
            Self { transfer: true, .. } => Part::Transfer,
            _ => Part::All,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Part {
    All,
    Boats,
    Audit,
    Transfer,
}

/// A part of shore's state that is shown apart from its status, with the same mark as that.
#[derive(Serialize)]
pub struct Marked<T> {
    #[serde(flatten)]
    answer: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    may_be_old: Option<Unproven>,
}

impl<T> Marked<T> {
    /// The answer must be no older than the status.
    pub fn by(status: &StationStatus, answer: T) -> Self {
        Self { answer, may_be_old: status.fleet.as_ref().and_then(doubt_of) }
    }
}

impl<T: fmt::Display> fmt::Display for Marked<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.answer.fmt(f)?;
        self.may_be_old.iter().try_for_each(|why| write!(f, "\nThis may be old, because {why}."))
    }
}

pub fn look(station: &Client, of_every_track: bool, part: Part, format: Format) -> Result<String> {
    let tracks = if of_every_track { station.every_status()? } else { vec![station.status()?] };
    let report = &tracks[0];
    let fleet = || report.fleet.as_ref().context(NOT_SHORE);
    Ok(match part {
        Part::Boats => format.render(
            Marked::by(report, json!({ "boats": fleet()?.boats })),
            Marked::by(report, Boats(report.overview().context(NOT_SHORE)?)),
        ),
        Part::Audit => {
            let log = fleet().map(|_| AuditLog::of(tracks.iter().filter_map(|it| it.fleet.as_ref())))?;
            format.render(Marked::by(report, json!({ "audit": log.0 })), Marked::by(report, log))
        }
        Part::Transfer => {
            format.render(json!({ "transfer": report.status.transfer }), Counters(&report.status))
        }
        Part::All => {
            let all = WithTracks { first: report, others: &tracks[1..] };
            format.render(all.json(), &all)
        }
    })
}

pub fn dashboard(shore: &Client, format: Format) -> Result<()> {
    shore.status()?.fleet.context(NOT_SHORE)?;
    let mut link = shore.dashboard()?;
    if !shore.track().is_default() {
        link = link.replacen('#', &format!("?track={}#", shore.track()), 1);
    }
    format.tell(json!({ "url": link }), &link)
}
