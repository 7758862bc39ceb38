//! Decides what the detector runs, one change at a time. There are three parts:
//!
//! - [`choice`] is a pure function that picks the next version.
//! - [`change`] takes that version through its steps, and [`answers`] says what follows from each of the detector's commands.
//! - The [watchdog](super::watchdog) runs `stop` if a forbidden model is not replaced in time, whatever the other two are doing.
//!
//! The other files gather the facts for the choice, and [`timers`](super::timers) has every duration.

mod answers;
mod attempt;
mod change;
mod choice;
mod ending;
mod hung_writes;
mod moment;
mod relapses;
mod reloads;
mod silence;
mod speeds;
mod standby;
mod startup;
mod status;
mod waits;

use std::collections::VecDeque;

use driftnet_base::Time;
use driftnet_release::{BoatId, Release, ReleaseId, Version};
use driftnet_store::{Contents, Job, JobError};

pub(crate) use self::waits::SUSPICIOUS_TRIES;
use self::{
    change::{Change, Step},
    choice::{Choice, Facts, choose},
    hung_writes::HungWrites,
    moment::Moment,
    relapses::Relapses,
    silence::Silence,
    speeds::Speeds,
    standby::Standby,
    startup::Startup,
    waits::Waits,
};
use super::{
    Installed, Stop,
    detector::Detector,
    streak::Streak,
    timers::{BUILD_IS_FRESH, UNLINK_RETRY},
};
use crate::{ledger::Ledger, output::Outputs, wire::Digest};

pub(crate) struct Activator {
    boat: BoatId,
    detector: Detector,
    /// The version that the last change ended on. The detector may have refused it.
    chosen: Option<Release>,
    load_state: LoadState,
    change: Option<Change>,
    /// The version of the last swap that succeeded.
    swapped: Option<Release>,
    /// The releases whose verification is queued, oldest first.
    verifying: VecDeque<ReleaseId>,
    verify_again_at: Time,
    standby: Option<Standby>,
    hung: HungWrites,
    /// A version that had loaded before, if the detector has refused it and loaded nothing since. Such a detector is
    /// broken, so its refusal of a new version does not count against that version.
    refuses: Option<Version>,
    /// Such a version could not be read, or its `activate` could not be run, and nothing has loaded since.
    is_unreachable: bool,
    /// `current` could not be moved, and `activate_folder` did not run.
    lacks_activate_folder: bool,
    /// A revert has fallen past some version, and is not over until that version has had one more try.
    owes_a_try: bool,
    /// The first load may go back up to this version, which an earlier run left for damage.
    returns_to: Option<Version>,
    /// When `current` may next be removed, if it is forbidden. `NEVER` while a removal is under way.
    unlink_at: Time,
    /// Since when the daemon has been waiting to end.
    ending: Option<Time>,
    /// When the detector was last seen to be owed a `stop`.
    owed_at: Time,
    moment: Moment,
    relapses: Relapses,
    silence: Silence,
    /// How often a reload has come due during the `check` of one version.
    silent_checks: Streak,
    startup: Startup,
    speeds: Speeds,
    waits: Waits,
}

/// What the rest of the node sees ahead.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook<'a> {
    /// The newest version that is built, and that a stage allows.
    pub next: Option<&'a Release>,
    /// A neighbour may hold a record that this boat lacks, such as the rollback of `next`.
    pub in_doubt: bool,
    /// What the neighbours claim to hold, where that is more than this boat has.
    pub claims: &'a [Digest],
    /// New rollbacks have just arrived, so more may be missing.
    pub is_behind: bool,
}

/// How far the change to `chosen` has got, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum LoadState {
    /// The detector has yet to load the version.
    Unloaded,
    /// The detector has the version, but `current` may point at another.
    Unswapped,
    /// Only the version's mark has yet to be saved.
    Unmarked,
    Settled,
}

