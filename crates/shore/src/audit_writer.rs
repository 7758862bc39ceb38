//! Writes the audit log. An entry is saved with its record, and joins the log when what it tells of takes effect.

use std::{mem, time::Duration};

use bytes::Bytes;
use driftnet_base::seconds;
use driftnet_release::{BitSet, Content, Record, Verified, Version};
use driftnet_store::{Contents, Job, JobError, Noted};

use crate::{AuditAction, Author, Basis, Entry, Event, Shore, audit::Audit};
use driftnet_node::{Node, Outputs, Ticket, Time, Urgency};

/// How long to wait after the disk has refused a volume.
const ARCHIVE_AGAIN: Duration = seconds(60);
/// The least time between two entries about one thing, so that a wavering boat cannot fill the disk.
pub(crate) const REST: Duration = seconds(5);
/// The same once so many have piled up in memory, since the disk takes none.
const LONG_REST: Duration = seconds(600);
const PILE: u32 = 50;
/// More entries than a second place can be ahead of the data folder.
const ROOM_FOR_UNREAD: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct AuditWriter {
    pub audit: Audit,
    serial: u64,
    /// The highest that the data folder had at the start.
    pub serial_at_start: u64,
    /// One moment, on the node's clock and the wall's.
    pub clock: (Time, u64),
    volumes_kept: u32,
    /// The entries that are on their way to a file.
    archiving: Option<Vec<Bytes>>,
    archive_at: Time,
    /// How many entries in a row were made while the log took no writes.
    unsaved: u32,
    /// The second place may hold later entries than `audit`, and the next one must come after them.
    must_leave_room: bool,
    /// Since when the rollout may have been paused or replaced by one of those.
    pub unsure_since: Option<Time>,
}

impl AuditWriter {
    pub fn new(now: Time, unix_s: u64, contents: &Contents, volumes_kept: u32) -> Self {
        let audit = Audit::from_notes(&contents.notes);
        let serial = audit.serial();
        let (must_leave_room, unsure_since) =
            (contents.second_is_unread, contents.second_is_unread.then_some(now));
        Self {
            audit,
            serial,
            serial_at_start: serial,
            clock: (now, unix_s),
            volumes_kept,
            must_leave_room,
            unsure_since,
            ..Self::default()
        }
    }

    pub fn unix_s(&self, now: Time) -> u64 {
        self.clock.1 + (now - self.clock.0).as_secs()
    }

    fn next_entry(&mut self, now: Time, version: Version, action: AuditAction) -> Entry {
        self.serial += if mem::take(&mut self.must_leave_room) { ROOM_FOR_UNREAD } else { 1 };
        let (serial, unix_s) = (self.serial, self.unix_s(now));
        let basis = Basis { restores: self.audit.restores.clone(), ..Basis::default() };
        Entry { serial, unix_s, version, action, who: None, scores: Vec::new(), basis }
    }

    /// Begins a new volume, or puts an old one away.
    pub fn tidy(&mut self, now: Time, node: &mut Node, out: &mut Outputs<Event>) {
        // A heading must sum up all that comes before it.
        if node.is_saving() {
            return;
        }
        if let Some((heading, last)) = self.audit.heading_due(self.volumes_kept).zip(self.audit.last()) {
            let mut entry = self.next_entry(now, last.version, AuditAction::Heading(heading));
            entry.basis.steered = Some(self.audit.steered);
            node.save_order(Noted { record: None, note: Some(entry.to_note()) }, Urgency::Routine, None);
        } else if self.archiving.is_none()
            && now >= self.archive_at
            && !node.awaits_spares()
            && let Some(volume) = self.audit.to_archive()
        {
            self.archiving = Some(volume.notes.clone());
            out.job(Job::Archive(volume));
        }
    }

    /// Returns the notes that are now archived.
    pub fn handle_archived(
        &mut self,
        now: Time,
        out: &mut Outputs<Event>,
        result: Result<(), JobError>,
    ) -> Vec<Bytes> {
        let notes = self.archiving.take().expect("it was sent from here");
        if let Err(error) = result {
            out.disk_error(&error);
            self.archive_at = now + ARCHIVE_AGAIN;
            return Vec::new();
        }
        self.audit.remove(&notes);
        notes
    }

    /// For notes from a second place that was slow to answer. The next start copies them to the data folder.
    pub fn take_in(&mut self, notes: &[Bytes], are_all: bool) {
        if are_all {
            (self.must_leave_room, self.unsure_since) = (false, None);
        }
        self.audit.extend(notes.iter().map(Entry::from_note));
        self.serial = self.serial.max(self.audit.serial());
    }

