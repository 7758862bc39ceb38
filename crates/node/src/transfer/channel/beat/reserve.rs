//! How far apart two senders must be. Most radios defer to senders too far off to decode, and two that defer to
//! each other get half a round each. A boat is not told how far that is, and learns it from being slowed.
//!
//! The measure of nearness is overlap: the share of our neighbours that hear the other sender too. A boat sends
//! too rarely to learn alone, so what a sender has just learnt, its neighbours adopt. But overlap is a poor ruler,
//! and most turns go to the same few relays, so it serves only for a pair that has not been tried.

use std::collections::BTreeMap;

use driftnet_release::{BitSet, BoatId};

use super::{election::Rival, neighbourhood::Neighbourhood};
use crate::wire::{Fraction, Lesson};

/// The overlap at one range is about this, so a higher limit is none.
const FIRST_LIMIT: f64 = 0.4;
/// After a turn that was slowed the limit falls to this share, or further, to the rival's overlap, but by no
/// more than half. Any lesson may be false, so it rises again by `EASE` in the time of a lease.
const TIGHTEN: f64 = 0.8;
const EASE: f64 = 0.25;
/// A lesson this many rounds old gives way to one heard at second hand.
const STALE: u8 = 3;

pub(super) struct Reserve {
    limit: f64,
    age: u8,
    /// Rivals that have slowed us, each with the share of a lease for which that still counts.
    near: BTreeMap<BoatId, f64>,
    /// Rivals that did not, the last time that we sent beside them.
    clear: BitSet,
}

impl Default for Reserve {
    fn default() -> Self {
        Self { limit: 1.0, age: u8::MAX, near: BTreeMap::new(), clear: BitSet::default() }
    }
}

impl Reserve {
    /// Whether to leave the round to this stronger sender.
    pub fn forbids(&self, boat: BoatId, around: &Neighbourhood) -> bool {
        self.near.contains_key(&boat) || !self.is_clear_of(boat) && around.overlap(boat) > self.limit
    }

    pub fn is_clear_of(&self, boat: BoatId) -> bool {
        self.clear.contains(boat.0)
    }

    pub fn lesson(&self) -> Option<Lesson> {
        (self.limit < 1.0).then_some(Lesson { limit: Fraction::nearest(self.limit), age: self.age })
    }

    pub fn hear(&mut self, lesson: Lesson) {
        if lesson.age < self.age && (lesson.age == 0 || self.age > STALE) {
            (self.limit, self.age) = (lesson.limit.get(), lesson.age + 1);
        }
    }

    pub fn slowed_by(&mut self, &Rival { boat, overlap, .. }: &Rival) {
        self.near.insert(boat, 1.0);
        self.clear.remove(boat.0);
        if overlap > 0.0 {
            (self.limit, self.age) =
                ((self.limit.min(FIRST_LIMIT) * TIGHTEN).min(overlap.max(self.limit / 2.0)), 0);
        }
    }

    /// `unhindered` is the rival that was in sight, if this boat had a turn and was not slowed.
    pub fn end_round(&mut self, unhindered: Option<Rival>, rounds_in_a_lease: f64) {
        self.age = self.age.saturating_add(1);
        self.limit = (self.limit + EASE / rounds_in_a_lease).min(1.0);
        self.near.values_mut().for_each(|left| *left -= 1.0 / rounds_in_a_lease);
        self.near.retain(|_, left| *left > 0.0);
        self.clear.extend(unhindered.map(|rival| rival.boat.0));
    }
}
