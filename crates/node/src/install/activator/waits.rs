//! When a change may begin. Falling back waits only after a failure. Moving forward also waits for a hold to end, for
//! the neighbours' records, and if the version may be what keeps ending the daemon.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};

use super::change::USUAL_AGREEMENT;
use crate::install::deadline::{LOADED_BY, STOP_AFTER};

/// The longest that neighbours who claim to know more can delay an activation.
const DOUBT_LIMIT: Duration = seconds(20);
/// Time to verify and load 600 MB on a slow disk.
const FIRST_LOAD: Duration = seconds(20);
/// How long to wait after the disk fails, or the detector refuses a version that it once ran. The wait doubles while
/// that lasts.
const RETRY: Duration = seconds(5);
const LONGEST_RETRY: Duration = seconds(120);
/// A version that was being loaded when this many runs of the daemon ended may be what ends them. Each start then
/// puts it off for twice as long, up to a day. It is never given up: the cause may as well be a bad battery.
pub(crate) const SUSPICIOUS_TRIES: u8 = 3;
const PUT_OFF: Duration = seconds(30);
const LONGEST_PUT_OFF: Duration = seconds(24 * 3600);
/// How long a fallback waits for the boat to be sure of its records after a start. Verifying it once more then still
/// leaves time to load it.
const CATCH_UP: Duration = seconds(8);
/// The most that passes between two of its verifications meanwhile.
const PAUSE: Duration = seconds(2);
/// A load no longer than this is in time, if it begins before `stop` is due.
const QUICK_LOAD: Duration = LOADED_BY.saturating_sub(STOP_AFTER);
/// A little short of the promised 30 seconds.
const FALL_BACK_BY: Duration = seconds(27);
/// The least is what the slowest disk that keeps the promise can spare. The most leaves room for a disk that is slower
/// than it was, as when the model has left the page cache.
const LEAST_GRACE: Duration = seconds(3);
const MOST_GRACE: Duration = seconds(15);
/// Time for a build that is ahead, and for repairing a model and its base, on the slowest disk that keeps the promise.
const LONGEST_REPAIR: Duration = seconds(180);

#[derive(Default)]
pub(super) struct Waits {
    started: Time,
    /// When the first load was let go ahead.
    pub woke_at: Option<Time>,
    /// Whether it has heard another station since the start.
    pub has_company: bool,
    /// Whether shore may be about to tell it what no boat in range knows.
    pub may_be_in_a_fade: bool,
    /// Whether an earlier run may have spent some of this revert's time.
    pub is_resumed: bool,
    /// Whether it has started into a revert, after several runs that may each have ended in the wait for its fallback.
    pub keeps_restarting: bool,
    /// How long the last verification took, and the slowest load of any run.
    pub last_verification: Duration,
    pub slowest_load: Duration,
    /// The earliest times for another try at falling back, and at moving forward.
    pub fall_back_at: Time,
    pub advance_at: Time,
    /// The ends of the crew's hold and of shore's.
    pub held_until: Time,
    pub held_by_shore_until: Time,
    /// Since when there has been a version to move forward to.
    pub ready_since: Option<Time>,
    /// Since when the version to fall back to has been awaiting its repair.
    pub repair_since: Option<Time>,
    /// Whether a neighbour may hold a record that this boat lacks.
    pub in_doubt: bool,
    /// Whether that is more than a claim, since the boat is learning of rollbacks.
    pub is_behind: bool,
    /// What the move forward that is under way has left of its wait for such records, and when that ends once it is used.
    doubt_left: Duration,
    doubt_ends: Option<Time>,
    /// Tries that have failed since the detector last loaded a version.
    pub failures: u32,
    /// Moves forward in a row whose command did not run.
    pub unanswered: u32,
    /// How long the last fallback took to verify, and from then until it had loaded.
    pub verifying_takes: Duration,
    pub loading_takes: Duration,
}

