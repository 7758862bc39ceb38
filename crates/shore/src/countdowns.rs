//! Counts how much of each hold, holdback and order about the air has passed, on shore's own monotonic clock. No wall clock takes part.
//!
//! Invariant: a count is never more than the time that has truly passed since the order. A countdown begins when this
//! shore first sees its order, and stands still while shore is down. So any count, from the disk or from another shore,
//! is safe to believe, the higher of two is the better, and one that is lost only makes a wait longer.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::{Hash, ReleaseId};
use serde::{Deserialize, Serialize};

use crate::timers::{COUNTDOWN_SAVE_INTERVAL, SPENT_COUNTDOWN_SAVE_INTERVAL};

/// What is counted down. The dates only tell orders apart, since a shore that has lost its log can use a number again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Wait {
    Hold { number: u32, since: u32, length_s: u32 },
    Holdback { release: ReleaseId, signed_at: u32, length_s: u32 },
    Air { number: u32, length_s: u32 },
}

impl Wait {
    fn length_s(self) -> u32 {
        let (Self::Hold { length_s, .. } | Self::Holdback { length_s, .. } | Self::Air { length_s, .. }) =
            self;
        length_s
    }
}

/// The seconds that have passed of each wait, as they are saved and sent to the other shores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counts(Vec<(Wait, u32)>);

impl Counts {
    pub fn at_the_end_of(wait: Wait) -> Self {
        Self(vec![(wait, wait.length_s())])
    }

    /// A hash follows, since a count that rot had raised would end a hold early.
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("a Vec always has room");
        bytes.extend(Hash::of(&bytes).0);
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, hash) = bytes.split_last_chunk()?;
        postcard::from_bytes(body).ok().filter(|_| Hash::of(body).0 == *hash)
    }
}

/// Call [`follow`](Self::follow) and then [`poll_counts`](Self::poll_counts) about once a second.
pub(crate) struct Countdowns {
    running: BTreeMap<Wait, Count>,
    given_out_at: Time,
    /// Whether some wait had time left when the counts were last given out, or has been seen to since.
    is_pressing: bool,
}

/// This much of a wait had passed at that time.
#[derive(Clone, Copy)]
struct Count(Duration, Time);

impl Count {
    fn spent_s(self, now: Time) -> u32 {
        (self.0 + (now - self.1)).as_secs().try_into().unwrap_or(u32::MAX)
    }
}

impl Countdowns {
    /// Goes on from the counts that an earlier run saved.
    pub fn resume(now: Time, saved: Counts) -> Self {
        let running = saved.0.into_iter().map(|(wait, spent_s)| (wait, Count(seconds(spent_s.into()), now)));
        Self { running: running.collect(), given_out_at: now, is_pressing: false }
    }

    /// Begins to count those of these waits that are new, and forgets all others.
    pub fn follow(&mut self, now: Time, waits: impl IntoIterator<Item = Wait>) {
        let count = |wait| (wait, self.running.get(&wait).copied().unwrap_or(Count(Duration::ZERO, now)));
        self.running = waits.into_iter().map(count).collect();
    }

    /// Takes the time since then off a wait that was not to run meanwhile.
    pub fn stand_still(&mut self, now: Time, wait: Wait, since: Time) {
        if let Some(Count(_, at)) = self.running.get_mut(&wait) {
            *at = now.min(*at + (now - since));
        }
    }

    /// Catches up with another shore, which may have run while this one was down.
    pub fn merge(&mut self, now: Time, theirs: Counts) {
        for (wait, spent_s) in theirs.0 {
            if let Some(count) = self.running.get_mut(&wait).filter(|it| it.spent_s(now) < spent_s) {
                *count = Count(seconds(spent_s.into()), now);
            }
        }
    }

    /// Goes on rising after the wait is over.
    pub fn spent_s(&self, now: Time, wait: Wait) -> u32 {
        self.running.get(&wait).map_or(0, |count| count.spent_s(now))
    }

    pub fn left_s(&self, now: Time, wait: Wait) -> u32 {
        wait.length_s().saturating_sub(self.spent_s(now, wait))
    }

    /// The counts, if it is time to save them and to tell the other shores.
    pub fn poll_counts(&mut self, now: Time) -> Option<Counts> {
        let has_time_left = self.running.keys().any(|&wait| self.left_s(now, wait) > 0);
        self.is_pressing |= has_time_left;
        let interval = if self.is_pressing { COUNTDOWN_SAVE_INTERVAL } else { SPENT_COUNTDOWN_SAVE_INTERVAL };
        if self.running.is_empty() || now - self.given_out_at < interval {
            return None;
        }
        (self.given_out_at, self.is_pressing) = (now, has_time_left);
        Some(Counts(self.running.iter().map(|(&wait, count)| (wait, count.spent_s(now))).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLD: Wait = Wait::Hold { number: 7, since: 7, length_s: 100 };

    fn at(second: u64) -> Time {
        Time::default() + seconds(second)
    }

    fn counting_from(second: u64, saved: Counts) -> Countdowns {
        let mut countdowns = Countdowns::resume(at(second), saved);
        countdowns.follow(at(second), [HOLD]);
        countdowns
    }

    #[test]
    fn a_count_stands_still_while_shore_is_down() {
        let saved = counting_from(0, Counts::default()).poll_counts(at(30)).unwrap().encode();
        let next_run = counting_from(5000, Counts::decode(&saved).unwrap());
        assert_eq!([5000, 5069, 5070].map(|second| next_run.left_s(at(second), HOLD)), [70, 1, 0]);
    }

    #[test]
    fn no_damaged_count_is_believed() {
        let saved = Counts(vec![(HOLD, 30)]).encode();
        for place in 0..saved.len() {
            let mut damaged = saved.to_vec();
            damaged[place] ^= 0x40;
            assert_eq!((Counts::decode(&damaged), Counts::decode(&saved[..place])), (None, None));
        }
    }

    #[test]
    fn the_higher_of_two_shores_counts_wins() {
        let mut countdowns = counting_from(0, Counts::default());
        for (theirs, left_s) in [(5, 80), (60, 40), (30, 40)] {
            countdowns.merge(at(20), Counts(vec![(HOLD, theirs)]));
            assert_eq!(countdowns.left_s(at(20), HOLD), left_s);
        }
    }

    #[test]
    fn another_order_with_the_same_number_begins_afresh() {
        let other = Wait::Hold { number: 7, since: 3, length_s: 100 };
        assert_eq!(counting_from(0, Counts(vec![(other, 90)])).left_s(at(0), HOLD), 100);
    }

    #[test]
    fn counts_are_saved_often_until_the_end_is_saved_and_then_seldom() {
        let mut countdowns = counting_from(0, Counts::default());
        let saves = Vec::from_iter((0..=700).filter(|&second| countdowns.poll_counts(at(second)).is_some()));
        assert_eq!(saves, [10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 700]);
    }
}
