//! Decides what the detector runs, one change at a time.
//!
//! - It is only ever given a version that has just been verified and is not rolled back. `check` may take minutes,
//!   so a version is verified again after it, and only then is the answer believed.
//! - If it may have a version that is rolled back, and there is no sound one to give it in time, it is stopped.
//! - It moves forward only to a version that a stage allows, and back only to the last-known-good.
//! - Only in a revert does it fall past a version that no longer loads, since the detector may still have the
//!   forbidden one. At any other time that would be an unsigned step back, so it keeps trying.
//! - A hold stops it moving forward, and nothing else.
//! - A version counts as loaded once its mark is synced. Until then a restart undoes the change.

use std::{collections::VecDeque, time::Duration};

use driftnet_release::{Release, ReleaseId, Version};
use driftnet_store::{Job, JobError, Mark, version_folder};

use super::Shelf;
use crate::{
    DetectorCall, Event, Hook, Ledger, Output, Time,
    io::Io,
    time::{doubled, seconds},
};

/// The longest that neighbours who claim to know more can delay an activation.
const DOUBT_LIMIT: Duration = seconds(20);
/// A build verifies every block, so a version this fresh goes straight to `check`.
const FRESH: Duration = seconds(30);
/// Once the running version is rolled back, how long the loading of its successor may go on. It leaves
/// two thirds of the promised 30 seconds for the revert.
const GRACE: Duration = seconds(10);
/// A slow disk may not verify, or mend, a fallback in time. This leaves a third of the promised 30 seconds to load it.
const STOP_AFTER: Duration = seconds(20);
/// After the disk fails, or the detector does not take back a version that it once ran. It doubles while that lasts.
const RETRY: Duration = seconds(5);
const LONGEST_RETRY: Duration = seconds(120);
/// A version that was being loaded when this many runs of the daemon ended may be what ends them. Each start then
/// puts it off for twice as long, up to a day. It is never given up: the cause may as well be a bad battery.
pub(crate) const SUSPICIOUS_TRIES: u8 = 3;
const PUT_OFF: Duration = seconds(30);
const LONGEST_PUT_OFF: Duration = seconds(24 * 3600);

pub(crate) struct Activator {
    /// What the detector runs, or was last told to fall back to.
    running: Option<Release>,
    standing: Standing,
    /// Whether the detector refused the last version that it had loaded before. Its word then condemns nothing.
    ailing: bool,
    /// Tries that have failed in a row.
    setbacks: u32,
    started: Time,
    change: Option<Transition>,
    /// The releases whose verification is queued, oldest first.
    verifying: VecDeque<ReleaseId>,
    /// A fallback whose verifying goes on while the detector is being stopped.
    set_aside: Option<Transition>,
    ready_since: Option<Time>,
    /// Since when the detector may have had a version that is rolled back.
    forbidden_since: Option<Time>,
    /// Not before then: another try at falling back, and at moving forward.
    retry_at: Time,
    advance_at: Time,
    held_until: Time,
}

/// How far `running` has taken hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// The detector was told to run nothing.
    Stopped,
    /// The detector may have anything, or nothing.
    Unloaded,
    /// The detector has it, but the disk would not move `current`.
    Unswapped,
    /// It lacks only its mark.
    Unmarked,
    Confirmed,
}

struct Transition {
    release: Release,
    forward: bool,
    step: Step,
    abort_at: Time,
    /// Whether `current` was moved. A revert goes on without it.
    swapped: bool,
}

/// In order. A fallback goes from `Verify` to `Swap`, and `Stop` is a change by itself.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Verify,
    Check,
    VerifyAgain { passed: bool },
    Swap,
    Activate,
    Mark,
    Stop,
}

impl Step {
    fn verifies(self) -> bool {
        matches!(self, Self::Verify | Self::VerifyAgain { .. })
    }
}

impl Activator {
    pub fn new(now: Time) -> Self {
        Self {
            running: None,
            standing: Standing::Unloaded,
            ailing: false,
            setbacks: 0,
            started: now,
            change: None,
            verifying: VecDeque::new(),
            set_aside: None,
            ready_since: None,
            forbidden_since: None,
            retry_at: now,
            advance_at: now,
            held_until: now,
        }
    }

    pub fn running(&self) -> Option<&Release> {
        self.running.as_ref()
    }

    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// The version whose `check` is running, which may take minutes.
    pub fn checking(&self) -> Option<&Release> {
        self.change.as_ref().filter(|change| change.step == Step::Check).map(|change| &change.release)
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.held_until - now
    }

    /// Gives up a move forward that has not yet touched `current`. One that has must run its course.
    pub fn hold(&mut self, io: &mut Io, lease: Duration) -> Result<(), Version> {
        if let Some(change) = self.change.as_ref().filter(|change| change.forward && !lease.is_zero()) {
            match change.step {
                Step::Verify | Step::VerifyAgain { .. } => {}
                Step::Check => io.outputs.push_back(Output::AbortDetector),
                _ => return Err(change.release.version),
            }
            self.change = None;
        }
        self.held_until = io.now + lease;
        Ok(())
    }

