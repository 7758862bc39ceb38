//! How a schedule keeps under a cap: all stations rest together, and their rounds stand still meanwhile.
//!
//! ```text
//! window |       rest       | window |       rest       | window |
//! ```
//!
//! A station that senses many senders is then busy no longer than for one. A whole number of periods fit in the ten
//! seconds that a cap is judged by, so any ten seconds hold the same amount of window. Periods are long, since two
//! senders' clocks differ by a few milliseconds, and each window is that much longer to a station that senses both.

use std::ops::Range;

use driftnet_base::Fraction;

/// Rounds are laid out in *air time*: the schedule's clock, less all the rests so far. Both are in microseconds.
#[derive(Clone, Copy)]
pub(super) struct Rests {
    period: u64,
    window: u64,
}

impl Rests {
    /// With a `duty` of one there are none.
    pub fn new(period_ms: u64, duty: Fraction) -> Self {
        let period = if duty < Fraction::ONE { period_ms * 1000 } else { 1 };
        Self { period, window: ((period as f64 * duty.get()) as u64).max(1) }
    }

    pub fn air_time(self, clock: u64) -> u64 {
        clock / self.period * self.window + (clock % self.period).min(self.window - 1)
    }

    pub fn clock(self, air_time: u64) -> u64 {
        air_time / self.window * self.period + air_time % self.window
    }

    /// The last moment up to `latest` that is as far into its period as `other` is, or else the first after it.
    pub fn in_phase(self, latest: u64, other: u64) -> u64 {
        let first = other % self.period;
        first + latest.saturating_sub(first) / self.period * self.period
    }

    pub fn is_resting(self, clock: u64) -> bool {
        clock % self.period >= self.window
    }

    /// When the last rest before this moment ended.
    pub fn resumed(self, clock: u64) -> u64 {
        if self.window < self.period { clock - clock % self.period } else { 0 }
    }

    /// The rests in a span of the clock.
    pub fn within(self, span: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        (self.resumed(span.start)..self.resumed(span.end))
            .step_by(self.period as usize)
            .map(move |start| start + self.window..start + self.period)
    }
}
