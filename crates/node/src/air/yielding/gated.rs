//! The long spells of a station among gates. journal/640-a-period-played-back-in-the-rest.md has the measurements.
//!
//! Gates squeeze a whole period's traffic into its rest, where hosts that cannot hear each other collide. That is how most
//! messages are lost, so a rest is sized to keep the traffic in it thin.

use driftnet_base::{MAX_DATAGRAM, Radio, Spells};

use super::timers;

/// The most of a rest that messages may fill, if they go one hop.
const DENSITY: f64 = 0.31;
/// The same if they are relayed, and can be lost at each of many hops.
const RELAYED_DENSITY: f64 = 0.23;
/// The further share of the time in which the last retries end.
const FOR_RETRIES: f64 = 0.02;
/// With shorter rests than this, a gate would hold a message for too long.
const LEAST_RESTS: f64 = 0.12;
/// Rests beside relayed messages are at least long enough for these to cross three hops.
const LEAST_RELAYED_RESTS: f64 = 0.29;

/// There are none under a cap, or if a symbol is too long for them.
pub(super) fn spells(radio: &Radio, load: f64, is_relayed: bool) -> Option<Spells> {
    let (density, least) =
        if is_relayed { (RELAYED_DENSITY, LEAST_RELAYED_RESTS) } else { (DENSITY, LEAST_RESTS) };
    let share = 1.0 - (load / density + FOR_RETRIES).max(least);
    Spells::gated(timers::LONG_PERIOD, share, radio.bare_airtime(MAX_DATAGRAM)).filter(|_| !radio.is_capped())
}

#[cfg(test)]
mod tests {
    use driftnet_base::{RadioKind, millis};

    use super::*;

    #[test]
    fn rests_grow_with_the_load_and_no_spell_outlasts_what_a_gate_may_hold() {
        for bits_per_second in [500_000, 2_000_000, 50_000_000] {
            let radio = Radio { kind: RadioKind::Channel, bits_per_second, share: 1.0 };
            let length = |percent, is_relayed| {
                spells(&radio, f64::from(percent) / 100.0, is_relayed).map(|it| it.length())
            };
            let [one_hop, relayed] =
                [false, true].map(|is_relayed| Vec::from_iter((0..=20).map(|it| length(it, is_relayed))));
            assert!(one_hop.is_sorted_by(|a, b| a >= b) && relayed.iter().zip(&one_hop).all(|(a, b)| a < b));
            assert!(one_hop[0] <= Some(millis(220)) && one_hop[20].is_some());
        }
    }
}
