//! How far the hub's clock is from this host's. Machines' clocks differ by more than a frame lasts, and drift.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use crate::{rig::threads::lock, units::Micros};

/// So many acks take five seconds, in which a clock that is 50 ppm out drifts by a quarter of a millisecond.
const READINGS: usize = 50;

/// The offset is zero until there is a reading, and so always zero on the hub.
#[derive(Clone, Default)]
pub struct Offset(Arc<Mutex<VecDeque<Reading>>>);

struct Reading {
    round_trip: Micros,
    /// What to add to this host's time, wrapping round.
    ahead: Micros,
}

impl Offset {
    /// The hub's clock read `there` at some moment between these two of this host's.
    pub fn note(&self, sent: Micros, there: Micros, received: Micros) {
        let Some(round_trip) = received.checked_sub(sent) else { return };
        let mut readings = lock(&self.0);
        readings.truncate(READINGS - 1);
        readings.push_front(Reading { round_trip, ahead: there.wrapping_sub(sent.midpoint(received)) });
    }

    /// A moment before the run is taken as the run's start.
    pub fn to_hub(&self, here: Micros) -> Micros {
        here.wrapping_add(self.ahead()).cast_signed().max(0).cast_unsigned()
    }

    pub fn to_here(&self, there: Micros) -> Micros {
        there.wrapping_sub(self.ahead())
    }

    /// The quickest round trip leaves the least doubt.
    fn ahead(&self) -> Micros {
        lock(&self.0).iter().min_by_key(|reading| reading.round_trip).map_or(0, |reading| reading.ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_answer_does_not_move_the_clock_but_drift_does() {
        let (offset, here) = (Offset::default(), 1_000_000_000);
        offset.note(here, 501_000, here + 2_000);
        offset.note(here + 100_000, 690_000, here + 192_000);
        assert_eq!((offset.to_hub(here), offset.to_here(500_000), offset.to_hub(0)), (500_000, here, 0));
        (0..READINGS).for_each(|_| offset.note(here, 501_800, here + 3_000));
        assert_eq!(offset.to_hub(here), 500_300);
    }
}