impl Activator {
    pub fn new(now: Time, boat: BoatId, ledger: &Ledger, installed: &Installed, contents: &Contents) -> Self {
        // Shore keeps models, but has no detector that could have one.
        let may_have = if boat.is_shore() { Vec::new() } else { contents.detector_may_have.clone() };
        Self {
            boat,
            detector: Detector::new(now, ledger, installed, may_have, contents),
            chosen: None,
            load_state: LoadState::Unloaded,
            change: None,
            swapped: None,
            verifying: VecDeque::new(),
            verify_again_at: now,
            standby: None,
            hung: HungWrites::default(),
            refuses: None,
            is_unreachable: false,
            lacks_activate_folder: false,
            owes_a_try: false,
            returns_to: None,
            unlink_at: now,
            ending: None,
            owed_at: now,
            moment: Moment::default(),
            relapses: Relapses::default(),
            silence: Silence::default(),
            silent_checks: Streak::default(),
            startup: Startup::new(now),
            speeds: Speeds::default(),
            waits: Waits::default(),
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
    /// failed or was cut short, the detector must be back on the old version. It never left that if only the swap failed.
    /// A step back that has been decided must run its course too.
    pub fn halt(
        &mut self,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
    ) -> Result<(), Version> {
        let is_back = self.running().is_some() && self.load_state >= LoadState::Unmarked;
        let unconfirmed =
            self.unconfirmed(installed).next().filter(|_| !is_back).map(|release| release.version);
        let returning = self.returns_to.filter(|_| self.chosen.is_none());
        let stepping_back = self.chosen.as_ref().and_then(|chosen| installed.steps_back_to(ledger, chosen));
        if let Some(version) = unconfirmed.or(returning).or(stepping_back) {
            return Err(version);
        }
        if let Some(change) = self.change.as_ref().filter(|change| change.forward) {
            if !change.is_early() {
                return Err(change.release.version);
            }
            self.abandon(out, installed);
        }
        Ok(())
    }

    /// Returns when the crew's hold was to end before this.
    pub fn set_crews_hold(&mut self, until: Time) -> Time {
        std::mem::replace(&mut self.waits.held_until, until)
    }

    pub fn crews_hold(&self) -> Time {
        self.waits.held_until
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
        Outlook { next, in_doubt, claims, is_behind }: Outlook,
    ) {
        self.waits.note_doubt(in_doubt, claims);
        // A boat with no model waits for missing rollbacks no longer than for a mere claim of some.
        self.waits.is_behind = is_behind && self.stop().is_none();
        self.verify_again_if_due(now, out);
        let is_done = self.ending.is_some() && !self.detector.watchdog.is_owed_a_stop();
        if self.change.is_some() || is_done || !self.may_load() && !self.must_load_early(now) {
            return;
        }
        self.note_damage(now, ledger, installed);
        let facts = self.facts(now, ledger, installed, next);
        let is_revert_open = facts.passed_over.is_some() || self.detector.is_reverting();
        let awaits_repair = facts.awaits_repair;
        match choose(&facts) {
            Choice::Fallback(release, step) => {
                self.begin_step(now, out, Change::new(now, release, false, step), step)
            }
            Choice::Forward(release) => {
                self.advance(now, out, ledger, installed, &release.clone());
                self.owes_a_try &= is_revert_open;
            }
            Choice::Stay => {
                self.waits.ready_since = None;
                self.owes_a_try &= is_revert_open;
            }
            Choice::Blocked => {}
        }
        self.hung.has_just_ended &= awaits_repair;
        self.unlink_if_due(now, out);
        self.command(now, out, ledger, installed);
    }

    /// Takes the place of [`poll`](Self::poll) on a track whose models the boat may not load. No fallback is worth waiting for.
    pub fn stand_down(&mut self, now: Time, out: &mut Outputs) {
        self.detector.watchdog.stop_now(now);
        self.unlink_forbidden(now, out);
    }

    /// Takes note of damage and repairs since the last choice.
    fn note_damage(&mut self, now: Time, ledger: &Ledger, installed: &mut Installed) {
        // A start begins with the last-known-good, which may have been repaired.
        if self.chosen.is_none() && self.held_for(now).is_zero() {
            self.returns_to = self.returns_to.or(installed.take_back_damaged());
        }
        if let Some(chosen) = self.chosen.as_ref().filter(|chosen| installed.is_damaged(chosen)) {
            self.relapses.note_damaged_while_running(now, chosen);
        }
        if !self.chosen.as_ref().is_some_and(|chosen| self.detector.surely_runs(chosen)) {
            self.load_state = LoadState::Unloaded;
        }
        let awaited = installed.awaited_repair(ledger);
        self.waits.repair_since = awaited.map(|_| self.waits.repair_since.unwrap_or(now));
    }

    fn facts<'a>(
        &'a self,
        now: Time,
        ledger: &'a Ledger,
        installed: &'a Installed,
        staged: Option<&'a Release>,
    ) -> Facts<&'a Release> {
        Facts {
            chosen: self.chosen.as_ref(),
            load_state: self.load_state,
            last_known_good: installed.last_known_good(ledger),
            factory: ledger.factory(),
            awaits_repair: installed.awaited_repair(ledger).is_some_and(|it| self.may_await_repair(now, it)),
            may_retry_fallback: self.hung.has_just_ended || now >= self.waits.fall_back_at,
            is_counting_down: self.detector.watchdog.elapsed(now).is_some(),
            may_move_forward: self.may_move_forward(now, ledger, installed),
            staged,
            is_relapsing: staged.is_some_and(|release| self.relapses.must_wait(now, release)),
            is_held: staged.is_some_and(|it| self.is_held_from(now, installed, it)),
            passed_over: installed.passed_over(ledger, self.boat),
            owes_a_try: self.owes_a_try,
            is_stopped: self.stop().is_some(),
        }
    }

