//! How the newest live release has spread, as far as shore has been told, and how long the rest should take.
//!
//! Boats keep quiet while a release moves past them, so the curve trails the truth. It begins when shore first
//! sees the release, and again if shore restarts.

use driftnet_node::{MOST_CANARIES, Radio, Status};
use driftnet_release::{State, Version};
use driftnet_shore::{BoatView, FleetView, LATELY};
use serde::Serialize;

use crate::forecast::delivery_time;

/// With more, every other one is dropped.
const MAX_POINTS: usize = 512;
/// A boat's pace is believed from its first quarter on: before that, it was mostly waiting for the hops.
const TELLING_PERCENT: u8 = 25;
/// After this long, boats report whether or not the air is free.
const LONGEST_QUIET_S: u64 = 1800;

#[derive(Serialize)]
pub struct Delivery {
    version: Version,
    #[serde(skip)]
    began_s: u64,
    elapsed_s: u64,
    /// The longest that it has seemed to need.
    #[serde(skip)]
    moving_s: u64,
    /// Boats that have yet to say that they hold it, and are not out of contact.
    lacking: usize,
    /// `None` once the estimate has run out.
    remaining_s: Option<u64>,
    /// One for each change.
    points: Vec<Point>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
struct Point {
    at_s: u64,
    holding: usize,
    running: usize,
}

/// Whether a boat that has reported is now out of contact. Heartbeats wait while a release moves, so that time
/// does not count.
pub fn is_silent(boat: &BoatView, delivery: Option<&Delivery>) -> bool {
    boat.heard_s_ago.is_some_and(|ago_s| {
        let excused_s = delivery.map_or(0, |&Delivery { elapsed_s, moving_s, .. }| {
            moving_s.min(elapsed_s).saturating_sub(elapsed_s.saturating_sub(ago_s))
        });
        ago_s - excused_s >= LATELY.as_secs()
    })
}

impl Delivery {
    pub fn follow(known: &mut Option<Self>, now_s: u64, status: &Status, fleet: &FleetView, radio: Radio) {
        let newest = status.releases.iter().find(|release| !release.rolled_back);
        known.take_if(|known| Some(known.version) != newest.map(|release| release.version));
        let Some(release) = newest.filter(|release| release.version != Version::FACTORY) else { return };
        let delivery = known.get_or_insert_with(|| Self::new(release.version, now_s));
        delivery.elapsed_s = now_s - delivery.began_s;
        delivery.count(fleet);
        let takes_s =
            delivery.slowest_s(fleet).unwrap_or(delivery_time(release.delta_bytes, radio).as_secs());
        delivery.moving_s = delivery.moving_s.max(takes_s.min(LONGEST_QUIET_S));
        delivery.remaining_s = takes_s.checked_sub(delivery.elapsed_s);
    }

    fn new(version: Version, began_s: u64) -> Self {
        Self {
            version,
            began_s,
            elapsed_s: 0,
            moving_s: 0,
            lacking: 0,
            remaining_s: None,
            points: Vec::new(),
        }
    }

    fn count(&mut self, fleet: &FleetView) {
        let runs = |boat: &BoatView| {
            boat.report.as_ref().is_some_and(|report| report.state.running == Some(self.version))
        };
        let holds =
            |boat: &BoatView| runs(boat) || self.state(boat).is_some_and(|state| state.held_percent == 100);
        let count = |test: &dyn Fn(&BoatView) -> bool| fleet.boats.iter().filter(|boat| test(boat)).count();
        let point = Point { at_s: self.elapsed_s, holding: count(&holds), running: count(&runs) };
        self.lacking = count(&|boat| !is_silent(boat, Some(self)) && !holds(boat));
        if self.points.last().is_none_or(|&last| point != Point { at_s: point.at_s, ..last }) {
            if self.points.len() == MAX_POINTS {
                self.points = self.points.iter().copied().step_by(2).collect();
            }
            self.points.push(point);
        }
    }

    /// When the slowest canary will be done, at its pace so far. Others' reports may have waited minutes for free air.
    fn slowest_s(&self, fleet: &FleetView) -> Option<u64> {
        let staged = fleet.boats.iter().filter(|boat| boat.staged);
        let canaries = (staged.clone().count() <= MOST_CANARIES).then_some(staged)?;
        let ends = canaries.filter(|boat| !is_silent(boat, Some(self))).filter_map(|boat| {
            let held = self.state(boat)?.held_percent;
            let took_s = self.elapsed_s.checked_sub(boat.heard_s_ago?)?;
            (TELLING_PERCENT..100).contains(&held).then(|| took_s * 100 / u64::from(held))
        });
        ends.max()
    }

    fn state(&self, boat: &BoatView) -> Option<State> {
        Some(boat.report.as_ref()?.state).filter(|state| state.newest == self.version)
    }
}

#[cfg(test)]
mod tests {
    use driftnet_release::{BoatId, Health, Report, Stamp};

    use super::*;

    #[test]
    fn silence_during_a_release_is_not_held_against_a_boat() {
        let boat = |ago_s| BoatView {
            id: BoatId(1),
            name: "auk".into(),
            staged: false,
            report: None,
            heard_s_ago: Some(ago_s),
        };
        let after = |elapsed_s| Delivery { elapsed_s, moving_s: 800, ..Delivery::new(Version(2), 0) };
        assert!(is_silent(&boat(1000), None));
        assert!(!is_silent(&boat(1000), Some(&after(500))));
        assert!(is_silent(&boat(1500), Some(&after(500))), "it was silent before the release");
        assert!(is_silent(&boat(1000), Some(&after(2000))), "it was last heard after the release");
    }

    #[test]
    fn only_canaries_tell_the_pace() {
        let state =
            State { running: None, newest: Version(2), held_percent: 0, waiting: None, refused: None };
        let boat = |staged, held_percent| BoatView {
            id: BoatId(1),
            name: "auk".into(),
            staged,
            report: Some(Report {
                boat: BoatId(1),
                boot: 0,
                serial: 0,
                state: State { held_percent, ..state },
                health: Health::default(),
                hops: 1,
                neighbours: Vec::new(),
                stamp: Stamp::default(),
                diagnosis: Default::default(),
            }),
            heard_s_ago: Some(0),
        };
        let slowest_s = |boats| {
            let fleet = FleetView {
                recovered: true,
                alerts: Vec::new(),
                rollout: None,
                trial: None,
                boats,
                audit: Vec::new(),
            };
            Delivery { elapsed_s: 400, ..Delivery::new(Version(2), 0) }.slowest_s(&fleet)
        };
        assert_eq!(slowest_s(vec![boat(true, 80), boat(false, 25)]), Some(500));
        assert_eq!(slowest_s(vec![boat(true, 25); MOST_CANARIES + 1]), None);
    }
}
