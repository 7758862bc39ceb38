//! The long spells of a station among gates. journal/640-a-period-played-back-in-the-rest.md has the measurements.
//!
//! Gates squeeze a whole period's traffic into its rest, where hosts that cannot hear each other collide. That is how most
//! messages are lost, so a rest is sized to keep the traffic in it thin.

use std::time::Duration;

use driftnet_base::{MAX_DATAGRAM, Radio, Rests, Spells, millis};

use super::timers;

/// The most of a rest that messages may fill, if they go one hop.
const DENSITY: f64 = 0.31;
/// The same if they are relayed, and can be lost at each of many hops.
const RELAYED_DENSITY: f64 = 0.2;
/// The further share of the time in which the last retries end.
const FOR_RETRIES: f64 = 0.02;
/// With shorter rests than this, a gate would hold a message for too long.
const LEAST_RESTS: f64 = 0.12;
/// Rests beside relayed messages are at least long enough for these to cross three hops.
const LEAST_RELAYED_RESTS: f64 = 0.29;
/// Under a cap a gate holds traffic for no longer than the cap lets a spell last, or this share of the time.
const LEAST_UNDER_A_CAP: f64 = 0.25;
/// The part of each rest that shore's host has to itself beside relayed messages.
const FOR_SHORE: f64 = 0.07;
/// A gate shuts about this long before the end of the rest that it is told of.
const LAST_CALL: Duration = millis(5);

/// There are none if a symbol is too long for them.
pub(super) fn spells(radio: &Radio, load: f64, is_relayed: bool) -> Option<Spells> {
    let (density, least) =
        if is_relayed { (RELAYED_DENSITY, LEAST_RELAYED_RESTS) } else { (DENSITY, LEAST_RESTS) };
    let share = 1.0 - (load / density + FOR_RETRIES).max(least);
    let within_a_cap = radio.duty().get().max(LEAST_UNDER_A_CAP);
    Spells::gated(timers::LONG_PERIOD, share.min(within_a_cap), radio.bare_airtime(MAX_DATAGRAM))
}

/// The part of the `rests` in which a host sends, beside relayed messages. Half of those start at shore, whose host is hidden
/// from the relays two hops out, and would spoil what they send inwards. So it goes first, and all the others wait.
pub(super) fn part_beside_relays(rests: Rests, is_shore: bool) -> Rests {
    let for_shore = rests.length.mul_f64(FOR_SHORE);
    match is_shore {
        true => Rests { length: for_shore + LAST_CALL, ..rests },
        false => Rests { first: rests.first + for_shore, length: rests.length - for_shore, ..rests },
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{RadioKind, Time};

    use super::*;

    #[test]
    fn shore_sends_at_the_start_of_a_rest_and_the_boats_in_all_that_follows() {
        let rests = Rests { first: Time(0), length: millis(100), period: millis(250), until: Time::NEVER };
        let [shore, boat] = [true, false].map(|is_shore| part_beside_relays(rests, is_shore));
        assert!(shore.first == rests.first && shore.first + (shore.length - LAST_CALL) == boat.first);
        assert!(boat.first + boat.length == rests.first + rests.length && boat.length > millis(90));
    }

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
