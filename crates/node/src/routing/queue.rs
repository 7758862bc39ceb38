//! The reports that a boat holds for shore. A relay cannot tell true from forged, so it reads none of them, and
//! none can displace another except by filling the queue.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::MAX_REPORT_SIZE;

use crate::wire::{Haste, Letter};

/// Two from each boat of a large fleet: 400 kB at worst.
const CAPACITY: usize = 2048;
/// A signature.
const SHORTEST: usize = 64;
/// A letter's haste is only a neighbour's word, so it lasts this long. By then a boat that is in a hurry has written again.
const STALE_AFTER: Duration = seconds(60);
/// The queue after those for each haste.
const STALE: usize = 4;

pub(super) fn is_stale(now: Time, leave_at: Time) -> bool {
    now - leave_at >= STALE_AFTER
}

/// Whether it has the length of a report.
pub(super) fn could_be_report(letter: &Letter) -> bool {
    (SHORTEST..=MAX_REPORT_SIZE).contains(&letter.report.len())
}

/// How long a report waits at each hop for others to share its frame. Alone it costs three times the air.
fn linger(haste: Haste) -> Duration {
    match haste {
        Haste::Alarm | Haste::Urgent => Duration::ZERO,
        Haste::Soon => seconds(2),
        Haste::Whenever => seconds(40),
    }
}

/// A queue for each [`Haste`] and one for the stale, of letters and when each should leave.
#[derive(Default)]
pub(super) struct Queue([VecDeque<(Letter, Time)>; STALE + 1]);

impl Queue {
    /// When the queue is full, the oldest of the least urgent goes.
    pub fn add(&mut self, now: Time, letter: Letter) {
        let leave_at = now + linger(letter.haste);
        self.0[letter.haste as usize].push_back((letter, leave_at));
        if self.len() > CAPACITY {
            self.0.iter_mut().rev().find_map(VecDeque::pop_front);
        }
    }

    /// Letters that were taken out, and did not get through, keep their places and their age.
    pub fn put_back(&mut self, letters: impl DoubleEndedIterator<Item = (Letter, Time)>) {
        letters.rev().for_each(|(letter, at)| self.0[letter.haste as usize].push_front((letter, at)));
    }

    /// Puts the letters that are long overdue behind all others, so that what a liar left here delays nothing newer.
    pub fn age(&mut self, now: Time) {
        let [fresh @ .., stale] = &mut self.0;
        for queue in fresh {
            let overdue = queue.partition_point(|&(_, leave_at)| is_stale(now, leave_at));
            let demoted = |(letter, at)| (Letter { haste: Haste::Whenever, ..letter }, at);
            stale.extend(queue.drain(..overdue).map(demoted));
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(VecDeque::len).sum()
    }

    pub fn most_urgent(&self) -> Option<Haste> {
        self.0.iter().find_map(VecDeque::front).map(|(letter, _)| letter.haste)
    }

    /// When the first of those with at least this haste should leave.
    pub fn leave_at(&self, least: Haste) -> Time {
        let firsts = self.0[..=last_queue(least)].iter().filter_map(VecDeque::front);
        firsts.map(|&(_, at)| at).min().unwrap_or(Time::NEVER)
    }

    /// As many with at least this haste as fit in `room` bytes, most urgent first.
    pub fn take(&mut self, least: Haste, mut room: usize) -> Vec<(Letter, Time)> {
        let mut letters = Vec::new();
        for queue in &mut self.0[..=last_queue(least)] {
            while let Some(left) = queue.front().and_then(|(letter, _)| room.checked_sub(letter.size())) {
                room = left;
                letters.extend(queue.pop_front());
            }
        }
        letters
    }
}

fn last_queue(least: Haste) -> usize {
    if least == Haste::Whenever { STALE } else { least as usize }
}
