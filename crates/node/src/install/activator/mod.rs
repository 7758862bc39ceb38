//! Decides what the detector runs, one change at a time.
//!
//! - It moves forward only to a version that a stage allows, and back only to the last-known-good.
//! - A damaged version is left for an older one only once this disk has failed to repair it.
//! - A hold stops it moving forward, and nothing else.
//!
//! This file chooses the next change, `waits` and `relapses` say when that may begin, `change` carries it through,
//! and `answers` says what follows from each of the detector's commands.

mod answers;
mod change;
mod ending;
mod overdue;
mod relapses;
mod silence;
mod standby;
mod waits;

use std::{collections::VecDeque, mem, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Release, ReleaseId, Version};
use driftnet_store::{Job, JobError};

pub(crate) use self::waits::SUSPICIOUS_TRIES;
use self::{
    change::{Change, Step, USUAL_AGREEMENT},
    relapses::Relapses,
    silence::Silence,
    standby::Standby,
    waits::Waits,
};
use super::{Installed, Stop, detector::Detector};
use crate::{ledger::Ledger, output::Outputs};

/// How long to wait after the disk would not remove `current`.
const UNLINK_AGAIN: Duration = seconds(20);
/// A build verifies every block, so a version that has not had to wait since goes straight to `check`.
const FRESH: Duration = seconds(1);

pub(crate) struct Activator {
    boat: BoatId,
    detector: Detector,
    /// The version that the last change ended on. The detector may have refused it.
    chosen: Option<Release>,
    standing: Standing,
    change: Option<Change>,
    /// The version of the last swap that succeeded.
    swapped: Option<Release>,
    /// The releases whose verification is queued, oldest first.
    verifying: VecDeque<ReleaseId>,
    verify_again_at: Time,
    standby: Option<Standby>,
    /// Swaps that are queued, and that no change waits for any more. And the same for marks.
    overdue: u32,
    overdue_marks: u32,
    /// The last of those has just been answered, so a fallback need not wait to try its swap.
    has_caught_up: bool,
    /// A version that had loaded before, if the detector has refused it and loaded nothing since. Such a detector is
    /// broken, so its refusal of a new version does not count against that version.
    refuses: Option<Version>,
    /// A revert has fallen past some version. It is not over until that has had its one more try.
    owes_a_try: bool,
    /// The first load may go back up to this version, which an earlier run left for damage.
    returns_to: Option<Version>,
    /// When `current` may next be removed, if it is forbidden. Never, while that is under way.
    unlink_at: Time,
    /// Since when the daemon has been waiting to end.
    ending: Option<Time>,
    /// When the detector was last seen to be owed a `stop`.
    owed_at: Time,
    relapses: Relapses,
    silence: Silence,
    waits: Waits,
}

/// What the rest of the node sees ahead.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook<'a> {
    /// It is built, and a stage allows it.
    pub next: Option<&'a Release>,
    /// A neighbour may hold a record that this boat lacks, such as the rollback of `next`.
    pub in_doubt: bool,
    /// That has just proved true of other rollbacks.
    pub is_behind: bool,
}

/// How far `chosen` has taken hold, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// The detector must load it.
    Unloaded,
    /// The detector has it, but `current` may point at another.
    Unswapped,
    /// It lacks only its mark.
    Unmarked,
    Settled,
}

impl Activator {
    pub fn new(
        now: Time,
        boat: BoatId,
        ledger: &Ledger,
        installed: &Installed,
        may_have: Vec<Release>,
        current: Option<Release>,
    ) -> Self {
        Self {
            boat,
            detector: Detector::new(now, ledger, installed, may_have, current),
            chosen: None,
            standing: Standing::Unloaded,
            change: None,
            swapped: None,
            verifying: VecDeque::new(),
            verify_again_at: now,
            standby: None,
            overdue: 0,
            overdue_marks: 0,
            has_caught_up: false,
            refuses: None,
            owes_a_try: false,
            returns_to: None,
            unlink_at: now,
            ending: None,
            owed_at: now,
            relapses: Relapses::default(),
            silence: Silence::default(),
            waits: Waits::new(now),
        }
    }

