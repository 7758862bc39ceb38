//! What the detector may have, and the `stop` that follows if some of that is forbidden: rolled back, or corrupt.
//!
//! - It runs a version only once a command has confirmed that. A command that failed, hung or was aborted may have
//!   loaded its version, or kept the one before.
//! - It may restart at any moment, so it may always have whatever `current` leads to.
//! - The data folder may have been put back under it. So until a command succeeds, it may have any newer version too.
//! - If it may have a forbidden model, it confirms another in time or it is stopped. While `current` leads to one, that
//!   is done over and over. Nothing here waits for the disk.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{Release, Version};
use driftnet_store::{current_link, version_folder};
use serde::{Deserialize, Serialize};

use super::{Installed, deadline::Deadline, holdings::Holdings};
use crate::{
    ledger::Ledger,
    output::{DetectorCall, Event, Hook, Output, Outputs},
};

/// How the `stop` command ended, when no sound model could be loaded in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// The forbidden model is off.
    Confirmed,
    /// The forbidden model may still run.
    Failed,
    /// It succeeds, but `current` cannot be moved off the forbidden model, so a detector that restarts may run that
    /// until the next.
    Repeated,
}

#[derive(Default)]
pub(super) struct Detector {
    confirmed: Option<Release>,
    /// What `current` may lead to. It is one version, except at a start and after a swap that has not succeeded.
    current: Holdings,
    may_have: Holdings,
    /// What it may have even if the running command succeeds.
    despite_call: Holdings,
    /// Until a command succeeds: the last-known-good at the start, and a newer version that is rolled back.
    unknown_after: Option<Release>,
    suspect: Option<Version>,
    /// Whether the disk had the rollback of something in `may_have` at the start.
    began_reverting: bool,
    /// The command that is running, and when it is given up if it is `stop`.
    call: Option<DetectorCall>,
    call_ends_at: Time,
    /// Set while something in `may_have` is forbidden, or there is a `suspect`.
    deadline: Option<Deadline>,
    /// How the last `stop` ended, until a version is confirmed.
    stop: Option<Stop>,
    /// The newest rolled-back version that it may have had, from a rollback until a version is confirmed.
    reverts_from: Option<Version>,
}

impl Detector {
    /// The detector outlives the daemon, so at a start it may have whatever an earlier run gave it.
    pub fn new(
        now: Time,
        ledger: &Ledger,
        installed: &Installed,
        may_have: Vec<Release>,
        current: Option<Release>,
    ) -> Self {
        let may_have = Holdings::of(may_have);
        let good = installed.last_known_good(ledger).unwrap_or(ledger.factory()).clone();
        let on_fallback = current.filter(|it| *it == good).map(|it| it.version);
        let mut detector =
            Self { current: may_have.clone(), may_have, unknown_after: Some(good), ..Self::default() };
        // A rolled-back version stays installed until the detector is rid of it. So if there is one, a revert was
        // cut short, and nobody knows how much of its time is left. But one that is older than a fallback in
        // `current` was most likely only about to be cleared away. If it was more, the time has been noted.
        detector.notice(now, ledger, installed);
        detector.began_reverting = detector.is_reverting();
        if detector.reverts_from >= on_fallback {
            detector.stop_now(now);
        }
        detector
    }

    pub fn may_have(&self) -> &Holdings {
        &self.may_have
    }

    pub fn current(&self) -> &Holdings {
        &self.current
    }

    /// What it has confirmed, unless it may have something forbidden in its place.
    pub fn confirmed(&self) -> Option<&Release> {
        self.confirmed.as_ref().filter(|&confirmed| {
            !self.may_have.is_corrupt(confirmed) && self.may_have.forbidden().all(|it| it == confirmed)
        })
    }

    /// Whether it has confirmed this version, and can have nothing that is forbidden.
    pub fn surely_runs(&self, release: &Release) -> bool {
        self.confirmed() == Some(release) && self.deadline.is_none()
    }

    pub fn stop(&self) -> Option<Stop> {
        match (self.stop?, self.current.forbidden().next()) {
            // `current` is about to be moved or removed.
            (Stop::Confirmed, Some(_)) => None,
            (Stop::Repeated, None) => Some(Stop::Confirmed),
            (stop, _) => Some(stop),
        }
    }

    /// From a rollback until a version is confirmed, even if the detector is stopped in between.
    pub fn is_reverting(&self) -> bool {
        self.reverts_from.is_some()
    }

