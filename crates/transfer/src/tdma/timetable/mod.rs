//! A timetable says which boats should send in each round of the [phase](super::phase), so that every boat hears one of them
//! clearly.
//!
//! An election looks two hops and one round ahead. Where branches of the fleet jam each other, few choices of senders keep
//! all of them at three rounds a chunk, and an election can miss those for a whole release. Shore knows where the boats are, so
//! while it probes the radio, it works out their `links`, and if the fleet has `narrows` it runs a `search`. The result
//! travels with the schedule.
//!
//! A timetable only biases the election. If a sender has gone, the boats that it fed fall behind, and soon outweigh it. A boat
//! that has none, or has left its `mooring`, goes by its hops from shore. journal/670-a-timetable-from-shore.md has the measurements.

mod links;
mod mooring;
mod narrows;
mod search;

use std::sync::Arc;

use driftnet_base::{BoatId, Neighbours, Time};

pub(super) use self::mooring::Mooring;
use self::{links::Links, narrows::narrowness, search::Search};
use super::{Timetable, timers};
use crate::{Context, Whereabouts};

/// A timetable with more senders than this would crowd the control slots. A fleet of 1,000 needs up to 60.
const MAX_SENDERS: usize = 128;
/// Senders of one round are out of each other's range, so a boat hears at most five of each round.
const MAX_IN_RANGE: usize = 15;
/// Drawn fleets with this [narrowness] or more never beat three rounds a chunk.
const NARROW: f64 = 0.95;
/// Nor did those with this much in which some boat took itself for a lone relay.
const NARROW_WITH_A_LONE_RELAY: f64 = 0.6;
/// The tries in one slice of the search, which take about a millisecond.
const TRIES_A_SLICE: u32 = 150;

impl Timetable {
    /// The phase of the rounds in which this boat should send, if it is a sender.
    pub(super) fn phase_of(&self, boat: BoatId) -> Option<u8> {
        (0..).zip(&self.senders).find(|(_, senders)| senders.contains(&boat)).map(|(phase, _)| phase)
    }

    /// Any boat can make one up, and each sender becomes a delegate.
    pub(super) fn is_credible(&self, neighbours: &Neighbours) -> bool {
        let senders = || self.senders.iter().flatten();
        senders().count() <= MAX_SENDERS
            && senders().filter(|&&boat| neighbours.contains(boat)).count() <= MAX_IN_RANGE
    }
}

/// Searches for a timetable in slices, so that the station never stops for long.
#[derive(Default)]
pub(super) struct Planner {
    /// Only a shore has one.
    pub map: Arc<[Whereabouts]>,
    search: Option<Search>,
    wake_at: Time,
}

impl Planner {
    /// Starts a search, if the fleet needs a timetable. The boats' own word is that it `has_lone_relay`, or has none.
    pub fn start(&mut self, cx: &mut Context, has_lone_relay: bool) {
        if self.map.is_empty() {
            return;
        }
        self.search = None;
        let Some(links) = Links::new(cx.id, cx.neighbours, &self.map) else {
            return note!(cx, "timetable", "map_does_not_fit", boats = self.map.len());
        };
        let narrowness = narrowness(&links);
        let is_narrow = narrowness >= if has_lone_relay { NARROW_WITH_A_LONE_RELAY } else { NARROW };
        note!(cx, "timetable", if is_narrow { "sought" } else { "fleet_is_wide" }, narrowness = narrowness);
        (self.search, self.wake_at) = (is_narrow.then(|| Search::new(links)), cx.now);
    }

    pub fn has_found_one(&self) -> bool {
        self.search.as_ref().is_some_and(Search::has_succeeded)
    }

    pub fn poll(&mut self, now: Time) {
        if let Some(search) = self.search.as_mut().filter(|it| now >= self.wake_at && !it.is_over()) {
            (0..TRIES_A_SLICE).for_each(|_| search.step());
            self.wake_at = now + timers::SEARCH_SLICE_INTERVAL;
        }
    }

    pub fn deadline(&self) -> Time {
        if self.search.as_ref().is_some_and(|it| !it.is_over()) { self.wake_at } else { Time::NEVER }
    }

    /// Ends the search, and returns the best timetable so far for the schedule with this `tag`.
    pub fn finish(&mut self, tag: u8) -> Option<Timetable> {
        Some(Timetable { tag, senders: self.search.take()?.best()? })
    }
}

#[cfg(test)]
mod tests;
