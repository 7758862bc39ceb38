//! Decides what the detector runs, one change at a time.
//!
//! - It is only ever given a version that has just been verified and is not rolled back.
//! - It moves forward only to a version that a stage allows, and back only to the last-known-good.
//! - A hold stops it moving forward, and nothing else.
//! - A version counts as loaded once its mark is synced. Until then a restart undoes the change.

use std::time::Duration;

use driftnet_release::{Release, Version};
use driftnet_store::{Job, JobError, Mark, version_folder};

use super::Shelf;
use crate::{DetectorCall, Event, Hook, Ledger, Output, Time, io::Io, time::seconds};

/// The longest that neighbours who claim to know more can delay an activation.
const DOUBT_LIMIT: Duration = seconds(20);
/// A build verifies every block, so a version this fresh is not read again.
const FRESH: Duration = seconds(30);
/// Once the running version is rolled back, how long the loading of its successor may go on. It leaves
/// two thirds of the promised 30 seconds for the revert.
const GRACE: Duration = seconds(10);
/// After the disk fails, or the detector does not take back a version that it once ran.
const RETRY: Duration = seconds(5);

#[derive(Default)]
pub(crate) struct Activator {
    /// What the detector runs, or was last told to fall back to.
    running: Option<Release>,
    /// Whether `current` and the detector are both known to be on `running`.
    confirmed: bool,
    change: Option<Change>,
    ready_since: Option<Time>,
    /// Not before then: another try at falling back, and at moving forward.
    retry_at: Time,
    advance_at: Time,
    held_until: Time,
}

struct Change {
    release: Release,
    forward: bool,
    step: Step,
    abort_at: Time,
    /// Whether `current` was moved. A revert goes on without it.
    swapped: bool,
}

/// In order. A fallback skips `Check`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Verify,
    Check,
    Swap,
    Activate,
    Mark,
}

