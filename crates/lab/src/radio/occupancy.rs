//! How much of each station's radio the fleet keeps busy, as other users of that radio would find it.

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
        Self { stations: vec![Default::default(); stations], most: 0 }
    }

    /// Frames that overlap count once.
    pub fn note(&mut self, station: Station, side: Side, now: Micros, until: Micros) {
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
