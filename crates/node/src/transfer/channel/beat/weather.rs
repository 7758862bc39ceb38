//! How badly symbols get through in the worst place that the beat has reached.
//!
//! Where a round brings nine tenths of a chunk, every hop takes two, and the last boat waits on the worst place. So
//! each ballot passes on the worst figure known, and the [conductor](super::conductor) makes rounds long enough for it.

use super::neighbour::Neighbour;
use crate::wire::Fraction;

pub(super) const CLEAR: Fraction = Fraction::ONE;
/// A figure that nobody renews improves by so many steps a round.
const CLEARING: u8 = 1;
/// A place is as bad as it is for this share of the boats there. One deaf boat is not weather.
const UNLUCKY: f64 = 0.35;
const FEWEST_BOATS: usize = 2;

/// The worst delivery that this boat knows of, here or further off.
pub(super) fn worst(boats: &[Neighbour]) -> Fraction {
    let waiting = boats.iter().filter(|boat| boat.is_waiting());
    let mut here: Vec<_> = waiting.map(|boat| boat.reception.at_best()).collect();
    here.sort_unstable();
    let here = here.get(((here.len() as f64 * UNLUCKY) as usize).max(FEWEST_BOATS - 1)).copied();
    let told = boats.iter().map(|boat| boat.weather.get());
    told.chain(here).min().unwrap_or(CLEAR)
}

pub(super) fn a_round_later(figure: Fraction) -> Fraction {
    Fraction(figure.0.saturating_add(CLEARING))
}