    /// The disk may be old. So until the station is awake, and sure, the detector is left alone unless it may have a forbidden model.
    pub fn wake(&mut self, now: Time, is_sure: bool) {
        self.waits.woke_at = self.waits.woke_at.or(is_sure.then_some(now));
    }

    pub fn may_load(&self) -> bool {
        self.waits.woke_at.is_some()
    }

    /// For each record that the data folder did not have at the start, and that may forbid more than it knew. Also at a
    /// start, if an earlier run had such a record and loaded nothing after it.
    pub fn suspect(&mut self, now: Time, ledger: &Ledger) {
        if !self.boat.is_shore() && self.detector.suspect(now, ledger) {
            self.waits.fall_back_at = now;
        }
    }

    pub fn suspicion(&self, now: Time) -> Option<Duration> {
        self.detector.suspicion(now)
    }

    pub fn resume_suspicion(&mut self, spent: Duration) {
        self.detector.resume_suspicion(spent);
        self.waits.is_resumed |= !spent.is_zero();
    }

    /// For the short runs that came before this one.
    pub fn resume_starts(&mut self, short: u32) {
        self.waits.keeps_restarting = short >= SUSPICIOUS_TRIES.into() && self.detector.is_reverting();
    }

    pub fn resume_slowest_load(&mut self, took: Duration) {
        self.waits.slowest_load = took;
    }

    pub fn note_fade(&mut self, is_possible: bool) {
        self.waits.may_be_in_a_fade = is_possible;
    }

    pub fn note_company(&mut self) {
        self.waits.has_company = true;
    }

    /// Whether the first load is under way, and young. A report would only say that nothing is known to run.
    pub fn is_at_first_load(&self, now: Time) -> bool {
        self.chosen.is_none() && self.is_changing() && self.stop().is_none() && self.waits.has_just_woken(now)
    }

    /// What the detector has confirmed, from the end of the change that brought it.
    pub fn running(&self) -> Option<&Release> {
        self.chosen.as_ref().filter(|&chosen| self.detector.confirmed() == Some(chosen))
    }

    /// Whether `health` has given no score for a while, so that the detector may well be off.
    pub fn is_silent(&self, now: Time) -> bool {
        self.silence.casts_doubt(now)
    }

    /// What `current` leads to, if this run of the daemon verified it and put it there, and it is not forbidden.
    pub fn current(&self) -> Option<&Release> {
        let current = self.detector.current();
        self.swapped.as_ref().filter(|&it| current.all().eq([it]) && current.forbidden().next().is_none())
    }

    pub fn stop(&self) -> Option<Stop> {
        self.detector.stop()
    }

    /// Whether the detector has refused a version that it once ran, and loaded nothing since.
    pub fn refuses_any(&self) -> bool {
        self.refuses.is_some()
    }

    pub fn refuses(&self, release: &Release) -> bool {
        self.refuses == Some(release.version)
    }

