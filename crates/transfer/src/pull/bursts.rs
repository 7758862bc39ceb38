//! Under a cap a sender fires several symbols at once and then rests, and listeners time each burst. If the sender's
//! radio defers to another sender, the two take turns, and the burst is slow.
//!
//! A busy computer stretches bursts too, and must not be taken for that. It leaves one long gap, or hands over
//! symbols faster than any radio could bring them.

use std::{ops::Range, time::Duration};

use driftnet_base::{BoatId, MAX_DATAGRAM, Radio, Time, millis};

/// Long beside jitter and clock errors, and short for whoever else needs the radio.
const LENGTH: Duration = millis(50);
/// Well inside the radio's queue of 64 frames.
const MOST_SYMBOLS: u16 = 40;
/// A symbol that leaves the air this much later than it would alone has waited for another sender.
pub const LATE: Duration = millis(25);
/// Half as much again as the usual radio has.
const JITTER: Duration = millis(15);
/// A gap counts for no more than this many times the frames in it, and the jitter.
const LONGEST_GAP: u32 = 3;

/// In symbols. It takes two to show a delay.
pub fn size(radio: &Radio) -> u16 {
    let symbols = LENGTH.div_duration_f64(radio.bare_airtime(MAX_DATAGRAM)).round() as u16;
    if radio.is_capped() { symbols.clamp(2, MOST_SYMBOLS) } else { 1 }
}

/// The symbols that go at once, from this one on. Bursts end at round numbers, so listeners can tell them apart.
pub(super) fn starting_at(radio: &Radio, first: u16) -> Range<u16> {
    first..first.saturating_add(size(radio) - first % size(radio))
}

/// A burst as it is being heard.
pub(super) struct Burst {
    pub sender: BoatId,
    pub heard_at: Time,
    /// The first of its symbols that came, and the latest.
    first: u16,
    latest: u16,
    took: Duration,
    /// How much quicker than the radio the last few symbols came.
    early: Duration,
    is_judged: bool,
}

impl Burst {
    pub fn new(now: Time, sender: BoatId, number: u16) -> Self {
        let (took, early) = (Duration::ZERO, Duration::ZERO);
        Self { sender, heard_at: now, first: number, latest: number, took, early, is_judged: false }
    }

    pub fn has(&self, radio: &Radio, number: u16) -> bool {
        self.first / size(radio) == number / size(radio)
    }

    /// Whether this computer was handed symbols in a bunch, and so cannot time them.
    pub fn came_too_fast(&self) -> bool {
        self.early > JITTER
    }

    /// Takes its next symbol. Returns whether that shows the burst to be slow, which only one symbol does.
    pub fn hear(&mut self, now: Time, radio: &Radio, number: u16) -> bool {
        let alone = |since: u16| radio.bare_airtime(MAX_DATAGRAM) * number.saturating_sub(since).into();
        let (gap, due) = (now - self.heard_at, alone(self.latest));
        self.took += gap.min(due * LONGEST_GAP + JITTER);
        self.early = (self.early + due).saturating_sub(gap);
        (self.latest, self.heard_at) = (self.latest.max(number), now);
        self.is_judged |= self.came_too_fast();
        // A bunch comes after a delay, so only the last quarter can tell.
        let is_near_the_end = number % size(radio) >= size(radio) * 3 / 4;
        let is_slow = !self.is_judged && is_near_the_end && self.took > alone(self.first) + LATE;
        self.is_judged |= is_slow;
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tdma::testing::RADIO;

    const CAPPED: Radio = Radio { share: 0.3, ..RADIO };

    /// Whether a burst of eight is found slow, when its symbols come after these gaps, in milliseconds.
    fn is_slow(gaps: [u64; 7]) -> bool {
        let (mut now, mut burst) = (Time(0), Burst::new(Time(0), BoatId(1), 0));
        let verdicts = (1..).zip(gaps).map(|(number, gap)| {
            now += millis(gap);
            burst.hear(now, &CAPPED, number)
        });
        verdicts.filter(|&is_slow| is_slow).count() == 1
    }

    #[test]
    fn a_burst_that_takes_turns_with_another_is_slow() {
        assert!(is_slow([12; 7]) && !is_slow([6; 7]));
    }

    #[test]
    fn a_stall_of_the_listener_is_not() {
        assert!(!is_slow([6, 300, 0, 0, 0, 0, 0]));
    }
}
