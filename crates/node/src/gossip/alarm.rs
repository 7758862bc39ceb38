//! Gets a rollback through air that is full of data.
//!
//! A boat under a burst hears nothing from beyond its sender's range. So whoever learns of a rollback stops
//! sending symbols for a while, and repeats it in the beat's silences, where it reaches the next sender's boats.

use std::time::Duration;

use driftnet_release::{Record, Verified};

use super::replies;
use crate::{
    Ledger, Time,
    io::Io,
    time::{millis, seconds},
};

/// Two of a beat's pauses.
const HUSH: Duration = seconds(3);
const LASTS: Duration = seconds(6);
/// A neighbourhood repeats it about this often in each silence, or in each period when there is no beat.
const VOICES: u32 = 5;
const PERIOD: Duration = millis(250);

pub(super) struct Alarm {
    rollback: Verified<Record>,
    at: Time,
    until: Time,
}

impl Alarm {
    pub fn raise(io: &mut Io, rollback: &Verified<Record>) -> Self {
        io.hush(HUSH);
        Self { rollback: rollback.clone(), at: io.between(Duration::ZERO, PERIOD / 8), until: io.now + LASTS }
    }

    pub fn deadline(&self) -> Time {
        self.at
    }

    /// Returns whether the alarm goes on.
    pub fn poll(&mut self, io: &mut Io, ledger: &Ledger) -> bool {
        if io.now >= self.at {
            if io.rng.u32(..io.degree.max(1)) < VOICES {
                io.send(None, &[replies::piece(ledger, &self.rollback, 0)]);
            }
            let silence = io.next_silence();
            self.at = if silence > io.now { silence } else { io.between(PERIOD / 2, PERIOD * 3 / 2) };
        }
        io.now < self.until
    }
}
