//! A station's status, or one part of it.

use std::fmt;

use anyhow::{Context, Result};
use driftnet_shore::Unproven;
use serde::Serialize;
use serde_json::json;

use super::{NOT_SHORE, proof::doubt_of};
use crate::{
    client::Client,
    status::{AuditLog, Boats, Counters, OneBoat, StationStatus, WithTracks},
};

/// Whom an answer is written for.
#[derive(Clone, Copy)]
pub enum Form {
    Json,
    Text,
}

impl Form {
    pub fn render(self, facts: impl Serialize, text: impl fmt::Display) -> String {
        match self {
            Self::Json => serde_json::to_string(&facts).expect("results are plain data"),
            Self::Text => text.to_string(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Part<'a> {
    All,
    Boats,
    Boat(&'a str),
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

pub fn look(station: &Client, of_every_track: bool, part: Part, form: Form) -> Result<String> {
    let tracks = if of_every_track { station.every_status()? } else { vec![station.status()?] };
    let report = &tracks[0];
    let fleet = || report.fleet.as_ref().context(NOT_SHORE);
    Ok(match part {
        Part::Boats => form.render(
            Marked::by(report, json!({ "boats": fleet()?.boats })),
            Marked::by(report, Boats(&Vec::from_iter(&report.overview().context(NOT_SHORE)?.boats))),
        ),
        Part::Boat(name) => {
            let overview = report.overview().context(NOT_SHORE)?;
            let boat = Marked::by(report, OneBoat::new(name, &overview, fleet()?, &report.status.releases)?);
            form.render(&boat, &boat)
        }
        Part::Audit => {
            let log = fleet().map(|_| AuditLog::of(tracks.iter().filter_map(|it| it.fleet.as_ref())))?;
            form.render(Marked::by(report, json!({ "audit": log.0 })), Marked::by(report, log))
        }
        Part::Transfer => {
            form.render(json!({ "transfer": report.status.transfer }), Counters(&report.status))
        }
        Part::All => {
            let all = WithTracks { first: report, others: &tracks[1..] };
            form.render(all.json(), &all)
        }
    })
}