    /// The versions that must stay installed. A rolled-back one stays until the detector is rid of it, which is
    /// how the next run of the daemon would know that it is not.
    pub fn in_use<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = &'a Release> {
        let chosen = self.chosen.iter().filter(|chosen| !ledger.is_rolled_back(chosen));
        chosen.chain(self.detector.may_have().rolled_back())
    }

    /// The versions that the detector may have, though they never loaded. They should stay installed while there is
    /// room, in case one is rolled back after a restart.
    pub fn unconfirmed<'a>(&'a self, installed: &'a Installed) -> impl Iterator<Item = Release> {
        self.detector.may_have().all().rev().filter(|release| !installed.has_loaded(release)).cloned()
    }

    /// Whether a fallback is on its way to replace a version that is rolled back.
    pub fn is_reverting(&self) -> bool {
        self.detector.is_reverting()
            && (self.standby.is_some() || self.change.as_ref().is_some_and(|change| !change.forward))
    }

    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// While a version is being verified, no other job may be put before its offer. The job could run between the last read
    /// and the load, and so leave more time for corruption that nothing can see.
    pub fn is_verifying(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.step.verifies())
    }

    /// In mid-change, `current` may point at a version that is about to go. A move that is pending has not touched it.
    pub fn lets_versions_go(&self) -> bool {
        !self.has_overdue_write() && (self.change.is_none() || self.pending().is_some())
    }

    /// The version whose `check` is running, or whose swap then waits for the neighbours' records. Either may take minutes.
    pub fn pending(&self) -> Option<&Release> {
        let change = self.change.as_ref()?;
        let is_waiting = change.step == Step::VerifyAgain { passed: true }
            && change.swapped.is_none()
            && self.verifying.is_empty();
        (change.step == Step::Check || is_waiting).then_some(&change.release)
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.waits.held_until.max(self.waits.held_by_shore_until) - now
    }

    /// When [`command`](Self::command) must next be called, to the moment.
    pub fn wake_at(&self, now: Time) -> Time {
        self.detector.wake_at(now)
    }

    /// For a sample that no change of version broke into.
    pub fn handle_sample(&mut self, now: Time, is_scored: bool) {
        if self.silence.note_sample(now, is_scored) {
            self.detector.doubt();
        }
    }

    /// The scrub has found that `current` does not lead to this version. Unless this boat has moved it, or failed to,
    /// someone else has, and a detector that restarted may have anything.
    pub fn handle_stray_link(&mut self, release: &Release) {
        if self.change.is_none() && self.current() == Some(release) {
            self.swapped = None;
            self.detector.doubt();
        }
    }

    /// Gives up a move forward that has not yet touched `current`. One that has must run its course, and if it has
    /// failed or was cut short, the detector must be back on the old version.
    pub fn halt(&mut self, out: &mut Outputs, installed: &mut Installed) -> Result<(), Version> {
        let unconfirmed = self.unconfirmed(installed).next().map(|release| release.version);
        let returning = self.returns_to.filter(|_| self.chosen.is_none());
        if let Some(version) = unconfirmed.or(returning) {
            return Err(version);
        }
        if let Some(change) = self.change.as_ref().filter(|change| change.forward) {
            if change.swapped.is_some() || !change.step.verifies() && change.step != Step::Check {
                return Err(change.release.version);
            }
            self.abandon(out, installed);
        }
        Ok(())
    }

    pub fn resume_hold(&mut self, until: Time) {
        self.waits.held_until = until;
    }

    pub fn set_shores_hold(&mut self, until: Time) {
        self.waits.held_by_shore_until = until;
    }

    /// Begins the next change, if one is due.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        Outlook { next, in_doubt, is_behind }: Outlook,
    ) {
        // A boat with no model waits no longer than for a claim.
        (self.waits.in_doubt, self.waits.is_behind) = (in_doubt, is_behind && self.stop().is_none());
        self.verify_again_if_due(now, out);
        if self.change.is_some() || self.ending.is_some() && !self.detector.is_owed_a_stop() {
            return;
        }
        if self.waits.woke_at.is_none() && !self.is_pressed(now) {
            return;
        }
        // A start begins with the last-known-good, which may have been repaired.
        if self.chosen.is_none() && self.held_for(now).is_zero() {
            self.returns_to = self.returns_to.or(installed.take_back_damaged());
        }
        if let Some(chosen) = self.chosen.as_ref().filter(|chosen| installed.is_damaged(chosen)) {
            self.relapses.note_damaged_while_running(now, chosen);
        }
        if !self.chosen.as_ref().is_some_and(|chosen| self.detector.surely_runs(chosen)) {
            self.standing = Standing::Unloaded;
        }
        let awaited = installed.awaited_repair(ledger);
        self.waits.repair_since = awaited.map(|_| self.waits.repair_since.unwrap_or(now));
        if !awaited.is_some_and(|it| self.may_await_repair(now, it)) {
            self.fall_back(now, out, ledger, installed);
        }
        // While a fallback waits to be tried again, the detector may as well be offered the new version.
        if self.change.is_none() && self.may_move_forward(now, ledger, installed) {
            let target = self.target(now, ledger, installed, next);
            self.advance(now, out, installed, target);
        }
        self.unlink_if_due(now, out);
        self.command(now, out, ledger, installed);
    }

    /// Whether the first load cannot wait until the boat is sure of its records: the detector may have a forbidden model,
    /// or has been stopped for one. If that model is only suspected, the neighbours are asked for a moment first.
    fn is_pressed(&self, now: Time) -> bool {
        let detector = &self.detector;
        match detector.suspected_for(now) {
            Some(gone) => gone >= USUAL_AGREEMENT,
            None if detector.is_reverting() || detector.is_owed_a_stop() || detector.may_relapse() => true,
            None => self.stop().is_some() && self.waits.has_run_for(now, USUAL_AGREEMENT),
        }
    }

    /// A revert waits for a repair only as long as an older fallback can spare, and not for the factory version, which is
    /// repaired as it is verified. Nothing waits once `stop` has failed, or for a repair that hangs.
    fn may_await_repair(&self, now: Time, release: &Release) -> bool {
        let has_time = self.detector.time_gone(now).is_some_and(|gone| gone < self.waits.grace());
        let is_futile = self.stop() == Some(Stop::Failed) || self.waits.is_repair_overdue(now);
        let suits_a_revert = release.version != Version::FACTORY && has_time;
        !is_futile && (!self.detector.is_reverting() || suits_a_revert)
    }

    fn fall_back(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger, installed: &Installed) {
        let is_due = mem::take(&mut self.has_caught_up) || now >= self.waits.fall_back_at;
        match installed.last_known_good(ledger) {
            Some(good) if self.chosen.as_ref() != Some(good) => {
                self.begin(now, out, good, false, Step::Verify)
            }
            Some(good) if self.standing != Standing::Settled && is_due => {
                let step = if self.standing == Standing::Unmarked { Step::Mark } else { Step::Verify };
                self.begin(now, out, good, false, step);
            }
            // Verifying the factory version may repair it, long before a build would have its turn.
            None if self.detector.time_gone(now).is_some() && is_due => {
                self.begin(now, out, ledger.factory(), false, Step::Verify);
            }
            _ => {}
        }
    }

    /// Not while there is a quicker way to get a forbidden model off, since a `check` may take minutes.
    fn may_move_forward(&self, now: Time, ledger: &Ledger, installed: &Installed) -> bool {
        let is_fallback_due = self.detector.is_owed_a_stop()
            && now >= self.waits.fall_back_at
            && installed.last_known_good(ledger).is_some();
        let is_urgent = self.detector.time_gone(now).is_some() || self.detector.is_stop_due(now);
        self.ending.is_none() && !self.has_overdue_write() && !is_urgent && !is_fallback_due
    }

    /// A hold does not keep a boat from a version that it ran before, if that ends a revert or it has no model at all.
    fn target<'a>(
        &mut self,
        now: Time,
        ledger: &'a Ledger,
        installed: &Installed,
        next: Option<&'a Release>,
    ) -> Option<&'a Release> {
        let passed_over = installed.passed_over(ledger, self.boat);
        self.owes_a_try &= passed_over.is_some() || self.detector.is_reverting();
        let has_no_model = self.stop().is_some();
        let next = next.filter(|next| has_no_model || !self.relapses.must_wait(now, next));
        next.filter(|_| self.held_for(now).is_zero())
            .or(passed_over.filter(|_| self.owes_a_try || has_no_model))
    }

    fn advance(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, target: Option<&Release>) {
        let Some(target) = target else {
            self.waits.ready_since = None;
            return;
        };
        if self.waits.may_advance(now, installed.times_tried(target)) {
            installed.save_tries(out, target, true);
            let fresh = installed.made_at(target).is_some_and(|at| now - at < FRESH);
            self.begin(now, out, target, true, if fresh { Step::Check } else { Step::Verify });
        }
    }

    /// With no model to point `current` at, it is better gone than left for a detector that restarts.
    fn unlink_if_due(&mut self, now: Time, out: &mut Outputs) {
        if self.change.is_none()
            && self.overdue == 0
            && self.detector.may_relapse()
            && now >= self.unlink_at
            && let Some(release) = self.detector.current().forbidden().next()
        {
            self.unlink_at = Time::NEVER;
            out.job(Job::Unlink(release.clone()));
        }
    }

    pub fn handle_unlinked(
        &mut self,
        now: Time,
        out: &mut Outputs,
        release: &Release,
        result: Result<(), JobError>,
    ) {
        self.unlink_at = now;
        match result {
            // A swap that is queued behind it may lead there again.
            Ok(()) if self.has_swap_queued() => {}
            Ok(()) => self.detector.handle_unlinked(release),
            Err(error) => {
                out.disk_error(&error);
                self.unlink_at = now + UNLINK_AGAIN;
            }
        }
    }
}
