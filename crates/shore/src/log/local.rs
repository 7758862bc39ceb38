//! A shore's own log: notes in its data folder and its second place, merged by union.
//!
//! Invariants:
//! - The order of the entries, and which of them are void, depend only on the set of notes. A restart changes neither.
//! - A new entry comes after every entry that is known. Those that are [ahead](super::sharing) of a shared log come last.
//! - A write cannot be called back from a disk that hangs. So a conditional entry is voided instead: each entry that is
//!   appended before it is committed names it, until one of those is committed.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use driftnet_node::{Ticket, Urgency};
use driftnet_release::BoatId;
use driftnet_store::Noted;

use super::{AuditAction, Changes, Entry, OrderLog, Position, Proposal, Revision, Sharing, Term};

/// What the driver is to save. It calls [`LocalLog::commit`] with the note once that takes effect.
pub(crate) struct Write {
    pub noted: Noted,
    pub urgency: Urgency,
    pub ticket: Option<Ticket>,
}

#[derive(Default)]
pub(crate) struct LocalLog {
    /// The entries that count and are not archived, in order.
    entries: Vec<Entry>,
    /// Conditional entries that were overtaken, and entries whose copies have been placed. Their notes leave the disk with
    /// the volume that they fall in.
    void: Vec<Entry>,
    /// This shore's number, if it writes ahead of a shared log.
    writer: Option<BoatId>,
    revision: Revision,
    /// The last revision that did more than add an entry at the end.
    rewritten_at: Revision,
    /// The term of new entries, and the highest serial number that is taken.
    term: Term,
    serial: u64,
    /// The conditional entry that is on its way to the disk.
    undecided: Option<Position>,
    /// The entries that were overtaken in this run, until a committed entry says so.
    overtaken: BTreeSet<Position>,
    writes: VecDeque<Write>,
}

impl OrderLog for LocalLog {
    fn append(&mut self, expected: Option<Revision>, Proposal { mut entry, record, ticket }: Proposal) {
        if expected.is_some_and(|expected| expected != self.revision) {
            return;
        }
        let urgency = match (&entry.action, ticket) {
            _ if expected.is_some() => Urgency::Guarded,
            (_, None) => Urgency::Routine,
            (AuditAction::RolledBack { .. } | AuditAction::Paused | AuditAction::TokenRevoked { .. }, _) => {
                Urgency::Urgent
            }
            _ => Urgency::Refusable,
        };
        entry.basis.is_conditional = expected.is_some();
        let note = Some(self.note_for(entry));
        self.undecided = expected.map(|_| self.term.position(self.serial));
        self.writes.push_back(Write { noted: Noted { record, note }, urgency, ticket });
    }

    fn watch(&self, from: Revision) -> (Changes<'_>, Revision) {
        let first_new = self.entries.len().checked_sub((self.revision.0 - from.0) as usize);
        let changes = match first_new.filter(|_| from >= self.rewritten_at) {
            Some(first_new) => Changes::Appended(&self.entries[first_new..]),
            None => Changes::Replaced(&self.entries),
        };
        (changes, self.revision)
    }
}

impl LocalLog {
    pub fn open(notes: &[Bytes]) -> Self {
        let mut log = Self::default();
        log.take_in(notes);
        log
    }

    pub fn shared_as(self, writer: Option<BoatId>) -> Self {
        Self { writer, ..self }
    }

    /// The audit log: every entry that counts and is not yet in a file, oldest first.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Every entry that is not archived, whether or not it counts. The latest come first.
    pub(super) fn with_the_void(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().rev().chain(&self.void)
    }

    /// The entries that have their places, and those that are still ahead.
    pub fn split(&self) -> (&[Entry], &[Entry]) {
        self.entries.split_at(self.entries.partition_point(|entry| !entry.is_ahead()))
    }

    pub fn poll_write(&mut self) -> Option<Write> {
        self.writes.pop_front()
    }

    /// Gives an entry the next position. Call this directly only for a record that the node is saving already.
    pub fn note_for(&mut self, mut entry: Entry) -> Bytes {
        self.serial += 1;
        self.overtake();
        entry.serial = self.serial;
        entry.basis.term = self.term.clone();
        entry.basis.overtakes = self.overtaken.clone();
        entry.basis.sharing = self.writer.map(|writer| Sharing::Ahead { writer, after: self.end().1 });
        entry.to_note()
    }

