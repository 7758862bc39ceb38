//! Keeps the local log short. It is cut into volumes, each under a heading that holds a snapshot of the state. The
//! newest two stay in memory, and older ones go to files that only people read.

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_store::Volume;

use super::{AuditAction, Entry, Heading, LocalLog};
use crate::State;

/// Entries in a volume, unless more came at once.
const VOLUME: usize = 500;
/// How long to wait after the disk has refused a volume.
const ARCHIVE_AGAIN: Duration = seconds(60);

pub(crate) struct Volumes {
    /// How many files are kept.
    kept: u32,
    /// The notes that are on their way to a file.
    archiving: Option<Vec<Bytes>>,
    archive_at: Time,
}

impl Volumes {
    pub fn new(kept: u32) -> Self {
        Self { kept, archiving: None, archive_at: Time::default() }
    }

    /// The heading of a new volume, if the newest is full. One is also due before the oldest volume is archived, if that
    /// holds an entry which came too late for the snapshots that follow it.
    pub fn heading_due(&self, now: Time, log: &LocalLog, state: &State) -> Option<Heading> {
        let entries = log.entries();
        let (begins, volume) = headings(entries).next_back().map_or((0, 2), |(at, it)| (at, it.volume + 1));
        let would_lose_some = || {
            let oldest =
                oldest_volume(entries).filter(|_| self.may_archive(now) && begins + 1 < entries.len());
            oldest.is_some_and(|(len, ..)| State::of(&entries[len..]) != *state)
        };
        (entries.len() - begins >= VOLUME || would_lose_some()).then(|| Heading {
            volume,
            oldest_kept: (volume - 1).saturating_sub(self.kept).max(1),
            rollout: state.rollout().cloned(),
        })
    }

    /// The volume to put in a file now. Call [`handle_archived`](Self::handle_archived) when that has ended.
    pub fn poll_archive(&mut self, now: Time, log: &LocalLog) -> Option<Volume> {
        let (len, next, newest) = oldest_volume(log.entries()).filter(|_| self.may_archive(now))?;
        let line = |entry| serde_json::to_string(entry).expect("an entry is plain data") + "\n";
        Some(Volume {
            number: next.volume - 1,
            notes: self.archiving.insert(log.notes_before(len)).clone(),
            text: log.entries()[..len].iter().map(line).collect::<String>().into(),
            oldest_kept: newest.oldest_kept,
        })
    }

    /// Returns the notes that are now in a file.
    pub fn handle_archived(&mut self, now: Time, succeeded: bool) -> Vec<Bytes> {
        let notes = self.archiving.take().expect("the job was sent from here");
        if succeeded {
            return notes;
        }
        self.archive_at = now + ARCHIVE_AGAIN;
        Vec::new()
    }

    fn may_archive(&self, now: Time) -> bool {
        self.archiving.is_none() && now >= self.archive_at
    }
}

/// If two volumes follow the oldest: its length, the next one's heading and the newest heading.
fn oldest_volume(entries: &[Entry]) -> Option<(usize, &Heading, &Heading)> {
    let mut later = headings(entries).filter(|&(at, _)| at > 0);
    let ((len, next), (_, newest)) = (later.next()?, later.next_back()?);
    Some((len, next, newest))
}

fn headings(entries: &[Entry]) -> impl DoubleEndedIterator<Item = (usize, &Heading)> {
    entries.iter().enumerate().filter_map(|(at, entry)| match &entry.action {
        AuditAction::Heading(heading) => Some((at, heading)),
        _ => None,
    })
}