    /// Stops a detector command that a rollback has made wrong, or that stands in a revert's way.
    pub fn interrupt(&mut self, io: &mut Io, ledger: &Ledger) {
        let must_revert = self.must_revert(ledger);
        let Some(change) = self.change.as_mut().filter(|c| matches!(c.step, Step::Check | Step::Activate))
        else {
            return;
        };
        if change.forward && must_revert {
            let grace = if change.step == Step::Activate { GRACE } else { Duration::ZERO };
            change.abort_at = change.abort_at.min(io.now + grace);
        }
        if ledger.is_rolled_back(&change.release) || io.now >= change.abort_at {
            io.outputs.push_back(Output::AbortDetector);
            self.change = None;
        }
    }

    /// Begins the next change, if one is due. `next` is built and allowed, and `in_doubt` is the gossip's.
    pub fn poll(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        shelf: &Shelf,
        next: Option<&Release>,
        in_doubt: bool,
    ) {
        self.stop_if_late(io, shelf.forbidden(ledger));
        if self.change.is_some() {
            return;
        }
        if self.running.as_ref().is_some_and(|running| shelf.is_damaged(running)) {
            // If there is nothing to fall back to, the detector must at least load it again once it is mended.
            self.standing = Standing::Unloaded;
        }
        match shelf.last_known_good(ledger) {
            Some(good) if self.running.as_ref() != Some(good) => self.begin(io, good, false, Step::Verify),
            Some(good) if self.standing != Standing::Confirmed && io.now >= self.retry_at => {
                self.begin(
                    io,
                    good,
                    false,
                    if self.standing == Standing::Unmarked { Step::Mark } else { Step::Verify },
                );
            }
            // Verifying the factory version may mend it, long before a build would have its turn.
            None if self.standing != Standing::Stopped && shelf.forbidden(ledger).is_some() => {
                self.begin(io, ledger.trust().factory(), false, Step::Verify);
            }
            // While a fallback waits to be tried again, the detector may as well be offered the new version.
            _ => self.advance(io, shelf, next, in_doubt),
        }
    }

    fn stop_if_late(&mut self, io: &mut Io, forbidden: Option<&Release>) {
        self.forbidden_since = forbidden.map(|_| self.forbidden_since.unwrap_or(io.now));
        if let Some((forbidden, since)) = forbidden.zip(self.forbidden_since)
            && io.now - since >= STOP_AFTER
            && self.standing != Standing::Stopped
            && let Some(change) = self.change.take_if(|change| change.step == Step::Verify && !change.forward)
        {
            self.set_aside = Some(change);
            self.begin(io, forbidden, false, Step::Stop);
        }
    }

    fn advance(&mut self, io: &mut Io, shelf: &Shelf, target: Option<&Release>, in_doubt: bool) {
        let Some(target) = target.filter(|_| io.now >= self.held_until) else {
            self.ready_since = None;
            return;
        };
        let (waited, tries) = (io.now - *self.ready_since.get_or_insert(io.now), shelf.times_tried(target));
        let put_off =
            tries.checked_sub(SUSPICIOUS_TRIES).map(|more| doubled(PUT_OFF, more.into(), LONGEST_PUT_OFF));
        let due = self.advance_at.max(self.started + put_off.unwrap_or_default());
        if io.now >= due && (!in_doubt || waited >= DOUBT_LIMIT) {
            if !shelf.has_loaded(target) {
                io.job(Job::Mark(target.clone(), Mark::Tried(tries.saturating_add(1))));
            }
            let fresh = shelf.made_at(target).is_some_and(|at| io.now - at < FRESH);
            self.begin(io, target, true, if fresh { Step::Check } else { Step::Verify });
        }
    }

    /// Has a version verified that someone else doubts.
    pub fn verify(&mut self, io: &mut Io, release: Release) {
        self.verifying.push_back(release.id());
        io.job(Job::Verify(release));
    }

    pub fn handle_verified(&mut self, io: &mut Io, ledger: &Ledger, shelf: &mut Shelf, release: &Release) {
        self.verifying.pop_front();
        // Only the last answer counts: an earlier one may have read the files before `check` ended.
        if self.verifying.contains(&release.id()) {
            return;
        }
        self.set_aside.take_if(|change| change.release == *release);
        let Some(change) = self.change.take_if(|change| change.step.verifies() && change.release == *release)
        else {
            return;
        };
        if !shelf.has(release) {
            if let Some(forbidden) = shelf.forbidden(ledger).filter(|_| release.version == Version::FACTORY) {
                self.begin(io, forbidden, false, Step::Stop);
            }
            return;
        }
        match change.step {
            Step::VerifyAgain { passed: false } => self.refuse(io, ledger, shelf, change, Hook::Check),
            _ if change.forward && self.must_revert(ledger) => {}
            Step::Verify if change.forward => self.go_on(io, ledger, change, Step::Check),
            _ => self.go_on(io, ledger, change, Step::Swap),
        }
    }

