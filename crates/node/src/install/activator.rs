//! Decides what the detector runs, one change at a time.
//!
//! ```text
//! forward:   Verify → Check → VerifyAgain → Swap → Activate → Mark
//! fallback:  Verify ──────────────────────→ Swap → Activate → Mark
//! ```
//!
//! - It is only ever given a version that has just been verified and is not rolled back. `check` may take minutes,
//!   so a version is verified again after it, and only then is the answer believed.
//! - It moves forward only to a version that a stage allows, and back only to the last-known-good.
//! - Only in a revert from a newer version does it fall past one that no longer loads. At any other time that would be an
//!   unsigned step back, so it keeps trying.
//! - A hold stops it moving forward, and nothing else.
//! - A version counts as loaded once its mark is synced. Until then a restart undoes the change.
//!
//! `stop` is no step of a change. [`Detector`] runs it when a revert is late, whatever step the change has reached.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{Time, backoff, seconds};
use driftnet_release::{Release, ReleaseId, Version};
use driftnet_store::{Job, JobError, Mark};

use super::{Installed, Stop, detector::Detector, relapses::Relapses};
use crate::{
    ledger::Ledger,
    output::{Event, Hook, Outputs},
};

/// The longest that neighbours who claim to know more can delay an activation.
const DOUBT_LIMIT: Duration = seconds(20);
/// A build verifies every block, so a version that has not had to wait since goes straight to `check`.
const FRESH: Duration = seconds(1);
/// Once the running version is rolled back, how long the loading of its successor may go on. On the slowest disk that
/// keeps the promise, the revert needs the rest of its 30 seconds.
const GRACE: Duration = seconds(3);
/// How long to wait after the disk fails a verification.
const VERIFY_AGAIN: Duration = seconds(1);
/// A version that is found damaged after this many of its checks has failed them. Once or twice may be corruption.
const DAMAGING_CHECKS: u8 = 3;
/// How long to wait after the disk fails, or the detector refuses a version that it once ran. The wait doubles while
/// that lasts.
const RETRY: Duration = seconds(5);
const LONGEST_RETRY: Duration = seconds(120);
/// A version that was being loaded when this many runs of the daemon ended may be what ends them. Each start then
/// puts it off for twice as long, up to a day. It is never given up: the cause may as well be a bad battery.
pub(crate) const SUSPICIOUS_TRIES: u8 = 3;
const PUT_OFF: Duration = seconds(30);
const LONGEST_PUT_OFF: Duration = seconds(24 * 3600);

