//! When `stop` runs, while the detector may have a model that is forbidden.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};

/// The time from a rollback to `stop`. It leaves a third of the promised 30 seconds to load a fallback that is ready
/// late.
pub(super) const STOP_AFTER: Duration = seconds(20);
/// A fallback that is loading by then has this much longer, which leaves `stop` its four seconds.
const LAST_CHANCE: Duration = seconds(6);
/// The time from a rollback that a revert has, to verify its fallback and load it.
pub const LOADED_BY: Duration = STOP_AFTER.saturating_add(LAST_CHANCE);
/// How long `stop` may take. From its third try on that doubles, in case it is only slow.
const STOP_LIMIT: Duration = seconds(4);
/// After a rollback: the times by which a `stop` that has failed is run again, whatever else is running.
const RETRY_BY: [Duration; 2] = [seconds(26), seconds(28)];
/// How long to wait after `stop` fails. The wait doubles while that lasts.
const RETRY: Duration = seconds(5);
const LONGEST_RETRY: Duration = seconds(60);

pub(super) struct Deadline {
    pub since: Time,
    /// How much of the time had gone by then, since an earlier run of the daemon began it.
    pub spent: Duration,
    /// The detector was rid of the model at `since`, but may take it again from `current`.
    pub is_repeat: bool,
    /// When `stop` runs if the detector is idle or only checking, and when it breaks into a command that loads.
    pub stop_at: Time,
    pub abort_at: Time,
    pub failed_stops: u32,
}

impl Deadline {
    pub fn new(now: Time, is_repeat: bool) -> Self {
        let stop_at = now + STOP_AFTER;
        let abort_at = stop_at + LAST_CHANCE;
        Self { since: now, spent: Duration::ZERO, is_repeat, stop_at, abort_at, failed_stops: 0 }
    }

    pub fn resume(&mut self, spent: Duration) {
        self.spent = spent;
        self.stop_at = self.stop_at.min(self.after(STOP_AFTER));
        self.abort_at = self.abort_at.min(self.after(LOADED_BY));
    }

    fn after(&self, span: Duration) -> Time {
        self.since + span.saturating_sub(self.spent)
    }

    pub fn bring_forward(&mut self, now: Time) {
        if self.failed_stops == 0 {
            self.stop_at = self.stop_at.min(now);
            self.abort_at = self.stop_at + LAST_CHANCE;
        }
    }

    pub fn stop_limit(&self) -> Duration {
        backoff(STOP_LIMIT, self.failed_stops.saturating_sub(1), LONGEST_RETRY)
    }

    /// `stop` breaks into a load only while it can keep the promise. Later, a slow `activate` is the best hope.
    pub fn note_failed_stop(&mut self, now: Time) {
        let mut times = RETRY_BY.into_iter().map(|span| self.after(span));
        self.abort_at = times.find(|&at| at > now).unwrap_or(Time::NEVER);
        self.stop_at = self.abort_at.min(now + backoff(RETRY, self.failed_stops, LONGEST_RETRY));
        self.failed_stops += 1;
    }
}