    /// Makes void the conditional entry that is on its way to the disk, if there is one. The next entry says so.
    pub fn overtake(&mut self) {
        self.overtaken.extend(self.undecided.take());
    }

    /// The note of an entry that is to follow all that is known and `ahead` other drafts. The entry takes up no position
    /// until it is committed.
    pub fn draft(&self, mut entry: Entry, ahead: usize) -> Bytes {
        entry.serial = self.serial + 1 + ahead as u64;
        entry.basis.term = self.end().0;
        entry.basis.is_shared = true;
        entry.to_note()
    }

    /// The notes that give the entries which are ahead their places at the log's end.
    pub fn placings(&self) -> impl Iterator<Item = Bytes> {
        let (mut term, Position { serial: mut place, .. }) = self.end();
        self.split().1.iter().filter_map(move |entry| {
            place = entry.serial.max(place + 1);
            // Only the entry that joins a fork brings a term of its own.
            if entry.action == AuditAction::Rejoined && entry.position() > term.position(u64::MAX) {
                term = entry.basis.term.clone();
            }
            let mut copy = entry.clone();
            copy.basis.term = term.clone();
            copy.basis.sharing = Some(Sharing::Placed {
                id: entry.id()?,
                place,
                is_outdated: self.has_later_word_than(entry),
            });
            Some(copy.to_note())
        })
    }

    /// Whether the note is not here, and still matters. One from a time that has been archived matters if it replaces an
    /// entry that is here, or if `is_news` says so.
    pub fn lacks(&self, note: &Bytes, is_news: impl Fn(&Entry) -> bool) -> bool {
        if self.entries.iter().any(|entry| entry.basis.note == note) {
            return false;
        }
        let heading = self.entries.first().filter(|first| matches!(first.action, AuditAction::Heading(_)));
        let entry = Entry::from_note(note);
        let at = match entry.basis.sharing {
            // Its writer's own term may be one that the shared log never had.
            Some(Sharing::Ahead { after, .. }) => Position { serial: entry.serial, ..after },
            _ => entry.position(),
        };
        heading.is_none_or(|heading| heading.position() <= at)
            || self.original_of(&entry).is_some()
            || is_news(&entry)
    }

    /// Has new entries come after all that is known, and after any late ones of the terms in `heads`.
    pub fn open_term(&mut self, id: u32, heads: impl IntoIterator<Item = u32>) {
        let parents: BTreeSet<_> = heads.into_iter().chain([self.term.id]).collect();
        self.term = Term { number: self.term.number + 1, id, parents: parents.into_iter().collect() };
    }

    /// Takes in a note of this run that has taken effect. Returns its entry, unless that is void or only a copy.
    pub fn commit(&mut self, note: &Bytes) -> Option<Entry> {
        let entry = Entry::from_note(note);
        self.undecided.take_if(|undecided| *undecided == entry.position());
        self.overtaken.retain(|position| !entry.basis.overtakes.contains(position));
        let is_copy = self.original_of(&entry).is_some();
        (self.insert(entry.clone()) && !is_copy).then_some(entry)
    }

    /// Call when the disk has decided on every write. A conditional entry that was not committed has been refused.
    pub fn handle_idle(&mut self) {
        self.undecided = None;
    }

    /// Takes notes from the disks, in any order. Returns those that are new, and count.
    pub fn take_in(&mut self, notes: &[Bytes]) -> Vec<Bytes> {
        let mut entries: Vec<_> = notes.iter().map(Entry::from_note).collect();
        entries.sort_by_key(Entry::position);
        let before = self.revision;
        let new = |entry: Entry| Some(entry.basis.note.clone()).filter(|_| self.insert(entry));
        let new = Vec::from_iter(entries.into_iter().filter_map(new));
        if self.revision != before {
            self.overtaken.extend(self.undecided.take());
        }
        new
    }

    /// The notes that come before this entry, those of void entries too.
    pub fn notes_before(&self, index: usize) -> Vec<Bytes> {
        // No entry that was ahead may outlast its copy, or it would be placed again.
        let void =
            self.void.iter().filter(|it| it.is_ahead() || it.position() < self.entries[index].position());
        self.entries[..index].iter().chain(void).map(|entry| entry.basis.note.clone()).collect()
    }

