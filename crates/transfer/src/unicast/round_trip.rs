//! A link's round trip without its queues, and how much longer than usual that makes everything take.

use std::time::Duration;

use driftnet_base::{Recent, millis, seconds};

/// The round trip is the least of this many.
const KEPT: usize = 32;
/// The timeouts have room for a round trip this long.
const ALLOWED_FOR: Duration = millis(500);
/// An answer that takes longer counts as taking this long, which bounds how long a liar can hold a place.
pub(super) const LONGEST: Duration = seconds(10);

#[derive(Default)]
pub(super) struct RoundTrip {
    trips: Recent<Duration, KEPT>,
    least: Duration,
}

impl RoundTrip {
    /// An answer counts even if it came too late to be of use. Otherwise a slow link would never be found out.
    pub fn add(&mut self, trip: Duration) {
        self.trips.push(trip.min(LONGEST));
        self.least = self.trips.iter().copied().min().unwrap_or_default();
    }

    pub fn get(&self) -> Duration {
        self.least
    }
}

/// What to add to a timeout, for each round trip that it waits for.
pub(super) fn excess(round_trip: Duration) -> Duration {
    round_trip.saturating_sub(ALLOWED_FOR)
}
