//! How much of a radio's time deliveries may take just now. The config's cap is fixed, and the limit varies beneath it.

use driftnet_base::{LEAST_SHARE, MAX_DATAGRAM, Radio, RadioKind, Spells};
use driftnet_release::Allowance;
use driftnet_transfer::Restraint;

use super::timers;

/// The most share of an order's spells within a cap's own. Two senders that defer to each other then fit in those.
const WITHIN_A_CAP: f64 = 0.5;
/// Other traffic spoils symbols, so a round may have this many times as many.
const MORE_SYMBOLS: f64 = 1.75;

pub(super) struct Limit {
    /// Its share is the config's cap, and its rate the true one.
    pub radio: Radio,
    /// What other traffic leaves.
    pub room: f64,
    /// What an operator has ordered, while that order lasts.
    pub order: Allowance,
}

impl Limit {
    pub fn new(radio: Radio) -> Self {
        Self { radio, room: 1.0, order: Allowance::Usual }
    }

    /// It is never under the least cap, so every boat still catches up.
    pub fn share(&self) -> f64 {
        let room = if self.order == Allowance::All { 1.0 } else { self.room };
        room.min(self.ordered()).max(LEAST_SHARE).min(self.radio.share)
    }

    pub fn is_yielding(&self) -> bool {
        self.room < 1.0 && self.order != Allowance::All
    }

    /// How many times as long a schedule's round may be, for the sake of other traffic.
    pub fn slowdown_by_traffic(&self) -> f64 {
        if self.is_yielding() { MORE_SYMBOLS / self.room.max(LEAST_SHARE) } else { 1.0 }
    }

    /// The spells that a schedule's sender keeps to, given those that other traffic calls for.
    pub fn spells(&self, yielding: Option<Spells>) -> Option<Spells> {
        let (radio, ordered) = (self.radio, self.ordered());
        if self.order == Allowance::All {
            return None;
        }
        if radio.kind == RadioKind::Links || ordered >= radio.share {
            return yielding;
        }
        let share = if radio.is_capped() { (ordered / radio.share).min(WITHIN_A_CAP) } else { ordered };
        let symbol = radio.bare_airtime(MAX_DATAGRAM);
        let short = Spells::of_length(timers::ORDERED_SPELL, share, symbol);
        Some(match yielding {
            None => short,
            Some(spells) if spells.share() <= share => spells,
            // The gates keep their period, and a shorter spell still ends before their rest begins.
            Some(spells) if spells.are_gated => Spells::gated(spells.period, share, symbol).unwrap_or(short),
            Some(spells) => Spells::of_length(spells.length(), share, symbol),
        })
    }

    /// The radio as a forecast should take it. Spells slow a delivery about as a cap of the same share does, and what goes
    /// beyond the least cap comes off the rate. After a pause, deliveries go on as usual.
    pub fn as_forecast(&self, yielding: Option<Spells>) -> Radio {
        let order = if self.order == Allowance::Paused { Allowance::Usual } else { self.order };
        let (limit, radio) = (Self { order, ..*self }, self.radio);
        let left = match radio.kind {
            RadioKind::Channel => radio.share * limit.spells(yielding).map_or(1.0, |it| it.share()),
            RadioKind::Links => limit.share(),
        };
        let share = left.max(LEAST_SHARE);
        Radio { share, bits_per_second: (radio.bits_per_second as f64 * (left / share)) as u64, ..radio }
    }

    pub fn restraint(&self) -> Option<Restraint> {
        match self.order {
            Allowance::Paused => Some(Restraint::Pause),
            _ => (self.ordered() < self.radio.share).then_some(Restraint::Cap),
        }
    }

    /// In a pause hardly any boat asks for anything, and those that may get the floor.
    fn ordered(&self) -> f64 {
        match self.order {
            Allowance::Paused => LEAST_SHARE,
            Allowance::Capped(percent) => f64::from(percent) / 100.0,
            Allowance::Usual | Allowance::All => 1.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::millis;
    use driftnet_release::Allowance::*;

    use super::*;

    fn limit(share: f64, room: f64, order: Allowance) -> Limit {
        Limit { radio: Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share }, room, order }
    }

    fn share(cap: f64, room: f64, order: Allowance) -> f64 {
        limit(cap, room, order).share()
    }

    #[test]
    fn the_lowest_word_counts_down_to_the_least_cap() {
        assert_eq!(
            [share(0.5, 0.7, Usual), share(1.0, 0.7, Capped(80)), share(1.0, 0.7, Capped(40))],
            [0.5, 0.7, 0.4]
        );
        assert_eq!([share(1.0, 0.0, Usual), share(1.0, 1.0, Paused)], [LEAST_SHARE; 2]);
    }

    #[test]
    fn an_order_for_all_the_air_overrides_other_traffic_but_not_the_cap() {
        assert_eq!([share(1.0, 0.3, All), share(0.6, 0.3, All)], [1.0, 0.6]);
    }

    #[test]
    fn a_forecast_follows_yielding_and_the_order_even_under_the_least_cap() {
        let yielding = Some(Spells::of_length(millis(6), 0.35, millis(6)));
        let kbps = |cap, order, yielding| {
            let radio = limit(cap, 1.0, order).as_forecast(yielding);
            (radio.share * radio.bits_per_second as f64 / 1000.0).round()
        };
        assert_eq!([None, yielding].map(|it| kbps(0.2, Usual, it)), [400.0, 140.0]);
        assert_eq!(
            [Usual, Paused, Capped(25), All].map(|it| kbps(1.0, it, yielding)),
            [700.0, 700.0, 500.0, 2000.0]
        );
    }

    #[test]
    fn spells_keep_to_an_order_and_are_never_longer_than_other_traffic_allows() {
        let symbol = limit(1.0, 1.0, Usual).radio.bare_airtime(MAX_DATAGRAM);
        let yielding =
            [None, Some(Spells::of_length(symbol, 0.35, symbol)), Spells::gated(millis(200), 0.7, symbol)];
        for (cap, usual) in [1.0, 0.6].into_iter().flat_map(|cap| yielding.map(|it| (cap, it))) {
            assert_eq!([Usual, All].map(|order| limit(cap, 1.0, order).spells(usual)), [usual, None]);
            for percent in [20, 30, 50] {
                let spells = limit(cap, 1.0, Capped(percent)).spells(usual).unwrap();
                assert!(spells.share() * cap <= f64::from(percent) / 100.0 + 0.001, "{spells:?}");
                assert!(
                    usual.is_none_or(|it| spells.length() <= it.length() && spells.share() <= it.share())
                );
            }
        }
    }
}
