//! Carries one change of version through its steps.
//!
//! ```text
//! forward:   Verify → Check → VerifyAgain → Swap → Activate → Mark
//! fallback:  Verify ──────────────────────→ Swap → Activate → Mark
//! ```
//!
//! - The detector is only ever given a version that has just been verified and is not rolled back. `check` may take
//!   minutes, so a version is verified again after it, and only then is the answer believed.
//! - Only in a revert from a newer version does the boat fall past one that no longer loads. At any other time that would
//!   be an unsigned step back, so it keeps trying.
//! - A version counts as loaded once its mark is synced. Until then a restart undoes the change.
//!
//! `stop` is no step of a change. [`Detector`](super::Detector) runs it when a revert is late, whatever step the change
//! has reached.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{Release, Version};
use driftnet_store::{Job, JobError, Mark};

use super::{Activator, Installed, Standing};
use crate::{
    ledger::Ledger,
    output::{Event, Hook, Outputs},
};

/// Once the running version is rolled back, how long the loading of its successor may go on. On the slowest disk that
/// keeps the promise, the revert needs the rest of its 30 seconds.
const GRACE: Duration = seconds(3);
/// How long to wait after the disk fails a verification.
const VERIFY_AGAIN: Duration = seconds(1);

pub(super) struct Change {
    pub release: Release,
    pub forward: bool,
    pub step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Verify,
    Check,
    VerifyAgain {
        passed: bool,
    },
    Swap,
    /// A fallback goes on even if the disk would not move `current`.
    Activate {
        swapped: bool,
    },
    Mark {
        swapped: bool,
    },
}

impl Step {
    pub fn verifies(self) -> bool {
        matches!(self, Self::Verify | Self::VerifyAgain { .. })
    }

    /// A swap or a mark that is queued will happen whatever is decided later.
    fn can_be_abandoned(self) -> bool {
        !matches!(self, Self::Swap | Self::Mark { .. })
    }

    /// The detector's command for this step. The other steps are the disk's.
    fn hook(self) -> Option<Hook> {
        match self {
            Self::Check => Some(Hook::Check),
            Self::Activate { swapped: true } => Some(Hook::Activate),
            // `activate` would load `current`, which is some other version, and say that all was well.
            Self::Activate { swapped: false } => Some(Hook::ActivateFolder),
            _ => None,
        }
    }
}

impl Activator {
    pub(super) fn begin(
        &mut self,
        now: Time,
        out: &mut Outputs,
        release: &Release,
        forward: bool,
        step: Step,
    ) {
        self.go_on(now, out, Change { release: release.clone(), forward, step }, step);
    }

    /// Queues the step's job. A step that is a command waits for [`command`](Self::command).
    fn go_on(&mut self, now: Time, out: &mut Outputs, change: Change, step: Step) {
        let release = change.release.clone();
        match step {
            Step::Verify | Step::VerifyAgain { .. } => {
                self.verifying.push_back(release.id());
                out.job(if release.version == Version::FACTORY {
                    Job::VerifyFactory
                } else {
                    Job::Verify(release)
                });
            }
            Step::Swap => {
                if self.chosen.as_ref() != Some(&release) {
                    // Should this change be abandoned, `current` must go back at once, before its folder is cleared out.
                    (self.standing, self.waits.fall_back_at) = (self.standing.min(Standing::Unswapped), now);
                }
                self.detector.offer(&release);
                out.job(Job::Swap(release));
            }
            Step::Mark { .. } => out.job(Job::Mark(release, Mark::Loaded)),
            Step::Check | Step::Activate { .. } => {}
        }
        self.change = Some(Change { step, ..change });
    }

    /// Starts and aborts the detector's commands. It needs nothing of the disk, so call it whatever that is doing.
    pub fn command(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger) {
        if self.detector.notice_rollbacks(now, ledger) {
            self.waits.fall_back_at = now;
        }
        let unwanted =
            |change: &Change| change.step.can_be_abandoned() && self.gives_way(now, ledger, change);
        if self.change.as_ref().is_some_and(unwanted) {
            self.abandon(out);
        }
        self.detector.stop_if_due(now, out);
        // A command that `stop` broke into, or came before, has its turn afterwards.
        if let Some(change) = &self.change
            && let Some(hook) = change.step.hook()
        {
            self.detector.call_if_idle(out, hook, &change.release);
        }
    }

    /// Whether a rollback has made the change wrong, or the change stands in a revert's way.
    fn gives_way(&self, now: Time, ledger: &Ledger, change: &Change) -> bool {
        let grace = if matches!(change.step, Step::Activate { .. }) { GRACE } else { Duration::ZERO };
        ledger.is_rolled_back(&change.release)
            || change.forward && self.detector.time_gone(now).is_some_and(|gone| gone >= grace)
    }

    pub(super) fn abandon(&mut self, out: &mut Outputs) {
        self.detector.abort(out);
        self.change = None;
    }

