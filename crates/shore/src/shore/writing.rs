//! How what shore decides or signs gets into its log, and from there into its state and onto the air.

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::Ticket;
use driftnet_release::{BoatId, Content, Record, TrackName, Verified, Version};
use driftnet_store::{Job, JobError};

use super::{Shore, peers::several};
use crate::{
    cluster::{self, Cluster},
    context::Conclusion,
    log::{AuditAction, Author, Ending, Entry, OrderLog, Proposal, Revision},
    pauses, reverts, rollout,
    view::Event,
};

impl Shore {
    /// Takes conclusions that every shore draws, and only the one in charge writes down. Returns whether there were any.
    pub(super) fn conclude(
        &mut self,
        track: TrackName,
        conclusions: impl IntoIterator<Item = Conclusion>,
    ) -> bool {
        let mut were_any = false;
        for conclusion in conclusions {
            were_any = true;
            if self.is_in_charge() {
                self.write_down(track, conclusion, None);
            }
        }
        were_any
    }

    /// Adds an entry to the log. With a ticket it is an order, in the name of the caller, who is answered.
    pub(super) fn write_down(&mut self, track: TrackName, conclusion: Conclusion, ticket: Option<Ticket>) {
        self.desk.count_entry(&self.cx);
        let entry = self.entry(track, conclusion, ticket);
        self.append(None, Proposal { entry, record: None, ticket });
    }

    pub(super) fn write_down_heir(&mut self, track: TrackName, boat: BoatId, conclusion: Conclusion) {
        let mut entry = self.entry(track, conclusion, None);
        entry.basis.heir = Some(boat);
        self.append(None, Proposal { entry, record: None, ticket: None });
    }

    /// Enters a record that shore has just signed. The record spreads once its entry is committed.
    pub(super) fn issue(&mut self, record: Verified<Record>, by: Author, ticket: Ticket) {
        let (mut entry, ticket) = (self.entry_for(&record, by, Some(ticket)), Some(ticket));
        entry.basis.own_stage = rollout::own_stage(&self.cx, &record);
        entry.basis.own_order = rollout::own_order(&self.cx, &record);
        let is_lone_stage = self.cx.stands_alone() && matches!(record.content, Content::Stage(_));
        if is_lone_stage && by == Author::Shore && entry.basis.own_order.is_none() {
            // A pause must be able to overtake this stage. So the stage stays inside its entry until that is committed,
            // where no restart takes it for a record and sends it.
            entry.basis.stage = Some(record.bytes.clone());
            return self.append(Some(self.cx.revision()), Proposal { entry, record: None, ticket });
        }
        self.append(None, Proposal { entry, record: Some(record), ticket });
    }

    /// Has records that were handed in, or heard, saved with their entries.
    pub(super) fn annotate(&mut self, records: Vec<Verified<Record>>, ticket: Option<Ticket>) {
        let by = if ticket.is_some() { Author::Operator } else { Author::Elsewhere };
        self.recovery.open_term_if_blind(&mut self.cx);
        let with_note = |record: Verified<Record>| {
            let mut entry = self.entry_for(&record, by, ticket);
            self.recovery.note_record(&self.cx, &record.content, by, &mut entry);
            (record, self.cx.log.note_for(entry))
        };
        let notes = records.into_iter().map(with_note).collect();
        self.cx.node.annotate(ticket, notes);
    }

    /// Has one of several shores propose records that it did not sign, each with its entry.
    pub(super) fn propose_records(
        &mut self,
        records: Vec<Verified<Record>>,
        by: Author,
        ticket: Option<Ticket>,
    ) {
        if !records.is_empty() {
            let entries = records.into_iter().map(|it| (self.entry_for(&it, by, ticket), Some(it))).collect();
            several(&mut self.cluster).propose(&mut self.cx, entries);
        }
    }

    pub(super) fn append(&mut self, expected: Option<Revision>, proposal: Proposal) {
        let cx = &mut self.cx;
        if let Some(cluster) = self.cluster.as_mut().filter(|_| proposal.needs_majority()) {
            return cluster.propose(cx, vec![(proposal.entry, proposal.record)]);
        }
        self.recovery.open_term_if_blind(cx);
        cx.log.append(expected, proposal);
        while let Some(write) = cx.log.poll_write() {
            if let (Some(cluster), Some(ticket), Some(note)) =
                (&mut self.cluster, write.ticket, &write.noted.note)
            {
                cluster.follow_if_revocation(cx.now, ticket, note);
            }
            cx.node.save_order(write.noted, write.urgency, write.ticket);
        }
    }

    pub(super) fn handle_committed(&mut self, note: &Bytes) {
        let committed = self.cx.log.commit(note);
        self.cx.follow_log();
        let Some(entry) = committed else { return };
        self.recovery.handle_committed(&entry);
        let knew_until = self.cluster.as_ref().map_or(Some(Time::NEVER), Cluster::knows_all_until);
        self.desk.queue.handle_committed(&entry, knew_until);
        cluster::announce_if_revocation(&mut self.cx, &entry);
        let (track, has_stage) = (entry.track, entry.basis.stage.is_some());
        self.cx.out.event_of(track, Event::Audit { entry: Box::new(entry) });
        if has_stage {
            self.send_committed_stage(track);
        }
    }

