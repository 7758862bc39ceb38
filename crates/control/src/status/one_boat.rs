//! What shore knows of one boat, and of the boats between it and shore.

use std::fmt;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use driftnet_node::{ReleaseStatus, wire::UNREACHABLE};
use driftnet_shore::FleetView;
use serde::Serialize;

use super::{
    air_order,
    boats::Boat,
    fleet::Boats,
    overview::Overview,
    words::{self, span},
};

#[derive(Serialize)]
pub struct OneBoat<'a> {
    /// The boat, and then each boat that the one before it named as its nearest to shore.
    route: Vec<&'a Boat<'a>>,
    /// Whether the last of those reaches shore by itself. If not, shore does not know the rest of the way.
    route_reaches_shore: bool,
    /// The mean pace at which the release that it fetched has come.
    bytes_per_s: Option<u64>,
    /// Sentences on whatever slows the whole fleet.
    notes: Vec<String>,
}

impl<'a> OneBoat<'a> {
    pub fn new(
        name: &str,
        overview: &'a Overview,
        fleet: &FleetView,
        releases: &[ReleaseStatus],
    ) -> Result<Self> {
        let boat = overview.boats.iter().find(|boat| boat.name == name).with_context(|| {
            format!(
                "shore knows no boat {name:?}{}; `driftnet status --boats` lists them",
                words::of_track(fleet.track)
            )
        })?;
        let is_next_to_shore = |boat: &Boat| boat.hops.is_some_and(|hops| hops <= 1);
        let mut route = vec![boat];
        // Reports of different ages can name one another in a circle.
        while let Some(&last) = route.last().filter(|last| !is_next_to_shore(last))
            && let Some(&nearer) = last.view.report.as_ref().and_then(|report| report.neighbours.first())
            && let Some(next) = overview.boats.iter().find(|boat| boat.id == nearer)
            && route.iter().all(|earlier| earlier.id != next.id)
        {
            route.push(next);
        }
        let bytes_per_s = boat.view.report.as_ref().and_then(|report| {
            let release = releases.iter().find(|it| it.version == report.state.newest)?;
            let held = release.delta_bytes * u64::from(report.state.held_percent) / 100;
            (held * 1000).checked_div(report.download_ms.into())
        });
        let forecast = overview.arrival.as_ref().and_then(|arrival| arrival.forecast.clone());
        Ok(Self {
            route_reaches_shore: route.last().is_some_and(|last| is_next_to_shore(last)),
            route,
            bytes_per_s,
            notes: fleet.air_order.iter().flat_map(air_order::lines).chain(forecast).collect(),
        })
    }
}

impl fmt::Display for OneBoat<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Boat { name, state, view, heard_s_ago, hops, .. } = self.route[0];
        let Some((report, ago)) = view.report.as_ref().zip(*heard_s_ago) else {
            return write!(f, "Boat {name}: {state} in the {} since shore started.", span(view.quiet_s));
        };
        writeln!(f, "Boat {name}, by its report of {} ago: {state}.", span(ago))?;
        if let Some(pace) = self.bytes_per_s {
            let (held, version) = (report.state.held_percent, report.state.newest);
            writeln!(
                f,
                "It held {held}% of version {version}, which had come at {}/s.",
                ByteSize(pace).display().si()
            )?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "{note}"))?;
        let heading = match self.route_reaches_shore {
            true => "Its route to shore, by each boat's last report",
            false if *hops == Some(UNREACHABLE) => "It knew no route to shore",
            false => "As much of its route to shore as the reports show",
        };
        write!(f, "{heading}:\n{}", Boats(&self.route))
    }
}
