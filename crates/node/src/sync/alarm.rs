//! Gets a rollback through air that is full of data.
//!
//! A boat under a burst hears nothing from beyond its sender's range. So whoever learns of a rollback stops
//! sending symbols for a while, and repeats it in the beat's silences, where it reaches the next sender's boats.
//! That sender may keep another beat, so the rollback is also repeated often enough to hit a silence by chance.

use std::time::Duration;

use driftnet_base::{millis, seconds};
use driftnet_release::{Record, Verified};

use super::replies;
use crate::{Ledger, Time, io::Io};

/// Two of a beat's pauses.
const HUSH: Duration = seconds(3);
const LASTS: Duration = seconds(6);
/// A neighbourhood repeats it about this often in each silence, and in each period.
const VOICES: u32 = 5;
const PERIOD: Duration = millis(50);

pub(super) struct Alarm {
    rollback: Verified<Record>,
    at: Time,
    silence_at: Time,
    until: Time,
}

impl Alarm {
    pub fn raise(io: &mut Io, rollback: &Verified<Record>) -> Self {
        io.hush(HUSH);
        Self {
            rollback: rollback.clone(),
            at: io.between(Duration::ZERO, PERIOD / 2),
            silence_at: io.now,
            until: io.now + LASTS,
        }
    }

    pub fn deadline(&self) -> Time {
        self.at.min(self.silence_at)
    }

    /// Returns whether the alarm goes on.
    pub fn poll(&mut self, io: &mut Io, ledger: &Ledger) -> bool {
        let mut is_due = io.now >= self.at;
        if is_due {
            let period = PERIOD
                .mul_f64(io.radio.slowdown() * f64::from(io.degree.clamp(1, VOICES)) / f64::from(VOICES));
            self.at = io.between(period / 2, period * 3 / 2);
        }
        if io.now >= self.silence_at {
            let next = io.next_silence();
            is_due |= next > io.now;
            self.silence_at = if next > io.now { next } else { self.at };
        }
        if is_due && io.rng.u32(..io.degree.max(1)) < VOICES {
            io.send(None, &[replies::piece(ledger, &self.rollback, 0)]);
        }
        io.now < self.until
    }
}