    pub(super) fn verify_again_if_due(&mut self, now: Time, out: &mut Outputs) {
        if self.verifying.is_empty()
            && now >= self.verify_again_at
            && let Some(change) = self.change.take_if(|change| change.step.verifies())
        {
            let step = change.step;
            self.go_on(now, out, change, step);
        }
    }

    /// A verification ended with no answer. Unless it was given up for a later one, it is tried again.
    pub fn handle_unverified(&mut self, now: Time, out: &mut Outputs, error: &JobError) {
        self.verifying.pop_front();
        if self.verifying.is_empty() {
            out.disk_error(error);
            self.verify_again_at = now + VERIFY_AGAIN;
        }
    }

    pub fn handle_verified(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        release: &Release,
    ) {
        self.verifying.pop_front();
        // Only the last answer counts: an earlier one may have read the files before `check` ended.
        if self.verifying.contains(&release.id()) {
            return;
        }
        let Some(change) = self.change.take_if(|change| change.step.verifies() && change.release == *release)
        else {
            return;
        };
        if !installed.has(release) {
            return self.handle_damaged(now, out, installed, change);
        }
        match change.step {
            Step::VerifyAgain { passed: false } => self.refuse(now, out, installed, change, Hook::Check),
            _ if self.gives_way(now, ledger, &change) => {}
            Step::Verify if change.forward => self.go_on(now, out, change, Step::Check),
            _ => self.go_on(now, out, change, Step::Swap),
        }
    }

    fn handle_damaged(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, change: Change) {
        if let Step::VerifyAgain { .. } = change.step {
            if self.relapses.note_damaged_after_check(&change.release) {
                self.refuse(now, out, installed, change, Hook::Check);
            }
        } else if change.release.version == Version::FACTORY && self.detector.time_gone(now).is_some() {
            self.detector.stop_now(now);
            self.waits.fall_back_at = self.waits.after_failure(now);
        }
    }

    pub fn handle_swapped(&mut self, now: Time, out: &mut Outputs, result: Result<(), JobError>) {
        let change = self.change.take().expect("a swap is never abandoned");
        let swapped = result.inspect_err(|error| out.disk_error(error)).is_ok();
        let is_loaded = self.standing != Standing::Unloaded && self.detector.surely_runs(&change.release);
        match (swapped, is_loaded) {
            (false, _) if change.forward => self.waits.advance_at = self.waits.after_failure(now),
            (false, true) => self.waits.fall_back_at = self.waits.after_failure(now),
            (true, true) => self.go_on(now, out, change, Step::Mark { swapped }),
            (_, false) => self.go_on(now, out, change, Step::Activate { swapped }),
        }
    }

    pub fn handle_detector(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        hook: Hook,
        ok: bool,
    ) {
        if hook == Hook::Stop {
            return self.detector.handle_stopped(now, out, ok);
        }
        let Some(change) = self.change.take_if(|change| change.step.hook() == Some(hook)) else { return };
        match change.step {
            Step::Activate { swapped } if ok => {
                self.detector.handle_loaded(&change.release);
                (self.refuses, self.waits.failures) = (None, 0);
                self.go_on(now, out, change, Step::Mark { swapped });
            }
            Step::Activate { .. } => {
                self.detector.handle_ended();
                self.refuse(now, out, installed, change, hook);
            }
            _ => {
                self.detector.handle_ended();
                self.go_on(now, out, change, Step::VerifyAgain { passed: ok });
            }
        }
    }

    /// The next [`poll`](Self::poll) goes back to the last-known-good.
    fn refuse(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        change: Change,
        hook: Hook,
    ) {
        let Change { release, forward, .. } = change;
        out.event(Event::LoadFailed { version: release.version, hook });
        if forward && self.refuses.is_some() {
            self.waits.advance_at = self.waits.after_failure(now);
        } else if forward {
            installed.give_up(out, release);
        } else if self.detector.has_fallen_back_to(&release) && release.version != Version::FACTORY {
            self.refuses = Some(release.version);
            installed.pass_over(&release);
        } else {
            self.refuses = Some(release.version);
            self.detector.stop_now(now);
            self.finish(now, out, release, Standing::Unloaded);
        }
    }

    pub fn handle_marked_loaded(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        result: Result<(), JobError>,
    ) {
        let change = self.change.take().expect("a mark is never abandoned");
        // Stepping back because the disk failed would break promise 4, so the detector keeps what it loaded.
        installed.mark(&change.release, Mark::Loaded);
        let standing = match result.inspect_err(|error| out.disk_error(error)) {
            _ if change.step == (Step::Mark { swapped: false }) => Standing::Unswapped,
            Err(_) => Standing::Unmarked,
            Ok(()) => Standing::Settled,
        };
        self.finish(now, out, change.release, standing);
    }

    fn finish(&mut self, now: Time, out: &mut Outputs, release: Release, standing: Standing) {
        if standing == Standing::Settled {
            out.event(Event::Activated { version: release.version });
            self.relapses.note_loaded(now);
        } else {
            self.waits.fall_back_at = self.waits.after_failure(now);
        }
        (self.chosen, self.standing, self.waits.ready_since) = (Some(release), standing, None);
    }
}
