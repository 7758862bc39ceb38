//! Carries one change of version through its steps.
//!
//! ```text
//! forward:   Verify → Check → VerifyAgain → (Ask) → Offer → Swap → Activate → Mark
//! fallback:  Verify ──────────────────────────────────────→ Swap → Activate → Mark
//! ```
//!
//! - The detector is only ever given a version that has just been verified and is not rolled back. `check` may take
//!   minutes, so a version is verified again after it, and only then is the answer believed.
//! - A version counts as loaded once its mark is synced. Until then a restart undoes the change.
//!
//! `stop` is no step of a change. The watchdog runs it when a revert is late, whatever step the change
//! has reached.

use std::io::ErrorKind;

use driftnet_base::Time;
use driftnet_release::{Release, Version};
use driftnet_store::{Job, JobError, Mark};

use super::{Activator, Installed, LoadState};
use crate::{
    install::timers::{VERIFICATION_EXPIRES, VERIFY_RETRY},
    ledger::Ledger,
    output::{Event, Hook, Outputs},
};

pub(super) struct Change {
    pub release: Release,
    pub forward: bool,
    pub step: Step,
    pub began: Time,
    pub step_began: Time,
    /// The change waits for its swap however long that takes, since the detector can load only `current`.
    pub waits_for_swap: bool,
    /// The detector has come into doubt since the change began.
    pub delays_a_reload: bool,
    pub verified_at: Time,
    /// Whether its swap succeeded, once that has ended.
    pub swapped: Option<bool>,
    /// When `may_switch` was asked for the yes that the offer rests on.
    pub asked_at: Option<Time>,
    /// The offer is saved, and `may_switch` is being asked once more.
    pub is_offered: bool,
}

impl Change {
    pub fn new(now: Time, release: &Release, forward: bool, step: Step) -> Self {
        Self {
            release: release.clone(),
            forward,
            step,
            began: now,
            step_began: now,
            waits_for_swap: false,
            delays_a_reload: false,
            verified_at: now,
            swapped: None,
            asked_at: None,
            is_offered: false,
        }
    }

    /// Whether the version is only being verified, checked or asked about, so that giving up costs nothing.
    pub fn is_early(&self) -> bool {
        self.swapped.is_none()
            && (self.step.verifies() || matches!(self.step, Step::Check | Step::Ask { .. }))
    }
}

