//! How a record enters a node, from a neighbour or the operator, and reaches the disk.

use driftnet_base::Time;
use driftnet_release::{BoatId, Content, Part, Record, Release, TrackName, Verified, VerifyError, Version};
use driftnet_store::{Contents, Job, JobError, Past};

use super::Node;
use crate::{
    context::Gain,
    ledger::{Ledger, LedgerError},
    output::{Event, Notice, Outputs, Ticket},
    saves::{Save, Urgency},
    submissions::{BundlePart, Submission},
    timers,
    track::Track,
};

impl Node {
    /// Takes signed records from the operator. [`Output::Submitted`](crate::Output::Submitted) answers.
    pub fn submit(&mut self, now: Time, bundle: BundlePart) -> Ticket {
        self.cx.now = now;
        if self.leftovers.lacks_the_start_of(&bundle) {
            return self.refuse("the start of its delta has been cleared away meanwhile; try again".into());
        }
        if let Err(error) = self.cross_for(&bundle.records) {
            return self.refuse(error.to_string());
        }
        // A lone rollback says nothing of what else the boat has missed.
        if bundle.records.iter().any(|record| matches!(record.content, Content::Stage(_))) {
            self.gossip.waking.note_import();
        }
        let release = bundle.records.iter().find_map(|record| record.content.release());
        if let Some(Err(reason)) =
            release.filter(|_| !bundle.chunks.is_empty()).map(|it| self.check_delta(it))
        {
            return self.refuse(reason);
        }
        let ticket = self.ticket();
        if let Some(submission) = self.submissions.submit(now, ticket, &mut self.out, bundle) {
            self.save_submission(submission);
        }
        ticket
    }

    /// The delta of a release that the fleet knows is always welcome. A new release must follow the others of its track.
    fn check_delta(&self, release: &Release) -> Result<(), String> {
        let ledger = self.ledgers.of(release.track()).map_err(|error| error.to_string())?;
        if ledger.releases().contains(&release) {
            return Ok(());
        }
        let pending = self.submissions.pending().chain(self.saves.undecided().flat_map(|it| &it.delta));
        let mut others = pending.filter(|other| *other != release && other.track() == release.track());
        if let Some(other) = others.find(|other| other.version >= release.version) {
            return Err(format!("version {} is being published right now", other.version));
        }
        let base = ledger.check_release(release);
        base.and_then(|base| self.check_base(ledger, base)).map_err(|error| error.to_string())
    }

    /// If shore lacks a base, perhaps nobody has it, and a release on it could never be built.
    fn check_base(&self, ledger: &Ledger, base: &Release) -> Result<(), LedgerError> {
        let is_kept = |base: &Release| base.is_factory() || self.has_at_hand(base);
        match ledger.releases().len() {
            _ if !self.cx.id.is_shore() => Ok(()),
            so_far if so_far >= self.retention.releases => Err(LedgerError::TooManyReleases(so_far)),
            _ if is_kept(base) => Ok(()),
            _ => {
                let instead =
                    ledger.live().find(|other| is_kept(other)).map_or(Version::FACTORY, |it| it.version);
                match ledger.live().take(self.retention.versions).any(|recent| recent == base) {
                    true => Err(LedgerError::BaseLacking { base: base.version, instead }),
                    false => Err(LedgerError::BaseGone { base: base.version, instead }),
                }
            }
        }
    }

    /// The records were verified as their upload began, and a rotation may have come since. None refuses a rollback.
    pub(super) fn check_still_upheld(&self, records: &[Verified<Record>]) -> Result<(), LedgerError> {
        let trust = self.ledgers.trust();
        let is_outdated = |it: &Verified<Record>| {
            !trust.upholds(it) && matches!(trust.verify(it.bytes.clone()), Err(VerifyError::Outdated))
        };
        let is_refused = records.iter().any(is_outdated) && !records.iter().any(|it| is_urgent(it));
        if is_refused { Err(LedgerError::RotatedMeanwhile) } else { Ok(()) }
    }

