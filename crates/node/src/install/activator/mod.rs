//! Decides what the detector runs, one change at a time.
//!
//! - It moves forward only to a version that a stage allows, and back only to the last-known-good.
//! - A hold stops it moving forward, and nothing else.
//!
//! This file chooses the next change, `waits` and `relapses` say when that may begin, and `change` carries it through.

mod change;
mod relapses;
mod waits;

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::{Release, ReleaseId, Version};
use driftnet_store::{Job, Mark};

pub(crate) use self::waits::SUSPICIOUS_TRIES;
use self::{
    change::{Change, Step},
    relapses::Relapses,
    waits::Waits,
};
use super::{Installed, Stop, detector::Detector};
use crate::{ledger::Ledger, output::Outputs};

/// A build verifies every block, so a version that has not had to wait since goes straight to `check`.
const FRESH: Duration = seconds(1);

#[derive(Default)]
pub(crate) struct Activator {
    detector: Detector,
    /// The version that the last change ended on. The detector may have refused it.
    chosen: Option<Release>,
    standing: Standing,
    change: Option<Change>,
    /// The releases whose verification is queued, oldest first.
    verifying: VecDeque<ReleaseId>,
    verify_again_at: Time,
    /// A version that had loaded before, if the detector has refused it and loaded nothing since. Such a detector is
    /// broken, so its refusal of a new version does not count against that version.
    refuses: Option<Version>,
    relapses: Relapses,
    waits: Waits,
}

/// How far `chosen` has taken hold, from the least to the most.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// The detector must load it.
    #[default]
    Unloaded,
    /// The detector has it, but `current` may point at another.
    Unswapped,
    /// It lacks only its mark.
    Unmarked,
    Settled,
}

impl Activator {
    pub fn new(now: Time, ledger: &Ledger, may_have: Vec<Release>) -> Self {
        Self { detector: Detector::new(now, ledger, may_have), waits: Waits::new(now), ..Self::default() }
    }

    /// What the detector has confirmed, from the end of the change that brought it.
    pub fn running(&self) -> Option<&Release> {
        self.chosen.as_ref().filter(|&chosen| self.detector.confirmed() == Some(chosen))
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
        chosen.chain(self.detector.forbidden(ledger))
    }

    /// The versions that the detector may have, though they never loaded. They should stay installed while there is
    /// room, in case one is rolled back after a restart.
    pub fn unconfirmed<'a>(&'a self, installed: &'a Installed) -> impl Iterator<Item = Release> {
        self.detector.may_have().iter().rev().filter(|release| !installed.has_loaded(release)).cloned()
    }

    /// Whether a fallback is on its way to replace a version that is rolled back.
    pub fn is_reverting(&self) -> bool {
        self.detector.is_reverting() && self.change.as_ref().is_some_and(|change| !change.forward)
    }

    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// While a version is being verified, no other job may join that lane. The job would run between the last read and
    /// the load, and so leave more time for corruption that nothing can see.
    pub fn is_verifying(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.step.verifies())
    }

    /// The version whose `check` is running, which may take minutes.
    pub fn checking(&self) -> Option<&Release> {
        self.change.as_ref().filter(|change| change.step == Step::Check).map(|change| &change.release)
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.waits.held_until - now
    }

    /// When [`command`](Self::command) must next be called, to the moment.
    pub fn wake_at(&self, now: Time) -> Time {
        self.detector.wake_at(now)
    }

    /// Gives up a move forward that has not yet touched `current`. One that has must run its course.
    pub fn hold(&mut self, now: Time, out: &mut Outputs, lease: Duration) -> Result<(), Version> {
        if let Some(change) = self.change.as_ref().filter(|change| change.forward && !lease.is_zero()) {
            if !change.step.verifies() && change.step != Step::Check {
                return Err(change.release.version);
            }
            self.abandon(out);
        }
        self.waits.held_until = now + lease;
        Ok(())
    }

    /// Begins the next change, if one is due. `next` is built, and a stage allows it. `in_doubt` says that a
    /// neighbour may hold a record that this boat lacks, such as its rollback.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        next: Option<&Release>,
        in_doubt: bool,
    ) {
        self.verify_again_if_due(now, out);
        if self.change.is_some() {
            return;
        }
        if let Some(chosen) = self.chosen.as_ref().filter(|chosen| installed.is_damaged(chosen)) {
            self.relapses.note_damaged_while_running(now, chosen);
        }
        // If a damaged version has nothing to fall back to, the detector must at least load it again once it is
        // repaired.
        let is_sure = |chosen| self.detector.surely_runs(chosen) && !installed.is_damaged(chosen);
        if !self.chosen.as_ref().is_some_and(is_sure) {
            self.standing = Standing::Unloaded;
        }
        let is_urgent = self.detector.time_gone(now).is_some();
        // The return to a repaired version waits only while the detector has a sound one in its place.
        let is_held = |good: &Release| {
            now < self.waits.held_until
                && self.chosen.as_ref().is_some_and(|chosen| chosen.version < good.version)
        };
        let must_wait = |good| {
            self.standing == Standing::Settled && (is_held(good) || self.relapses.must_wait(now, good))
        };
        match installed.last_known_good(ledger) {
            Some(good) if must_wait(good) => self.advance(now, out, installed, next, in_doubt),
            Some(good) if self.chosen.as_ref() != Some(good) => {
                self.begin(now, out, good, false, Step::Verify)
            }
            Some(good) if self.standing != Standing::Settled && now >= self.waits.fall_back_at => {
                let marks = self.standing == Standing::Unmarked;
                let step = if marks { Step::Mark { swapped: true } } else { Step::Verify };
                self.begin(now, out, good, false, step);
            }
            // Verifying the factory version may repair it, long before a build would have its turn.
            None if is_urgent && now >= self.waits.fall_back_at => {
                self.begin(now, out, ledger.trust().factory(), false, Step::Verify);
            }
            // While a fallback waits to be tried again, the detector may as well be offered the new version.
            _ if !is_urgent => self.advance(now, out, installed, next, in_doubt),
            _ => {}
        }
        self.command(now, out, ledger);
    }

    fn advance(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &Installed,
        target: Option<&Release>,
        in_doubt: bool,
    ) {
        let Some(target) = target.filter(|_| now >= self.waits.held_until) else {
            self.waits.ready_since = None;
            return;
        };
        let tries = installed.times_tried(target);
        if self.waits.may_advance(now, tries, in_doubt) {
            if !installed.has_loaded(target) {
                out.job(Job::Mark(target.clone(), Mark::Tried(tries.saturating_add(1))));
            }
            let fresh = installed.made_at(target).is_some_and(|at| now - at < FRESH);
            self.begin(now, out, target, true, if fresh { Step::Check } else { Step::Verify });
        }
    }
}