    /// Whether a rollback has led back to this version. One of an older version has not, though it too begins a revert.
    pub fn has_fallen_back_to(&self, release: &Release) -> bool {
        Some(release.version) <= self.reverts_from
    }

    /// How long it has been known to have, perhaps, a forbidden model. `None` once a `stop` has ended.
    pub fn time_gone(&self, now: Time) -> Option<Duration> {
        let first = self.deadline.as_ref().filter(|it| !it.is_repeat && it.failed_stops == 0);
        first.map(|deadline| now - deadline.since)
    }

    /// The same, if a [`suspect`](Self::suspect) is the only cause.
    pub fn suspected_for(&self, now: Time) -> Option<Duration> {
        self.time_gone(now).filter(|_| self.may_have.forbidden().next().is_none())
    }

    /// Whether a forbidden model has yet to be replaced or stopped for the first time.
    pub fn is_owed_a_stop(&self) -> bool {
        self.deadline.as_ref().is_some_and(|deadline| !deadline.is_repeat)
    }

    /// Whether it has been rid of a forbidden model, and may take it again.
    pub fn may_relapse(&self) -> bool {
        self.deadline.as_ref().is_some_and(|deadline| deadline.is_repeat)
    }

    pub fn is_stop_due(&self, now: Time) -> bool {
        self.deadline.as_ref().is_some_and(|deadline| now >= deadline.stop_at)
    }

    /// The next moment at which [`stop_if_due`](Self::stop_if_due) may have something to do.
    pub fn wake_at(&self, now: Time) -> Time {
        let times = self.deadline.iter().flat_map(|it| [it.stop_at, it.abort_at, self.call_ends_at]);
        times.filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }

    /// Returns whether something that it may have has just been found to be forbidden.
    pub fn notice(&mut self, now: Time, ledger: &Ledger, installed: &Installed) -> bool {
        self.current.follow(ledger, installed);
        self.despite_call.notice(ledger, installed);
        if !self.may_have.notice(ledger, installed) {
            return false;
        }
        self.reverts_from = self.reverts_from.max(self.may_have.rolled_back().map(|it| it.version).max());
        self.stop = self.stop.filter(|_| self.deadline.is_some());
        self.deadline.get_or_insert(Deadline::new(now, false)).is_repeat = false;
        true
    }

    /// Looks for a rolled-back version that it may have, though this disk never gave it that. One begins no revert: most
    /// likely the boat was only away, and must not step back. Returns whether the first has just been found.
    pub fn suspect(&mut self, now: Time, ledger: &Ledger) -> bool {
        let Some(known) = self.unknown_after.as_ref().filter(|_| self.suspect.is_none()) else {
            return false;
        };
        let newest = ledger.rolled_back_versions().next();
        let rolled_back = newest.filter(|&newest| newest > known.version);
        // A rotation does not name what it withdraws.
        self.suspect = rolled_back.or((ledger.trust().epoch() > known.epoch).then_some(Version::UNKNOWN));
        if self.suspect.is_some() {
            self.deadline.get_or_insert(Deadline::new(now, false));
        }
        self.suspect.is_some()
    }

    /// Whether it may have had a rolled-back version since before this run of the daemon: a [`suspect`](Self::suspect),
    /// one whose rollback was on the disk, or the one that this run began with. An earlier run may have heard that rollback
    /// too, and failed to save it.
    fn is_under_suspicion(&self) -> bool {
        let began_with = self.unknown_after.as_ref().map(|known| known.version);
        self.suspect.is_some()
            || began_with.is_some() && (self.began_reverting || self.reverts_from >= began_with)
    }

    /// How long it has been owed a `stop` for a rolled-back version, over all runs of the daemon.
    pub fn suspicion(&self, now: Time) -> Option<Duration> {
        let is_rolled_back = self.suspect.is_some() || self.is_reverting();
        let deadline = self.deadline.as_ref().filter(|it| is_rolled_back && !it.is_repeat)?;
        Some(now - deadline.since + deadline.spent)
    }

    pub fn resume_suspicion(&mut self, spent: Duration) {
        if self.is_under_suspicion()
            && let Some(deadline) = &mut self.deadline
        {
            deadline.resume(spent);
        }
    }

