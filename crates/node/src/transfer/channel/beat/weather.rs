//! How badly symbols get through in the worst place that the beat has reached.
//!
//! Where a round brings nine tenths of a chunk, every hop takes two, and the last boat waits on the worst place. So
//! each ballot passes the worst figure towards shore, where the [conductor](super::conductor) usually is, and that
//! makes rounds long enough for it. A figure never goes the other way, so it cannot circle, and it is gone as soon
//! as its source stops giving it.

use super::neighbour::Neighbour;
use crate::wire::Fraction;

const CLEAR: Fraction = Fraction::ONE;
/// A place is as bad as it is for this share of the boats there. One deaf boat is not weather.
const UNLUCKY: f64 = 0.35;
const FEWEST_BOATS: usize = 2;

pub(super) struct Weather {
    here: Fraction,
    /// The two worst figures from further out in this round. The second counts, since the first may be altered.
    told: [Option<Fraction>; 2],
    /// What counted in the last round.
    earlier: Fraction,
}

impl Default for Weather {
    fn default() -> Self {
        Self { here: CLEAR, told: [None; 2], earlier: CLEAR }
    }
}

impl Weather {
    /// The worst delivery that this boat knows of, here or further out.
    pub fn worst(&self) -> Fraction {
        self.here.min(self.earlier).min(self.told[1].unwrap_or(CLEAR))
    }

    /// From a neighbour that is further from shore.
    pub fn hear(&mut self, figure: Fraction) {
        let mut all = [self.told[0], self.told[1], Some(figure)];
        all.sort_unstable_by_key(|figure| (figure.is_none(), *figure));
        self.told = [all[0], all[1]];
    }

    pub fn end_round(&mut self, boats: &[Neighbour]) {
        let waiting = boats.iter().filter(|boat| boat.is_waiting());
        let mut here: Vec<_> = waiting.map(|boat| boat.reception.at_best()).collect();
        here.sort_unstable();
        let place = ((here.len() as f64 * UNLUCKY) as usize).max(FEWEST_BOATS - 1);
        let earlier = match self.told {
            [Some(only), None] => only.max(self.earlier),
            [_, second] => second.unwrap_or(CLEAR),
        };
        *self = Self { here: here.get(place).copied().unwrap_or(CLEAR), told: [None; 2], earlier };
    }
}
