//! Gets a rollback through a shared channel that is full of symbols.
//!
//! A boat under a burst hears nothing from beyond its sender's range. So a boat that learns of a rollback sends no
//! symbols for a quiet period, and repeats the rollback in the control slots, where it reaches the next sender's boats.
//! That sender may keep another schedule, so the rollback is also repeated often enough to hit its slots by chance.

use std::time::Duration;

use driftnet_base::{Rng, Time, crowd, millis, seconds};

use crate::wire::Message;

/// Long enough for two control slots.
const QUIET_PERIOD: Duration = seconds(3);
const REPEATED_FOR: Duration = seconds(6);
/// A neighbourhood repeats it about this many times in each control slot, and in each period.
const SPEAKERS: f64 = 5.0;
const PERIOD: Duration = millis(50);

pub(super) struct Rollback {
    pub message: Message,
    pub quiet_until: Time,
    pub ends_at: Time,
    repeat_at: Time,
    slot_at: Time,
}

impl Rollback {
    pub fn new(now: Time, rng: &mut Rng, message: Message) -> Self {
        let repeat_at = now.between(rng, Duration::ZERO, PERIOD / 2);
        Self {
            message,
            quiet_until: now + QUIET_PERIOD,
            ends_at: now + REPEATED_FOR,
            repeat_at,
            slot_at: now,
        }
    }

    pub fn deadline(&self) -> Time {
        self.repeat_at.min(self.slot_at)
    }

    /// Whether to send it now. `next_slot` is `now` if none is known, and `slowdown` is the cap's.
    pub fn poll(&mut self, now: Time, rng: &mut Rng, crowd: usize, slowdown: f64, next_slot: Time) -> bool {
        let mut is_due = now >= self.repeat_at;
        if is_due {
            let period = PERIOD.mul_f64(slowdown / crowd::share(SPEAKERS, crowd).max(1.0));
            self.repeat_at = now.between(rng, period / 2, period * 3 / 2);
        }
        if now >= self.slot_at {
            is_due |= next_slot > now;
            self.slot_at = if next_slot > now { next_slot } else { self.repeat_at };
        }
        is_due && crowd::speaks(rng, SPEAKERS, crowd)
    }
}