impl Waits {
    pub fn new(now: Time) -> Self {
        Self { started: now, ..Self::default() }
    }

    pub fn has_run_for(&self, now: Time, span: Duration) -> bool {
        now - self.started >= span
    }

    pub fn has_just_woken(&self, now: Time) -> bool {
        self.woke_at.is_some_and(|at| now - at < FIRST_LOAD)
    }

    /// A boat whose disks were old is being told of one rollback after another, and its fallback's may be next. A
    /// neighbour that agrees may have lost as much, and a boat that has heard none yet need not be alone.
    pub fn is_catching_up(&self, now: Time, reverting_for: Duration) -> bool {
        let waits_on = self.may_be_in_a_fade && self.has_time_to_spare(now);
        let may_have_company = self.has_company || !self.has_run_for(now, USUAL_AGREEMENT);
        self.woke_at.is_none()
            && !self.keeps_restarting
            && may_have_company
            && (reverting_for < self.catch_up() || waits_on)
    }

    /// A slow detector cuts the wait short, or `stop` would break into its load.
    fn catch_up(&self) -> Duration {
        let needed = PAUSE + self.last_verification + self.slowest_load;
        LOADED_BY.saturating_sub(needed).clamp(USUAL_AGREEMENT, CATCH_UP)
    }

    /// Whether a load that follows one more verification is in time, for a rollback that came as the run began.
    fn has_time_to_spare(&self, now: Time) -> bool {
        let load_at = now - self.started + PAUSE + self.last_verification;
        !self.is_resumed && load_at + self.slowest_load.max(QUICK_LOAD) <= LOADED_BY
    }

    /// Returns the seconds to save, if no load has been so slow.
    pub fn note_load(&mut self, took: Duration) -> Option<u32> {
        (took > self.slowest_load.max(QUICK_LOAD)).then(|| {
            self.slowest_load = seconds(took.as_secs() + 1);
            self.slowest_load.as_secs() as u32
        })
    }

    pub fn is_repair_overdue(&self, now: Time) -> bool {
        self.repair_since.is_some_and(|since| now - since >= LONGEST_REPAIR)
    }

    /// Counts a failure, and returns when to try again.
    pub fn after_failure(&mut self, now: Time) -> Time {
        self.failures += 1;
        now + backoff(RETRY, self.failures - 1, LONGEST_RETRY)
    }

    /// A command of a move forward did not run.
    pub fn note_unanswered(&mut self, now: Time) {
        self.advance_at = now + backoff(RETRY, self.unanswered, LONGEST_RETRY);
        self.unanswered += 1;
    }

    /// Once the running version is forbidden, how long a fallback can spare before its verification must begin.
    pub fn grace(&self) -> Duration {
        FALL_BACK_BY.saturating_sub(self.verifying_takes + self.loading_takes).clamp(LEAST_GRACE, MOST_GRACE)
    }

    /// Call while a version is ready and no hold is on. `tries` runs of the daemon have ended as they loaded it.
    pub fn may_advance(&mut self, now: Time, tries: u8) -> bool {
        let waited = now - *self.ready_since.get_or_insert(now);
        let put_off =
            tries.checked_sub(SUSPICIOUS_TRIES).map(|more| backoff(PUT_OFF, more.into(), LONGEST_PUT_OFF));
        let due = self.advance_at.max(self.started + put_off.unwrap_or_default());
        (self.doubt_left, self.doubt_ends) = (DOUBT_LIMIT.saturating_sub(waited), None);
        now >= due && !self.is_behind && (!self.in_doubt || waited >= DOUBT_LIMIT)
    }

    /// `check` may take minutes, in which the boat can come within range of a station that knows more.
    pub fn may_swap(&mut self, now: Time) -> bool {
        (!self.in_doubt || now >= *self.doubt_ends.get_or_insert(now + self.doubt_left)) && !self.is_behind
    }
}
