//! What the detector is known to have, and the deadline that ends in `stop`.
//!
//! - It runs a version only once a command has confirmed that. A command that failed, hung or was aborted may have
//!   loaded its version, or kept the one before.
//! - If it may have a version that is rolled back, it confirms another in time or it is stopped. Nothing here waits
//!   for the disk.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};
use driftnet_release::{Release, Version};
use driftnet_store::version_folder;
use serde::{Deserialize, Serialize};

use crate::{
    ledger::Ledger,
    output::{DetectorCall, Event, Hook, Output, Outputs},
};

/// The time from a rollback to `stop`. It leaves a third of the promised 30 seconds to load a fallback that is ready
/// late.
const STOP_AFTER: Duration = seconds(20);
/// A fallback that is loading by then has this much longer, which leaves `stop` four seconds.
const LAST_CHANCE: Duration = seconds(6);
/// After a rollback: the times by which a `stop` that has failed is run again, whatever else is running.
const RETRY_BY: [Duration; 2] = [seconds(26), seconds(28)];
/// How long to wait after `stop` fails. The wait doubles while that lasts.
const RETRY: Duration = seconds(5);
const LONGEST_RETRY: Duration = seconds(60);

/// How the `stop` command ended, in a revert that found no fallback in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// The rolled-back version is off.
    Confirmed,
    /// The rolled-back version may still run.
    Failed,
}

#[derive(Default)]
pub(super) struct Detector {
    confirmed: Option<Release>,
    /// Every version that it has been offered since it last confirmed one, and that one.
    may_have: Vec<Release>,
    /// The command that is running.
    call: Option<DetectorCall>,
    /// Set while some version in `may_have` is rolled back.
    deadline: Option<Deadline>,
    /// How the last `stop` ended, until a version is confirmed.
    stop: Option<Stop>,
    /// The newest rolled-back version that it may have had, from a rollback until a version is confirmed.
    reverts_from: Option<Version>,
}

struct Deadline {
    /// The version whose rollback set it.
    release: Release,
    since: Time,
    /// When `stop` runs if the detector is idle, and when it breaks into another command.
    stop_at: Time,
    abort_at: Time,
    failed_stops: u32,
}

impl Detector {
    /// The detector outlives the daemon, so at a start it may have whatever an earlier run gave it.
    pub fn new(now: Time, ledger: &Ledger, may_have: Vec<Release>) -> Self {
        let mut detector = Self { may_have, ..Self::default() };
        // A rolled-back version stays installed until the detector is rid of it. So if there is one, a revert was
        // cut short, and nobody knows how much of its time is left.
        detector.notice_rollbacks(now, ledger);
        detector.stop_now(now);
        detector
    }

    pub fn may_have(&self) -> &[Release] {
        &self.may_have
    }

    pub fn confirmed(&self) -> Option<&Release> {
        self.confirmed.as_ref()
    }

    /// Whether it has confirmed this version, and can have nothing that is rolled back.
    pub fn surely_runs(&self, release: &Release) -> bool {
        self.confirmed() == Some(release) && self.deadline.is_none()
    }

