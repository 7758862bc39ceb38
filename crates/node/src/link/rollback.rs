//! Gets a rollback through a shared channel that is full of symbols.
//!
//! A boat under a burst hears nothing from beyond its sender's range. So a boat that learns of a rollback sends no
//! symbols for a quiet period, and repeats the rollback in the control slots, where it reaches the next sender's boats.
//! That sender may keep another schedule, so the rollback is also repeated often enough to hit its slots by chance.

use std::time::Duration;

use driftnet_base::{Radio, Rng, Time, crowd, millis, seconds};

use crate::wire::{self, Message};

/// Long enough for two control slots.
const QUIET_PERIOD: Duration = seconds(3);
const REPEATED_FOR: Duration = seconds(6);
/// A neighbourhood repeats it about this many times in each control slot, and in each period.
const SPEAKERS: f64 = 5.0;
const PERIOD: Duration = millis(50);
/// On a slow radio the period is longer, so that its repeats take no more of the air than this.
const MOST_AIR: f64 = 0.5;
/// Boats that are nearer to shore or further out draw lots of their own. Under a cap, up to so many hops share that air.
const HOPS_HEARD: f64 = 3.0;
/// After so many periods, a crowd that has not been heard to repeat it once for each may be made up. A boat then believes
/// in only a few rivals, and speaks in every control slot.
const PERIODS_TO_PROVE: f64 = 10.0;
pub(super) const UNPROVEN_RIVALS: usize = 25;

pub(super) struct Rollback {
    pub message: Message,
    pub quiet_until: Time,
    pub ends_at: Time,
    period: Duration,
    repeat_at: Time,
    slot_at: Time,
    began_at: Time,
    overheard: u32,
}

impl Rollback {
    /// `rivals` of the `crowd` draw lots with this boat.
    pub fn new(
        now: Time,
        rng: &mut Rng,
        radio: &Radio,
        message: Message,
        rivals: usize,
        crowd: usize,
    ) -> Self {
        let hops =
            ((crowd + 1) as f64 / (rivals + 1) as f64).min(if radio.is_capped() { HOPS_HEARD } else { 1.0 });
        let airtime = radio.airtime(wire::size(std::slice::from_ref(&message)));
        let repeat_at = now.between(rng, Duration::ZERO, PERIOD / 2);
        Self {
            message,
            quiet_until: now + QUIET_PERIOD,
            ends_at: now + REPEATED_FOR,
            period: PERIOD.mul_f64(radio.slowdown()).max(airtime.mul_f64(hops * SPEAKERS / MOST_AIR)),
            repeat_at,
            slot_at: now,
            began_at: now,
            overheard: 0,
        }
    }

    pub fn deadline(&self) -> Time {
        self.repeat_at.min(self.slot_at)
    }

    pub fn overhear(&mut self, message: &Message) {
        self.overheard = self.overheard.saturating_add((*message == self.message).into());
    }

    /// Whether to send it now. `rivals` could do so in this boat's place. `next_slot` is `now` if none is known.
    pub fn poll(&mut self, now: Time, rng: &mut Rng, rivals: usize, next_slot: Time) -> bool {
        let periods = (now - self.began_at).div_duration_f64(self.period);
        let is_disproven = periods > PERIODS_TO_PROVE && f64::from(self.overheard) < periods;
        let crowd = if is_disproven { rivals.min(UNPROVEN_RIVALS) } else { rivals };
        let is_in_a_slot = now >= self.slot_at && next_slot > now;
        let is_due = now >= self.repeat_at;
        if is_due {
            let period = self.period.div_f64(crowd::share(SPEAKERS, crowd).max(1.0));
            self.repeat_at = now.between(rng, period / 2, period * 3 / 2);
        }
        if now >= self.slot_at {
            self.slot_at = if next_slot > now { next_slot } else { self.repeat_at };
        }
        is_in_a_slot && is_disproven || (is_due || is_in_a_slot) && crowd::speaks(rng, SPEAKERS, crowd)
    }
}
