//! What the detector may have loaded, and the one command of its that is running.
//!
//! - The detector runs a version only once a command has confirmed that. A command that failed, hung or was aborted may
//!   have loaded its version, or kept the one before.
//! - The detector may restart at any moment, so it may always have whatever `current` leads to.
//! - The data folder may have been restored from an old copy. So until a command succeeds, the detector may have any newer version too.
//!
//! A model is forbidden if it is rolled back or corrupt. The [`Watchdog`] is armed whenever the detector may have one.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{Release, Version};
use driftnet_store::{Contents, current_link, version_folder};

use super::{
    Has, Installed,
    holdings::Holdings,
    timers::STOP_AFTER,
    watchdog::{Stop, Watchdog},
};
use crate::{
    ledger::Ledger,
    output::{DetectorCall, Event, Hook, Output, Outputs},
};

#[derive(Default)]
pub(super) struct Detector {
    confirmed: Option<Release>,
    /// `stop` has succeeded, and no load has begun since.
    is_off: bool,
    /// What `current` may lead to. That is one version, except at a start and after a swap that has not succeeded.
    current: Holdings,
    may_have: Holdings,
    /// What the detector may have even if the running command succeeds.
    may_have_after_call: Holdings,
    /// `None` once a command has succeeded in this run of the daemon.
    inherited: Option<Inherited>,
    /// The newest rolled-back version that the detector may have had, from a rollback until a version is confirmed.
    reverts_from: Option<Version>,
    call: Option<DetectorCall>,
    pub watchdog: Watchdog,
}

/// What is known of a detector that an earlier run of the daemon left running.
struct Inherited {
    last_known_good: Release,
    /// Whether the disk already had the rollback of something that the detector may have.
    was_reverting: bool,
    /// A rolled-back version that the detector may have, although this disk never gave it that.
    suspect: Option<Version>,
}

impl Detector {
    /// The detector outlives the daemon, so at a start it may have whatever an earlier run gave it.
    pub fn new(
        now: Time,
        ledger: &Ledger,
        installed: &Installed,
        may_have: Vec<Release>,
        contents: &Contents,
    ) -> Self {
        let may_have = Holdings::of(may_have);
        let last_known_good = installed.last_known_good(ledger).unwrap_or(ledger.factory()).clone();
        let on_fallback =
            contents.current_fallback.as_ref().filter(|it| **it == last_known_good).map(|it| it.version);
        let mut detector = Self { current: may_have.clone(), may_have, ..Self::default() };
        detector.notice(now, ledger, installed);
        let was_reverting = detector.is_reverting();
        detector.inherited = Some(Inherited { last_known_good, was_reverting, suspect: None });
        // A rolled-back version stays installed until the detector is rid of it. So if there is one, a revert was cut
        // short, and without a note nobody knows how much of its time is left. But one that is older than the fallback in
        // `current` was most likely only about to be cleared away. Otherwise `resume_suspicion` brings the time that was spent.
        if detector.reverts_from >= on_fallback {
            detector.watchdog.resume(contents.stop_owed_for.unwrap_or(STOP_AFTER));
        }
        detector
    }

    pub fn may_have(&self) -> &Holdings {
        &self.may_have
    }

    pub fn current(&self) -> &Holdings {
        &self.current
    }

