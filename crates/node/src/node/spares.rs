//! Copies shore's deltas and the audit log's files to its second place, and back if the data folder loses them. Such a
//! copy is called a spare.
//!
//! A new release is nowhere else until it has spread, and an old one once boats have cleared it away. What boats say
//! that they hold plays no part, since they may lie. One job is under way at a time, on a lane that no order uses.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{Part, Release, ReleaseId, TrackName};
use driftnet_store::{Job, JobError, Lacks, SpareDelta, Spared};

use super::{Node, spare_models::ModelChecks};
use crate::{saves::SILENT, timers};

/// Archived notes wait for their file's copy, but no more than this many.
const MOST_ARCHIVED: usize = 2000;

#[derive(Default)]
pub(super) struct Spares {
    started: Time,
    pub is_busy: bool,
    pub models: ModelChecks,
    /// The delta that the job under way is about. It is not cleared away meanwhile, since that runs in another lane.
    pub at_work_on: Option<Release>,
    checks: BTreeMap<ReleaseId, SpareCheck>,
    /// How many chunks the data folder lacked when the job under way began.
    was_lacking: usize,
    /// `None` until the audit log's files have been compared once.
    audit_at: Option<Time>,
    /// Notes whose file is not yet copied, and how many of them the job under way covers.
    archived: Vec<Bytes>,
    covered: usize,
}

/// The outcome of the last check of a delta's spare.
struct SpareCheck {
    track: TrackName,
    /// Whether the data folder then had all of it.
    was_whole: bool,
    error: Option<String>,
    wait: Duration,
    again_at: Time,
}

impl Spares {
    pub fn new(now: Time) -> Self {
        Self { started: now, ..Self::default() }
    }

    /// Whether the second place has the delta, or why not. `None` until that is known.
    pub fn state(&self, release: &Release) -> Option<Result<(), String>> {
        Some(self.checks.get(&release.id())?.error.clone().map_or(Ok(()), Err))
    }

    /// Has a copy that failed tried again at once.
    pub fn retry(&mut self, release: &Release) {
        self.checks.retain(|id, check| *id != release.id() || check.error.is_none());
    }
}

impl Node {
    /// Call for notes that have been archived. They leave the second place once their file is there.
    pub fn drop_notes(&mut self, notes: Vec<Bytes>) {
        if !self.second.takes_spares() {
            return self.drop_from_second(notes);
        }
        let spares = &mut self.spares;
        spares.archived.extend(notes);
        spares.audit_at = spares.audit_at.map(|_| self.cx.now);
        let excess = spares.archived.len().saturating_sub(MOST_ARCHIVED);
        spares.covered = spares.covered.saturating_sub(excess);
        let spent = spares.archived.drain(..excess).collect();
        self.drop_from_second(spent);
    }

    /// Whether the second place has yet to be asked for the audit log's files, or for a delta that is lacking.
    pub fn awaits_spares(&self) -> bool {
        let is_unasked = |release: &&Release| {
            !self.is_whole(release) && self.spares.checks.get(&release.id()).is_none_or(|it| it.was_whole)
        };
        self.second.takes_spares()
            && self.cx.now - self.spares.started < timers::SPARE_RESTORE_TIMEOUT
            && (self.spares.audit_at.is_none() || self.spared().iter().any(is_unasked))
    }

    /// Whether the second place has its copy of a release that was published at `since`, if it is to have one. `None` while
    /// it is too soon to say.
    pub fn outcome_of_spare(&self, release: &Release, since: Time) -> Option<Result<(), String>> {
        if !self.second.takes_spares() || !self.is_whole(release) || !self.spared().contains(&release) {
            return Some(Ok(()));
        }
        let has_manifest = self.has_manifest_in_second(release) || self.second.has_synced_all();
        let check = self.spares.checks.get(&release.id()).filter(|it| it.was_whole);
        let megabytes = (release.layout(Part::Delta).len >> 20) as u32;
        let timeout = timers::SPARE_TIMEOUT + timers::SPARE_TIME_PER_MEGABYTE * megabytes;
        match (check, &self.second.error) {
            (Some(check), _) if has_manifest => Some(check.error.clone().map_or(Ok(()), Err)),
            (_, Some(error)) if !has_manifest => Some(Err(error.clone())),
            _ => (self.cx.now - since >= timeout.min(timers::DELTA_SAVE_TIMEOUT)).then(|| Err(SILENT.into())),
        }
    }

    /// Track by track, newest first.
    fn spared(&self) -> Vec<&Release> {
        self.tracks_with_ledgers().flat_map(|(track, ledger)| track.to_spare(ledger)).collect()
    }

    fn is_whole(&self, release: &Release) -> bool {
        self.table.lacking(release).is_empty()
    }

