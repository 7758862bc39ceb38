//! Writes the audit log. An order takes effect, and is confirmed, only once its entry is synced.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use driftnet_base::seconds;
use driftnet_release::{BitSet, Content, Record, Verified, Version};
use driftnet_store::{Job, JobError};

use crate::{AuditAction, Author, Entry, Event, Shore, audit::Audit};
use driftnet_node::{Outputs, Ticket, Time};

/// How long to wait after the disk has refused a volume.
const ARCHIVE_AGAIN: Duration = seconds(60);

#[derive(Default)]
pub(crate) struct AuditWriter {
    pub audit: Audit,
    serial: u64,
    /// One moment, on the node's clock and the wall's.
    started: (Time, u64),
    saving: VecDeque<(Entry, Option<Ticket>)>,
    volumes_kept: u32,
    /// The entries that are on their way to a file.
    archiving: Option<Vec<Bytes>>,
    archive_at: Time,
}

impl AuditWriter {
    pub fn new(now: Time, unix_s: u64, notes: &[Bytes], volumes_kept: u32) -> Self {
        let audit = Audit::from_notes(notes);
        let serial = audit.last().map_or(0, |entry| entry.serial);
        Self { audit, serial, started: (now, unix_s), volumes_kept, ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.saving.is_empty()
    }

    pub fn unix_s(&self, now: Time) -> u64 {
        self.started.1 + (now - self.started.0).as_secs()
    }

    fn next_entry(&mut self, now: Time, version: Version, action: AuditAction) -> Entry {
        self.serial += 1;
        let (serial, unix_s) = (self.serial, self.unix_s(now));
        Entry { serial, unix_s, version, action, who: None, scores: Vec::new() }
    }

    fn write(&mut self, out: &mut Outputs<Event>, entry: Entry, ticket: Option<Ticket>) {
        out.job(Job::SaveNote(entry.to_note()));
        self.saving.push_back((entry, ticket));
    }

    /// Begins a new volume, or puts an old one away.
    pub fn tidy(&mut self, now: Time, out: &mut Outputs<Event>) {
        // A heading must sum up all that comes before it.
        if !self.is_idle() {
            return;
        }
        if let Some((heading, last)) = self.audit.heading_due(self.volumes_kept).zip(self.audit.last()) {
            let entry = self.next_entry(now, last.version, AuditAction::Heading(heading));
            self.write(out, entry, None);
        } else if self.archiving.is_none()
            && now >= self.archive_at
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
    pub fn take_in(&mut self, mut notes: Vec<Bytes>) {
        if !notes.is_empty() {
            notes.extend(self.audit.entries().map(Entry::to_note));
            notes.sort();
            notes.dedup();
            self.audit = Audit::from_notes(&notes);
            self.serial = self.serial.max(self.audit.last().map_or(0, |entry| entry.serial));
        }
    }

    /// What shore did by itself has happened, even if the disk will not say so.
    pub fn handle_saved(&mut self, out: &mut Outputs<Event>, result: Result<(), JobError>) {
        let result = result.inspect_err(|error| out.disk_error(error));
        let (entry, ticket) = self.saving.pop_front().expect("each saved note was written here");
        if result.is_ok() || ticket.is_none() {
            out.event(Event::Audit { entry: Box::new(entry.clone()) });
            self.audit.add(entry);
        }
        if let Some(ticket) = ticket {
            out.answer(ticket, result.map_err(|error| format!("could not save the order: {error}")));
        }
    }
}

impl Shore {
    /// Adds an entry to the audit log. With a ticket it is in the caller's name, who is answered once it is synced.
    pub(crate) fn audit(&mut self, version: Version, action: AuditAction, ticket: Option<Ticket>) {
        let who = ticket.and_then(|ticket| self.callers.get(&ticket).cloned());
        let entry = Entry { who, ..self.writer.next_entry(self.now, version, action) };
        self.writer.write(&mut self.out, entry, ticket);
    }

    /// The same for a record. The caller waits for this entry only if it `confirms` the request.
    pub(crate) fn audit_record(
        &mut self,
        record: &Record,
        by: Author,
        ticket: Option<Ticket>,
        confirms: bool,
    ) {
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
            entry.scores = self.scores.of(version);
        }
        self.writer.write(&mut self.out, entry, ticket.filter(|_| confirms));
    }

    /// A power cut may have come between saving a rollback and saving its entry. While a version's publication is
    /// not archived, neither is the entry for its rollback, if it has one.
    pub(crate) fn audit_lost_rollbacks(&mut self) {
        let is_lost = |record: &&Verified<Record>| {
            let Content::Rollback(rollback) = &record.content else { return false };
            let actions = || self.writer.audit.actions(rollback.version);
            actions().any(|action| matches!(action, AuditAction::Published { .. }))
                && !actions().any(|action| matches!(action, AuditAction::RolledBack { .. }))
        };
        let lost: Vec<_> = self.node.ledger().records().filter(is_lost).cloned().collect();
        lost.iter().for_each(|record| self.audit_record(record, Author::Unknown, None, false));
    }
}