    /// There is no fallback left to wait for. A `stop` that is only being repeated keeps its pace.
    pub fn stop_now(&mut self, now: Time) {
        if let Some(deadline) = self.deadline.as_mut().filter(|it| !it.is_repeat || self.stop.is_none()) {
            deadline.bring_forward(now);
        }
    }

    /// Nothing will be repeated after this, so the next time counts as the first.
    pub fn prepare_to_end(&mut self, now: Time) {
        self.deadline.iter_mut().for_each(|deadline| deadline.is_repeat = false);
        if self.stop.is_some() {
            self.stop_now(now);
        }
    }

    pub fn stop_if_due(&mut self, now: Time, out: &mut Outputs) {
        if now >= self.call_ends_at && self.call.as_ref().is_some_and(|call| call.hook == Hook::Stop) {
            out.push(Output::AbortDetector(out.track));
            self.handle_stopped(now, out, false);
        }
        let Some(deadline) = self.deadline.as_ref().filter(|deadline| now >= deadline.stop_at) else {
            return;
        };
        let ends_at = now + deadline.stop_limit();
        if now >= deadline.abort_at {
            self.abort(out);
        }
        if self.call.is_none() {
            let known = self.may_have.forbidden().last().map(|it| (it.version, version_folder(it)));
            let cause = known.or(self.suspect.map(|version| (version, current_link(out.track))));
            let (version, folder) = cause.expect("a deadline has a cause");
            self.call_ends_at = ends_at;
            self.call(out, DetectorCall { track: out.track, hook: Hook::Stop, version, folder });
        }
    }

    /// Call before `current` may point at it.
    pub fn offer(&mut self, release: &Release) {
        [&mut self.current, &mut self.may_have, &mut self.despite_call]
            .into_iter()
            .for_each(|it| it.add(release));
    }

    pub fn handle_swapped(&mut self, release: &Release) {
        self.current.retain(|other| other == release);
    }

    pub fn handle_unlinked(&mut self, release: &Release) {
        self.current.retain(|other| other != release);
    }

    pub fn call_if_idle(&mut self, out: &mut Outputs, hook: Hook, release: &Release) {
        if self.call.is_some() {
            return;
        }
        self.call(
            out,
            DetectorCall {
                track: out.track,
                hook,
                version: release.version,
                folder: version_folder(release),
            },
        );
        if hook.loads() {
            self.may_have.add(release);
            self.despite_call.add(release);
        }
    }

    fn call(&mut self, out: &mut Outputs, call: DetectorCall) {
        if call.hook != Hook::Check {
            (self.confirmed, self.despite_call) = (None, self.current.clone());
        }
        out.push(Output::Detector(self.call.insert(call).clone()));
    }

    /// Ends any command but `stop`.
    pub fn abort(&mut self, out: &mut Outputs) {
        if self.call.take_if(|call| call.hook != Hook::Stop).is_some() {
            out.push(Output::AbortDetector(out.track));
        }
    }

    pub fn doubt(&mut self) {
        self.confirmed = None;
    }

    /// `check` has ended, or a command that loads has failed. Neither tells what the detector has.
    pub fn handle_ended(&mut self) {
        self.call = None;
    }

    pub fn handle_loaded(&mut self, now: Time, release: &Release) {
        (self.confirmed, self.stop, self.reverts_from) = (Some(release.clone()), None, None);
        self.start_afresh(now);
    }

    pub fn handle_stopped(&mut self, now: Time, out: &mut Outputs, ok: bool) {
        let (Some(DetectorCall { version, .. }), Some(deadline)) = (self.call.take(), &mut self.deadline)
        else {
            panic!("`stop` answered, and nobody had called it");
        };
        if !ok {
            out.event(Event::StopFailed { version });
            deadline.note_failed_stop(now);
            self.stop = Some(Stop::Failed);
            return;
        }
        if matches!(self.stop, Some(Stop::Confirmed | Stop::Repeated)) {
            self.stop = Some(Stop::Repeated);
        } else {
            out.event(Event::NothingToRun { version });
            self.stop = Some(Stop::Confirmed);
        }
        self.start_afresh(now);
    }

    /// A command has rid it of all that it had when that command began.
    fn start_afresh(&mut self, now: Time) {
        (self.call, self.may_have) = (None, self.despite_call.clone());
        (self.unknown_after, self.suspect) = (None, None);
        self.deadline = self.may_have.forbidden().next().map(|_| Deadline::new(now, true));
    }
}
