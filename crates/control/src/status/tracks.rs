//! A station's tracks side by side. A fleet with one track sees none of this.

use std::{collections::BTreeMap, fmt};

use driftnet_release::{TrackName, Waiting};
use serde::Serialize;

use super::{Overview, Recall, StationStatus, no_model, overview::Tone, words};

/// One track's status in full, and each other track's in a line.
pub struct WithTracks<'a> {
    pub first: &'a StationStatus,
    pub others: &'a [StationStatus],
}

/// How one track stands.
#[derive(Serialize)]
pub struct TrackSummary {
    name: TrackName,
    tone: Tone,
    text: String,
}

#[derive(Serialize)]
struct Json<T> {
    #[serde(flatten)]
    first: T,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    tracks: BTreeMap<TrackName, T>,
}

impl WithTracks<'_> {
    pub fn json(&self) -> impl Serialize {
        Json {
            first: self.first.json(),
            tracks: self.others.iter().map(|it| (it.status.track, it.json())).collect(),
        }
    }
}

impl fmt::Display for WithTracks<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.first.fmt(f)?;
        if !self.others.is_empty() {
            write!(f, "\n\nThe other tracks, which `--track NAME` shows in full:")?;
        }
        self.others.iter().try_for_each(|station| {
            let TrackSummary { name, text, .. } = TrackSummary::new(station, station.overview().as_ref());
            write!(f, "\n  {name}: {text}")
        })
    }
}

impl TrackSummary {
    /// Only shore has an `overview`.
    pub fn new(StationStatus { status, fleet, .. }: &StationStatus, overview: Option<&Overview>) -> Self {
        let name = status.track;
        let Some((fleet, overview)) = fleet.as_ref().zip(overview) else {
            let text = match status.running {
                running if no_model::is_meant_by(&status.releases, running) => no_model::STATE.into(),
                Some(version) => format!("runs version {version}"),
                None if status.only_relays && status.stop.is_none() => words::ONLY_RELAYS.into(),
                None => words::unconfirmed(status.stop).into(),
            };
            return Self { name, tone: Tone::Older, text: words::sentence(&text) };
        };
        let headline = &overview.headline;
        let running = overview.boats.iter().filter(|boat| boat.running == Some(headline.version)).count();
        let alerts = fleet.alerts.iter().filter(|alert| alert.is_about_a_track());
        let mut troubles: Vec<_> =
            alerts.map(|alert| words::sentence(&Recall::beside(overview.recall.as_ref(), alert))).collect();
        troubles.extend(overview.unreverted.iter().map(|group| group.text.clone()));
        let (idle, unsure): (Vec<_>, Vec<_>) = fleet
            .boats
            .iter()
            .filter(|boat| boat.no_model)
            .partition(|boat| boat.no_fallback == Some(Waiting::Stopped));
        for (boats, what) in [(idle.len(), "runs"), (unsure.len(), "is confirmed")] {
            troubles.extend((boats > 0).then(|| format!("No model {what} on {}.", words::boats(boats))));
        }
        let tone = if troubles.is_empty() { headline.tone } else { Tone::Trouble };
        let (version, word, boats) =
            (headline.version, headline.word.to_lowercase(), words::boats(fleet.boats.len()));
        let standing = match no_model::is_meant_by(&status.releases, Some(version)) {
            true => format!("No model, so the detector is stopped on {running} of {boats}."),
            false => format!("Version {version} ({word}) runs on {running} of {boats}."),
        };
        troubles.insert(0, standing);
        Self { name, tone, text: troubles.join(" ") }
    }
}
