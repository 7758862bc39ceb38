//! The spells that suit a load. journal/570-room-for-other-traffic.md has the measurements behind each figure.
//!
//! A message is lost when a sender that it cannot hear drowns all of its tries. The chance of that hardly depends on the
//! load, so even the lightest steady traffic gets full rests.

use driftnet_base::{LEAST_SHARE, MAX_DATAGRAM, Radio, Spells};

use super::timers;

/// The share for short spells beside messages that go one hop.
const BESIDE_ONE_HOP: f64 = 0.58;
/// Above this load those messages use up their early tries on each other, and the share is lower.
const BUSY_HOSTS: f64 = 0.09;
const BESIDE_BUSY_HOSTS: f64 = 0.5;
/// The share beside relayed messages, which can be lost at each of many hops.
const BESIDE_RELAYED: f64 = 0.35;
/// Relays do so at a lower load.
const BUSY_RELAYS: f64 = 0.07;
const BESIDE_BUSY_RELAYS: f64 = 0.3;
/// The most share within a cap's own spells. Two senders that defer to each other then fit in those, so a turn needs no
/// slow start.
const WITHIN_A_CAP: f64 = 0.5;
/// Short rests take at least this share of the time, and so many times the load besides. Hidden hosts also collide with
/// each other, and retry.
const SHORT_RESTS: f64 = 0.23;
const SHORT_RESTS_FOR_LOAD: f64 = 1.6;
/// Past this load the hosts' retries begin to fill the rests, which must grow twice as fast.
const HEAVY: f64 = 0.2;
/// The shares suit frames of this many bytes. A rest grows by this many times whatever more a longer frame takes. Spells
/// do not grow, since short frames may share the channel with the long ones.
const USUAL_LENGTH: usize = 200;
const LONGER_TRIES: u32 = 2;
/// Short spells take a whole number of these parts of the air, so that neighbours agree on the period.
const PARTS: f64 = 20.0;

/// For a station that has a host without a gate within two hops. Other frames have up to `frame_length` bytes.
pub(super) fn short(radio: &Radio, load: f64, is_relayed: bool, frame_length: usize) -> Spells {
    let (length, most) = match is_relayed {
        true if load > BUSY_RELAYS => (timers::SHORTEST_SPELL, BESIDE_BUSY_RELAYS),
        true => (timers::SHORTEST_SPELL, BESIDE_RELAYED),
        false if load > BUSY_HOSTS => (timers::SHORT_SPELL, BESIDE_BUSY_HOSTS),
        false => (timers::SHORT_SPELL, BESIDE_ONE_HOP),
    };
    let rests = SHORT_RESTS + SHORT_RESTS_FOR_LOAD * (load + (load - HEAVY).max(0.0));
    let left = ((1.0 - rests) * PARTS).floor() / PARTS;
    let share = if radio.is_capped() { most.min(WITHIN_A_CAP) } else { most.min(left).max(LEAST_SHARE) };
    let usual = Spells::of_length(length, share, radio.bare_airtime(MAX_DATAGRAM));
    let longer = radio.bare_airtime(frame_length).saturating_sub(radio.bare_airtime(USUAL_LENGTH));
    Spells {
        period: (usual.period + LONGER_TRIES * longer).min(usual.length().div_f64(LEAST_SHARE)),
        ..usual
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::RadioKind;

    use super::*;

    #[test]
    fn long_frames_get_longer_rests_and_short_ones_beside_them_no_longer_spells() {
        let radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };
        let [usual, long] = [200, 1400].map(|length| short(&radio, 0.05, false, length));
        assert_eq!(long.length(), usual.length());
        assert!(long.period - long.length() > 2 * radio.bare_airtime(1400));
    }

    #[test]
    fn a_heavier_load_never_gets_less_room_and_no_load_takes_the_floor_away() {
        for bits_per_second in [100_000, 2_000_000, 50_000_000] {
            let radio = Radio { kind: RadioKind::Channel, bits_per_second, share: 1.0 };
            for (is_relayed, length) in [(false, 0), (true, 200), (false, 1400), (true, 1400)] {
                let share = |percent| short(&radio, f64::from(percent) / 100.0, is_relayed, length).share();
                let shares = Vec::from_iter((0..=100).map(share));
                assert!(shares.is_sorted_by(|a, b| a >= b) && shares[0] < 0.61, "{shares:?}");
                assert!((shares[100] - LEAST_SHARE).abs() < 0.001);
            }
        }
    }
}
