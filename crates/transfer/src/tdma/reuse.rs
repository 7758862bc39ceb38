//! Two limits on sending beside other boats: one for the radio's sake, and one for the links'.
//!
//! **Interferers.** Most radios defer to senders too far off to decode, and two that defer to each other get half a
//! round each. A boat is not told how far that is, and learns it from being slowed. It remembers each sender that it has
//! tried. For any other it goes by overlap: the share of our neighbours that hear that sender too. A boat sends too rarely
//! to learn a limit on overlap alone, so what one has just learnt, its neighbours adopt.
//!
//! **The duty cycle.** No link may carry a delta twice, and once through costs 1.4. The election cares only for time,
//! and on a thin fleet one relay can end up sending every chunk twice, once to each half of its listeners. So a boat
//! that has repeated too many chunks waits for a round in which they can all hear it.

use std::collections::BTreeMap;

use driftnet_base::{BitSet, BoatId, Fraction};

use super::{Config, OverlapLimit, topology::Topology};

/// The overlap at one range is about this, so a higher limit is none.
const FIRST_LIMIT: f64 = 0.4;
/// After a turn that was slowed the limit falls to this share, or further, to the interferer's overlap, but by no more
/// than half. Any such lesson may be false, so the limit rises again by `EASE` in the time of a lease.
const TIGHTEN: f64 = 0.8;
const EASE: f64 = 0.25;
/// A limit that is this many rounds old gives way to one heard at second hand.
const STALE: u8 = 3;

/// When the limit begins, listeners already lack about this many chunks that must be repeated.
const STILL_TO_COME: f64 = 3.3;
/// The most of its utility that other winners may then jam, even weaker ones.
const TOLERATED: f64 = 0.1;

/// A sender out of our range that our radio may yet defer to.
#[derive(Clone, Copy)]
pub(super) struct Interferer {
    pub boat: BoatId,
    pub overlap: f64,
    pub is_stronger: bool,
}

pub(super) struct Interferers {
    limit: f64,
    /// Rounds since a sender set the limit.
    age: u8,
    /// Senders that have slowed us, each with the share of a lease for which that still counts.
    near: BTreeMap<BoatId, f64>,
    /// Senders that did not, the last time that we sent beside them.
    clear: BitSet,
}

impl Default for Interferers {
    fn default() -> Self {
        Self { limit: 1.0, age: u8::MAX, near: BTreeMap::new(), clear: BitSet::default() }
    }
}

impl Interferers {
    /// Whether to leave the round to this sender, if it is stronger.
    pub fn contains(&self, boat: BoatId, topology: &Topology) -> bool {
        self.near.contains_key(&boat) || !self.is_clear_of(boat) && topology.overlap(boat) > self.limit
    }

    pub fn is_clear_of(&self, boat: BoatId) -> bool {
        self.clear.contains(boat.0)
    }

    pub fn limit(&self) -> Option<OverlapLimit> {
        (self.limit < 1.0).then_some(OverlapLimit { limit: Fraction::nearest(self.limit), age: self.age })
    }

    pub fn hear(&mut self, OverlapLimit { limit, age }: OverlapLimit) {
        if age < self.age && (age == 0 || self.age > STALE) {
            (self.limit, self.age) = (limit.get(), age + 1);
        }
    }

    pub fn slowed_by(&mut self, Interferer { boat, overlap, .. }: Interferer) {
        self.near.insert(boat, 1.0);
        self.clear.remove(boat.0);
        if overlap > 0.0 {
            let tighter = self.limit.min(FIRST_LIMIT) * TIGHTEN;
            (self.limit, self.age) = (tighter.min(overlap.max(self.limit / 2.0)), 0);
        }
    }

    /// `harmless` is the sender that was suspected, if this boat had a turn and was not slowed.
    pub fn end_round(&mut self, harmless: Option<Interferer>, rounds_in_a_lease: f64) {
        self.age = self.age.saturating_add(1);
        self.limit = (self.limit + EASE / rounds_in_a_lease).min(1.0);
        self.near.values_mut().for_each(|left| *left -= 1.0 / rounds_in_a_lease);
        self.near.retain(|_, left| *left > 0.0);
        self.clear.extend(harmless.map(|sender| sender.boat.0));
    }
}

#[derive(Default)]
pub(super) struct DutyCycle {
    sent: BitSet,
    /// Rounds spent on chunks that this boat had sent before.
    repeats: f64,
}

impl DutyCycle {
    /// This boat is about to send so much of a round of this chunk.
    pub fn sends(&mut self, chunk: u16, share: f64) {
        self.repeats += if self.sent.insert(chunk) { 0.0 } else { share };
    }

    /// The share of this boat's utility that other winners may jam, if there is a limit. The delta has so many `chunks`.
    pub fn most_jammed(&self, config: &Config, chunks: u16) -> Option<f64> {
        let allowed = (config.repeats_a_chunk * f64::from(chunks) - STILL_TO_COME).max(1.0);
        (config.duty_cycle && self.repeats > allowed).then_some(TOLERATED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tdma::testing::{peer, topology};

    #[test]
    fn a_sender_that_slowed_us_and_others_as_near_are_avoided_for_a_while() {
        let topology = topology([peer(1, &[7, 8], &[]), peer(2, &[], &[])]);
        let mut interferers = Interferers::default();
        let avoided = |it: &Interferers| [7, 8, 9].map(|boat| it.contains(BoatId(boat), &topology));
        interferers.slowed_by(Interferer { boat: BoatId(7), overlap: 0.5, is_stronger: true });
        assert_eq!(avoided(&interferers), [true, true, false]);
        (0..11).for_each(|_| interferers.end_round(None, 10.0));
        assert_eq!(avoided(&interferers), [false; 3]);
    }

    #[test]
    fn a_boat_may_repeat_one_chunk_in_ten_and_not_every_other() {
        for (every, is_held_back) in [(10, false), (2, true)] {
            let (mut duty, config) = (DutyCycle::default(), Config::default());
            for chunk in 0..30 {
                (0..=u16::from(chunk % every == 0)).for_each(|_| duty.sends(chunk, 1.0));
            }
            assert_eq!(duty.most_jammed(&config, 30).is_some(), is_held_back);
        }
    }
}