pub(super) fn verification(release: &Release) -> Job {
    if release.is_factory() { Job::VerifyFactory(release.clone()) } else { Job::Verify(release.clone()) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Verify,
    Check,
    VerifyAgain {
        passed: bool,
    },
    /// Only with a `may_switch` command: see [`moment`](super::moment).
    Ask {
        is_verified: bool,
    },
    /// Saves that the detector may get this version. The swap could do that too, but then a log that hangs would keep a revert's swap waiting behind it.
    Offer,
    Swap,
    /// A fallback goes on even if the disk would not move `current`.
    Activate {
        swapped: bool,
    },
    Mark,
}

impl Step {
    pub fn verifies(self) -> bool {
        matches!(self, Self::Verify | Self::VerifyAgain { .. })
    }

    /// A swap or a mark that is queued will happen whatever is decided later.
    pub fn can_be_abandoned(self) -> bool {
        !matches!(self, Self::Swap | Self::Mark)
    }

    /// The detector's command for this step. The other steps are the disk's.
    pub fn hook(self) -> Option<Hook> {
        match self {
            Self::Check => Some(Hook::Check),
            Self::Ask { .. } => Some(Hook::MaySwitch),
            Self::Activate { swapped: true } => Some(Hook::Activate),
            // `activate` would load `current`, which is some other version, and say that all was well.
            Self::Activate { swapped: false } => Some(Hook::ActivateFolder),
            _ => None,
        }
    }
}

impl Activator {
    /// Queues the step's job. A step that is a command waits for [`command`](Self::command).
    pub(super) fn begin_step(&mut self, now: Time, out: &mut Outputs, change: Change, step: Step) {
        let release = change.release.clone();
        match step {
            Step::Verify | Step::VerifyAgain { .. } => {
                if let Some(standby) =
                    self.standby.take().filter(|it| it.release == release && !change.forward)
                {
                    return self.change =
                        Some(Change { step, step_began: now, began: standby.began, ..change });
                }
                self.verifying.push_back(release.id());
                out.job(verification(&release));
            }
            Step::Offer => out.job(Job::Offer(release)),
            Step::Swap if self.hung.swaps > 0 && !change.waits_for_swap => {
                return self.begin_step(now, out, change, Step::Activate { swapped: false });
            }
            Step::Swap => {
                if self.chosen.as_ref() != Some(&release) {
                    // Should this change be abandoned, `current` must go back at once, before its folder is cleared out.
                    self.load_state = self.load_state.min(LoadState::Unswapped);
                    self.waits.fall_back_at = now;
                }
                self.detector.offer(&release);
                out.job(Job::Swap(release));
            }
            Step::Mark => out.job(Job::Mark(release, Mark::Loaded)),
            Step::Activate { .. } if now - change.verified_at >= VERIFICATION_EXPIRES => {
                let step = if change.forward { Step::VerifyAgain { passed: true } } else { Step::Verify };
                return self.begin_step(now, out, change, step);
            }
            Step::Check | Step::Ask { .. } | Step::Activate { .. } => {}
        }
        self.change = Some(Change { step, step_began: now, ..change });
    }

    /// Starts and aborts the detector's commands. Call this even while the disk hangs, since it needs nothing of the disk.
    pub fn command(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger, installed: &mut Installed) {
        if self.detector.notice(now, ledger, installed) {
            self.waits.fall_back_at = now;
        }
        if self.detector.watchdog.is_owed_a_stop() {
            self.owed_at = now;
            self.startup.note_owed_stop();
        }
        self.leave_overdue_write(now, out, installed);
        let unwanted = |change: &Change| {
            change.step.can_be_abandoned() && self.gives_way(now, ledger, installed, change)
        };
        if self.change.as_ref().is_some_and(unwanted) {
            self.abandon(out, installed);
        }
        self.stand_by(now, out, ledger, installed);
        self.detector.stop_if_due(now, out);
        // A command that `stop` broke into, or came before, has its turn afterwards.
        if let Some(change) = &self.change
            && let Some(hook) = change.step.hook()
        {
            self.detector.call_if_idle(out, hook, &change.release);
        }
    }

    /// Whether the change has become wrong, or stands in the way of getting a forbidden model off.
    fn gives_way(&self, now: Time, ledger: &Ledger, installed: &Installed, change: &Change) -> bool {
        let is_loading = matches!(change.step, Step::Activate { .. });
        if ledger.is_rolled_back(&change.release) || is_loading && installed.is_damaged(&change.release) {
            return true;
        }
        let is_in_the_way = if is_loading {
            self.ending.is_some() || self.is_out_of_time(now, ledger, installed)
        } else {
            change.delays_a_reload
                || !self.may_move_forward(now, ledger, installed)
                || change.is_early() && self.is_barred(now, installed, &change.release)
        };
        // A rotation of keys can void a stage.
        change.forward && (is_in_the_way || !installed.may_move_to(ledger, &change.release, self.boat))
    }

    /// Whether a pause or a hold keeps the boat from moving forward to this version. A hold lets it return to the version that
    /// it is held on, and to one that it has fallen past in a revert.
    fn is_barred(&self, now: Time, installed: &Installed, release: &Release) -> bool {
        let is_owed = installed.has_loaded(release) && (self.owes_a_try || self.stop().is_some());
        installed.paused.contains(release) || self.is_held_from(now, installed, release) && !is_owed
    }

    pub fn add_to_detector(&mut self, release: &Release) {
        self.detector.add(release);
    }

    pub(super) fn abandon(&mut self, out: &mut Outputs, installed: &mut Installed) {
        self.detector.abort(out);
        if let Some(change) = self.change.take() {
            self.take_back_try(out, installed, &change);
        }
    }

    /// A try that the daemon has outlived was no crash.
    pub(super) fn take_back_try(&self, out: &mut Outputs, installed: &mut Installed, change: &Change) {
        let is_a_try = change.forward && change.step != Step::Ask { is_verified: false };
        // A revert needs the disk, until the detector is stopped.
        if is_a_try && (!self.detector.is_reverting() || self.stop().is_some()) {
            installed.save_tries(out, &change.release, false);
        }
    }

    pub(super) fn verify_again_if_due(&mut self, now: Time, out: &mut Outputs) {
        if self.verifying.is_empty()
            && now >= self.verify_again_at
            && (self.change.as_ref().is_none_or(|it| it.step != Step::VerifyAgain { passed: true })
                || self.waits.may_swap(now))
            && let Some(change) = self.change.take_if(|change| change.step.verifies())
        {
            let step = change.step;
            self.begin_step(now, out, change, step);
        }
    }

    /// A verification ended with no answer. Unless it was given up for a later one, it is tried again. One that
    /// gave way to another track is no fault of the disk's.
    pub fn handle_unverified(&mut self, now: Time, out: &mut Outputs, error: &JobError) {
        self.verifying.pop_front();
        if self.verifying.is_empty() {
            if !matches!(error, JobError::Disk(error) if error.kind() == ErrorKind::Interrupted) {
                out.disk_error(error);
                self.blame_the_disk();
            }
            self.verify_again_at = now + VERIFY_RETRY;
            self.standby = None;
        }
    }

    /// A command that has just failed may have met the same read errors. So a `check` is run again, and a failed
    /// `activate` has no control.
    fn blame_the_disk(&mut self) {
        let Some(change) = &mut self.change else { return };
        if change.step == (Step::VerifyAgain { passed: false }) {
            change.step = Step::Verify;
        }
        self.is_unreachable |= !change.forward && self.detector.confirmed().is_none();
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
        self.handle_standby_verified(now, out, ledger, installed, release);
        let Some(change) = self.change.take_if(|change| change.step.verifies() && change.release == *release)
        else {
            return;
        };
        self.speeds.last_verification = now - change.step_began;
        if !installed.has(release) {
            return self.handle_damaged(now, out, installed, change);
        }
        if let Some(repaired) = self.overtaker(now, ledger, installed, &change) {
            let change = Change { began: change.began, ..Change::new(now, repaired, false, Step::Verify) };
            return self.begin_step(now, out, change, Step::Verify);
        }
        match change.step {
            Step::VerifyAgain { passed: false } => self.refuse(now, out, installed, change, Hook::Check),
            _ if self.gives_way(now, ledger, installed, &change) => {
                self.take_back_try(out, installed, &change)
            }
            // The version is verified once more when the wait has ended.
            Step::VerifyAgain { .. } if !self.waits.may_swap(now) => self.change = Some(change),
            Step::Verify if change.forward && !self.moment.has_checked(release) => {
                self.begin_step(now, out, change, Step::Check)
            }
            Step::Verify if change.forward && !self.waits.may_swap(now) => {
                self.change = Some(Change { step: Step::VerifyAgain { passed: true }, ..change })
            }
            _ => {
                let step = match change.swapped {
                    Some(swapped) => Step::Activate { swapped },
                    None if change.forward => self.step_before_swap(now, ledger, installed, release),
                    None => Step::Swap,
                };
                self.begin_step(now, out, Change { verified_at: now, ..change }, step)
            }
        }
    }

    /// A newer version that has been repaired while the first load waited. A revert has no time to begin again.
    fn overtaker<'a>(
        &self,
        now: Time,
        ledger: &Ledger,
        installed: &'a Installed,
        change: &Change,
    ) -> Option<&'a Release> {
        let is_first = self.chosen.is_none() && (!self.may_load() || self.startup.has_just_woken(now));
        let good = installed.last_known_good(ledger).filter(|good| good.version > change.release.version);
        good.filter(|_| is_first && !change.forward && !self.detector.is_reverting())
    }

    fn may_be_rolled_back_too(&self, now: Time, change: &Change) -> bool {
        let reverting_for = self.detector.watchdog.elapsed(now).unwrap_or(now - change.began);
        change.release.version != Version::FACTORY
            && self.ending.is_none()
            && self.startup.is_catching_up(now, reverting_for, &self.speeds)
    }

    /// The wait ends in time to load the fallback before `stop` is due, so the detector is left alone meanwhile.
    fn await_records(&mut self, now: Time, change: Change) {
        self.change = Some(Change { step: Step::Verify, ..change });
        self.verify_again_at = now + VERIFY_RETRY;
    }

    fn handle_damaged(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, change: Change) {
        installed.note_files_needed(&change.release);
        if let Step::VerifyAgain { .. } = change.step {
            if self.relapses.note_damaged_after_check(&change.release) {
                return self.refuse(now, out, installed, change, Hook::Check);
            }
        } else if change.release.version == Version::FACTORY && self.detector.watchdog.elapsed(now).is_some()
        {
            self.detector.watchdog.stop_now(now);
            self.waits.fall_back_at = self.waits.after_failure(now);
        }
        self.take_back_try(out, installed, &change);
    }

    pub fn handle_offered(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        release: &Release,
        result: Result<(), JobError>,
    ) {
        let is_noted = result.inspect_err(|error| out.disk_error(error)).is_ok();
        match self.change.take_if(|change| change.step == Step::Offer && change.release == *release) {
            Some(change) if is_noted => self.swap_if_still_safe(now, out, change),
            Some(change) => self.fail_to_swap(now, out, installed, &change),
            None => {}
        }
    }

    fn fail_to_swap(&mut self, now: Time, out: &mut Outputs, installed: &mut Installed, change: &Change) {
        self.waits.advance_at = self.waits.after_failure(now);
        self.moment.end_wait();
        self.take_back_try(out, installed, change);
    }

    pub fn handle_swapped(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        result: Result<(), JobError>,
    ) {
        let change = self.change.take().expect("a swap is never abandoned");
        let swapped = result.inspect_err(|error| out.disk_error(error)).is_ok();
        if swapped {
            self.detector.handle_swapped(&change.release);
            self.swapped = Some(change.release.clone());
        }
        let is_loaded = self.load_state != LoadState::Unloaded && self.detector.surely_runs(&change.release);
        match (swapped, is_loaded) {
            (false, _) if change.forward => self.fail_to_swap(now, out, installed, &change),
            (false, true) => self.waits.fall_back_at = self.waits.after_failure(now),
            (true, true) => self.begin_step(now, out, change, Step::Mark),
            (_, false) if self.may_be_rolled_back_too(now, &change) => self.await_records(now, change),
            (_, false) => self.begin_step(
                now,
                out,
                Change { swapped: Some(swapped), ..change },
                Step::Activate { swapped },
            ),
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
        let load_state = match result.inspect_err(|error| out.disk_error(error)) {
            Err(_) => LoadState::Unmarked,
            Ok(()) => LoadState::Settled,
        };
        self.finish(now, out, change.release, load_state);
    }

    pub(super) fn finish(&mut self, now: Time, out: &mut Outputs, release: Release, load_state: LoadState) {
        if load_state == LoadState::Settled {
            out.event(Event::Activated { version: release.version });
            self.relapses.note_loaded(now);
        } else {
            self.waits.fall_back_at = self.waits.after_failure(now);
        }
        self.chosen = Some(release);
        self.load_state = load_state;
        self.waits.ready_since = None;
    }
}
