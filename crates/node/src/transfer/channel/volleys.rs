//! Under a cap a pull sends several symbols at once, and a listener times them. If the sender's radio defers to
//! another sender, they take turns, and the volley is drawn out.
//!
//! A busy computer draws volleys out too, and must not be taken for that. It leaves one long gap, or hands over
//! symbols faster than any radio could bring them.

use std::{ops::Range, time::Duration};

use driftnet_base::millis;
use driftnet_release::BoatId;

use super::beat::volley;
use crate::{Radio, Time, io::Io, wire::MAX_DATAGRAM};

/// Half as much again as the contract's radio has.
const JITTER: Duration = millis(15);
/// A gap counts for no more than this many times the frames in it, and the jitter.
const LONGEST_GAP: u32 = 3;

/// As it is being heard.
pub(super) struct Volley {
    pub sender: BoatId,
    pub heard_at: Time,
    /// The first of its symbols that came, and the latest.
    first: u16,
    latest: u16,
    took: Duration,
    /// How much quicker than the radio the last few came.
    haste: Duration,
    judged: bool,
}

impl Volley {
    pub fn new(now: Time, sender: BoatId, number: u16) -> Self {
        let (took, haste) = (Duration::ZERO, Duration::ZERO);
        Self { sender, heard_at: now, first: number, latest: number, took, haste, judged: false }
    }

    pub fn has(&self, radio: &Radio, number: u16) -> bool {
        self.first / size(radio) == number / size(radio)
    }

    pub fn is_hasty(&self) -> bool {
        self.haste > JITTER
    }

    /// Returns whether this symbol shows it drawn out, which only one does.
    pub fn goes_on(&mut self, io: &Io, number: u16) -> bool {
        let alone = |since: u16| io.radio.bare_airtime(MAX_DATAGRAM) * number.saturating_sub(since).into();
        let (gap, due) = (io.now - self.heard_at, alone(self.latest));
        self.took += gap.min(due * LONGEST_GAP + JITTER);
        self.haste = (self.haste + due).saturating_sub(gap);
        (self.latest, self.heard_at) = (self.latest.max(number), io.now);
        self.judged |= self.is_hasty();
        // Haste comes after a delay, so only the last quarter can tell.
        let near_the_end = number % size(&io.radio) >= size(&io.radio) * 3 / 4;
        let drawn_out = !self.judged && near_the_end && self.took > alone(self.first) + volley::LATE;
        self.judged |= drawn_out;
        drawn_out
    }
}

/// The symbols that go at once, from this one on. Volleys end at round numbers, so listeners can tell them apart.
pub(super) fn from(radio: &Radio, first: u16) -> Range<u16> {
    first..first.saturating_add(size(radio) - first % size(radio))
}

/// It takes two symbols to show a delay.
pub(super) fn size(radio: &Radio) -> u16 {
    if radio.is_capped() { volley::size(radio).max(2) } else { 1 }
}
