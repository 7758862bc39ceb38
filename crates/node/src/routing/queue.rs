//! The reports that a boat holds for shore. A relay cannot tell true from forged, so it reads none of them, and
//! none can displace another except by filling the queue.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::MAX_REPORT_SIZE;

use crate::wire::{Envelope, Priority};

/// Two from each boat of a large fleet, unless they are unusually long.
const CAPACITY: usize = 2048;
const MOST_BYTES: usize = 400_000;
/// No report is shorter than its signature.
const SHORTEST: usize = 64;
/// An envelope's priority is only a neighbour's word, so it lasts this long. By then a boat that is in a hurry has
/// written again.
const STALE_AFTER: Duration = seconds(60);
/// The index of the queue of stale envelopes, which comes after those of the four priorities.
const STALE: usize = 4;

pub(super) fn is_stale(now: Time, leave_at: Time) -> bool {
    now - leave_at >= STALE_AFTER
}

/// Whether it has the length of a report.
pub(super) fn could_be_report(envelope: &Envelope) -> bool {
    (SHORTEST..=MAX_REPORT_SIZE).contains(&envelope.report.len())
}

/// How long a report waits at each hop for others to share its frame. Alone it costs three times the air.
fn linger(priority: Priority) -> Duration {
    match priority {
        Priority::Alarm | Priority::Urgent => Duration::ZERO,
        Priority::Soon => seconds(2),
        Priority::Whenever => seconds(40),
    }
}

/// A queue for each [`Priority`] and one for the stale, of envelopes and when each should leave.
#[derive(Default)]
pub(super) struct Queue([VecDeque<(Envelope, Time)>; STALE + 1]);

impl Queue {
    /// When the queue is full, the oldest of the least urgent goes.
    pub fn add(&mut self, now: Time, envelope: Envelope) {
        let leave_at = now + linger(envelope.priority);
        self.0[envelope.priority as usize].push_back((envelope, leave_at));
        while self.is_overfull() {
            self.0.iter_mut().rev().find_map(VecDeque::pop_front);
        }
    }

    fn is_overfull(&self) -> bool {
        let bytes = || self.0.iter().flatten().map(|(envelope, _)| envelope.report.len()).sum::<usize>();
        self.len() > CAPACITY || self.len() * MAX_REPORT_SIZE > MOST_BYTES && bytes() > MOST_BYTES
    }

    /// Envelopes that were taken out, and did not get through, keep their places and their age.
    pub fn put_back(&mut self, envelopes: impl DoubleEndedIterator<Item = (Envelope, Time)>) {
        envelopes
            .rev()
            .for_each(|(envelope, at)| self.0[envelope.priority as usize].push_front((envelope, at)));
    }

    /// Puts the envelopes that are long overdue behind all others, so that what a liar left here delays nothing newer.
    pub fn age(&mut self, now: Time) {
        let [fresh @ .., stale] = &mut self.0;
        for queue in fresh {
            let overdue = queue.partition_point(|&(_, leave_at)| is_stale(now, leave_at));
            let demoted = |(envelope, at)| (Envelope { priority: Priority::Whenever, ..envelope }, at);
            stale.extend(queue.drain(..overdue).map(demoted));
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(VecDeque::len).sum()
    }

    pub fn most_urgent(&self) -> Option<Priority> {
        self.0.iter().find_map(VecDeque::front).map(|(envelope, _)| envelope.priority)
    }

    /// When the first of those with at least this priority should leave.
    pub fn leave_at(&self, least: Priority) -> Time {
        let firsts = self.0[..=last_queue(least)].iter().filter_map(VecDeque::front);
        firsts.map(|&(_, at)| at).min().unwrap_or(Time::NEVER)
    }

    /// As many with at least this priority as fit in `room` bytes, most urgent first.
    pub fn take(&mut self, least: Priority, mut room: usize) -> Vec<(Envelope, Time)> {
        let mut envelopes = Vec::new();
        for queue in &mut self.0[..=last_queue(least)] {
            while let Some(left) = queue.front().and_then(|(envelope, _)| room.checked_sub(envelope.size())) {
                room = left;
                envelopes.extend(queue.pop_front());
            }
        }
        envelopes
    }
}

fn last_queue(least: Priority) -> usize {
    if least == Priority::Whenever { STALE } else { least as usize }
}
