//! The dashboard and the metrics are served from a snapshot that is taken once a second at most, so no number of pages and
//! scrapes can slow the protocol loop. None is taken while nobody asks.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread,
    time::Instant,
};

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

enum Taken {
    Fresh(Snapshot),
    /// The station did not answer, and old figures must not pass for new.
    Unanswered,
    /// Nobody has asked lately, so the next request waits for a snapshot.
    Resting,
}

/// Takes the snapshots.
pub struct Snapshots {
    station: Client,
    taken: watch::Sender<Taken>,
    bell: mpsc::Receiver<()>,
    latest: Latest,
}

impl Snapshots {
    pub fn new(config: &Config) -> Self {
        let ((taken, seen), (ring, bell)) = (watch::channel(Taken::Unanswered), mpsc::sync_channel(1));
        let latest = Latest { taken: seen, ring, watched_until: Arc::new(Instant::now().into()) };
        Self { station: Client::new(config), taken, bell, latest }
    }

    pub(super) fn site(&self, access: Access) -> Site {
        Site::new(self.station.clone(), self.latest.clone(), access)
    }

    /// Takes one snapshot after another while a page is open, and otherwise one for each request. Never returns.
    pub(super) fn keep_fresh(mut self) {
        loop {
            self.refresh();
            thread::sleep(timers::SNAPSHOT_INTERVAL);
            if Instant::now() > *self.latest.watched_until() {
                self.taken.send_replace(Taken::Resting);
                self.bell.recv().expect("this holds a sender itself");
            }
        }
    }

    pub fn refresh(&mut self) {
        let tracks = self.station.with_timeout(timers::SNAPSHOT_TIMEOUT).every_status();
        self.taken.send_replace(tracks.map_or(Taken::Unanswered, |it| Taken::Fresh(Snapshot::of(&it))));
    }
}

#[derive(Clone)]
pub struct Latest {
    taken: watch::Receiver<Taken>,
    /// Ends a rest.
    ring: mpsc::SyncSender<()>,
    watched_until: Arc<Mutex<Instant>>,
}

impl Latest {
    pub async fn metrics(&self) -> Result<Bytes, HttpError> {
        self.with(|snapshot| Ok(snapshot.metrics.clone())).await
    }

    pub async fn picture(&self, track: TrackName) -> Result<Rendered, HttpError> {
        *self.watched_until() = Instant::now() + timers::SNAPSHOT_LINGER;
        self.with(|Snapshot { pictures, .. }| {
            let known = || Vec::from_iter(pictures.keys().map(TrackName::to_string)).join(", ");
            Ok(pictures
                .get(&track)
                .ok_or_else(|| LedgerError::NoSuchTrack { track, known: known() })?
                .clone())
        })
        .await
    }

    async fn with<T>(&self, part: impl FnOnce(&Snapshot) -> Result<T, HttpError>) -> Result<T, HttpError> {
        // This rings at each rest that it sees, since it may be too slow to see the snapshot between two.
        let is_taken = |it: &Taken| {
            let is_resting = matches!(it, Taken::Resting);
            // If the channel is full, another request has rung already.
            _ = is_resting.then(|| self.ring.try_send(()));
            !is_resting
        };
        match self.taken.clone().wait_for(is_taken).await.as_deref() {
            Ok(Taken::Fresh(snapshot)) => part(snapshot),
            _ => Err(HttpError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "the station does not answer; see its log",
            )),
        }
    }

    fn watched_until(&self) -> MutexGuard<'_, Instant> {
        self.watched_until.lock().expect("a panic ends the daemon")
    }
}
