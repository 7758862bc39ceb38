//! How far apart two senders must be. Most radios defer to senders too far off to decode, and two that defer to
//! each other get half a round each. A boat is not told how far that is, and learns it from being slowed.
//!
//! The measure of nearness is overlap: the share of our neighbours that hear the other sender too. A boat sends
//! too rarely to learn alone, so what a sender has just learnt, its neighbours adopt.

use crate::wire::Lesson;

/// The overlap at one range is about this, so a higher limit is none.
const FIRST_LIMIT: f64 = 0.4;
/// After a turn that was slowed the limit falls to this share, or further, to the rival's overlap, but by no
/// more than half. After one that was not, it rises by `EASE`.
const TIGHTEN: f64 = 0.8;
const EASE: f64 = 0.01;
/// A lesson this many rounds old gives way to one heard at second hand.
const STALE: u8 = 3;

pub(super) struct Reserve {
    limit: f64,
    age: u8,
}

impl Default for Reserve {
    fn default() -> Self {
        Self { limit: 1.0, age: u8::MAX }
    }
}

impl Reserve {
    /// The most overlap to allow with a stronger sender.
    pub fn limit(&self) -> f64 {
        self.limit
    }

    pub fn lesson(&self) -> Option<Lesson> {
        (self.limit < 1.0).then_some(Lesson { limit: (self.limit * 255.0).round() as u8, age: self.age })
    }

    pub fn hear(&mut self, lesson: Lesson) {
        if lesson.age < self.age && (lesson.age == 0 || self.age > STALE) {
            (self.limit, self.age) = (f64::from(lesson.limit) / 255.0, lesson.age + 1);
        }
    }

    pub fn slowed_by(&mut self, overlap: f64) {
        (self.limit, self.age) =
            ((self.limit.min(FIRST_LIMIT) * TIGHTEN).min(overlap.max(self.limit / 2.0)), 0);
    }

    /// `unhindered` is whether this boat had a turn with a rival in sight, and was not slowed.
    pub fn end_round(&mut self, unhindered: bool) {
        self.age = self.age.saturating_add(1);
        if unhindered && self.limit < 1.0 {
            (self.limit, self.age) = (self.limit + EASE, 0);
        }
    }
}
