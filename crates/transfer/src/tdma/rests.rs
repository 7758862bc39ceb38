//! How a schedule keeps under a cap: all stations rest together, and their rounds stand still meanwhile.
//!
//! ```text
//! spell |       rest       | spell |       rest       | spell |
//! ```
//!
//! A station that senses many senders is then busy no longer than for one. A whole number of periods fit in the ten
//! seconds that a cap is judged by, so any ten seconds hold as many spells. Periods are long, since two
//! senders' clocks differ by a few milliseconds, and each spell is that much longer to a station that senses both.

use std::ops::Range;

use driftnet_base::{Fraction, Spells};

use super::{Config, Params};

/// Rounds are laid out in *air time*: the schedule's clock, less all the rests so far. Both are in microseconds.
#[derive(Clone, Copy)]
pub(super) struct Rests {
    period: u64,
    spell: u64,
}

impl Rests {
    pub fn of(config: &Config, params: &Params) -> Self {
        Self::new(
            params.short_rests.map_or(config.capped_period_ms * 1000, |it| it.period.into()),
            params.duty,
        )
    }

    /// With a `duty` of one there are no rests.
    fn new(period: u64, duty: Fraction) -> Self {
        let period = if duty < Fraction::ONE { period } else { 1 };
        Self { period, spell: ((period as f64 * duty.get()) as u64).max(1) }
    }

    /// The rests between these [spells](super::yielding).
    pub fn between(spells: Spells) -> Self {
        Self { period: spells.period.as_micros() as u64, spell: spells.length().as_micros() as u64 }
    }

    pub fn air_time(self, clock: u64) -> u64 {
        clock / self.period * self.spell + (clock % self.period).min(self.spell - 1)
    }

    pub fn clock(self, air_time: u64) -> u64 {
        air_time / self.spell * self.period + air_time % self.spell
    }

    /// The last moment up to `latest` that is as far into its period as `other` is, or else the first after it.
    pub fn in_phase(self, latest: u64, other: u64) -> u64 {
        let first = other % self.period;
        first + latest.saturating_sub(first) / self.period * self.period
    }

    /// How far the rests move, either way, if the clock leaps by so much.
    pub fn shift(self, leap: u64) -> u64 {
        (leap % self.period).min(self.period - leap % self.period)
    }

    pub fn is_resting(self, clock: u64) -> bool {
        clock % self.period >= self.spell
    }

    /// When the last rest before this moment ended.
    pub fn resumed(self, clock: u64) -> u64 {
        if self.spell < self.period { clock - clock % self.period } else { 0 }
    }

    /// When the rest of this period begins.
    pub fn next_rest(self, clock: u64) -> u64 {
        self.resumed(clock) + self.spell
    }

    /// The rests in a span of the clock.
    pub fn within(self, span: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        (self.resumed(span.start)..self.resumed(span.end))
            .step_by(self.period as usize)
            .map(move |start| start + self.spell..start + self.period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn air_time_stands_still_in_a_rest() {
        let rests = Rests::new(1_000_000, Fraction(51));
        assert_eq!([100_000, 700_000, 2_050_000].map(|at| rests.air_time(at)), [100_000, 199_999, 450_000]);
        assert_eq!([100_000, 200_000, 450_000].map(|at| rests.clock(at)), [100_000, 1_000_000, 2_050_000]);
        assert_eq!(Vec::from_iter(rests.within(&(50_000..1_100_000))), vec![200_000..1_000_000; 1]);
    }

    #[test]
    fn with_no_cap_it_is_the_clock() {
        let rests = Rests::new(1_000_000, Fraction::ONE);
        assert_eq!([rests.air_time(700_001), rests.clock(700_001), rests.in_phase(700_001, 5)], [700_001; 3]);
        assert!(!rests.is_resting(700_001) && rests.within(&(0..5_000_000)).next().is_none());
    }

    #[test]
    fn a_new_schedule_can_rest_when_an_earlier_one_does() {
        assert_eq!(Rests::new(1_000_000, Fraction(51)).in_phase(5_300_000, 77_400_000), 4_400_000);
    }
}