    pub fn has(&self) -> Has<'_> {
        match self.confirmed() {
            Some(release) => Has::Surely(release),
            None if self.is_off && !self.may_have_forbidden() => Has::Nothing,
            None => self.unsure(),
        }
    }

    /// The answer if what the detector last said is not to be believed.
    pub fn unsure(&self) -> Has<'_> {
        Has::Maybe { versions: self.may_have.all().collect(), or_unknown: self.inherited.is_some() }
    }

    /// Whether a model that is rolled back or corrupt has yet to be replaced, or comes back after each `stop`.
    pub fn needs_replacing(&self) -> bool {
        self.may_have_forbidden() && (self.watchdog.is_owed_a_stop() || self.is_off)
    }

    /// The version that the detector has confirmed, unless it may have something forbidden in its place.
    pub fn confirmed(&self) -> Option<&Release> {
        self.confirmed.as_ref().filter(|&confirmed| {
            !self.may_have.is_corrupt(confirmed) && self.may_have.forbidden().all(|it| it == confirmed)
        })
    }

    /// Whether the detector has confirmed this version, and can have nothing that is forbidden.
    pub fn surely_runs(&self, release: &Release) -> bool {
        self.confirmed() == Some(release) && self.watchdog.is_idle()
    }

    pub fn stop(&self) -> Option<Stop> {
        match (self.watchdog.last_stop()?, self.current.forbidden().next()) {
            // `current` is about to be moved or removed.
            (Stop::Confirmed, Some(_)) => None,
            (Stop::Repeated, None) => Some(Stop::Confirmed),
            (stop, _) => Some(stop),
        }
    }

    /// True from a rollback until a version is confirmed, even if the detector is stopped in between.
    pub fn is_reverting(&self) -> bool {
        self.reverts_from.is_some()
    }

    /// Whether a rollback has led back to this version. The rollback of an older version has not, though it too begins a revert.
    pub fn has_fallen_back_to(&self, release: &Release) -> bool {
        Some(release.version) <= self.reverts_from
    }

    /// The watchdog's [elapsed](Watchdog::elapsed) time, if a [suspect](Self::suspect) is its only cause.
    pub fn suspected_for(&self, now: Time) -> Option<Duration> {
        self.watchdog.elapsed(now).filter(|_| !self.may_have_forbidden())
    }

    fn may_have_forbidden(&self) -> bool {
        self.may_have.forbidden().next().is_some()
    }

    fn suspected(&self) -> Option<Version> {
        self.inherited.as_ref()?.suspect
    }

    /// Returns whether something that the detector may have has just been found to be forbidden.
    pub fn notice(&mut self, now: Time, ledger: &Ledger, installed: &Installed) -> bool {
        self.current.follow(ledger, installed);
        self.may_have_after_call.notice(ledger, installed);
        if !self.may_have.notice(ledger, installed) {
            return false;
        }
        self.reverts_from = self.reverts_from.max(self.may_have.rolled_back().map(|it| it.version).max());
        self.watchdog.arm(now);
        true
    }

    /// Looks for a rolled-back version that is newer than any that this disk remembers loading, and returns whether the
    /// first has just been found. A suspect begins no revert: most likely the boat was only away, and must not step back.
    pub fn suspect(&mut self, now: Time, ledger: &Ledger) -> bool {
        let Some(Inherited { last_known_good: known, suspect: suspect @ None, .. }) = &mut self.inherited
        else {
            return false;
        };
        let rolled_back = ledger.rolled_back_versions().next().filter(|&newest| newest > known.version);
        // A rotation does not name what it withdraws.
        *suspect = rolled_back.or((ledger.trust().epoch() > known.epoch).then_some(Version::UNKNOWN));
        if suspect.is_some() {
            self.watchdog.arm(now);
        }
        suspect.is_some()
    }

    /// How long a `stop` has been owed for a rolled-back version, over all runs of the daemon.
    pub fn suspicion(&self, now: Time) -> Option<Duration> {
        self.watchdog.owed_for(now).filter(|_| self.suspected().is_some() || self.is_reverting())
    }

    /// The time that earlier runs spent counts only if the detector may have had its rolled-back version since then.
    /// The version that this run began with is one such, since an earlier run may have heard its rollback and failed to save it.
    pub fn resume_suspicion(&mut self, spent: Duration) {
        if let Some(Inherited { last_known_good, was_reverting, suspect }) = &self.inherited
            && (*was_reverting || suspect.is_some() || self.has_fallen_back_to(last_known_good))
        {
            self.watchdog.resume(spent);
        }
    }

    /// Does what the watchdog asks for.
    pub fn stop_if_due(&mut self, now: Time, out: &mut Outputs) {
        if self.call.as_ref().is_some_and(|call| call.hook == Hook::Stop)
            && self.watchdog.has_stop_expired(now)
        {
            out.push(Output::AbortDetector(out.track));
            self.handle_stopped(now, out, false);
        }
        if self.watchdog.must_interrupt(now) {
            self.abort(out);
        }
        if self.call.is_none() && self.watchdog.is_stop_due(now) {
            let known = self.may_have.forbidden().last().map(|it| (it.version, version_folder(it)));
            let cause = known.or(self.suspected().map(|version| (version, current_link(out.track))));
            let (version, folder) = cause.expect("an armed watchdog has a cause");
            self.watchdog.handle_stop_begun(now);
            self.call(out, DetectorCall { track: out.track, hook: Hook::Stop, version, folder });
        }
    }

    /// Call this before `current` may lead to the release.
    pub fn offer(&mut self, release: &Release) {
        self.current.add(release);
        self.may_load(release);
    }

    /// The next load or `stop` rids the detector of it.
    pub fn add(&mut self, release: &Release) {
        self.is_off = false;
        self.may_have.add(release);
    }

    fn may_load(&mut self, release: &Release) {
        self.may_have.add(release);
        self.may_have_after_call.add(release);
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
        let folder = version_folder(release);
        self.call(out, DetectorCall { track: out.track, hook, version: release.version, folder });
        if hook.loads() {
            self.is_off = false;
            self.may_load(release);
        }
    }

    fn call(&mut self, out: &mut Outputs, call: DetectorCall) {
        if !matches!(call.hook, Hook::Check | Hook::MaySwitch) {
            self.confirmed = None;
            self.may_have_after_call = self.current.clone();
        }
        out.push(Output::Detector(self.call.insert(call).clone()));
    }

    /// Ends any command but `stop`.
    pub fn abort(&mut self, out: &mut Outputs) {
        if self.call.take_if(|call| call.hook != Hook::Stop).is_some() {
            out.push(Output::AbortDetector(out.track));
        }
    }

    /// Forgets what the detector confirmed, so that its version is loaded again.
    pub fn doubt(&mut self) {
        (self.confirmed, self.is_off) = (None, false);
    }

    /// `check` or `may_switch` has ended, or a command that loads has failed. None of those tells what the detector has.
    pub fn handle_ended(&mut self) {
        self.call = None;
    }

    pub fn handle_loaded(&mut self, now: Time, release: &Release) {
        self.handle_success();
        self.confirmed = Some(release.clone());
        self.reverts_from = None;
        self.watchdog.handle_loaded(now, self.may_have_forbidden());
    }

    pub fn handle_stopped(&mut self, now: Time, out: &mut Outputs, ok: bool) {
        let DetectorCall { version, .. } = self.call.take().expect("`stop` answers only when it was called");
        if !ok {
            out.event(Event::StopFailed { version });
            return self.watchdog.handle_stop_failed(now);
        }
        self.handle_success();
        self.is_off = true;
        self.watchdog.handle_stopped(now, self.may_have_forbidden());
        if self.watchdog.last_stop() == Some(Stop::Confirmed) {
            out.event(Event::NothingToRun { version });
        }
    }

    /// A load or a `stop` rids the detector of all that it had when that command began.
    fn handle_success(&mut self) {
        self.call = None;
        self.may_have = self.may_have_after_call.clone();
        self.inherited = None;
    }
}
