//! Says when `stop` must run, while the detector may have a forbidden model.
//!
//! The watchdog knows nothing of versions, fallbacks or the disk, so none of those can delay it. Once it is armed, only a
//! command that succeeds disarms it.
//!
//! ```text
//!        arm            a load or `stop` succeeds, but `current` is still forbidden
//! Idle ───────→ Owed ───────────────────────────────────────────────────────────────→ Repeating
//!  ↑             │                                                                        │
//!  └─────────────┴────────────── a load or `stop` succeeds, and `current` is sound ───────┘
//! ```

use std::time::Duration;

use driftnet_base::Time;
use serde::{Deserialize, Serialize};

use super::timers::{LAST_CHANCE, LOADED_BY, STOP_AFTER, STOP_RETRY, STOP_RETRY_BY, STOP_TIMEOUT};

/// How the `stop` command ended, when no sound model could be loaded in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// The forbidden model is off.
    Confirmed,
    /// The forbidden model may still run.
    Failed,
    /// The command succeeds, but `current` cannot be moved off the forbidden model. A detector that restarts may run that
    /// model until the next `stop`.
    Repeated,
}

#[derive(Default)]
pub(super) struct Watchdog {
    /// `None` while the watchdog is idle.
    deadline: Option<Deadline>,
    /// When the last `stop` to begin counts as failed.
    stop_expires_at: Time,
    /// How the last `stop` ended, until a version loads.
    last_stop: Option<Stop>,
}

struct Deadline {
    since: Time,
    /// The time that earlier runs of the daemon had spent by `since`.
    spent: Duration,
    /// The detector was rid of the model at `since`, but may take it again from `current`.
    is_repeat: bool,
    /// When `stop` runs, if no other command is running.
    stop_at: Time,
    /// When `stop` interrupts another command.
    abort_at: Time,
    failed_stops: u32,
}

impl Deadline {
    fn new(now: Time, is_repeat: bool) -> Self {
        let stop_at = now + STOP_AFTER;
        let abort_at = now + LOADED_BY;
        Self { since: now, spent: Duration::ZERO, is_repeat, stop_at, abort_at, failed_stops: 0 }
    }

    fn after(&self, span: Duration) -> Time {
        self.since + span.saturating_sub(self.spent)
    }
}

impl Watchdog {
    pub fn is_idle(&self) -> bool {
        self.deadline.is_none()
    }

    /// Whether a forbidden model has yet to be replaced or stopped for the first time.
    pub fn is_owed_a_stop(&self) -> bool {
        self.owed().is_some()
    }

    /// Whether the detector has been rid of a forbidden model, and may take it again from `current`.
    pub fn is_repeating(&self) -> bool {
        self.deadline.as_ref().is_some_and(|deadline| deadline.is_repeat)
    }

    fn owed(&self) -> Option<&Deadline> {
        self.deadline.as_ref().filter(|deadline| !deadline.is_repeat)
    }

    /// How long a `stop` has been owed, over all runs of the daemon.
    pub fn owed_for(&self, now: Time) -> Option<Duration> {
        self.owed().map(|deadline| now - deadline.since + deadline.spent)
    }

    /// How long this run has been counting down to the first `stop`. `None` once that has ended, even in failure.
    pub fn elapsed(&self, now: Time) -> Option<Duration> {
        self.owed().filter(|deadline| deadline.failed_stops == 0).map(|deadline| now - deadline.since)
    }

    pub fn last_stop(&self) -> Option<Stop> {
        self.last_stop
    }

    pub fn is_stop_due(&self, now: Time) -> bool {
        self.deadline.as_ref().is_some_and(|deadline| now >= deadline.stop_at)
    }

    /// Whether `stop` can wait no longer for the command that is running.
    pub fn must_interrupt(&self, now: Time) -> bool {
        self.deadline.as_ref().is_some_and(|deadline| now >= deadline.stop_at.max(deadline.abort_at))
    }

    /// Whether the last `stop` to begin has had its time.
    pub fn has_stop_expired(&self, now: Time) -> bool {
        now >= self.stop_expires_at
    }

    /// The next moment at which one of the three answers above may change.
    pub fn wake_at(&self, now: Time) -> Time {
        let times = self.deadline.iter().flat_map(|it| [it.stop_at, it.abort_at, self.stop_expires_at]);
        times.filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }

    /// A model that the detector may have has just become forbidden. A countdown that is under way keeps its time.
    pub fn arm(&mut self, now: Time) {
        if self.is_idle() {
            self.last_stop = None;
        }
        self.deadline.get_or_insert(Deadline::new(now, false)).is_repeat = false;
    }

    /// Takes off the countdown what earlier runs of the daemon spent of it.
    pub fn resume(&mut self, spent: Duration) {
        if let Some(deadline) = &mut self.deadline {
            deadline.spent = spent;
            deadline.stop_at = deadline.stop_at.min(deadline.after(STOP_AFTER));
            deadline.abort_at = deadline.abort_at.min(deadline.after(LOADED_BY));
        }
    }

    /// There is no fallback left to wait for. A `stop` that is being repeated or retried keeps its pace.
    pub fn stop_now(&mut self, now: Time) {
        let is_first =
            |it: &&mut Deadline| it.failed_stops == 0 && (!it.is_repeat || self.last_stop.is_none());
        if let Some(deadline) = self.deadline.as_mut().filter(is_first) {
            deadline.stop_at = deadline.stop_at.min(now);
            deadline.abort_at = deadline.stop_at + LAST_CHANCE;
        }
    }

    /// A daemon that ends can repeat nothing, so it owes one last load or `stop`.
    pub fn prepare_to_end(&mut self, now: Time) {
        self.deadline.iter_mut().for_each(|deadline| deadline.is_repeat = false);
        if self.last_stop.is_some() {
            self.stop_now(now);
        }
    }

    pub fn handle_stop_begun(&mut self, now: Time) {
        self.stop_expires_at = now + STOP_TIMEOUT.after(self.armed().failed_stops.saturating_sub(1));
    }

    /// The next `stop` interrupts a load only while it can keep the promise. Later, a slow `activate` is the best hope.
    pub fn handle_stop_failed(&mut self, now: Time) {
        self.last_stop = Some(Stop::Failed);
        let deadline = self.armed();
        let mut times = STOP_RETRY_BY.into_iter().map(|span| deadline.after(span));
        deadline.abort_at = times.find(|&at| at > now).unwrap_or(Time::NEVER);
        deadline.stop_at = deadline.abort_at.min(now + STOP_RETRY.after(deadline.failed_stops));
        deadline.failed_stops += 1;
    }

    /// `may_return` says whether the detector could still take a forbidden model.
    pub fn handle_stopped(&mut self, now: Time, may_return: bool) {
        self.last_stop = Some(match self.last_stop {
            Some(Stop::Confirmed | Stop::Repeated) => Stop::Repeated,
            Some(Stop::Failed) | None => Stop::Confirmed,
        });
        self.deadline = may_return.then(|| Deadline::new(now, true));
    }

    pub fn handle_loaded(&mut self, now: Time, may_return: bool) {
        self.last_stop = None;
        self.deadline = may_return.then(|| Deadline::new(now, true));
    }

    fn armed(&mut self) -> &mut Deadline {
        self.deadline.as_mut().expect("`stop` runs only when the watchdog asks for it")
    }
}
