//! What the page is sent. Every sentence in it is the one that `driftnet status` prints.

use driftnet_node::{Coordinates, ReleaseStatus, Status};
use driftnet_release::{BoatId, Score, Version};
use driftnet_shore::{BoatView, Delivery, FleetView, Rollout, TrialView};
use serde::Serialize;

use crate::status::{Recall, diagnosis, words};

#[derive(Serialize)]
pub struct Picture<'a> {
    recovered: bool,
    alerts: Vec<String>,
    /// Shore's own.
    position: Option<Coordinates>,
    releases: &'a [ReleaseStatus],
    rollout: &'a Option<Rollout>,
    trial: &'a Option<TrialView>,
    verdict: Option<String>,
    recall: Option<Recall<'a>>,
    delivery: Option<&'a Delivery>,
    boats: Vec<Boat<'a>>,
    /// Newest first.
    audit: Vec<Entry>,
}

#[derive(Serialize)]
struct Boat<'a> {
    id: BoatId,
    name: &'a str,
    staged: bool,
    state: String,
    why: Option<String>,
    daemon: Option<String>,
    heard_s_ago: Option<u64>,
    silent: bool,
    unhealthy: bool,
    /// A rollback found no fallback in time.
    no_fallback: bool,
    #[serde(flatten)]
    said: Option<Said<'a>>,
}

#[derive(Serialize)]
struct Said<'a> {
    running: Option<Version>,
    newest: Version,
    held_percent: u8,
    score: Option<Score>,
    hops: u8,
    position: Option<Coordinates>,
    neighbours: &'a [BoatId],
}

#[derive(Serialize)]
struct Entry {
    unix_s: u64,
    version: Version,
    text: String,
}

impl<'a> Picture<'a> {
    pub fn new(status: &'a Status, fleet: &'a FleetView) -> Self {
        let delivery = fleet.delivery.as_ref();
        let audit = fleet.audit.iter().rev().map(|entry| Entry {
            unix_s: entry.unix_s,
            version: entry.version,
            text: words::entry(entry),
        });
        Self {
            recovered: fleet.recovered,
            alerts: fleet.alerts.iter().map(words::alert).collect(),
            position: status.position,
            releases: &status.releases,
            rollout: &fleet.rollout,
            trial: &fleet.trial,
            verdict: fleet.trial.as_ref().and_then(|trial| trial.finding.as_ref()).map(words::verdict),
            recall: Recall::latest(fleet, &status.releases),
            delivery,
            boats: fleet.boats.iter().map(|boat| Boat::new(boat, delivery)).collect(),
            audit: audit.collect(),
        }
    }
}

impl<'a> Boat<'a> {
    fn new(boat: &'a BoatView, delivery: Option<&Delivery>) -> Self {
        Self {
            id: boat.id,
            name: &boat.name,
            staged: boat.staged,
            state: words::state(boat),
            why: diagnosis::why(boat),
            daemon: diagnosis::daemon(boat),
            heard_s_ago: boat.heard_s_ago,
            silent: boat.is_silent(delivery),
            unhealthy: boat.unhealthy,
            no_fallback: boat.no_fallback.is_some(),
            said: boat.report.as_ref().map(|report| Said {
                running: report.state.running,
                newest: report.state.newest,
                held_percent: report.state.held_percent,
                score: report.health.score,
                hops: report.hops,
                position: report.position.map(|position| position.coordinates()),
                neighbours: &report.neighbours,
            }),
        }
    }
}
