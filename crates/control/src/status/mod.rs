//! A station's status. At shore, [`Overview`] says what the fleet's state means, and everything else lays that out.

pub mod air_order;
pub mod approval;
mod arrival;
mod boats;
pub mod diagnosis;
mod fleet;
mod headline;
mod health;
pub mod held_back;
mod history;
mod instructions;
mod moment;
pub mod news;
pub mod no_model;
mod offers;
mod one_boat;
mod overview;
pub mod pause;
pub mod radios;
mod recall;
pub mod sharing;
pub mod shores;
mod tracks;
pub mod unreverted;
pub mod verdict;
pub mod words;

use std::fmt;

use bytesize::ByteSize;
use driftnet_node::{Coordinates, ReleaseStatus, Status};
use driftnet_release::Version;
use driftnet_shore::FleetView;
use serde::Serialize;

pub use self::{
    boats::{Boat, by_version},
    fleet::{AuditLog, Boats},
    one_boat::OneBoat,
    overview::Overview,
    recall::Recall,
    tracks::{TrackSummary, WithTracks},
};
use crate::requests::{RadioTraffic, Traffic};

#[derive(Serialize)]
pub struct StationStatus {
    pub name: String,
    #[serde(flatten)]
    pub status: Status,
    /// Of all radios together.
    pub traffic: Traffic,
    pub traffic_by_radio: Vec<RadioTraffic>,
    /// One for each radio that is a channel.
    pub sharing: Vec<sharing::Sharing>,
    /// The station is a boat with no `activate`, so nothing tells its detector of the version that it is said to run.
    pub unconfirmed: bool,
    /// Only at shore.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet: Option<FleetView>,
}

/// What `status --json` prints.
#[derive(Serialize)]
struct Json<'a> {
    #[serde(flatten)]
    station: &'a StationStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    overview: Option<Overview<'a>>,
}

impl StationStatus {
    /// Only at shore.
    pub fn overview(&self) -> Option<Overview<'_>> {
        self.fleet.as_ref().map(|fleet| Overview::new(fleet, &self.status.releases))
    }

    pub fn json(&self) -> impl Serialize {
        Json { station: self, overview: self.overview() }
    }
}

impl fmt::Display for StationStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, status, .. } = self;
        write!(f, "{}", words::on_track(status.track, ""))?;
        match status.running {
            _ if status.id.is_shore() => writeln!(f, "The shore station.")?,
            running if !self.unconfirmed && no_model::is_meant_by(&status.releases, running) => {
                writeln!(f, "Boat {name} (number {}) {}.", status.id, no_model::STATE)?
            }
            Some(version) if self.unconfirmed => writeln!(
                f,
                "Boat {name} (number {}) should run version {version}, but that is {}.",
                status.id,
                words::NO_ACTIVATE
            )?,
            Some(version) => writeln!(f, "Boat {name} (number {}) runs version {version}.", status.id)?,
            None if status.only_relays && status.stop.is_none() => {
                writeln!(f, "Boat {name} (number {}): {}.", status.id, words::ONLY_RELAYS)?
            }
            None => writeln!(f, "Boat {name} (number {}): {}.", status.id, words::unconfirmed(status.stop))?,
        }
        writeln!(f, "Neighbours: {}. Records: {}.", status.neighbours, status.records)?;
        radios::lines(self).iter().try_for_each(|line| writeln!(f, "{line}"))?;
        sharing::lines(self).try_for_each(|line| writeln!(f, "{line}"))?;
        if !status.labels.is_empty() {
            writeln!(f, "Labels: {}.", words::labels(&status.labels))?;
        }
        self.fleet.iter().flat_map(shores::lines).try_for_each(|line| writeln!(f, "{line}"))?;
        if let Some(Coordinates { latitude, longitude }) = status.position {
            writeln!(f, "Latitude {latitude:.5}, longitude {longitude:.5}.")?;
        }
        if status.amendments > 0 {
            writeln!(f, "Amendments: {}. Key epoch: {}.", status.amendments, status.epoch.0)?;
        }
        if status.shut_out {
            writeln!(f, "It was not sent the fleet's new frame key, so it gets no releases: it is revoked.")?;
        }
        if status.held_for_s > 0 {
            writeln!(f, "Activation is held for another {} s.", status.held_for_s)?;
        }
        moment::aboard(status.may_switch).iter().try_for_each(|line| writeln!(f, "{line}"))?;
        pause::aboard(status).try_for_each(|line| writeln!(f, "{line}"))?;
        if let Some(order) = status.air_order.filter(|_| self.fleet.is_none()) {
            writeln!(f, "{}", air_order::in_force(order.allowance, order.left_s))?;
        }
        if let Some(error) = &status.second_place_error {
            writeln!(f, "Its second place cannot be used: {error}.")?;
        }
        if !status.awake {
            writeln!(f, "It has just started, and is comparing records with its neighbours.")?;
        }
        write!(f, "\nVERSION  BASE      MODEL      DELTA  HELD  STAGED  STATE")?;
        for release in &status.releases {
            let [base, delta, held, staged] = delta_columns(release);
            let (version, model) = (release.version.0, ByteSize(release.model_bytes).display().si());
            let state = state(release, status);
            write!(f, "\n{version:7}  {base:>4}  {model:>9}  {delta:>9}  {held:>4}  {staged:>6}  {state}")?;
            if !release.description.is_empty() {
                write!(f, "\n{:9}{}", "", release.description)?;
            }
        }
        self.overview().iter().try_for_each(|overview| write!(f, "\n\n{overview}"))
    }
}

/// The transfer's counters, one a line.
pub struct Counters<'a>(pub &'a Status);

impl fmt::Display for Counters<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "    COUNT  EVENT            REASON")?;
        self.0.transfer.iter().try_for_each(|(name, count)| match name.split_once('.') {
            Some((event, reason)) => write!(f, "\n{count:9}  {event:15}  {reason}"),
            None => write!(f, "\n{count:9}  {name}"),
        })
    }
}

fn delta_columns(release: &ReleaseStatus) -> [String; 4] {
    if release.version == Version::FACTORY && release.delta_bytes == 0 {
        return ["-"; 4].map(String::from);
    }
    [
        release.base.map_or(if release.version == Version::FACTORY { "-" } else { "?" }.into(), |base| {
            base.to_string()
        }),
        ByteSize(release.delta_bytes).display().si().to_string(),
        format!("{}%", release.held_bytes.saturating_mul(100) / release.delta_bytes.max(1)),
        format!("{}%", release.staged_percent),
    ]
}

fn state(release: &ReleaseStatus, station: &Status) -> &'static str {
    match release {
        ReleaseStatus { rolled_back: true, .. } => "rolled back",
        ReleaseStatus { damaged: true, .. } if release.held_bytes < release.delta_bytes => {
            "damaged on disk; needs a sound copy"
        }
        ReleaseStatus { damaged: true, .. } => "damaged on disk; being repaired",
        ReleaseStatus { failed: true, .. } => "the detector refused it",
        _ if no_model::is_meant_by(&station.releases, Some(release.version)) => "no model",
        _ if station.running == Some(release.version) => "running",
        _ if station.only_relays && release.held_bytes == release.delta_bytes => "only relayed",
        ReleaseStatus { version: Version::FACTORY, built: false, .. } => "factory model; not here yet",
        _ if release.version == Version::FACTORY => "factory model",
        ReleaseStatus { built: true, .. } => "built",
        _ if station.running > Some(release.version) => "superseded",
        _ if release.held_bytes < release.delta_bytes => "downloading",
        _ if release.allowed || station.id.is_shore() => "to be built",
        _ => "waiting for a stage",
    }
}
