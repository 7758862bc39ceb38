//! What the rest of the node may ask the activator.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::Release;

use super::{Activator, Installed, Step, Stop};
use crate::{install::Has, ledger::Ledger};

const LASTING_FAILURES: u32 = 5;

impl Activator {
    /// A detector that has given no score for a while may well be off, or have restarted.
    pub fn has(&self, now: Time) -> Has<'_> {
        match self.detector.has() {
            has @ Has::Surely(_) if self.is_silent(now) && !has.is_no_model() => self.detector.unsure(),
            has => has,
        }
    }

    /// What the detector has confirmed, from the end of the change that brought it. A silence does not end this, since it
    /// counts against that version.
    pub fn running(&self) -> Option<&Release> {
        self.chosen.as_ref().filter(|&chosen| self.detector.confirmed() == Some(chosen))
    }

    /// What the detector has confirmed, even if the change that brought it has yet to end.
    pub fn confirmed(&self) -> Option<&Release> {
        self.detector.confirmed()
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

    pub fn may_have(&self) -> impl Iterator<Item = &Release> {
        self.detector.may_have().all()
    }

    pub fn stop(&self) -> Option<Stop> {
        self.detector.stop()
    }

    /// Whether the detector has refused a version that it once ran, and loaded nothing since.
    pub fn refuses_any(&self) -> bool {
        self.refuses.is_some()
    }

    /// Whether it has gone on refusing for over a minute, which is longer than a detector takes to come up.
    pub fn keeps_refusing(&self) -> bool {
        self.refuses_any() && self.waits.failures >= LASTING_FAILURES
    }

    /// Whether the detector has failed to load a version that it once ran, for whatever reason, and loaded nothing since.
    pub fn is_down(&self) -> bool {
        self.refuses_any() || self.is_unreachable
    }

    /// Whether an older version has failed to load for over a minute, or no command can load one.
    pub fn cannot_fall_back(&self) -> bool {
        self.lacks_activate_folder || self.running().is_none() && self.waits.failures >= LASTING_FAILURES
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

    /// Whether a verification is queued, and if so, whether it is to replace a forbidden model.
    pub fn verifies_urgently(&self) -> Option<bool> {
        let is_replacing = self.detector.is_reverting() || self.detector.watchdog.is_owed_a_stop();
        let falls_back = self.standby.is_some() || self.change.as_ref().is_some_and(|change| !change.forward);
        (!self.verifying.is_empty()).then_some(is_replacing && falls_back)
    }

    pub fn is_loading(&self) -> bool {
        self.change.as_ref().is_some_and(|change| matches!(change.step, Step::Activate { .. } | Step::Mark))
    }

    /// Whether this run of the daemon has given the detector a version, with whatever answer.
    pub fn has_ended_a_change(&self) -> bool {
        self.chosen.is_some()
    }

    /// Whether this run of the daemon has begun to give the detector a version.
    pub fn has_begun(&self) -> bool {
        self.chosen.is_some() || self.change.is_some()
    }

    /// Asking `may_switch` does not count, since it can go on for days. It must keep away no sample, and no config.
    pub fn is_changing(&self) -> bool {
        self.change.as_ref().is_some_and(|change| !matches!(change.step, Step::Ask { .. }))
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

    /// Whether a move forward to this release has begun, and has not ended.
    pub fn is_moving_to(&self, release: &Release) -> bool {
        self.change.as_ref().is_some_and(|it| it.forward && it.release == *release)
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
        self.detector.watchdog.wake_at(now)
    }
}
