//! How what shore decides or signs gets into its log, and from there into its state and onto the air.

use std::time::Duration;

use bytes::Bytes;
use driftnet_node::{Ticket, Urgency};
use driftnet_release::{BitSet, Content, Record, Verified, Version};
use driftnet_store::{Job, JobError, Noted};

use crate::{
    log::{AuditAction, Author, Ending, Entry, OrderLog, Proposal, Revision},
    shore::Shore,
    timers::{MIN_AUDIT_INTERVAL, UNSAVED_AUDIT_INTERVAL},
    view::Event,
};

const PILE: u32 = 50;

impl Shore {
    /// The least time since the last entry of its kind, for an entry that is not urgent.
    pub(crate) fn audit_rest(&self) -> Duration {
        if self.desk.unsaved >= PILE && self.node.cannot_save().is_some() {
            UNSAVED_AUDIT_INTERVAL
        } else {
            MIN_AUDIT_INTERVAL
        }
    }

    /// Adds an entry to the log. With a ticket it is an order, in the name of the caller, who is answered.
    /// Without one it is a conclusion, which every shore draws and only the one in charge writes down.
    pub(crate) fn audit(&mut self, version: Version, action: AuditAction, ticket: Option<Ticket>) {
        if ticket.is_some() || self.is_in_charge() {
            self.write_down(version, action, ticket);
        }
    }

    pub(crate) fn write_down(&mut self, version: Version, action: AuditAction, ticket: Option<Ticket>) {
        self.desk.unsaved = self.node.cannot_save().map_or(0, |_| self.desk.unsaved + 1);
        let entry = self.entry(version, action, ticket);
        self.append(None, Proposal { entry, record: None, ticket });
    }

    /// Enters a record that shore has just signed. The record spreads once its entry is committed.
    pub(crate) fn issue(&mut self, record: Verified<Record>, by: Author, ticket: Ticket) {
        let (mut entry, ticket) = (self.entry_for(&record, by, Some(ticket)), Some(ticket));
        entry.basis.own_stage = self.own_stage(&record);
        let is_lone_stage = self.cluster.is_none() && matches!(record.content, Content::Stage(_));
        if is_lone_stage && by == Author::Shore {
            // A pause must be able to overtake this stage. So the stage stays inside its entry until that is committed,
            // where no restart takes it for a record and sends it.
            entry.basis.stage = Some(record.bytes.clone());
            self.append(Some(self.revision), Proposal { entry, record: None, ticket });
        } else {
            self.desk.is_saving_a_stage |= is_lone_stage;
            self.append(None, Proposal { entry, record: Some(record), ticket });
        }
    }

    /// Has records that were handed in, or heard, saved with their entries.
    pub(crate) fn annotate(&mut self, records: Vec<Verified<Record>>, ticket: Option<Ticket>) {
        let by = if ticket.is_some() { Author::Operator } else { Author::Elsewhere };
        self.open_term_if_blind();
        let with_note = |record: Verified<Record>| {
            let entry = self.entry_for(&record, by, ticket);
            (record, self.log.note_for(entry))
        };
        let notes = records.into_iter().map(with_note).collect();
        self.node.annotate(ticket, notes);
    }

    pub(crate) fn handle_committed(&mut self, note: &Bytes) {
        let committed = self.log.commit(note);
        self.state.follow(&self.log, &mut self.revision);
        let Some(entry) = committed else { return };
        self.recovery.handle_committed(&entry);
        self.desk.queue.handle_committed(&entry, self.knows_all_until());
        self.announce_if_revocation(&entry);
        let (track, has_stage) = (entry.track, entry.basis.stage.is_some());
        self.out.event_of(track, Event::Audit { entry: Box::new(entry) });
        if has_stage {
            self.on_track(track, Self::send_committed_stage);
        }
    }

    /// Sends shore's last stage if the ledger lacks it. A crash can come between the commit and the record's own save.
    /// Returns whether a stage has left.
    pub(crate) fn send_committed_stage(&mut self) -> bool {
        let Some(bytes) = &self.state.track(self.track).stage_to_send else { return false };
        if self.desk.stage_sent.as_ref() == Some(bytes) || self.recovery.unsure_of(self.track).is_some() {
            return false;
        }
        self.desk.stage_sent = Some(bytes.clone());
        let ledger = self.node.ledger_of(self.track);
        let is_live = |it: &Record| it.content.version().is_some_and(|it| ledger.live_release(it).is_ok());
        let record = ledger.trust().verify(bytes.clone()).ok();
        let Some(record) = record.filter(|it| is_live(it) && ledger.record(it.id.into()).is_none()) else {
            return false;
        };
        self.desk.is_saving_a_stage = self.cluster.is_none();
        self.node.save_order(Noted { record: Some(record), note: None }, Urgency::Committed, None);
        self.node.review_now(self.now);
        true
    }

