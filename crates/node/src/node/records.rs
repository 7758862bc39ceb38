//! How a record enters a node, from a neighbour or the operator, and reaches the disk.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Content, Part, Record, Release, Verified, Version};
use driftnet_store::{Job, JobError, Past};

use super::Node;
use crate::{
    ledger::LedgerError,
    output::{Event, Notice, Outputs, Ticket},
    saves::{Save, Urgency},
    submissions::{BundlePart, Submission},
};

/// How long to wait after the disk refuses a removal.
const REMOVE_AGAIN: Duration = seconds(10);

impl Node {
    /// Takes signed records from the operator. [`Output::Submitted`](crate::Output::Submitted) answers.
    pub fn submit(&mut self, now: Time, bundle: BundlePart) -> Ticket {
        self.link.now = now;
        if self.leftovers.lacks_the_start_of(&bundle) {
            return self.refuse("the start of its delta has been cleared away meanwhile; try again".into());
        }
        // A lone rollback says nothing of what else the boat has missed.
        if bundle.records.iter().any(|record| matches!(record.content, Content::Stage(_))) {
            self.gossip.waking.note_import();
        }
        let ticket = self.ticket();
        // If shore lacks a base, perhaps nobody has it, and a release on it could never be built.
        let is_kept = |base: &Release| {
            base.version == Version::FACTORY || self.track.has_at_hand(base, &self.ledger, &self.table)
        };
        let at_shore = self.link.id.is_shore();
        let vet = |base: &Release| match self.ledger.releases().len() {
            _ if !at_shore => Ok(()),
            so_far if so_far >= self.track.retention().releases => Err(LedgerError::TooManyReleases(so_far)),
            _ if is_kept(base) => Ok(()),
            _ => {
                let instead =
                    self.ledger.live().find(|other| is_kept(other)).map_or(Version::FACTORY, |it| it.version);
                match self.ledger.live().take(self.track.retention().versions).any(|recent| recent == base) {
                    true => Err(LedgerError::BaseLacking { base: base.version, instead }),
                    false => Err(LedgerError::BaseGone { base: base.version, instead }),
                }
            }
        };
        let (submissions, out, ledger, saves) =
            (&mut self.submissions, &mut self.out, &self.ledger, &self.saves);
        if let Some(submission) = submissions.submit((now, ticket), out, ledger, saves, bundle, vet) {
            self.save_submission(submission);
        }
        ticket
    }

    pub(super) fn save_submission(&mut self, Submission { ticket, records, delta }: Submission) {
        let urgency =
            if records.iter().any(|it| is_urgent(it)) { Urgency::Urgent } else { Urgency::Refusable };
        let is_known = |record: &Verified<Record>| {
            self.ledger.record(record.id.into()).is_some() || self.saves.will_bring(record)
        };
        let (known, new): (Vec<_>, Vec<_>) = records.into_iter().partition(is_known);
        if let Some(held) =
            self.submissions.held.as_mut().filter(|_| urgency != Urgency::Urgent && !new.is_empty())
        {
            held.push(Submission { ticket, records: new, delta });
            return self.out.notice(Notice::Held(ticket));
        }
        let mut save = Save::new(self.link.now, urgency, new.iter().cloned().map(Into::into).collect());
        (save.known, save.ticket, save.delta) = (known, Some(ticket), delta);
        // A boat's disk may hang, and the time for a revert runs from now.
        if !self.link.id.is_shore() {
            save.news = new.iter().filter(|it| is_urgent(it) && self.admit(it)).cloned().collect();
        }
        self.saves.push(save);
        self.out.notice(Notice::Saving(new, Some(ticket)));
    }

    /// Takes a record from a neighbour.
    pub(super) fn hear(&mut self, record: Verified<Record>) {
        self.take_in(record, true);
    }

    /// One from the second place needs no note, since its own is there too.
    pub(super) fn take_in(&mut self, record: Verified<Record>, needs_note: bool) {
        let urgency = if is_urgent(&record) { Urgency::Urgent } else { Urgency::Routine };
        let needs_note = needs_note && !self.is_a_repeat(&record);
        if (urgency == Urgency::Urgent || !self.saves.is_full()) && self.admit(&record) {
            if needs_note && !self.saves.will_bring(&record) {
                self.out.notice(Notice::Saving(vec![record.clone()], None));
            }
            let mut save = Save::new(self.link.now, urgency, vec![record.clone().into()]);
            save.news.push(record);
            self.saves.push(save);
        }
    }

    /// Whether it rolls back only what an earlier record did. After a rotation, the same order makes another record.
    fn is_a_repeat(&self, record: &Record) -> bool {
        let Content::Rollback(rollback) = &record.content else { return false };
        self.ledger.forbids_all(rollback.version) && self.ledger.release(rollback.version).is_some()
    }