    /// Voids each restore on which no order has followed, unless it `stands`. Returns the notes.
    pub fn retract_restores(&mut self, stands: impl Fn(&Entry) -> bool) -> Vec<Bytes> {
        let is_of_restore = |it: &Entry| {
            let is_own = matches!(it.action, AuditAction::Restored | AuditAction::Paused) && it.who.is_none();
            is_own && !it.basis.term.is_first() && !stands(it)
        };
        let in_use = self.split().0.iter().filter(|it| !is_of_restore(it)).map(|it| it.basis.term.id);
        let in_use = BTreeSet::from_iter(in_use);
        let mut notes = Vec::new();
        let is_retracted = |it: &Entry| match it.is_ahead() {
            true => it.action == AuditAction::Restored,
            false => !in_use.contains(&it.basis.term.id),
        };
        while let Some(at) = self.entries.iter().position(is_retracted) {
            notes.push(self.entries[at].basis.note.clone());
            self.make_void(at);
        }
        notes
    }

    /// Drops notes that have been archived. A later snapshot must sum them up.
    pub fn forget(&mut self, notes: &[Bytes]) {
        let notes: BTreeSet<_> = notes.iter().collect();
        for list in [&mut self.entries, &mut self.void] {
            list.retain(|entry| !notes.contains(&entry.basis.note));
        }
    }

    /// Returns whether the entry is new, and counts.
    fn insert(&mut self, entry: Entry) -> bool {
        // The note's bytes settle a tie, which only disks that were all put back to an older state can make.
        let key = |it: &Entry| (it.is_ahead(), it.position(), it.basis.note.clone());
        if self.void.contains(&entry) || self.entries.binary_search_by_key(&key(&entry), key).is_ok() {
            return false;
        }
        self.serial = self.serial.max(entry.position().serial);
        if entry.basis.term.position(0) > self.term.position(0) {
            self.term = entry.basis.term.clone();
        }
        self.void_overtaken_by(&entry);
        if let Some(at) = self.original_of(&entry) {
            self.make_void(at);
        }
        if self.is_overtaken(&entry) || self.has_copy_of(&entry) {
            self.void.push(entry);
            return false;
        }
        let at = self.entries.partition_point(|other| key(other) < key(&entry));
        self.advance(at < self.entries.len());
        self.entries.insert(at, entry);
        true
    }

    fn is_overtaken(&self, entry: &Entry) -> bool {
        let mut all = self.entries.iter().chain(&self.void).chain([entry]);
        entry.basis.is_conditional
            && (self.overtaken.contains(&entry.position())
                || all.any(|other| other.basis.overtakes.contains(&entry.position())))
    }

    /// The entry that overtook another may come late, from a second place that alone had synced it.
    fn void_overtaken_by(&mut self, winner: &Entry) {
        for &position in &winner.basis.overtakes {
            let is_it = |it: &Entry| it.basis.is_conditional && it.position() == position;
            if let Some(at) = self.entries.iter().position(is_it) {
                self.make_void(at);
            }
        }
    }

    fn make_void(&mut self, at: usize) {
        self.void.push(self.entries.remove(at));
        self.advance(true);
    }

    /// The term and the position of the last entry that has its place.
    fn end(&self) -> (Term, Position) {
        self.split().0.last().map(|last| (last.basis.term.clone(), last.position())).unwrap_or_default()
    }

    /// The index of the entry that this one replaces.
    fn original_of(&self, copy: &Entry) -> Option<usize> {
        let (Some(Sharing::Placed { id, .. }), (placed, ahead)) = (copy.basis.sharing, self.split()) else {
            return None;
        };
        Some(placed.len() + ahead.iter().position(|entry| entry.id() == Some(id))?)
    }

    fn has_copy_of(&self, entry: &Entry) -> bool {
        entry.is_ahead() && entry.id().is_some_and(|id| self.entries.iter().any(|it| it.is_copy_of(id)))
    }

    /// Whether another shore has overruled a conclusion that is ahead. What is archived since then may have.
    fn has_later_word_than(&self, entry: &Entry) -> bool {
        let Some(Sharing::Ahead { after, .. }) = entry.basis.sharing.filter(|_| entry.can_be_outdated())
        else {
            return false;
        };
        let is_own =
            |copy: &Entry| self.void.iter().rev().filter_map(Entry::id).any(|id| copy.is_copy_of(id));
        let mut since = self.split().0.iter().enumerate().filter(|(_, it)| it.position() > after);
        since.any(|(at, it)| at == 0 && it.basis.snapshot.is_some() || it.outdates(entry) && !is_own(it))
    }

    fn advance(&mut self, is_rewrite: bool) {
        self.revision.0 += 1;
        if is_rewrite {
            self.rewritten_at = self.revision;
        }
    }
}
