//! Whether the gate works, judged only by the markers that were seen to leave the lanes on time.

use std::time::Duration;

use driftnet_base::{Time, millis, seconds};
use driftnet_gate::{LONGEST_HOLD, Lane};

/// A gate with no rests to keep tests its lanes this often, for this long.
const TEST_EVERY: Duration = seconds(1);
pub const TEST_HOLD: Duration = millis(20);
/// A proof outlasts two tests that fail, since a busy host can read a marker late.
const PROOF_LIFETIME: Duration = millis(3500);
/// How early and how late a marker may be seen.
const EARLY: Duration = millis(3);
const LATE: Duration = millis(50);
/// The gate gives up once it has no proof, and this many markers in a row have given none.
const MOST_MISSED: u32 = 4;

#[derive(Default)]
pub struct Proof {
    good_until: [Time; Lane::ALL.len()],
    missed: [u32; Lane::ALL.len()],
    next_marker: Time,
    pub next_test: Time,
}

impl Proof {
    /// Whether a marker should follow the ballast, in lanes of which the first opens then. One that is hardly held proves
    /// nothing, and one that follows another would be counted as missed while that is still held.
    pub fn wants_a_marker(&self, now: Time, open_at: Time) -> bool {
        now >= self.next_marker && open_at > now + 2 * EARLY
    }

    pub fn note_sent(&mut self, now: Time) {
        self.missed.iter_mut().for_each(|missed| *missed += 1);
        (self.next_marker, self.next_test) = (now + LONGEST_HOLD, now + TEST_EVERY);
    }

    pub fn note_seen(&mut self, now: Time, lane: Lane, due: Time) {
        if due - now <= EARLY && now - due <= LATE {
            (self.good_until[lane as usize], self.missed[lane as usize]) = (now + PROOF_LIFETIME, 0);
        }
    }

    pub fn works_until(&self) -> Time {
        self.good_until.into_iter().min().expect("there are lanes")
    }

    /// A gate that was merely frozen has no proof either, but has missed nothing.
    pub fn has_failed(&self, now: Time) -> bool {
        now >= self.works_until() && self.missed.iter().any(|&missed| missed > MOST_MISSED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(ms * 1000)
    }

    #[test]
    fn only_a_marker_that_leaves_both_lanes_on_time_is_proof() {
        let works_after = |seen_ms: [u64; 2]| {
            let mut proof = Proof::default();
            Lane::ALL.into_iter().zip(seen_ms).for_each(|(lane, ms)| proof.note_seen(at(ms), lane, at(100)));
            proof.works_until() > at(1000)
        };
        assert_eq!([[100, 110], [100, 80], [400, 100]].map(works_after), [true, false, false]);
    }

    #[test]
    fn it_fails_by_missed_markers_and_not_by_time_alone() {
        let mut proof = Proof::default();
        Lane::ALL.into_iter().for_each(|lane| proof.note_seen(at(0), lane, at(0)));
        proof.note_sent(at(1000));
        assert!(!proof.has_failed(at(60_000)));
        (0..MOST_MISSED).for_each(|_| proof.note_sent(at(2000)));
        assert!(!proof.has_failed(at(2000)) && proof.has_failed(at(4000)));
    }
}
