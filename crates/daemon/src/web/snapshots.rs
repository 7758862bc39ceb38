//! The dashboard and the metrics are served from a snapshot that is taken once a second, so no number of pages and scrapes
//! can slow the protocol loop.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use bytes::Bytes;
use driftnet_control::{
    Client,
    api::Access,
    status::{StationStatus, TrackSummary},
};
use driftnet_host::config::Config;
use driftnet_node::LedgerError;
use driftnet_release::TrackName;
use tokio::sync::watch;

use super::{
    metrics,
    picture::{self, Rendered},
    site::{HttpError, Site},
    timers,
};

struct Snapshot {
    metrics: Bytes,
    /// The JSON of each track. A boat has none.
    pictures: BTreeMap<TrackName, Rendered>,
}

impl Snapshot {
    fn of(tracks: &[StationStatus]) -> Self {
        let tracks: Vec<_> = tracks.iter().map(|station| (station, station.overview())).collect();
        let summaries: Vec<_> =
            tracks.iter().map(|(it, overview)| TrackSummary::new(it, overview.as_ref())).collect();
        let pictures = tracks.iter().filter_map(|(StationStatus { status, fleet, .. }, overview)| {
            Some((status.track, picture::render(status, fleet.as_ref()?, overview.as_ref()?, &summaries)))
        });
        Self { pictures: pictures.collect(), metrics: metrics::render(&tracks).into() }
    }
}

/// Takes the snapshots.
pub struct Snapshots {
    station: Client,
    latest: watch::Sender<Option<Snapshot>>,
}

impl Snapshots {
    pub fn new(config: &Config) -> Self {
        Self { station: Client::new(config), latest: watch::Sender::new(None) }
    }

    pub(super) fn site(&self, access: Access) -> Site {
        Site::new(self.station.clone(), Latest(self.latest.subscribe()), access)
    }

    pub fn refresh(&mut self) {
        let tracks = self.station.with_timeout(timers::SNAPSHOT_TIMEOUT).every_status();
        self.latest.send_replace(tracks.ok().map(|it| Snapshot::of(&it)));
    }
}

/// Holds `None` while the station does not answer, since old figures must not pass for new.
#[derive(Clone)]
pub struct Latest(watch::Receiver<Option<Snapshot>>);

impl Latest {
    pub fn metrics(&self) -> Result<Bytes, HttpError> {
        self.with(|snapshot| Ok(snapshot.metrics.clone()))
    }

    pub fn picture(&self, track: TrackName) -> Result<Rendered, HttpError> {
        self.with(|Snapshot { pictures, .. }| {
            let known = || Vec::from_iter(pictures.keys().map(TrackName::to_string)).join(", ");
            Ok(pictures
                .get(&track)
                .ok_or_else(|| LedgerError::NoSuchTrack { track, known: known() })?
                .clone())
        })
    }

    fn with<T>(&self, part: impl FnOnce(&Snapshot) -> Result<T, HttpError>) -> Result<T, HttpError> {
        let silent =
            || HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "the station does not answer; see its log");
        part(self.0.borrow().as_ref().ok_or_else(silent)?)
    }
}