    /// Begins a new volume, or puts an old one away. Call only while nothing is being saved, since a snapshot must sum up
    /// all that comes before it.
    pub(crate) fn tidy_log(&mut self) {
        self.log.handle_idle();
        let Some(last) = self.log.entries().last() else { return };
        if last.is_ahead() && self.cluster.is_none() {
            // The backup of one of several shores has been restored as a lone one.
            for note in self.log.placings() {
                self.node.save_order(Noted { record: None, note: Some(note) }, Urgency::Committed, None);
            }
        } else if self.may_sum_up()
            && let Some(heading) = self.volumes.heading_due(self.now, &self.log, &self.state)
        {
            let mut entry = self.entry(last.version, AuditAction::Heading(heading), None);
            entry.basis.snapshot = Some(Box::new(self.state.clone()));
            self.append(None, Proposal { entry, record: None, ticket: None });
        } else if !self.node.awaits_spares()
            && let Some(volume) = self.volumes.poll_archive(self.now, &self.log, &self.state)
        {
            self.out.job(Job::Archive(volume));
        }
    }

    pub(crate) fn handle_archived(&mut self, result: Result<(), JobError>) {
        let result = result.inspect_err(|error| self.out.disk_error(error));
        let archived = self.volumes.handle_archived(self.now, result.is_ok());
        self.log.forget(&archived);
        self.node.drop_notes(archived);
    }

    /// The version to put in an entry that is about no version.
    pub(crate) fn newest_version(&self) -> Version {
        self.node.ledger_of(self.track).releases()[0].version
    }

    pub(crate) fn append(&mut self, expected: Option<Revision>, proposal: Proposal) {
        if self.cluster.is_some() && proposal.needs_majority() {
            return self.propose(vec![(proposal.entry, proposal.record)]);
        }
        self.open_term_if_blind();
        self.log.append(expected, proposal);
        while let Some(write) = self.log.poll_write() {
            if let Some((ticket, note)) = write.ticket.zip(write.noted.note.as_ref()) {
                self.follow_if_revocation(ticket, note);
            }
            self.node.save_order(write.noted, write.urgency, write.ticket);
        }
    }

    pub(crate) fn entry(&self, version: Version, action: AuditAction, ticket: Option<Ticket>) -> Entry {
        let who = ticket.and_then(|ticket| Some(self.desk.callers.get(&ticket)?.name.clone()));
        let is_complete = action == AuditAction::Ended(Ending::Complete);
        let held_back = is_complete.then(|| self.view(self.now).held_back(version)).flatten().map(Box::new);
        let mut entry = Entry::new(self.clock.unix_s(self.now), version, action);
        entry.basis.named = ticket.and_then(|it| self.desk.queue.named_by(it)).map(Box::new);
        entry.basis.restores = entry.action.can_undo_a_restore().then(|| self.state.restores.clone());
        if entry.action == AuditAction::CaughtUp {
            entry.basis.passes = self.entry_to_pass();
            entry.basis.runners = self.node.ledgers().iter().filter_map(|it| self.missed(it)).collect();
        }
        self.add_basis_of_hold(&mut entry);
        Entry { who, held_back, track: self.track, ..entry }
    }

    pub(crate) fn entry_for(&mut self, record: &Record, by: Author, ticket: Option<Ticket>) -> Entry {
        self.on_track(record.content.track().unwrap_or_default(), |shore| {
            shore.entry_on_its_track(record, by, ticket)
        })
    }

    fn entry_on_its_track(&self, record: &Record, by: Author, ticket: Option<Ticket>) -> Entry {
        let action = match &record.content {
            Content::Release(_) => AuditAction::Published { by },
            Content::Stage(stage) if stage.retry > 0 => {
                AuditAction::Retried { boats: stage.boats.as_ref().map_or(0, BitSet::len) as u32, by }
            }
            Content::Stage(stage) => AuditAction::Staged { percent: stage.percent, by },
            Content::Rollback(_) => AuditAction::RolledBack { by },
            Content::Amendment(amendment) => AuditAction::Amended { number: amendment.place + 1, by },
            Content::Declaration(declared) => {
                AuditAction::Declared { what: declared.declaration.subject.to_string(), by }
            }
        };
        let version = record.content.version().unwrap_or_else(|| self.newest_version());
        let mut entry = self.entry(version, action, ticket);
        if let AuditAction::RolledBack { .. } = entry.action {
            entry.scores = self.judging.scores.of(version);
            entry.basis.is_first_hand = self.cluster.is_some() && self.rollback_of(version).is_none();
        }
        entry.basis.introduced = self.files_to_note(&record.content);
        entry.basis.runners = self.runners_to_note(&record.content);
        entry.basis.voided = self.picks_to_note(&record.content);
        entry
    }
}