    fn is_held_from(&self, now: Time, installed: &Installed, release: &Release) -> bool {
        !self.held_for(now).is_zero() && !installed.is_held_on(release)
    }

    /// A revert waits for a repair only as long as an older fallback can spare, and not for the factory version, which is
    /// repaired as it is verified. Nothing waits once `stop` has failed, or for a repair that hangs.
    fn may_await_repair(&self, now: Time, release: &Release) -> bool {
        let has_time = self.detector.watchdog.elapsed(now).is_some_and(|gone| gone < self.speeds.slack());
        let is_futile = self.stop() == Some(Stop::Failed) || self.waits.is_repair_overdue(now);
        let suits_a_revert = release.version != Version::FACTORY && has_time;
        !is_futile && (!self.detector.is_reverting() || suits_a_revert)
    }

    /// A boat does not move forward while there is a quicker way to get a forbidden model off, since a `check` may take minutes.
    fn may_move_forward(&self, now: Time, ledger: &Ledger, installed: &Installed) -> bool {
        let is_fallback_due = self.detector.watchdog.is_owed_a_stop()
            && now >= self.waits.fall_back_at
            && installed.last_known_good(ledger).is_some();
        let is_urgent =
            self.detector.watchdog.elapsed(now).is_some() || self.detector.watchdog.is_stop_due(now);
        self.ending.is_none() && !self.has_overdue_write() && !is_urgent && !is_fallback_due
    }

    fn advance(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        target: &Release,
    ) {
        if !self.ask_if_due(now, out, ledger, installed, target)
            && self.waits.may_advance(now, self.startup.began, installed.times_tried(target))
        {
            installed.begin_try(out, target);
            let fresh = installed.made_at(target).is_some_and(|at| now - at < BUILD_IS_FRESH);
            let step = if fresh && !self.moment.has_checked(target) { Step::Check } else { Step::Verify };
            self.begin_step(now, out, Change::new(now, target, true, step), step);
        }
    }

    /// With no model to point `current` at, it is better gone than left for a detector that restarts.
    fn unlink_if_due(&mut self, now: Time, out: &mut Outputs) {
        if self.change.is_none() && self.hung.swaps == 0 && self.detector.watchdog.is_repeating() {
            self.unlink_forbidden(now, out);
        }
    }

    fn unlink_forbidden(&mut self, now: Time, out: &mut Outputs) {
        if now >= self.unlink_at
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
            // A swap that is queued behind the removal may point `current` at the version again.
            Ok(()) if self.has_swap_queued() => {}
            Ok(()) => self.detector.handle_unlinked(release),
            Err(error) => {
                out.disk_error(&error);
                self.unlink_at = now + UNLINK_RETRY;
            }
        }
    }
}