    pub(super) fn save_submission(&mut self, Submission { ticket, records, delta }: Submission) {
        if let Err(error) = self.check_still_upheld(&records) {
            return self.out.answer(ticket, Err(error.to_string()));
        }
        let urgency =
            if records.iter().any(|it| is_urgent(it)) { Urgency::Urgent } else { Urgency::Refusable };
        let is_known = |record: &Verified<Record>| {
            self.ledgers.record(record.id.into()).is_some() || self.saves.will_bring(record)
        };
        let (known, new): (Vec<_>, Vec<_>) = records.into_iter().partition(is_known);
        if let Some(held) =
            self.submissions.held.as_mut().filter(|_| urgency != Urgency::Urgent && !new.is_empty())
        {
            held.push(Submission { ticket, records: new, delta });
            return self.out.notice(Notice::Held(ticket));
        }
        let mut save = Save::new(self.cx.now, urgency, new.iter().cloned().map(Into::into).collect());
        save.known = known;
        save.ticket = Some(ticket);
        save.delta = delta;
        // A boat's disk may hang, and the time for a revert runs from now.
        if !self.cx.id.is_shore() {
            save.news = new.iter().filter(|it| is_urgent(it) && self.admit(it)).cloned().collect();
        }
        self.saves.push(save);
        self.out.notice(Notice::Saving(new, Some(ticket)));
    }

    /// Takes a record from a neighbour.
    pub(super) fn hear(&mut self, record: Verified<Record>) {
        self.take_in(record, true);
    }

    /// Admits and saves a record. One from the second place needs no audit note, since its note is there too.
    pub(super) fn take_in(&mut self, record: Verified<Record>, needs_note: bool) {
        let urgency = if is_urgent(&record) { Urgency::Urgent } else { Urgency::Routine };
        let needs_note = needs_note && !self.is_a_repeat(&record);
        if (urgency == Urgency::Urgent || !self.saves.is_full()) && self.admit(&record) {
            if needs_note && !self.saves.will_bring(&record) {
                self.out.notice(Notice::Saving(vec![record.clone()], None));
            }
            let mut save = Save::new(self.cx.now, urgency, vec![record.clone().into()]);
            save.news.push(record);
            self.saves.push(save);
        }
    }

    /// Whether the record rolls back only what an earlier one did. After a rotation, the same order makes another
    /// record.
    fn is_a_repeat(&self, record: &Record) -> bool {
        let Content::Rollback(rollback) = &record.content else { return false };
        let is_known = |ledger: &Ledger| ledger.release(rollback.version).is_some();
        self.ledgers.of(rollback.track).is_ok_and(|it| it.forbids_all(rollback.version) && is_known(it))
    }

    /// A verified record counts, and spreads, at once. Returns whether it is new.
    pub(super) fn admit(&mut self, record: &Verified<Record>) -> bool {
        let may_close = match &record.content {
            Content::Amendment(next) => next.change.rotation().is_some(),
            other => matches!(other, Content::Declaration(_)),
        };
        let mut before: Vec<_> =
            if may_close { self.ledgers.records().cloned().collect() } else { Vec::new() };
        let own = self.ledgers.of(record.content.track().unwrap_or_default()).ok();
        let forbids_more = record.may_forbid_more(|version| own.is_some_and(|it| it.forbids_all(version)));
        let new = self.ledgers.insert(record.clone());
        if new {
            before.retain(|old| self.ledgers.record(old.id.into()).is_none());
            self.act_on(record, before, forbids_more);
        }
        new
    }

    /// Call once the ledger holds a new record, and has dropped the `lapsed` ones for it.
    pub(super) fn act_on(
        &mut self,
        record: &Verified<Record>,
        lapsed: Vec<Verified<Record>>,
        forbids_more: bool,
    ) {
        self.keep_in_second(record, &lapsed);
        self.lapsed.extend(lapsed);
        self.rekey();
        if let Content::Amendment(_) = record.content {
            self.cx.prover.forget_keys();
        }
        self.gossip.learnt(&mut self.cx, &mut self.interfaces, &self.ledgers, record);
        self.tell_tracks(record, forbids_more);
        if record.content.release().is_some() {
            self.cx.gained = Some((Gain::Manifest, self.cx.now));
        }
    }

    fn tell_tracks(&mut self, record: &Record, forbids_more: bool) {
        let is_new = |factory: &&Release| self.tracks.iter().all(|track| track.name != factory.track());
        if let Some(factory) = record.content.release().filter(is_new) {
            self.add_track(&Contents::empty(self.ledgers.trust().clone(), factory.clone()));
        }
        self.with_each_track(|track, shared| {
            if record.content.track().is_none_or(|name| name == track.name) {
                if forbids_more {
                    track.suspect(shared.cx.now, shared.ledger);
                }
                track.handle_record(shared, record);
            }
        });
    }