    /// Returns whether a stage has left. None does while the second place may hold a later order.
    pub(super) fn send_committed_stage(&mut self, track: TrackName) -> bool {
        self.recovery.unsure_of(track).is_none() && self.desk.send_committed_stage(&mut self.cx, track)
    }

    /// Begins a new volume, or puts an old one away. Call only while nothing is being saved, since a snapshot must sum up
    /// all that comes before it.
    pub(super) fn tidy_log(&mut self) {
        self.cx.log.handle_idle();
        let cx = &self.cx;
        let Some(last) = cx.log.entries().last() else { return };
        // Any of several shores may need a snapshot, for an entry that only it has.
        let may_sum_up = || cx.stands_alone() || self.is_level_with_log() && self.desk.queue.is_empty();
        if last.is_ahead() && cx.stands_alone() {
            // The backup of one of several shores has been restored as a lone one.
            for note in Vec::from_iter(cx.log.placings()) {
                self.cx.save_committed(note);
            }
        } else if may_sum_up()
            && let Some(heading) = self.volumes.heading_due(cx.now, &cx.log, &cx.state)
        {
            let mut entry =
                self.entry(TrackName::DEFAULT, (last.version, AuditAction::Heading(heading)), None);
            entry.basis.snapshot = Some(Box::new(cx.state.clone()));
            self.append(None, Proposal { entry, record: None, ticket: None });
        } else if !cx.node.awaits_spares()
            && let Some(volume) = self.volumes.poll_archive(cx.now, &cx.log, &cx.state)
        {
            self.cx.out.job(Job::Archive(volume));
        }
    }

    pub(super) fn handle_archived(&mut self, result: Result<(), JobError>) {
        let result = result.inspect_err(|error| self.cx.out.disk_error(error));
        let archived = self.volumes.handle_archived(self.cx.now, result.is_ok());
        self.cx.log.forget(&archived);
        self.cx.node.drop_notes(archived);
    }

    /// Makes an entry, with what each part must have noted in it.
    pub(super) fn entry(
        &self,
        track: TrackName,
        (version, action): Conclusion,
        ticket: Option<Ticket>,
    ) -> Entry {
        let cx = &self.cx;
        let who = ticket.and_then(|ticket| Some(self.desk.caller(ticket)?.name.clone()));
        let is_complete = action == AuditAction::Ended(Ending::Complete);
        let held_back =
            is_complete.then(|| self.view(track, cx.now).held_back(version)).flatten().map(Box::new);
        let mut entry = Entry::new(cx.unix_s(cx.now), version, action);
        entry.basis.named = ticket.and_then(|it| self.desk.queue.named_by(it)).map(Box::new);
        entry.basis.is_under_the_rule = entry.basis.named.is_some() && cx.state.approvals.are_required;
        if entry.basis.named.is_some() || entry.action == (AuditAction::Published { by: Author::Operator }) {
            let window_start = cx.node.ledgers().of(track).ok().map(|it| it.window_start());
            entry.basis.forgotten_before = window_start.filter(|&it| it > Version::FACTORY);
        }
        entry.basis.pause = ticket
            .and_then(|_| pauses::order_for(self.tracks.get(track)?.facts(cx), version, &entry.action))
            .map(Box::new);
        if let AuditAction::Began(_) = entry.action {
            entry.replaces = cx.state.track(track).rollout().map(|it| it.version).filter(|&it| it != version);
        }
        entry.approved = ticket.and_then(|it| self.desk.queue.approved_by(it));
        entry.basis.restores = entry.action.can_undo_a_restore().then(|| cx.state.restores.clone());
        self.recovery.add_basis(cx, &mut entry);
        self.recovery.drop_guessed_gate(cx.state.track(track), &mut entry);
        if entry.action == AuditAction::CaughtUp {
            entry.basis.runners = cx.node.ledgers().iter().filter_map(|it| reverts::missed(cx, it)).collect();
        }
        self.holds.add_basis(cx, &self.tracks.facts(cx), &mut entry);
        Entry { who, held_back, track, ..entry }
    }

    /// The record's track may be one that the same bundle declares, and that shore does not have yet.
    fn entry_for(&self, record: &Record, by: Author, ticket: Option<Ticket>) -> Entry {
        let (cx, content) = (&self.cx, &record.content);
        let name = content.track().unwrap_or_default();
        let version = content.version().unwrap_or_else(|| cx.newest_version(name));
        let mut entry = self.entry(name, (version, AuditAction::of_record(content, by)), ticket);
        if let Content::Rollback(_) = content {
            let track = self.tracks.get(name);
            entry.scores = track.map(|it| it.judging.scores_of(version)).unwrap_or_default();
            entry.basis.is_first_hand =
                !cx.stands_alone() && track.is_none_or(|it| it.facts(cx).rollback_of(version).is_none());
        }
        entry.basis.introduced = self.desk.files_to_note(cx, content);
        entry.basis.runners = reverts::runners_to_note(cx, content);
        entry.basis.voided = rollout::picks_to_note(cx, content);
        entry
    }
}
