//! What the page is sent: the overview that `driftnet status` prints, with the rows and curves that the page draws.

use bytes::Bytes;
use driftnet_control::status::{
    Boat, Overview, TrackSummary,
    air_order::{self, AirOffer},
    words,
};
use driftnet_node::{Coordinates, ReleaseStatus, Status};
use driftnet_release::{TrackName, Version, escape_bidi};
use driftnet_shore::{Delivery, Entry, FleetView, Rollout, TrialView};
use serde::Serialize;

#[derive(Serialize)]
struct Picture<'a> {
    #[serde(flatten)]
    overview: &'a Overview<'a>,
    track: TrackName,
    /// Every track, with this one.
    tracks: &'a [TrackSummary],
    #[serde(skip_serializing_if = "Option::is_none")]
    boats: Option<&'a [Boat<'a>]>,
    /// Shore's own position.
    position: Option<Coordinates>,
    delivery: &'a Option<Delivery>,
    air_offers: Vec<AirOffer>,
    /// The audit log, newest first.
    audit: Vec<Line>,
    // The page does not draw the rest. It lets a reader check the page against the state that it was made from.
    recovered: bool,
    releases: &'a [ReleaseStatus],
    rollout: &'a Option<Rollout>,
    trial: &'a Option<TrialView>,
}

#[derive(Serialize)]
struct Line {
    unix_s: u64,
    version: Option<Version>,
    label: Option<String>,
    text: String,
    who: Option<String>,
    detail: Option<String>,
}

/// A picture as JSON, with and without its row for each boat.
#[derive(Clone)]
pub struct Rendered {
    pub whole: Bytes,
    pub without_boats: Bytes,
}

/// The whole picture, as JSON.
pub fn picture(status: &Status, fleet: &FleetView) -> String {
    String::from_utf8_lossy(&render(status, fleet, &Overview::new(fleet, &status.releases), &[]).whole).into()
}

pub fn render(status: &Status, fleet: &FleetView, overview: &Overview, tracks: &[TrackSummary]) -> Rendered {
    let picture = Picture {
        overview,
        track: fleet.track,
        tracks,
        boats: Some(&overview.boats),
        position: status.position,
        delivery: &fleet.delivery,
        air_offers: air_order::offers(fleet),
        audit: fleet.audit.iter().rev().map(|entry| Line::new(entry, &status.releases)).collect(),
        recovered: fleet.recovered,
        releases: &status.releases,
        rollout: &fleet.rollout,
        trial: &fleet.trial,
    };
    let json = |picture: &Picture| serde_json::to_string(picture).expect("a picture is plain data").into();
    Rendered { whole: json(&picture), without_boats: json(&Picture { boats: None, ..picture }) }
}

impl Line {
    fn new(entry: &Entry, releases: &[ReleaseStatus]) -> Self {
        let action = words::deed(entry);
        let (first, detail) =
            action.split_once(". ").map_or((&*action, None), |(first, rest)| (first, Some(rest)));
        let version = words::version_of(entry);
        Self {
            unix_s: entry.unix_s,
            version,
            label: version.and_then(|version| words::label(releases, version)),
            text: first.into(),
            who: entry.who.as_deref().map(escape_bidi),
            detail: detail.map(String::from),
        }
    }
}
