//! Keeps the local log short. It is cut into volumes, each under a heading that holds a snapshot of the state. The
//! newest two stay in memory, and older ones go to files that only people read.
//!
//! Invariant: a volume is archived only once a later snapshot sums up all of it.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_store::{Volume, VolumeFile};

use super::{AuditAction, Entry, Heading, LocalLog, Position, State};
use crate::timers::{ARCHIVE_RETRY_INTERVAL, JUDGE_INTERVAL};

/// Entries in a volume, unless more came at once.
const VOLUME: usize = 500;

pub(crate) struct Volumes {
    /// How many files are kept.
    kept: u32,
    archiving: Option<Archiving>,
    archive_at: Time,
    /// Another shore's file that waits for the disk.
    copy: Option<VolumeFile>,
    /// The names of such files that this run has saved. Only their new lines are kept, which may get another name.
    copied: BTreeSet<String>,
    /// Notes that are to leave the disk for no file.
    discarded: Vec<Bytes>,
    /// The last heading of an earlier release that was found to lack nothing.
    whole_heading: Option<Position>,
}

/// What is on its way to a file.
enum Archiving {
    Notes(Vec<Bytes>),
    Copy { name: String },
}

impl Volumes {
    pub fn new(kept: u32) -> Self {
        Self {
            kept,
            archiving: None,
            archive_at: Time::default(),
            copy: None,
            copied: BTreeSet::new(),
            discarded: Vec::new(),
            whole_heading: None,
        }
    }

    /// Whether the log is long enough for some shore to have archived a volume, and this one is ready to save another.
    pub fn wants_copies(&self, log: &LocalLog) -> bool {
        self.copy.is_none() && self.archiving.is_none() && headings(log.entries()).next().is_some()
    }

    pub fn copied(&self) -> impl Iterator<Item = String> {
        self.copied.iter().cloned()
    }

    /// Has another shore's file archived here too.
    pub fn add_copy(&mut self, file: VolumeFile) {
        self.copy.get_or_insert(file);
    }

    pub fn discard(&mut self, notes: Vec<Bytes>) {
        self.discarded.extend(notes);
    }

    /// The heading of a new volume, if the newest is full. One is also due before the oldest volume is archived, if that
    /// holds an entry which came too late for the snapshots that follow it. And one follows any heading in which an earlier
    /// release has left something out, since a shore that joins later may get no entry from before that.
    pub fn heading_due(&mut self, now: Time, log: &LocalLog, state: &State) -> Option<Heading> {
        let entries = log.entries();
        let (begins, volume) = headings(entries).next_back().map_or((0, 2), |(at, it)| (at, it.volume + 1));
        let older = entries.get(begins).filter(|it| it.is_heading_of_an_earlier_release() && it.was_shared());
        let unchecked = older.map(Entry::position).filter(|&at| self.whole_heading != Some(at));
        let has_lost_some = unchecked.is_some() && !is_summed_up(entries, begins, state);
        self.whole_heading = unchecked.filter(|_| !has_lost_some).or(self.whole_heading);
        let would_lose_some = || {
            let oldest =
                oldest_volume(entries).filter(|_| self.may_archive(now) && begins + 1 < entries.len());
            oldest.is_some_and(|(len, _)| !is_summed_up(entries, len, state))
        };
        (entries.len() - begins >= VOLUME || has_lost_some || would_lose_some()).then(|| Heading {
            volume,
            oldest_kept: (volume - 1).saturating_sub(self.kept).max(1),
            rollout: state.rollout().cloned(),
        })
    }

    /// The volume to put in a file now. Call [`handle_archived`](Self::handle_archived) when that has ended.
    pub fn poll_archive(&mut self, now: Time, log: &LocalLog, state: &State) -> Option<Volume> {
        if !self.discarded.is_empty() && self.may_archive(now) {
            let notes = self.discarded.clone();
            self.archiving = Some(Archiving::Notes(notes.clone()));
            return Some(Volume { number: u32::MAX, notes, text: Bytes::new(), oldest_kept: 0 });
        }
        let (_, &Heading { oldest_kept, .. }) =
            headings(log.entries()).next_back().filter(|_| self.may_archive(now))?;
        // Several shores may have sent the same file.
        if let Some(VolumeFile { name, number, text }) =
            self.copy.take().filter(|it| !self.copied.contains(&it.name))
        {
            self.archiving = Some(Archiving::Copy { name });
            return Some(Volume { number, notes: Vec::new(), text, oldest_kept });
        }
        let (len, next) = oldest_volume(log.entries())?;
        if !is_summed_up(log.entries(), len, state) {
            self.archive_at = now + JUDGE_INTERVAL;
            return None;
        }
        let notes = log.notes_before(len);
        self.archiving = Some(Archiving::Notes(notes.clone()));
        let line = |entry| serde_json::to_string(entry).expect("an entry is plain data") + "\n";
        Some(Volume {
            number: next.volume - 1,
            notes,
            text: log.entries()[..len].iter().map(line).collect::<String>().into(),
            oldest_kept,
        })
    }

    /// Returns the notes that are now in a file.
    pub fn handle_archived(&mut self, now: Time, succeeded: bool) -> Vec<Bytes> {
        match self.archiving.take().expect("the job was sent from here") {
            _ if !succeeded => self.archive_at = now + ARCHIVE_RETRY_INTERVAL,
            Archiving::Notes(notes) => {
                self.discarded.retain(|note| !notes.contains(note));
                return notes;
            }
            Archiving::Copy { name } => _ = self.copied.insert(name),
        }
        Vec::new()
    }

    fn may_archive(&self, now: Time) -> bool {
        self.archiving.is_none() && now >= self.archive_at
    }
}

/// Whether the state can be had without the first `len` entries.
fn is_summed_up(entries: &[Entry], len: usize, state: &State) -> bool {
    headings(entries).any(|(at, _)| at >= len && State::of(&entries[at..]) == *state)
}

/// If two volumes follow the oldest: its length, and the next one's heading.
fn oldest_volume(entries: &[Entry]) -> Option<(usize, &Heading)> {
    let mut later = headings(entries).filter(|&(at, _)| at > 0);
    later.next().filter(|_| later.next().is_some())
}

fn headings(entries: &[Entry]) -> impl DoubleEndedIterator<Item = (usize, &Heading)> {
    entries.iter().enumerate().filter_map(|(at, entry)| match &entry.action {
        AuditAction::Heading(heading) => Some((at, heading)),
        _ => None,
    })
}
