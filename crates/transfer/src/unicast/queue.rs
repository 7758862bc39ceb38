//! How many symbols may wait in the radio's queue, where other traffic waits behind them.
//!
//! Some must wait, or the radio would be idle whenever a receipt is late or a receiver is busy. But a queue that never empties
//! gains nothing. As in CoDel, the *quickest* symbol of a while shows how much of the queue stands, since a late receipt can
//! only make a symbol seem slower. The allowance shrinks while more than a few symbols stand, and otherwise grows.
//! journal/561-a-short-queue-on-links.md has the measurements.

use std::{ops::RangeInclusive, time::Duration};

use driftnet_base::Time;

use super::timers::QUEUE_REVIEW_INTERVAL;

/// So many symbols may stand in the queue.
const TARGET: f64 = 3.0;
/// A review corrects this part of the difference.
const GAIN: f64 = 0.5;

#[derive(Default)]
pub(super) struct Queue {
    allowance: f64,
    /// The quickest trip of a symbol since the last review.
    quickest: Option<Duration>,
    /// The quickest trip that the last review found.
    pub reviewed_trip: Duration,
    review_at: Time,
}

impl Queue {
    /// Takes the time from handing a symbol to the radio until its receipt came.
    pub fn time(&mut self, trip: Duration) {
        self.quickest = Some(self.quickest.map_or(trip, |it| it.min(trip)));
    }

    /// The symbols that may wait, within `bounds`, if so many leave `per_second` and take `idle_trip` with no queue.
    pub fn allowance(
        &mut self,
        now: Time,
        bounds: RangeInclusive<f64>,
        idle_trip: Duration,
        per_second: f64,
    ) -> f64 {
        if let Some(quickest) = self.quickest.take_if(|_| now >= self.review_at) {
            let standing = (quickest.as_secs_f64() - idle_trip.as_secs_f64()) * per_second;
            self.allowance += (TARGET - standing) * GAIN;
            self.reviewed_trip = quickest;
            // A change takes a trip to show.
            self.review_at = now + quickest.max(QUEUE_REVIEW_INTERVAL);
        }
        self.allowance = self.allowance.max(*bounds.start()).min(*bounds.end());
        self.allowance
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::millis;

    use super::*;

    /// The allowance after ten seconds at 100 symbols a second and an idle trip of 50 ms, if trips take so many milliseconds.
    fn settled(trips: impl Fn(f64) -> [f64; 2]) -> f64 {
        let (mut queue, mut allowance) = (Queue { allowance: 20.0, ..Queue::default() }, 20.0);
        for step in 1..100 {
            trips(allowance).into_iter().for_each(|trip| queue.time(millis(trip as u64)));
            allowance = queue.allowance(Time(0) + millis(100 * step), 1.0..=40.0, millis(50), 100.0);
        }
        allowance
    }

    #[test]
    fn a_queue_that_stands_is_drained() {
        assert_eq!(settled(|waiting| [50.0 + 10.0 * waiting; 2]).round(), TARGET);
    }

    #[test]
    fn late_receipts_are_not_taken_for_a_queue() {
        assert_eq!(settled(|_| [400.0, 55.0]), 40.0);
    }
}