    pub fn handle_swapped(&mut self, io: &mut Io, ledger: &Ledger, result: Result<(), JobError>) {
        let mut change = self.change.take().expect("a swap is never abandoned");
        change.swapped = result.inspect_err(|error| io.disk_error(error)).is_ok();
        if !change.swapped && change.forward {
            self.advance_at = self.rest(io);
        } else if !change.swapped && self.standing == Standing::Unswapped {
            self.retry_at = self.rest(io);
        } else {
            self.standing = Standing::Unloaded;
            self.go_on(io, ledger, change, Step::Activate);
        }
    }

    pub fn handle_detector(&mut self, io: &mut Io, ledger: &Ledger, shelf: &mut Shelf, hook: Hook, ok: bool) {
        let step = match hook {
            Hook::Check => Step::Check,
            Hook::Stop => Step::Stop,
            _ => Step::Activate,
        };
        let Some(change) = self.change.take_if(|change| change.step == step) else { return };
        match hook {
            Hook::Check => self.go_on(io, ledger, change, Step::VerifyAgain { passed: ok }),
            Hook::Stop => {
                io.event(Event::NothingToRun { version: change.release.version });
                (self.running, self.standing) = (None, Standing::Stopped);
                self.change = self.set_aside.take();
            }
            _ if ok => {
                self.ailing = false;
                self.go_on(io, ledger, change, Step::Mark);
            }
            _ => self.refuse(io, ledger, shelf, change, hook),
        }
    }

    /// The next [`poll`](Self::poll) goes back to the last-known-good.
    fn refuse(&mut self, io: &mut Io, ledger: &Ledger, shelf: &mut Shelf, change: Transition, hook: Hook) {
        io.event(Event::LoadFailed { version: change.release.version, hook });
        self.ailing |= !change.forward;
        if change.forward && self.ailing {
            self.advance_at = self.rest(io);
        } else if change.forward {
            shelf.mark(&change.release, Mark::Failed);
            io.job(Job::Mark(change.release, Mark::Failed));
        } else if shelf.forbidden(ledger).is_some() && change.release.version != Version::FACTORY {
            shelf.pass_over(&change.release);
        } else {
            self.finish(io, change.release, Standing::Unloaded);
        }
    }

    pub fn handle_marked_loaded(&mut self, io: &mut Io, shelf: &mut Shelf, result: Result<(), JobError>) {
        let change = self.change.take().expect("a mark is never abandoned");
        // Stepping back because the disk failed would break promise 4, so the detector keeps what it loaded.
        shelf.mark(&change.release, Mark::Loaded);
        let standing = match result.inspect_err(|error| io.disk_error(error)) {
            _ if !change.swapped => Standing::Unswapped,
            Err(_) => Standing::Unmarked,
            Ok(()) => Standing::Confirmed,
        };
        self.finish(io, change.release, standing);
    }

    fn finish(&mut self, io: &mut Io, release: Release, standing: Standing) {
        if standing == Standing::Confirmed {
            io.event(Event::Activated { version: release.version });
            self.setbacks = 0;
        } else {
            self.retry_at = self.rest(io);
        }
        (self.running, self.standing, self.ready_since) = (Some(release), standing, None);
    }

    fn must_revert(&self, ledger: &Ledger) -> bool {
        self.running.as_ref().is_some_and(|running| ledger.is_rolled_back(running))
    }

    /// When to try again.
    fn rest(&mut self, io: &Io) -> Time {
        self.setbacks += 1;
        io.now + doubled(RETRY, self.setbacks - 1, LONGEST_RETRY)
    }

    fn begin(&mut self, io: &mut Io, release: &Release, forward: bool, step: Step) {
        let swapped = step == Step::Mark;
        self.start(
            io,
            Transition { release: release.clone(), forward, step, abort_at: Time::NEVER, swapped },
        );
    }

    fn go_on(&mut self, io: &mut Io, ledger: &Ledger, change: Transition, step: Step) {
        if !ledger.is_rolled_back(&change.release) {
            self.start(io, Transition { step, ..change });
        }
    }

    fn start(&mut self, io: &mut Io, change: Transition) {
        let release = change.release.clone();
        let call = |hook| DetectorCall { hook, version: release.version, folder: version_folder(&release) };
        if change.step.verifies() {
            self.verifying.push_back(release.id());
        }
        io.outputs.push_back(match change.step {
            Step::Verify if release.version == Version::FACTORY => Output::Job(Job::VerifyFactory),
            Step::Verify | Step::VerifyAgain { .. } => Output::Job(Job::Verify(release)),
            Step::Check => Output::Detector(call(Hook::Check)),
            Step::Swap => Output::Job(Job::Swap(release)),
            Step::Activate => Output::Detector(call(Hook::Activate)),
            Step::Mark => Output::Job(Job::Mark(release, Mark::Loaded)),
            Step::Stop => Output::Detector(call(Hook::Stop)),
        });
        if change.step == Step::Swap && self.running.as_ref() != Some(&change.release) {
            // Should this change be abandoned, `current` must go back at once, before its folder is cleared out.
            (self.standing, self.retry_at) = (Standing::Unloaded, io.now);
        }
        self.change = Some(change);
    }
}
