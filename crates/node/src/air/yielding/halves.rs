//! Where symbols go as two [halves](Half). journal/940-symbols-in-halves.md has the measurements.
//!
//! One frame from a host that the sender cannot hear spoils a whole symbol, but only one half. A second frame costs its
//! headers and its gap, so halves gain only where such hosts send often.

use driftnet_base::{Half, MAX_DATAGRAM, Radio, Spells};

/// At a usual listener, hidden hosts take about this share of the heaviest load in the fleet.
const HIDDEN: f64 = 0.5;
/// Uneven traffic has fewer of them, so halves must seem to gain this much.
const LEAST_GAIN: f64 = 1.06;

/// The `short` spells with room for both halves of each symbol, if halves pay beside this `load` of frames that have so many
/// bytes. They keep their share of the air. A cap's own rests are fitted to whole symbols.
pub(super) fn spells(short: Spells, radio: &Radio, load: f64, frame_length: usize) -> Option<Spells> {
    let [whole, half, other] = [MAX_DATAGRAM, Half::DATAGRAM, frame_length].map(|it| radio.bare_airtime(it));
    let fewer_collisions = HIDDEN * load * (whole - half).div_duration_f64(other);
    let longer = (2 * half).div_duration_f64(whole);
    let pays = fewer_collisions.exp() / longer > LEAST_GAIN && !radio.is_capped();
    pays.then(|| Spells { symbol: 2 * half, period: short.period.mul_f64(longer), ..short })
}

#[cfg(test)]
mod tests {
    use driftnet_base::RadioKind;

    use super::{super::policy, *};

    const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };

    /// The least load at which halves pay, in percent.
    fn threshold(radio: Radio, length: usize) -> Option<u8> {
        let short = policy::short(&radio, 0.1, false, length);
        (0..=20).find(|&percent| spells(short, &radio, f64::from(percent) / 100.0, length).is_some())
    }

    #[test]
    fn halves_pay_only_beside_many_short_frames_on_a_slow_radio_with_no_cap() {
        let at = |bits_per_second| Radio { bits_per_second, ..RADIO };
        let by_rate = [500_000, 2_000_000, 11_000_000].map(|it| threshold(at(it), 200));
        assert_eq!(by_rate, [Some(8), Some(12), None]);
        assert_eq!([threshold(RADIO, 1400), threshold(Radio { share: 0.5, ..RADIO }, 200)], [None; 2]);
    }

    #[test]
    fn halves_take_no_more_of_the_air_than_whole_symbols() {
        let short = policy::short(&RADIO, 0.14, false, 200);
        let halved = spells(short, &RADIO, 0.14, 200).unwrap();
        assert!((halved.share() - short.share()).abs() < 1e-6);
        assert_eq!(halved.length(), RADIO.bare_airtime(Half::DATAGRAM) * 2 * short.symbols);
    }
}
