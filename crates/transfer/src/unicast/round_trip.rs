//! A link's round trip without its queues, and how much longer than usual that makes everything take.

use std::time::Duration;

use driftnet_base::Recent;

use super::timers::{ASSUMED_ROUND_TRIP, MAX_ROUND_TRIP};

/// The round trip is the least of this many recent samples.
const SAMPLES: usize = 32;

#[derive(Default)]
pub(super) struct RoundTrip {
    trips: Recent<Duration, SAMPLES>,
    least: Duration,
}

impl RoundTrip {
    /// An answer counts even if it came too late to be of use. Otherwise a slow link would never be found out.
    pub fn add(&mut self, trip: Duration) {
        self.trips.push(trip.min(MAX_ROUND_TRIP));
        self.least = self.trips.iter().copied().min().unwrap_or_default();
    }

    pub fn get(&self) -> Duration {
        self.least
    }
}

/// What to add to a timeout, for each round trip that it waits for.
pub(super) fn excess(round_trip: Duration) -> Duration {
    round_trip.saturating_sub(ASSUMED_ROUND_TRIP)
}