    /// A verified record counts, and spreads, at once. Returns whether it is new.
    pub(super) fn admit(&mut self, record: &Verified<Record>) -> bool {
        let may_close =
            matches!(&record.content, Content::Amendment(next) if next.change.rotation().is_some());
        let mut before: Vec<_> =
            if may_close { self.ledger.records().cloned().collect() } else { Vec::new() };
        let forbids_more = record.may_forbid_more(|version| self.ledger.forbids_all(version));
        let new = self.ledger.insert(record.clone());
        if new {
            before.retain(|old| self.ledger.record(old.id.into()).is_none());
            self.keep_in_second(record, &before);
            self.lapsed.extend(before);
            self.rekey();
            if let Content::Amendment(_) = record.content {
                self.link.egress.prover.forget_keys();
            }
            self.gossip.learnt(&mut self.link, &self.ledger, record);
            if forbids_more {
                self.track.suspect(self.link.now, &self.ledger);
            }
            self.with_track(|track, shared| track.handle_record(shared, record));
            if record.content.release().is_some() {
                self.link.gained_at = Some(self.link.now);
            }
        }
        new
    }

    pub(super) fn rekey(&mut self) {
        let before = self.keyring().generation();
        self.link.egress.sealer.keyring.follow(self.ledger.trust(), self.link.id, &self.key);
        if self.keyring().generation() != before {
            self.link.neighbours.rekeyed();
        }
    }

    /// Call only once every record's first save has ended: what a rotation dropped must not leave the disk before the
    /// rotation is there. Shore forgets nothing else, so that it can roll back whatever a boat may still run.
    pub(super) fn forget_the_past(&mut self) {
        let Self { link, out, ledger, track, table, lapsed, .. } = self;
        let installed = track.installed();
        // A manifest outlasts its version, or a restart would not know that the detector may still have it.
        let is_gone =
            |release| !installed.is_clearing() && installed.all().all(|other| other.id() != release);
        let records: Vec<_> = lapsed
            .extract_if(.., |record| record.content.release().map(Release::id).is_none_or(is_gone))
            .collect();
        if !records.is_empty() {
            out.job(Job::Forget(Past { records, before: Version::FACTORY, kept: Vec::new() }));
        }
        if link.id.is_shore() || installed.is_clearing() || ledger.window_start() == Version::FACTORY {
            return;
        }
        let in_use: Vec<_> = installed.all().chain(table.deltas()).map(Release::id).collect();
        let records = ledger.forget(|release| in_use.contains(&release));
        if !records.is_empty() {
            let kept: Vec<_> = ledger.releases().into_iter().cloned().collect();
            track.forget_all_but(&kept);
            out.job(Job::Forget(Past { records, before: ledger.window_start(), kept }));
        }
    }

    pub(super) fn handle_removed(&mut self, release: Release, part: Part, result: Result<(), JobError>) {
        if let Err(error) = result {
            self.out.disk_error(&error);
            self.unremoved.push((release, part));
            self.disk_retry_at = self.link.now + REMOVE_AGAIN;
        }
    }

    pub(super) fn try_the_disk_again(&mut self) {
        if self.link.now < self.disk_retry_at {
            return;
        }
        // It may be wanted again by now. So it is only counted as begun, and the review clears it away if it is not.
        for (release, part) in self.unremoved.drain(..) {
            match part {
                Part::Delta => self.table.add(&mut self.out, &release, []),
                _ => self.track.note_unremoved(&release),
            }
        }
    }
}

/// The operator can try anything else again, but a rollback must not wait for a disk. Nor must an amendment: a rollback
/// may need it, and the thief whom it shuts out may have filled the disk.
fn is_urgent(record: &Record) -> bool {
    matches!(record.content, Content::Rollback(_) | Content::Amendment(_))
}

/// Says that a record is heard.
pub(super) fn announce(out: &mut Outputs, boat: BoatId, record: &Record) {
    let event = match &record.content {
        Content::Release(release) => Event::HeardRelease { version: release.version },
        Content::Stage(stage) if stage.retry > 0 => {
            Event::HeardRetry { version: stage.version, included: stage.includes(boat) }
        }
        Content::Stage(stage) => {
            out.notice(Notice::StageSaved(stage.clone()));
            Event::HeardStage {
                version: stage.version,
                percent: stage.percent,
                included: stage.includes(boat),
            }
        }
        Content::Rollback(rollback) => Event::HeardRollback { version: rollback.version },
        Content::Amendment(amendment) => Event::HeardAmendment { number: amendment.place + 1 },
    };
    out.event(event);
}
