//! Spaces a boat's measurements out to what the air has room for, of which the logbook knows nothing.
//!
//! A *period* is the time in which every neighbour can send one report. While a release is moving, a period is
//! thirty times longer than just afterwards, which is when a verdict wants reports. So waits are counted in periods, and
//! not in seconds.

use std::time::Duration;

use driftnet_base::{Rng, Time};

/// Measurements take at most half of the room, and leave the rest to other reports.
const PERIODS_BETWEEN: f64 = 2.0;

#[derive(Default)]
pub(super) struct Pacer {
    counted_to: Time,
    /// The periods that must still pass after the last report.
    rest: f64,
    /// The periods that a report which is due must still wait. A whole group's fall due together, so this is random.
    spread: Option<f64>,
}

impl Pacer {
    /// Call whenever the boat considers a report, with the period as it is now.
    pub fn count(&mut self, now: Time, period: Duration) {
        let elapsed = now - std::mem::replace(&mut self.counted_to, now);
        let passed = if period.is_zero() { PERIODS_BETWEEN } else { elapsed.div_duration_f64(period) };
        self.rest -= passed;
        self.spread = self.spread.map(|spread| spread - passed);
    }

    /// Whether a report that is due has waited long enough.
    pub fn has_room(&mut self, rng: &mut Rng) -> bool {
        self.spread.get_or_insert_with(|| rng.f64()).max(self.rest) <= 0.0
    }

    pub fn note_sent(&mut self) {
        (self.rest, self.spread) = (PERIODS_BETWEEN, None);
    }
}
