//! What follows from each answer of the detector's.
//!
//! - A command that did not run, or failed as the daemon was ending, says nothing of its version.
//! - A failed `check` is the version's fault. [`Retries`](crate::install::Retries) decides whose fault a failed `activate` is.
//! - Only on its way back from a newer version that is rolled back or corrupt does the boat fall past one that no longer
//!   loads. At any other time that would be an unsigned step back, so it keeps trying.

use driftnet_base::Time;
use driftnet_release::{Release, Version};
use driftnet_store::Job;

use super::{Activator, Change, Installed, LoadState, Step};
use crate::{
    install::{
        installed::Passed,
        timers::{ACTIVATE_RETRY, RELOAD_PERIOD},
    },
    ledger::Ledger,
    output::{Answer, Event, Hook, Outputs},
};

impl Activator {
    pub fn handle_detector(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        hook: Hook,
        answer: Answer,
    ) {
        let ok = answer == Answer::Passed;
        if hook == Hook::Stop {
            return self.detector.handle_stopped(now, out, ok);
        }
        let Some(change) = self.change.take_if(|change| change.step.hook() == Some(hook)) else { return };
        self.detector.handle_ended();
        match change.step {
            Step::Ask { .. } => self.handle_asked(now, out, installed, change, answer),
            // The swap may only be slow.
            Step::Activate { swapped: false } if answer == Answer::DidNotRun && self.hung.swaps > 0 => {
                self.begin_step(now, out, Change { waits_for_swap: true, ..change }, Step::Swap)
            }
            _ if answer == Answer::DidNotRun => self.put_off(now, out, installed, change),
            _ if !ok && self.ending.is_some() => {
                self.detector.watchdog.stop_now(now);
                self.put_off(now, out, installed, change);
            }
            Step::Activate { .. } if ok => self.accept(now, out, ledger, installed, change),
            Step::Activate { .. } => self.refuse(now, out, installed, change, hook),
            _ => self.begin_step(now, out, change, Step::VerifyAgain { passed: ok }),
        }
    }

    fn accept(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        change: Change,
    ) {
        // A revert that ends on a newer version than it began with, or on the one that a hold keeps, has fallen past nothing.
        let has_fallen =
            self.detector.has_fallen_back_to(&change.release) && !installed.is_held_on(&change.release);
        self.owes_a_try = has_fallen || self.owes_a_try && !change.forward;
        self.detector.handle_loaded(now, &change.release);
        self.silence.note_loaded();
        if let Some(seconds) = self.speeds.note_load(now - change.step_began) {
            out.job(Job::SaveSlowestLoad(out.track, seconds));
        }
        (self.refuses, self.is_unreachable) = (None, false);
        self.waits.failures = 0;
        if change.forward {
            self.waits.unanswered = 0;
        } else {
            self.speeds.fallback_verification = change.verified_at - change.began;
            self.speeds.fallback_load = now - change.verified_at;
            installed.pass_over_newer(out, ledger, &change.release);
        }
        if change.step == (Step::Activate { swapped: true }) {
            return self.begin_step(now, out, change, Step::Mark);
        }
        self.finish(now, out, change.release, LoadState::Unswapped);
        if self.detector.watchdog.is_repeating() {
            self.waits.fall_back_at = change.began + RELOAD_PERIOD;
        }
    }

    fn put_off(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, change: Change) {
        if change.forward {
            installed.save_tries(out, &change.release, false);
            self.moment.end_wait();
            return self.waits.note_unanswered(now);
        }
        // A detector that cannot be given its old version is down, whatever it has just said of a new one.
        self.is_unreachable |= change.step == (Step::Activate { swapped: true });
        self.finish(now, out, change.release, LoadState::Unloaded);
        if change.step == (Step::Activate { swapped: false }) {
            // Most likely there is no such command.
            self.lacks_activate_folder = true;
            self.detector.watchdog.stop_now(now);
        } else if self.detector.watchdog.elapsed(now).is_some() && self.ending.is_none() {
            self.waits.fall_back_at = now + ACTIVATE_RETRY;
            self.waits.failures = 0;
        }
    }

    /// Whether the rollback or the corruption of a newer version has led the detector back to this one.
    fn has_fallen_back_to(&self, installed: &Installed, release: &Release) -> bool {
        let is_astray = self.detector.watchdog.is_owed_a_stop() || self.stop().is_some();
        let is_lost = |it: &Release| {
            it.version > release.version && installed.has_loaded(it) && installed.is_damaged(it)
        };
        self.detector.has_fallen_back_to(release) || is_astray && installed.sound_or_damaged().any(is_lost)
    }

    /// The next [`poll`](Self::poll) goes back to the last-known-good.
    pub(super) fn refuse(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        change: Change,
        hook: Hook,
    ) {
        let Change { release, forward, .. } = change;
        out.event(Event::LoadFailed { version: release.version, hook });
        if forward && self.is_down() {
            installed.save_tries(out, &release, false);
            self.waits.advance_at = self.waits.after_failure(now);
        } else if forward {
            installed.give_up(release.clone());
            if hook == Hook::Check && !installed.has_loaded(&release) {
                installed.blame(out, &release);
            } else {
                installed.save_tries(out, &release, false);
            }
            if hook.loads() {
                // The detector must load something now, and it need not be what it had fallen to.
                installed.take_back_repaired();
            }
        } else if self.has_fallen_back_to(installed, &release) && release.version != Version::FACTORY {
            self.refuses = Some(release.version);
            installed.pass_over(out, &release, Passed::Refused);
        } else {
            self.refuses = Some(release.version);
            self.detector.watchdog.stop_now(now);
            self.finish(now, out, release, LoadState::Unloaded);
        }
    }
}