    pub(super) fn review_spares(&mut self) {
        // Until the place is read, the ledger may lack the manifests of what it holds.
        if !self.second.takes_spares() || !self.second.was_read || self.spares.is_busy {
            return;
        }
        let job = if self.spares.audit_at.is_none_or(|at| self.cx.now >= at) {
            self.spares.audit_at = self.spares.audit_at.map(|_| Time::NEVER);
            self.spares.covered = self.spares.archived.len();
            Job::SpareAudit(self.retention.audit_volumes.get())
        } else if let Some(job) = self.next_model_to_restore() {
            job
        } else if let Some(delta) = self.next_delta() {
            self.spares.checks.retain(|id, check| {
                check.track != delta.release.track() || delta.kept.iter().any(|kept| kept.id() == *id)
            });
            self.spares.was_lacking = delta.lacking.len();
            self.spares.at_work_on = Some(delta.release.clone());
            Job::SpareDelta(delta)
        } else if let Some(job) = self.next_model_to_spare() {
            job
        } else {
            return;
        };
        self.spares.is_busy = true;
        self.out.job(job);
    }

    /// What the data folder lacks goes first, and then the newest.
    fn next_delta(&self) -> Option<SpareDelta> {
        let spared = self.spared();
        let is_due = |release: &&&Release| {
            let check = self.spares.checks.get(&release.id());
            check.is_none_or(|it| it.was_whole != self.is_whole(release) || self.cx.now >= it.again_at)
        };
        let due = spared.iter().filter(is_due).filter(|release| !self.table.is_removing(release));
        let release = *due.min_by_key(|release| self.is_whole(release))?;
        let ledger = self.ledger_of(release.track());
        let kept = self.track(release.track()).in_reserve(ledger);
        let is_in_demand = ledger.in_demand(self.retention.deltas).contains(&release);
        Some(SpareDelta {
            release: release.clone(),
            lacking: self.table.lacking(release),
            newest: ledger.releases()[0].version,
            may_go: if is_in_demand { self.spares_that_may_go() } else { Vec::new() },
            kept: kept.into_iter().cloned().collect(),
        })
    }

    /// Only what boats no longer fetch makes room, so that a copy which `publish` has confirmed does not. The tracks
    /// share the place, and the copy that is furthest behind its track's newest goes first.
    fn spares_that_may_go(&self) -> Vec<Release> {
        let mut old = Vec::new();
        for (track, ledger) in self.tracks_with_ledgers() {
            let in_demand = ledger.in_demand(self.retention.deltas);
            old.extend(
                track.in_reserve(ledger).into_iter().enumerate().filter(|(_, it)| !in_demand.contains(it)),
            );
        }
        old.sort_by_key(|&(behind, _)| behind);
        old.into_iter().rev().map(|(_, release)| release.clone()).collect()
    }

    pub(super) fn handle_audit_spared(&mut self, result: Result<(), JobError>) {
        let spares = &mut self.spares;
        let again_at = self.cx.now + timers::SPARE_CHECK_INTERVAL;
        spares.is_busy = false;
        spares.audit_at = Some(spares.audit_at.map_or(again_at, |at| at.min(again_at)));
        if result.is_ok() {
            let spent = spares.archived.drain(..mem::take(&mut spares.covered)).collect();
            self.drop_from_second(spent);
        }
        self.review_spares();
    }

    pub(super) fn handle_delta_spared(
        &mut self,
        release: Release,
        spared: Spared,
        result: Result<(), JobError>,
    ) {
        let is_newest = self.spared().into_iter().find(|it| it.track() == release.track()) == Some(&release);
        let Self { cx, out, table, spares, .. } = self;
        let last = spares.checks.remove(&release.id());
        if spared.was_absent && last.as_ref().is_some_and(|it| it.error.is_none()) {
            spares.checks.clear();
        }
        if spared.was_absent {
            spares.models.doubt();
        }
        spared.gone.iter().for_each(|other| _ = spares.checks.remove(&other.id()));
        if !spared.restored.is_empty() {
            table.add(out, &release, spared.restored.iter());
        }
        let was_whole = spared.restored.len() == spares.was_lacking;
        let wait = match &result {
            Ok(()) if is_newest => timers::SPARE_CHECK_INTERVAL,
            Ok(()) => timers::OLD_SPARE_CHECK_INTERVAL,
            Err(_) if !was_whole => timers::SPARE_CHECK_INTERVAL,
            Err(_) => last
                .filter(|it| it.error.is_some())
                .map_or(timers::SPARE_RETRY, |it| timers::OLD_SPARE_CHECK_INTERVAL.min(2 * it.wait)),
        };
        if let Err(JobError::Lacks(Lacks::Delta(chunks))) = &result {
            table.lose(out, &release, Part::Delta, chunks.iter());
        }
        let error = result.err().map(|error| error.to_string());
        spares.checks.insert(
            release.id(),
            SpareCheck { track: release.track(), was_whole, error, wait, again_at: cx.now + wait },
        );
        spares.is_busy = false;
        spares.at_work_on = None;
        if self.saves.queue.iter().any(|save| save.ticket.is_some()) {
            self.review_at = self.cx.now;
        }
        self.review_spares();
    }
}
