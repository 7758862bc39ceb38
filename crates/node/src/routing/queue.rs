//! The reports that a boat holds for shore.
//!
//! A boat's newer report takes the place of its older one, so shore hears the present first. A relay cannot tell true from
//! forged, so the older report is only sent to the back, and an alarm keeps its place. None is dropped until the queue is full.

use std::{collections::LinkedList, mem, time::Duration};

use driftnet_base::Time;
use driftnet_release::{BoatId, MAX_REPORT_SIZE, Report, TrackName};

use super::timers::{HEARTBEAT_LINGER, NEWS_LINGER, PRIORITY_LIFETIME};
use crate::wire::{Envelope, Priority};

/// Room for two reports from each of 1,000 boats, unless they are unusually long.
const CAPACITY: usize = 2048;
const MAX_BYTES: usize = 400_000;
/// No report is shorter than its signature.
const MIN_REPORT_SIZE: usize = 64;
/// The index of the queue of stale envelopes, which comes after those of the four priorities.
const STALE: usize = 4;

pub(super) fn is_stale(now: Time, leave_at: Time) -> bool {
    now - leave_at >= PRIORITY_LIFETIME
}

/// Whether the envelope's contents have the length of a report.
pub(super) fn could_be_report(envelope: &Envelope) -> bool {
    (MIN_REPORT_SIZE..=MAX_REPORT_SIZE).contains(&envelope.report.len())
}

fn linger(priority: Priority) -> Duration {
    match priority {
        Priority::Alarm | Priority::Urgent => Duration::ZERO,
        Priority::Soon => NEWS_LINGER,
        Priority::Whenever => HEARTBEAT_LINGER,
    }
}

/// A queue for each [`Priority`], and one for the stale. They are lists because the entries move from one to another, and
/// a ring buffer for each would keep room for all of them.
#[derive(Default)]
pub(super) struct Queue([LinkedList<Entry>; STALE + 1]);

struct Entry {
    envelope: Envelope,
    leave_at: Time,
    origin: Option<Origin>,
}

/// What a report says of its origin, unverified.
#[derive(Clone, Copy)]
struct Origin {
    /// The boat, its boot, and the track that it reports on.
    writer: (BoatId, u16, TrackName),
    serial: u32,
}

impl Entry {
    fn new(envelope: Envelope, leave_at: Time) -> Self {
        let report = Report::claimed(&envelope.report).ok().filter(|_| envelope.priority != Priority::Alarm);
        let origin = report.map(|it| Origin { writer: (it.boat, it.boot, it.track), serial: it.serial });
        Self { envelope, leave_at, origin }
    }

    fn supersedes(&self, other: &Self) -> bool {
        self.origin
            .zip(other.origin)
            .is_some_and(|(new, old)| new.writer == old.writer && new.serial > old.serial)
    }

    fn demoted(self) -> Self {
        Self { envelope: Envelope { priority: Priority::Whenever, ..self.envelope }, ..self }
    }
}

impl Queue {
    /// When the queue is full, the oldest of the least urgent goes.
    pub fn add(&mut self, now: Time, envelope: Envelope) {
        let (queue, leave_at) = (&mut self.0[envelope.priority as usize], now + linger(envelope.priority));
        let new = Entry::new(envelope, leave_at);
        if let Some(place) = queue.iter_mut().find(|old| new.supersedes(old)) {
            let old = mem::replace(place, Entry { leave_at: place.leave_at, ..new });
            self.0[STALE].push_back(Entry { leave_at: now + linger(Priority::Whenever), ..old.demoted() });
        } else {
            queue.push_back(new);
        }
        while self.len() > CAPACITY || self.bytes() > MAX_BYTES {
            self.0.iter_mut().rev().find_map(LinkedList::pop_front);
        }
    }

    /// Envelopes that were taken out, and did not get through, keep their places and their age.
    pub fn put_back(&mut self, envelopes: impl DoubleEndedIterator<Item = (Envelope, Time)>) {
        envelopes.rev().for_each(|(envelope, at)| {
            self.0[envelope.priority as usize].push_front(Entry::new(envelope, at))
        });
    }

    /// Puts the envelopes that are long overdue behind all others, so that what a liar left here delays nothing newer.
    pub fn age(&mut self, now: Time) {
        let [fresh @ .., stale] = &mut self.0;
        for queue in fresh {
            while queue.front().is_some_and(|entry| is_stale(now, entry.leave_at)) {
                stale.extend(queue.pop_front().map(Entry::demoted));
            }
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(LinkedList::len).sum()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().flatten().map(|entry| entry.envelope.report.len()).sum()
    }

    pub fn most_urgent(&self) -> Option<Priority> {
        self.0.iter().find_map(LinkedList::front).map(|entry| entry.envelope.priority)
    }

    /// When the first of those with at least this priority should leave.
    pub fn leave_at(&self, least: Priority) -> Time {
        let firsts = self.0[..=last_queue(least)].iter().filter_map(LinkedList::front);
        firsts.map(|entry| entry.leave_at).min().unwrap_or(Time::NEVER)
    }

    /// As many with at least this priority as fit in `room` bytes, most urgent first, and when each was to leave.
    pub fn take(&mut self, least: Priority, mut room: usize) -> Vec<(Envelope, Time)> {
        let mut envelopes = Vec::new();
        for queue in &mut self.0[..=last_queue(least)] {
            while let Some(left) = queue.front().and_then(|entry| room.checked_sub(entry.envelope.size())) {
                room = left;
                envelopes.extend(queue.pop_front().map(|entry| (entry.envelope, entry.leave_at)));
            }
        }
        envelopes
    }
}

fn last_queue(least: Priority) -> usize {
    if least == Priority::Whenever { STALE } else { least as usize }
}
