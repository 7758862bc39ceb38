//! A fleet's radios as one, which is all that a forecast needs.

use driftnet_node::{Radio, RadioNumber, transfer::USUAL_HOPS};
use driftnet_release::{Earshot, RadioReach};

use super::forecast::by_airtime;

/// A radio counts if this share of the boats has a direct way to shore on it. One that fewer boats have, or that is too
/// short to span the fleet, does little for the last boat.
const NEARLY_ALL: f64 = 0.9;
/// Radios of different kinds and caps are compared by the time that each takes for a delta of this size.
const USUAL_DELTA: u64 = 45_000_000;

/// One radio that is as quick as all those that span the fleet. That is the first radio until reports show more.
///
/// `radios` are those of shore's own that work, and `reported` has each boat's.
pub(crate) fn as_one<'a>(
    radios: &[(RadioNumber, Radio)],
    reported: impl Iterator<Item = &'a [RadioReach]> + Clone,
) -> Radio {
    let spans_the_fleet = |&&(radio, _): &&(RadioNumber, Radio)| {
        let has_it = |its: &&[RadioReach]| match radio {
            // Every station has it, and it carries no less where a longer radio leads to shore in fewer hops.
            RadioNumber::FIRST => !its.contains(&RadioReach { radio, reach: Earshot::Nobody }),
            _ => its.contains(&RadioReach { radio, reach: Earshot::Shoreward }),
        };
        let with_it = reported.clone().filter(has_it).count();
        with_it > 0 && with_it as f64 >= NEARLY_ALL * reported.clone().count() as f64
    };
    let counted = Vec::from_iter(radios.iter().filter(spans_the_fleet).map(|&(_, radio)| radio));
    let Some(&first) = counted.first() else { return radios[0].1 };
    let speed: f64 = counted.iter().map(|&radio| speed_of(radio, first)).sum();
    Radio { bits_per_second: (first.bits_per_second as f64 * speed) as u64, ..first }
}

/// How many times as fast as on the `other` a delivery is on this radio.
pub(crate) fn speed_of(radio: Radio, other: Radio) -> f64 {
    let time = |radio| by_airtime(radio, USUAL_HOPS.into(), USUAL_DELTA);
    time(other) / time(radio)
}

#[cfg(test)]
mod tests {
    use driftnet_node::RadioKind;

    use super::*;

    const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };

    /// In Mbps, for so many boats of each sort.
    fn rate(second: Radio, boats: &[(usize, &[Earshot])]) -> f64 {
        let numbered = |its: &[Earshot]| {
            Vec::from_iter(RadioNumber::all().zip(its).map(|(radio, &reach)| RadioReach { radio, reach }))
        };
        let reported = Vec::from_iter(boats.iter().flat_map(|&(count, its)| vec![numbered(its); count]));
        let radios = Vec::from_iter(RadioNumber::all().zip([RADIO, second]));
        as_one(&radios, reported.iter().map(Vec::as_slice)).bits_per_second as f64 / 1e6
    }

    #[test]
    fn a_radio_counts_only_while_it_spans_the_fleet() {
        use Earshot::*;
        let both: &[Earshot] = &[Shoreward; 2];
        assert_eq!(rate(RADIO, &[(19, both), (1, &[Shoreward, Nobody])]), 4.0);
        assert_eq!(rate(RADIO, &[]), 2.0);
        assert_eq!(rate(RADIO, &[(10, both), (10, &[])]), 2.0, "half the boats are fitted");
        let fast = Radio { bits_per_second: 20_000_000, ..RADIO };
        assert_eq!(rate(fast, &[(10, both), (10, &[Shoreward, Neighbours])]), 2.0, "it is too short");
        assert_eq!(rate(fast, &[(20, &[Nobody, Shoreward])]), 20.0, "the first has died");
        let slow = Radio { bits_per_second: 50_000, ..RADIO };
        assert!(rate(slow, &[(20, &[Neighbours, Shoreward])]) >= 2.0, "it is long and slow");
        assert!((2.5..3.0).contains(&rate(Radio { share: 0.5, ..RADIO }, &[(20, both)])), "it has a cap");
    }
}