#[derive(Default)]
pub(crate) struct Activator {
    detector: Detector,
    /// The version that the last change ended on. The detector may have refused it.
    chosen: Option<Release>,
    standing: Standing,
    change: Option<Transition>,
    /// The releases whose verification is queued, oldest first.
    verifying: VecDeque<ReleaseId>,
    verify_again_at: Time,
    /// A version that had loaded before, if the detector has refused it and loaded nothing since. Its word then
    /// condemns no new one.
    refuses: Option<Version>,
    /// The last version that was found damaged after its `check`, and how many times.
    damaged: Option<(ReleaseId, u8)>,
    relapses: Relapses,
    /// Tries that have failed since the detector last loaded a version.
    failures: u32,
    started: Time,
    ready_since: Option<Time>,
    /// The earliest times for another try at falling back, and at moving forward.
    retry_at: Time,
    advance_at: Time,
    held_until: Time,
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

struct Transition {
    release: Release,
    forward: bool,
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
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
    fn verifies(self) -> bool {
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
    pub fn new(now: Time, ledger: &Ledger, may_have: Vec<Release>) -> Self {
        Self { detector: Detector::new(now, ledger, may_have), started: now, ..Self::default() }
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

    /// While it is, no other job may join its lane. The job would run between the last read and the load, and so leave
    /// more time for corruption that nothing can see.
    pub fn is_verifying(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.step.verifies())
    }

    /// The version whose `check` is running, which may take minutes.
    pub fn checking(&self) -> Option<&Release> {
        self.change.as_ref().filter(|change| change.step == Step::Check).map(|change| &change.release)
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.held_until - now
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
        self.held_until = now + lease;
        Ok(())
    }

    /// Starts and aborts the detector's commands. It needs nothing of the disk, so call it whatever that is doing.
    pub fn command(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger) {
        if self.detector.notice_rollbacks(now, ledger) {
            self.retry_at = now;
        }
        let unwanted =
            |change: &Transition| change.step.can_be_abandoned() && self.gives_way(now, ledger, change);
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
    fn gives_way(&self, now: Time, ledger: &Ledger, change: &Transition) -> bool {
        let grace = if matches!(change.step, Step::Activate { .. }) { GRACE } else { Duration::ZERO };
        ledger.is_rolled_back(&change.release)
            || change.forward && self.detector.time_gone(now).is_some_and(|gone| gone >= grace)
    }

    fn abandon(&mut self, out: &mut Outputs) {
        self.detector.abort(out);
        self.change = None;
    }

    /// Begins the next change, if one is due. `next` is built and allowed, and `in_doubt` is the gossip's.
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &mut Installed,
        next: Option<&Release>,
        in_doubt: bool,
    ) {
        if self.verifying.is_empty()
            && now >= self.verify_again_at
            && let Some(change) = self.change.take_if(|change| change.step.verifies())
        {
            let step = change.step;
            self.go_on(now, out, change, step);
        }
        if self.change.is_some() {
            return;
        }
        if let Some(chosen) = self.chosen.as_ref().filter(|chosen| installed.is_damaged(chosen)) {
            self.relapses.note_damaged(now, chosen);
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
            now < self.held_until && self.chosen.as_ref().is_some_and(|chosen| chosen.version < good.version)
        };
        let must_wait = |good| {
            self.standing == Standing::Settled && (is_held(good) || self.relapses.must_wait(now, good))
        };
        match installed.last_known_good(ledger) {
            Some(good) if must_wait(good) => self.advance(now, out, installed, next, in_doubt),
            Some(good) if self.chosen.as_ref() != Some(good) => {
                self.begin(now, out, good, false, Step::Verify)
            }
            Some(good) if self.standing != Standing::Settled && now >= self.retry_at => {
                let marks = self.standing == Standing::Unmarked;
                let step = if marks { Step::Mark { swapped: true } } else { Step::Verify };
                self.begin(now, out, good, false, step);
            }
            // Verifying the factory version may repair it, long before a build would have its turn.
            None if is_urgent && now >= self.retry_at => {
                self.begin(now, out, ledger.trust().factory(), false, Step::Verify);
            }
            // While a fallback waits to be tried again, the detector may as well be offered the new version.
            _ if !is_urgent => self.advance(now, out, installed, next, in_doubt),
            _ => {}
        }
        self.command(now, out, ledger);
    }

    /// Counts one more time.
    fn is_damaged_too_often(&mut self, release: &Release) -> bool {
        let earlier = self.damaged.filter(|(id, _)| *id == release.id()).map_or(0, |(_, times)| times);
        self.damaged.insert((release.id(), earlier.saturating_add(1))).1 >= DAMAGING_CHECKS
    }

    fn advance(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &Installed,
        target: Option<&Release>,
        in_doubt: bool,
    ) {
        let Some(target) = target.filter(|_| now >= self.held_until) else {
            self.ready_since = None;
            return;
        };
        let (waited, tries) = (now - *self.ready_since.get_or_insert(now), installed.times_tried(target));
        let put_off =
            tries.checked_sub(SUSPICIOUS_TRIES).map(|more| backoff(PUT_OFF, more.into(), LONGEST_PUT_OFF));
        let due = self.advance_at.max(self.started + put_off.unwrap_or_default());
        if now >= due && (!in_doubt || waited >= DOUBT_LIMIT) {
            if !installed.has_loaded(target) {
                out.job(Job::Mark(target.clone(), Mark::Tried(tries.saturating_add(1))));
            }
            let fresh = installed.made_at(target).is_some_and(|at| now - at < FRESH);
            self.begin(now, out, target, true, if fresh { Step::Check } else { Step::Verify });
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

    fn handle_damaged(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        change: Transition,
    ) {
        if let Step::VerifyAgain { .. } = change.step {
            if self.is_damaged_too_often(&change.release) {
                self.refuse(now, out, installed, change, Hook::Check);
            }
        } else if change.release.version == Version::FACTORY && self.detector.time_gone(now).is_some() {
            self.detector.stop_now(now);
            self.retry_at = self.rest(now);
        }
    }

    pub fn handle_swapped(&mut self, now: Time, out: &mut Outputs, result: Result<(), JobError>) {
        let change = self.change.take().expect("a swap is never abandoned");
        let swapped = result.inspect_err(|error| out.disk_error(error)).is_ok();
        let is_loaded = self.standing != Standing::Unloaded && self.detector.surely_runs(&change.release);
        match (swapped, is_loaded) {
            (false, _) if change.forward => self.advance_at = self.rest(now),
            (false, true) => self.retry_at = self.rest(now),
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
                (self.refuses, self.failures) = (None, 0);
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
        change: Transition,
        hook: Hook,
    ) {
        let Transition { release, forward, .. } = change;
        out.event(Event::LoadFailed { version: release.version, hook });
        if forward && self.refuses.is_some() {
            self.advance_at = self.rest(now);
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
            self.retry_at = self.rest(now);
        }
        (self.chosen, self.standing, self.ready_since) = (Some(release), standing, None);
    }

    /// When to try again.
    fn rest(&mut self, now: Time) -> Time {
        self.failures += 1;
        now + backoff(RETRY, self.failures - 1, LONGEST_RETRY)
    }

    fn begin(&mut self, now: Time, out: &mut Outputs, release: &Release, forward: bool, step: Step) {
        self.go_on(now, out, Transition { release: release.clone(), forward, step }, step);
    }

    /// Queues the step's job. A step that is a command waits for [`command`](Self::command).
    fn go_on(&mut self, now: Time, out: &mut Outputs, change: Transition, step: Step) {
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
                    (self.standing, self.retry_at) = (self.standing.min(Standing::Unswapped), now);
                }
                self.detector.offer(&release);
                out.job(Job::Swap(release));
            }
            Step::Mark { .. } => out.job(Job::Mark(release, Mark::Loaded)),
            Step::Check | Step::Activate { .. } => {}
        }
        self.change = Some(Transition { step, ..change });
    }
}