    /// Another medium, which may yet be mounted, may hold later entries.
    pub fn leave_room(&mut self) {
        self.serial = self.serial.max(self.serial_at_start + ROOM_FOR_UNREAD);
    }

    pub fn handle_in_force(&mut self, out: &mut Outputs<Event>, note: &Bytes) {
        let entry = Entry::from_note(note);
        if matches!(entry.action, AuditAction::Began(_) | AuditAction::Resumed) {
            self.unsure_since = None;
        }
        if entry.basis.draft.is_none() {
            out.event(Event::Audit { entry: Box::new(entry.clone()) });
        }
        self.audit.extend([entry]);
    }
}

impl Shore {
    /// How long an entry that can wait must, after the last of its kind.
    pub(crate) fn audit_rest(&self) -> Duration {
        if self.writer.unsaved >= PILE && self.node.cannot_save().is_some() { LONG_REST } else { REST }
    }

    /// Adds an entry to the audit log. With a ticket it is an order, in the name of the caller, who is answered.
    pub(crate) fn audit(&mut self, version: Version, action: AuditAction, ticket: Option<Ticket>) {
        let urgency = match (ticket, &action) {
            (None, _) => Urgency::Routine,
            (Some(_), AuditAction::Paused) => Urgency::Urgent,
            (Some(_), _) => Urgency::Refusable,
        };
        self.writer.unsaved = self.node.cannot_save().map_or(0, |_| self.writer.unsaved + 1);
        let who = ticket.and_then(|ticket| self.callers.get(&ticket).cloned());
        let entry = Entry { who, ..self.writer.next_entry(self.now, version, action) };
        self.node.save_order(Noted { record: None, note: Some(entry.to_note()) }, urgency, ticket);
    }

    /// Saves a record that shore has just signed, with its entry. It spreads once that is done.
    pub(crate) fn issue(&mut self, record: Verified<Record>, by: Author, ticket: Ticket) {
        let urgency = match (&record.content, by) {
            (Content::Rollback(_), _) => Urgency::Urgent,
            (_, Author::Shore) => return self.draft(&record, ticket),
            _ => Urgency::Refusable,
        };
        let note = Some(self.note_of(&record, by, Some(ticket)));
        self.node.save_order(Noted { record: Some(record), note }, urgency, Some(ticket));
    }

    /// Has records that were handed in, or heard, saved with their entries.
    pub(crate) fn annotate(&mut self, records: Vec<Verified<Record>>, ticket: Option<Ticket>) {
        let by = if ticket.is_some() { Author::Operator } else { Author::Elsewhere };
        let notes =
            records.into_iter().map(|record| (record.clone(), self.note_of(&record, by, ticket))).collect();
        self.node.annotate(ticket, notes);
    }

    fn note_of(&mut self, record: &Record, by: Author, ticket: Option<Ticket>) -> Bytes {
        self.entry_for(record, by, ticket).to_note()
    }

    pub(crate) fn entry_for(&mut self, record: &Record, by: Author, ticket: Option<Ticket>) -> Entry {
        let action = match &record.content {
            Content::Release(_) => AuditAction::Published { by },
            Content::Stage(stage) if stage.retry > 0 => {
                AuditAction::Retried { boats: stage.boats.as_ref().map_or(0, BitSet::len) as u32, by }
            }
            Content::Stage(stage) => AuditAction::Staged { percent: stage.percent, by },
            Content::Rollback(_) => AuditAction::RolledBack { by },
            Content::Amendment(amendment) => AuditAction::Amended { number: amendment.place + 1, by },
        };
        let version = record.content.version().unwrap_or_else(|| self.node.ledger().releases()[0].version);
        let mut entry = self.writer.next_entry(self.now, version, action);
        entry.who = ticket.and_then(|ticket| self.callers.get(&ticket).cloned());
        if let AuditAction::RolledBack { .. } = entry.action {
            entry.scores = self.judging.scores.of(version);
        }
        entry
    }

    /// A rollback has no entry if an older program was cut short between the two, or the second place kept only one. While a
    /// version's publication is not archived, neither is the entry for its rollback, if it has one.
    pub(crate) fn audit_lost_rollbacks(&mut self) {
        let is_lost = |record: &&Verified<Record>| {
            let Content::Rollback(rollback) = &record.content else { return false };
            let actions = || self.writer.audit.actions(rollback.version);
            actions().any(|action| matches!(action, AuditAction::Published { .. }))
                && !actions().any(|action| matches!(action, AuditAction::RolledBack { .. }))
        };
        let lost: Vec<_> = self.node.ledger().records().filter(is_lost).cloned().collect();
        for record in lost {
            let note = Some(self.note_of(&record, Author::Unknown, None));
            self.node.save_order(Noted { record: None, note }, Urgency::Routine, None);
        }
    }
}
