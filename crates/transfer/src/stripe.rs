//! Which chunks each radio favours, where several join two stations.
//!
//! Radios that chose alike would send the same chunk at once, and gain nothing. So the chunks are dealt out among them, in
//! proportion to what each can carry. Nothing on the air says so: both ends work it out from the radios that they share.

use driftnet_base::{Radio, RadioKind};

/// The deal repeats after this many chunks, which two, three and four equal radios all divide.
const PERIOD: u16 = 24;
/// On a channel a relay must hear, send and keep quiet in turn. On links it does all that at once.
const LINKS_ADVANTAGE: f64 = 3.0;

/// A radio with less than this share of the best one's capacity is dealt nothing. The best then brings the chunks in their
/// order, which boats that lack it need, and the other helps from the far end.
const LEAST_CAPACITY: f64 = 0.25;

/// One radio's part of the chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stripe(u32);

impl Stripe {
    /// For a radio that is the only one.
    pub const WHOLE: Self = Self((1 << PERIOD) - 1);

    /// The stripe of the radio at place `own`. The radios that take no part in the deal are `None`.
    pub fn dealt(radios: &[Option<Radio>], own: usize) -> Self {
        let capacity = |radio: &Radio| {
            let advantage = if radio.kind == RadioKind::Links { LINKS_ADVANTAGE } else { 1.0 };
            radio.bits_per_second as f64 * radio.share * advantage
        };
        let least = LEAST_CAPACITY * radios.iter().flatten().map(capacity).fold(0.0, f64::max);
        let capacities =
            radios.iter().enumerate().filter_map(|(place, radio)| Some((place, capacity(radio.as_ref()?))));
        let capacities = Vec::from_iter(capacities.filter(|&(_, capacity)| capacity >= least));
        let mut dealt = vec![0.0; radios.len()];
        let mut next_owner = || {
            let candidates =
                capacities.iter().map(|&(place, capacity)| (place, (dealt[place] + 1.0) / capacity));
            let (owner, _) = candidates.min_by(|a, b| a.1.total_cmp(&b.1))?;
            dealt[owner] += 1.0;
            Some(owner)
        };
        Self((0..PERIOD).map(|chunk| u32::from(next_owner() == Some(own)) << chunk).sum())
    }

    #[inline]
    pub fn has(self, chunk: u16) -> bool {
        self.0 >> (chunk % PERIOD) & 1 == 1
    }

    /// The share of all chunks that it has.
    pub fn share(self) -> f64 {
        f64::from(self.0.count_ones()) / f64::from(PERIOD)
    }
}

/// Of chunks that are worth the same, the one of lowest rank goes first. Those that are not this radio's `own` are taken from
/// the far end, which their radio will come to last.
pub(crate) fn rank(chunk: u16, is_own: bool) -> u32 {
    if is_own { chunk.into() } else { u32::MAX - u32::from(chunk) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn channel(megabits: u64) -> Option<Radio> {
        Some(Radio { kind: RadioKind::Channel, bits_per_second: megabits * 1_000_000, share: 1.0 })
    }

    fn owners(radios: &[Option<Radio>]) -> Vec<usize> {
        let owner = |chunk| {
            let owners = Vec::from_iter((0..radios.len()).filter(|&it| Stripe::dealt(radios, it).has(chunk)));
            assert_eq!(owners.len(), 1);
            owners[0]
        };
        (0..100).map(owner).collect()
    }

    #[test]
    fn equal_radios_take_turns() {
        for count in 1..=4 {
            assert_eq!(owners(&vec![channel(2); count]), Vec::from_iter((0..100).map(|it| it % count)));
        }
    }

    #[test]
    fn a_quicker_radio_has_more_and_an_absent_or_far_slower_one_nothing() {
        assert_eq!(owners(&[channel(2), None, channel(6)])[..8], [2, 2, 0, 2, 2, 2, 0, 2]);
        assert_eq!(Stripe::dealt(&[channel(2), None], 0), Stripe::WHOLE);
        assert_eq!(Stripe::dealt(&[channel(2), channel(11)], 1), Stripe::WHOLE);
    }
}
