//! A boat with a `may_switch` command moves forward only when that says yes.
//!
//! ```text
//! … Check → VerifyAgain → Ask ─ yes → Offer → Swap …
//!                          ↑└── no ─→ (rest) → Ask ─ no ─→ (rest) → Ask …
//!                          └───────── Verify ←──┴─ yes
//! ```
//!
//! - The last thing before a swap is a yes, and the last thing before that is a verification.
//! - A yes that has grown old by the time that the offer is saved is asked for once more.
//! - Waiting costs no reads, writes or samples, and a `check` that has passed is not run again.
//! - A boat does not ask if its detector [surely has no model](crate::install::Has::is_no_model), or a waiver names it.
//!   Nor does it ask before it replaces a forbidden model, or returns to the version that a hold keeps it on.
//! - An answer says nothing of the version.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{MaySwitch, Release, ReleaseId, Version};

use super::{Activator, Change, Installed, Step};
use crate::{
    install::timers::{ASK_AGAIN, ASK_AGAIN_AFTER_FAILURE, ASKING_FAILS_AFTER, YES_LASTS},
    ledger::Ledger,
    output::{Answer, Event, Outputs},
};

#[derive(Default)]
pub(super) struct Moment {
    has_command: bool,
    /// The release that has passed its `check`, and has yet to be swapped in.
    checked: Option<ReleaseId>,
    wait: Option<Wait>,
    /// When the computer last woke from a suspension. No earlier yes counts.
    woke_at: Time,
}

/// Lasts from the first "not now" until the version has loaded, or is no longer the next.
struct Wait {
    version: Version,
    since: Time,
    /// How long earlier runs of the daemon had waited.
    inherited: Duration,
    ask_at: Time,
    failing_since: Option<Time>,
    /// The last answer was a yes. The boat may not live to say more, so it tells of no wait unless a no follows.
    has_yes: bool,
}

impl Wait {
    fn new(now: Time, version: Version, inherited: Duration) -> Self {
        Self { version, since: now, inherited, ask_at: now, failing_since: None, has_yes: false }
    }

    fn length(&self, now: Time) -> Duration {
        now - self.since + self.inherited
    }
}

impl Moment {
    pub fn has_checked(&self, release: &Release) -> bool {
        self.checked == Some(release.id())
    }

    fn unanswered(&self) -> Option<&Wait> {
        self.wait.as_ref().filter(|wait| !wait.has_yes)
    }

    /// Something other than the command now keeps the boat from switching.
    pub fn end_wait(&mut self) {
        self.wait = None;
    }
}

impl Activator {
    /// Call at the start if the track has the command, with the wait that an earlier run has saved.
    pub fn ask_before_switching(&mut self, now: Time, saved: Option<(Version, Duration)>) {
        let wait = saved.map(|(version, waited)| Wait::new(now, version, waited));
        self.moment = Moment { has_command: true, wait, ..Moment::default() };
    }

    pub fn note_woken(&mut self, now: Time) {
        self.moment.woke_at = now;
    }

    /// Takes the version that the boat is to move to next, whether or not its turn has come.
    pub fn follow_goal(&mut self, next: Option<&Release>) {
        self.moment.wait.take_if(|wait| next.is_none_or(|it| it.version != wait.version));
    }

    /// The version whose switch is being put off, and for how long it has been.
    pub fn put_off_switch(&self, now: Time) -> Option<(Version, Duration)> {
        self.moment.unanswered().map(|wait| (wait.version, wait.length(now)))
    }

    /// What to report. A boat on hold does not ask, and its hold says why it waits.
    pub fn may_switch(&self, now: Time) -> MaySwitch {
        match self.moment.unanswered().filter(|_| self.held_for(now).is_zero()) {
            Some(wait) => MaySwitch::NotNow {
                waited_s: wait.length(now).as_secs().try_into().unwrap_or(u32::MAX),
                is_failing: wait.failing_since.is_some_and(|since| wait.ask_at - since >= ASKING_FAILS_AFTER),
            },
            None if self.moment.has_command => MaySwitch::Idle,
            None => MaySwitch::Unset,
        }
    }

    fn must_ask(&self, now: Time, ledger: &Ledger, installed: &Installed, release: &Release) -> bool {
        self.moment.has_command
            && !self.has(now).is_no_model()
            && !self.detector.needs_replacing()
            && !installed.is_held_on(release)
            && !ledger.waives(release, self.boat)
    }

    /// Asks again if the boat is waiting to switch to this version, and has rested. Returns whether it is waiting.
    pub(super) fn ask_if_due(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        installed: &Installed,
        target: &Release,
    ) -> bool {
        if !self.must_ask(now, ledger, installed, target) {
            self.moment.end_wait();
        }
        let Some(wait) = self.moment.wait.as_ref().filter(|_| self.moment.has_checked(target)) else {
            return false;
        };
        if now >= wait.ask_at
            && self.waits.may_advance(now, self.startup.began, installed.times_tried(target))
        {
            let step = Step::Ask { is_verified: false };
            self.begin_step(now, out, Change::new(now, target, true, step), step);
        }
        true
    }

    /// The step after the last verification of a move forward.
    pub(super) fn step_before_swap(
        &mut self,
        now: Time,
        ledger: &Ledger,
        installed: &Installed,
        release: &Release,
    ) -> Step {
        self.moment.checked = self.must_ask(now, ledger, installed, release).then(|| release.id());
        self.moment.checked.map_or(Step::Offer, |_| Step::Ask { is_verified: true })
    }

    pub(super) fn handle_asked(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &mut Installed,
        change: Change,
        answer: Answer,
    ) {
        if answer != Answer::Passed {
            self.take_back_try(out, installed, &change);
            return self.wait_for_a_moment(now, out, change.release.version, answer == Answer::DidNotRun);
        }
        self.moment.wait.iter_mut().for_each(|wait| (wait.failing_since, wait.has_yes) = (None, true));
        if change.step == (Step::Ask { is_verified: false }) {
            installed.begin_try(out, &change.release);
            self.begin_step(now, out, change, Step::Verify);
        } else if !self.waits.may_swap(now) {
            self.change = Some(Change { step: Step::VerifyAgain { passed: true }, ..change });
        } else if change.is_offered {
            self.swap_if_still_safe(now, out, change);
        } else {
            self.begin_step(now, out, Change { asked_at: Some(change.step_began), ..change }, Step::Offer);
        }
    }

    /// Call once the offer is saved. Only one yes is doubted, or a slow command would never do.
    pub(super) fn swap_if_still_safe(&mut self, now: Time, out: &mut Outputs, change: Change) {
        if change.asked_at.is_some_and(|at| now - at > YES_LASTS || at < self.moment.woke_at) {
            let change = Change { asked_at: None, is_offered: true, ..change };
            return self.begin_step(now, out, change, Step::Ask { is_verified: true });
        }
        self.moment.checked = None;
        self.begin_step(now, out, change, Step::Swap);
    }

    fn wait_for_a_moment(&mut self, now: Time, out: &mut Outputs, version: Version, has_failed: bool) {
        let wait = self.moment.wait.take().filter(|wait| wait.version == version).unwrap_or_else(|| {
            out.event(Event::AwaitingMoment { version });
            Wait::new(now, version, Duration::ZERO)
        });
        let ask_at = now + if has_failed { ASK_AGAIN_AFTER_FAILURE } else { ASK_AGAIN };
        let failing_since = has_failed.then(|| wait.failing_since.unwrap_or(now));
        self.moment.wait = Some(Wait { ask_at, failing_since, has_yes: false, ..wait });
        self.waits.note_no();
    }
}
