//! Keeps the way to shore off a slow radio while any other has one. A slow radio often reaches far, and so has the fewest
//! hops. But reports would queue for it, and the first radio's relays could no longer tell which way is outwards.
//!
//! So a way by a slow radio counts as a little longer than the others have lately been. When those fail, boats count each
//! other up, and soon pass it. It is a floor and not a price for each hop, so a long chain of slow radios still reaches shore.

use driftnet_base::{MAX_DATAGRAM, Radio, Time, UNREACHABLE};

use super::{Interface, timers};

/// A radio is slow if a frame takes it over this many times as long as it takes the first.
const SLOW: u32 = 2;
/// The way by the other radios may grow by this many hops at once, before a slow radio's is as short.
const SLACK: u8 = 3;
/// The floor where the other radios have no way. It leaves as many hops again for the boats behind.
const HIGHEST_FLOOR: u8 = UNREACHABLE / 2;

pub(super) struct LastResort {
    /// For each radio, by its place.
    is_slow: Vec<bool>,
    floor: u8,
    rises_at: Time,
}

impl LastResort {
    pub fn new(radios: impl Iterator<Item = Radio>) -> Self {
        let airtimes = Vec::from_iter(radios.map(|radio| radio.airtime(MAX_DATAGRAM)));
        let is_slow = airtimes.iter().map(|&airtime| airtime > airtimes[0] * SLOW).collect();
        Self { is_slow, floor: HIGHEST_FLOOR, rises_at: Time::default() }
    }

    pub fn review(&mut self, now: Time) {
        if now >= self.rises_at {
            self.rises_at = now + timers::LAST_RESORT_STEP;
            self.floor = HIGHEST_FLOOR.min(self.floor + 1);
        }
    }

    /// Gives the slow radios their floor.
    pub fn handicap(&mut self, all: &mut [Interface]) {
        let others = all.iter().filter(|it| !self.is_slow[it.place]);
        self.floor = others.map(|it| it.neighbours.direct_hops() + SLACK).fold(self.floor, u8::min);
        let slow = all.iter_mut().filter(|it| self.is_slow[it.place]);
        slow.for_each(|it| it.neighbours.set_fewest_hops(self.floor));
    }
}