    /// The rolled-back versions that it may have.
    pub fn forbidden<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = &'a Release> {
        self.may_have.iter().filter(|release| ledger.is_rolled_back(release))
    }

    pub fn stop(&self) -> Option<Stop> {
        self.stop
    }

    /// From a rollback until a version is confirmed, even if the detector is stopped in between.
    pub fn is_reverting(&self) -> bool {
        self.reverts_from.is_some()
    }

    /// Whether a rollback has led back to this version. One of an older version has not, though it too begins a revert.
    pub fn has_fallen_back_to(&self, release: &Release) -> bool {
        Some(release.version) <= self.reverts_from
    }

    /// How much of a revert's time has gone, until the first `stop` has ended.
    pub fn time_gone(&self, now: Time) -> Option<Duration> {
        self.first_deadline().map(|deadline| now - deadline.since)
    }

    /// The next moment at which [`stop_if_due`](Self::stop_if_due) may have something to do.
    pub fn wake_at(&self, now: Time) -> Time {
        let times = self.deadline.iter().flat_map(|deadline| [deadline.stop_at, deadline.abort_at]);
        times.filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }

    /// Returns whether a revert has just begun.
    pub fn notice_rollbacks(&mut self, now: Time, ledger: &Ledger) -> bool {
        self.reverts_from = self.reverts_from.max(self.forbidden(ledger).map(|it| it.version).max());
        let Some(release) = self.forbidden(ledger).last().filter(|_| self.deadline.is_none()).cloned() else {
            return false;
        };
        let (stop_at, abort_at) = (now + STOP_AFTER, now + STOP_AFTER + LAST_CHANCE);
        self.deadline = Some(Deadline { release, since: now, stop_at, abort_at, failed_stops: 0 });
        self.stop = None;
        true
    }

    /// There is no fallback left to wait for.
    pub fn stop_now(&mut self, now: Time) {
        if let Some(deadline) = self.deadline.as_mut().filter(|deadline| deadline.failed_stops == 0) {
            deadline.stop_at = deadline.stop_at.min(now);
            deadline.abort_at = deadline.stop_at + LAST_CHANCE;
        }
    }

    /// `stop` breaks into another command only while it can keep the promise. Later, a slow `activate` is the best hope.
    pub fn stop_if_due(&mut self, now: Time, out: &mut Outputs) {
        if self.deadline.as_ref().is_some_and(|deadline| now >= deadline.abort_at) {
            self.abort(out);
        }
        if let Some(deadline) = self.deadline.as_ref().filter(|deadline| now >= deadline.stop_at) {
            self.call_if_idle(out, Hook::Stop, &deadline.release.clone());
        }
    }

    /// A detector that restarts by itself loads `current`, so a version is offered as soon as that may point at it.
    pub fn offer(&mut self, release: &Release) {
        if !self.may_have.contains(release) {
            self.may_have.push(release.clone());
        }
    }

    pub fn call_if_idle(&mut self, out: &mut Outputs, hook: Hook, release: &Release) {
        if self.call.is_some() {
            return;
        }
        if hook.loads() {
            self.offer(release);
        }
        if hook != Hook::Check {
            self.confirmed = None;
        }
        let call = DetectorCall { hook, version: release.version, folder: version_folder(release) };
        out.push(Output::Detector(self.call.insert(call).clone()));
    }

    /// Ends any command but `stop`.
    pub fn abort(&mut self, out: &mut Outputs) {
        if self.call.take_if(|call| call.hook != Hook::Stop).is_some() {
            out.push(Output::AbortDetector);
        }
    }

    /// `check` has ended, or a command that loads has failed. Neither tells what the detector has.
    pub fn handle_ended(&mut self) {
        self.call = None;
    }

    pub fn handle_loaded(&mut self, release: &Release) {
        (self.confirmed, self.may_have) = (Some(release.clone()), vec![release.clone()]);
        (self.call, self.deadline, self.stop, self.reverts_from) = (None, None, None, None);
    }

    pub fn handle_stopped(&mut self, now: Time, out: &mut Outputs, ok: bool) {
        let (Some(DetectorCall { version, .. }), Some(deadline)) = (self.call.take(), &mut self.deadline)
        else {
            panic!("`stop` answered, and nobody had called it");
        };
        if ok {
            out.event(Event::NothingToRun { version });
            (self.may_have, self.deadline, self.stop) = (Vec::new(), None, Some(Stop::Confirmed));
        } else {
            out.event(Event::StopFailed { version });
            let mut times = RETRY_BY.into_iter().map(|after| deadline.since + after);
            deadline.abort_at = times.find(|&at| at > now).unwrap_or(Time::NEVER);
            deadline.stop_at =
                deadline.abort_at.min(now + backoff(RETRY, deadline.failed_stops, LONGEST_RETRY));
            deadline.failed_stops += 1;
            self.stop = Some(Stop::Failed);
        }
    }

    fn first_deadline(&self) -> Option<&Deadline> {
        self.deadline.as_ref().filter(|deadline| deadline.failed_stops == 0)
    }
}
