//! How a sender leaves room for other traffic: it sends a few symbols, and then rests.
//!
//! ```text
//! | spell |  rest  | spell |  rest  |
//! |<--- period --->|
//! ```

use std::time::Duration;

use crate::{LEAST_SHARE, Time};

/// Each period begins with a spell, on a clock that all senders share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spells {
    /// The most symbols in a spell, and how long each holds the air.
    pub symbols: u32,
    pub symbol: Duration,
    pub period: Duration,
    /// Whether gates keep other traffic out of the spells.
    pub are_gated: bool,
}

impl Spells {
    /// Spells of about this `length`, in whole symbols, that take this `share` of the time.
    pub fn of_length(length: Duration, share: f64, symbol: Duration) -> Self {
        let symbols = (length.div_duration_f64(symbol).round() as u32).max(1);
        Self { symbols, symbol, period: (symbol * symbols).div_f64(share), are_gated: false }
    }

    /// Gated spells that take at most this `share` of each `period`, unless its whole symbols would take less than
    /// [`LEAST_SHARE`].
    pub fn gated(period: Duration, share: f64, symbol: Duration) -> Option<Self> {
        let symbols = (period.div_duration_f64(symbol) * share) as u32;
        Some(Self { symbols, symbol, period, are_gated: true }).filter(|it| it.share() >= LEAST_SHARE)
    }

    pub fn length(&self) -> Duration {
        self.symbol * self.symbols
    }

    pub fn share(&self) -> f64 {
        self.length().div_duration_f64(self.period)
    }
}

/// The coming rests of the senders around a station, on that station's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rests {
    /// When the next rest begins. One may also be under way, which began a period earlier.
    pub first: Time,
    pub length: Duration,
    pub period: Duration,
    /// When this forecast lapses.
    pub until: Time,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::millis;

    #[test]
    fn a_spell_holds_whole_symbols_and_at_least_one() {
        let spells = [3, 6, 50].map(|symbol| Spells::of_length(millis(13), 0.5, millis(symbol)));
        assert_eq!(spells.map(|it| (it.symbols, it.period.as_millis())), [(4, 24), (2, 24), (1, 100)]);
        let symbols = |symbol| Spells::gated(millis(100), 0.7, millis(symbol)).map(|it| it.symbols);
        assert_eq!([symbols(6), symbols(80)], [Some(11), None]);
    }

    #[test]
    fn whole_symbols_do_not_take_gated_spells_under_the_floor() {
        let symbols = |symbol| Spells::gated(millis(200), 0.23, millis(symbol)).map(|it| it.symbols);
        assert_eq!([6, 13, 25, 45].map(symbols), [Some(7), None, None, Some(1)]);
    }
}
