//! How much slower to pull under a cap, for the sake of senders that a radio senses and cannot hear. They cannot be
//! counted, so each sign of them slows a sender sharply, and that wears off. Its neighbours have the same radios, and
//! will soon send too, so they catch it.

use std::time::Duration;

use driftnet_base::seconds;

use crate::{Time, io::Io, wire::Message};

/// Each sign makes a sender this many times slower, up to the second figure. A liar can do no more.
const STEP: f64 = 4.0;
const MOST: f64 = 10.0;
/// The slowdown falls by 1.0 in this time, so that it is gone within two minutes of the last sign.
const EASE: Duration = seconds(12);
/// The share that a neighbour catches, so that it fades with distance.
const CAUGHT: f64 = 0.9;

#[derive(Default)]
pub(super) struct Caution {
    until: Time,
}

impl Caution {
    pub fn slowdown(&self, now: Time) -> f64 {
        1.0 + (self.until - now).div_duration_f64(EASE)
    }

    pub fn raise(&mut self, now: Time) {
        self.until = now + EASE.mul_f64((self.slowdown(now) * STEP).min(MOST) - 1.0);
    }

    pub fn catch(&mut self, now: Time, for_s: u16) {
        self.until =
            self.until.max(now + seconds(for_s.into()).min(EASE.mul_f64(MOST - 1.0)).mul_f64(CAUGHT));
    }

    pub fn spread(&self, io: &mut Io, number: u16) {
        if io.now < self.until {
            io.send(
                crate::link::Class::Control,
                None,
                &[Message::Cautious { number, for_s: (self.until - io.now).as_secs() as u16 }],
            );
        }
    }
}