    pub(super) fn rekey(&mut self) {
        let before = self.keyring().generation();
        self.cx.sealer.keyring.follow(self.ledgers.trust(), self.cx.id, &self.key);
        if self.keyring().generation() != before {
            self.interfaces.rekeyed();
        }
    }

    /// Call only once every record's first save has ended: what a rotation dropped must not leave the disk before the
    /// rotation is there. Shore forgets nothing else, so that it can roll back whatever a boat may still run.
    pub(super) fn forget_the_past(&mut self) {
        // A manifest outlasts its version, or a restart would not know that the detector may still have it.
        let is_gone = |release: &Release| {
            let mut installed = self.tracks.iter().map(Track::installed);
            installed.all(|it| !it.is_clearing() && it.all().all(|other| other != release))
        };
        let records: Vec<_> =
            self.lapsed.extract_if(.., |it| it.content.release().is_none_or(is_gone)).collect();
        if !records.is_empty() {
            let (track, before) = (TrackName::DEFAULT, Version::FACTORY);
            self.out.job(Job::Forget(Past { track, records, before, kept: Vec::new() }));
        }
        for track in self.tracks.iter_mut().filter(|_| !self.cx.id.is_shore()) {
            let (installed, ledger) = (track.installed(), self.ledgers.of_mut(track.name));
            if installed.is_clearing() || ledger.window_start() == Version::FACTORY {
                continue;
            }
            let in_use: Vec<_> = installed.all().chain(self.table.deltas()).map(Release::id).collect();
            let records = ledger.forget(|release| in_use.contains(&release));
            if !records.is_empty() {
                let kept: Vec<_> = ledger.releases().into_iter().cloned().collect();
                track.forget_all_but(&kept);
                self.out.job(Job::Forget(Past {
                    track: track.name,
                    records,
                    before: ledger.window_start(),
                    kept,
                }));
            }
        }
    }

    pub(super) fn handle_removed(&mut self, release: Release, part: Part, result: Result<(), JobError>) {
        if let Err(error) = result {
            self.out.disk_error(&error);
            self.unremoved.push((release, part));
            self.removal_retry_at = self.cx.now + timers::REMOVAL_RETRY;
        }
    }

    pub(super) fn retry_removals(&mut self) {
        if self.cx.now < self.removal_retry_at {
            return;
        }
        // The release may be wanted again by now. So it is only counted as begun, and the review clears it away if it
        // is not.
        for (release, part) in std::mem::take(&mut self.unremoved) {
            match part {
                Part::Delta => self.table.add(&mut self.out, &release, []),
                _ => self.with_track(release.track(), |track, _| track.note_unremoved(&release)),
            }
        }
    }
}

/// The operator can try anything else again, but a rollback must not wait for a disk. Nor must an amendment: a rollback
/// may need it, and the thief whom it shuts out may have filled the disk.
fn is_urgent(record: &Record) -> bool {
    matches!(record.content, Content::Rollback(_) | Content::Amendment(_))
}

/// Logs that a record has been heard.
pub(super) fn announce(out: &mut Outputs, boat: BoatId, record: &Record) {
    let event = match &record.content {
        Content::Release(release) => Event::HeardRelease { version: release.version },
        Content::Stage(stage) if stage.is_waiver() => {
            Event::HeardWaiver { version: stage.version, included: stage.includes(boat) }
        }
        Content::Stage(stage) if stage.retry > 0 => {
            Event::HeardRetry { version: stage.version, included: stage.includes(boat) }
        }
        Content::Stage(stage) => {
            out.notice(Notice::StageSaved(Box::new(stage.clone())));
            Event::HeardStage {
                version: stage.version,
                percent: stage.percent,
                included: stage.includes(boat),
            }
        }
        Content::Rollback(rollback) => Event::HeardRollback { version: rollback.version },
        Content::Amendment(amendment) => Event::HeardAmendment { number: amendment.place + 1 },
        Content::Declaration(declared) => Event::HeardDeclaration { number: declared.declaration.serial },
    };
    out.event_of(record.content.track().unwrap_or_default(), event);
}