impl Activator {
    pub fn running(&self) -> Option<&Release> {
        self.running.as_ref()
    }

    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.held_until - now
    }

    /// Gives up a move forward that has not yet touched `current`. One that has must run its course.
    pub fn hold(&mut self, io: &mut Io, lease: Duration) -> Result<(), Version> {
        if let Some(change) = self.change.as_ref().filter(|change| change.forward && !lease.is_zero()) {
            match change.step {
                Step::Verify => {}
                Step::Check => io.outputs.push_back(Output::AbortDetector),
                Step::Swap | Step::Activate | Step::Mark => return Err(change.release.version),
            }
            self.change = None;
        }
        self.held_until = io.now + lease;
        Ok(())
    }

    /// Stops a detector command that a rollback has made wrong, or that stands in a revert's way.
    pub fn interrupt(&mut self, io: &mut Io, ledger: &Ledger) {
        let Some(change) = self.change.as_mut().filter(|c| matches!(c.step, Step::Check | Step::Activate))
        else {
            return;
        };
        if change.forward && self.running.as_ref().is_some_and(|running| ledger.is_rolled_back(running)) {
            let grace = if change.step == Step::Activate { GRACE } else { Duration::ZERO };
            change.abort_at = change.abort_at.min(io.now + grace);
        }
        if ledger.is_rolled_back(&change.release) || io.now >= change.abort_at {
            io.outputs.push_back(Output::AbortDetector);
            self.change = None;
        }
    }

    /// Begins the next change, if one is due. `awake` and `in_doubt` are the gossip's.
    pub fn poll(&mut self, io: &mut Io, ledger: &Ledger, shelf: &Shelf, awake: bool, in_doubt: bool) {
        if self.change.is_some() {
            return;
        }
        let (good, rested) = (shelf.last_known_good(ledger), io.now >= self.retry_at);
        if let Some(good) =
            good.filter(|&good| self.running.as_ref() != Some(good) || !self.confirmed && rested)
        {
            return self.begin(io, good, false, Step::Verify);
        }
        let free = awake && io.now >= self.held_until;
        let Some(target) = shelf.target(ledger, io.id).filter(|target| shelf.has(target) && free) else {
            self.ready_since = None;
            return;
        };
        let waited = io.now - *self.ready_since.get_or_insert(io.now);
        // While a fallback waits to be tried again, the detector may as well be offered the new version.
        if io.now >= self.advance_at && (!in_doubt || waited >= DOUBT_LIMIT) {
            let fresh = shelf.made_at(target).is_some_and(|at| io.now - at < FRESH);
            self.begin(io, target, true, if fresh { Step::Check } else { Step::Verify });
        }
    }

    pub fn handle_verified(&mut self, io: &mut Io, ledger: &Ledger, release: &Release, sound: bool) {
        let Some(change) = self.change.take_if(|c| c.step == Step::Verify && c.release == *release) else {
            return;
        };
        if sound {
            let next = if change.forward { Step::Check } else { Step::Swap };
            self.go_on(io, ledger, change, next);
        }
    }

    pub fn handle_swapped(&mut self, io: &mut Io, ledger: &Ledger, result: Result<(), JobError>) {
        let mut change = self.change.take().expect("a swap is never abandoned");
        change.swapped = result.inspect_err(|error| io.disk_error(error)).is_ok();
        if change.swapped || !change.forward {
            self.go_on(io, ledger, change, Step::Activate);
        } else {
            self.undo(io, ledger);
        }
    }

    pub fn handle_detector(&mut self, io: &mut Io, ledger: &Ledger, shelf: &mut Shelf, hook: Hook, ok: bool) {
        let step = if hook == Hook::Check { Step::Check } else { Step::Activate };
        let Some(change) = self.change.take_if(|change| change.step == step) else { return };
        if !ok {
            io.event(Event::LoadFailed { version: change.release.version, hook });
        }
        if ok {
            self.go_on(io, ledger, change, if hook == Hook::Check { Step::Swap } else { Step::Mark });
        } else if !change.forward {
            self.finish(io, change.release, false);
        } else {
            shelf.mark(&change.release, Mark::Failed);
            io.job(Job::Mark(change.release, Mark::Failed));
            if change.swapped {
                self.undo(io, ledger);
            }
        }
    }

    pub fn handle_marked_loaded(&mut self, io: &mut Io, shelf: &mut Shelf, result: Result<(), JobError>) {
        let change = self.change.take().expect("a mark is never abandoned");
        // Stepping back because the disk failed would break promise 4, so the detector keeps what it loaded.
        shelf.mark(&change.release, Mark::Loaded);
        let marked = result.inspect_err(|error| io.disk_error(error)).is_ok();
        self.finish(io, change.release, marked && change.swapped);
    }

    fn finish(&mut self, io: &mut Io, release: Release, confirmed: bool) {
        if confirmed {
            io.event(Event::Activated { version: release.version });
        } else {
            self.retry_at = io.now + RETRY;
        }
        (self.running, self.confirmed, self.ready_since) = (Some(release), confirmed, None);
    }

    /// `current` may point at a version that did not load. The one before was running a moment ago, so it
    /// goes back without being read again.
    fn undo(&mut self, io: &mut Io, ledger: &Ledger) {
        self.advance_at = io.now + RETRY;
        if let Some(running) = self.running.clone().filter(|running| !ledger.is_rolled_back(running)) {
            self.begin(io, &running, false, Step::Swap);
        }
    }

    fn begin(&mut self, io: &mut Io, release: &Release, forward: bool, step: Step) {
        self.start(
            io,
            Change { release: release.clone(), forward, step, abort_at: Time::NEVER, swapped: false },
        );
    }

    fn go_on(&mut self, io: &mut Io, ledger: &Ledger, change: Change, step: Step) {
        if !ledger.is_rolled_back(&change.release) {
            self.start(io, Change { step, ..change });
        }
    }

    fn start(&mut self, io: &mut Io, change: Change) {
        let release = change.release.clone();
        let call = |hook| DetectorCall { hook, version: release.version, folder: version_folder(&release) };
        io.outputs.push_back(match change.step {
            Step::Verify => Output::Job(Job::Verify(release)),
            Step::Check => Output::Detector(call(Hook::Check)),
            Step::Swap => Output::Job(Job::Swap(release)),
            Step::Activate => Output::Detector(call(Hook::Activate)),
            Step::Mark => Output::Job(Job::Mark(release, Mark::Loaded)),
        });
        if change.step == Step::Swap {
            // Should this change be abandoned, `current` must go back at once, before its folder is cleared out.
            (self.confirmed, self.retry_at) = (false, io.now);
        }
        self.change = Some(change);
    }
}
