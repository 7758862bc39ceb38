//! How much of each station's radio the fleet keeps busy, as other users of that radio would find it.
//!
//! A cap does not bind a captured boat, so its frames and its own radio are left out.

use crate::{
    scenario::Station,
    units::{Micros, SECOND},
};

/// The share is taken over any this many whole seconds in a row.
const WINDOW: usize = 10;

/// On a channel there is only one: the air. On links, sending and receiving do not hinder each other.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Out,
    In,
}

pub(super) struct Occupancy {
    stations: Vec<[Spells; 2]>,
    is_captured: Vec<bool>,
    most: Micros,
}

#[derive(Clone, Copy, Default)]
struct Spells {
    busy_until: Micros,
    /// The busy time of each of the last seconds, in a ring. A frame counts in the second in which it begins.
    seconds: [Micros; WINDOW],
    latest: usize,
}

impl Occupancy {
    pub fn new(stations: usize) -> Self {
        Self { stations: vec![Default::default(); stations], is_captured: vec![false; stations], most: 0 }
    }

    pub fn leave_out(&mut self, station: Station) {
        self.is_captured[station] = true;
    }

    /// A frame from `from` keeps that side of `station` busy. Frames that overlap count once.
    pub fn note(&mut self, from: Station, station: Station, side: Side, now: Micros, until: Micros) {
        if self.is_captured[from] || self.is_captured[station] {
            return;
        }
        let (spells, second) = (&mut self.stations[station][side as usize], (now / SECOND) as usize);
        (spells.latest + 1..=second).take(WINDOW).for_each(|new| spells.seconds[new % WINDOW] = 0);
        spells.seconds[second % WINDOW] += until.saturating_sub(now.max(spells.busy_until));
        (spells.latest, spells.busy_until) = (second, spells.busy_until.max(until));
        self.most = self.most.max(spells.seconds.iter().sum());
    }

    /// At the worst station, in its worst window.
    pub fn busiest_share(&self) -> f64 {
        self.most as f64 / (WINDOW as Micros * SECOND) as f64
    }
}
