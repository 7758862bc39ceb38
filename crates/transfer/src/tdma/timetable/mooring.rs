//! Whether this boat still lies where shore's map has it. A timetable uses links at the very edge of range, and a fleet under
//! way does better without one.

use driftnet_base::{Position, Time};

use crate::tdma::timers;

/// A boat has moved once it is this many metres from where it lay, which is well beyond the error of a fix.
const MOVED_METRES: f64 = 40.0;

#[derive(Default)]
pub(in crate::tdma) struct Mooring {
    position: Option<Position>,
    is_under_way_until: Time,
}

impl Mooring {
    pub fn review(&mut self, now: Time, position: Option<Position>) {
        if let Some(position) = position
            && self.position.get_or_insert(position).distance_to(&position) > MOVED_METRES
        {
            *self = Self { position: Some(position), is_under_way_until: now + timers::MAP_AGE };
        }
    }

    pub fn is_under_way(&self, now: Time) -> bool {
        now < self.is_under_way_until
    }
}
