//! When a change may begin. Falling back waits only after a failure. Moving forward also waits for a hold to end, for
//! the neighbours' records, and if the version may be what keeps ending the daemon.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};

/// The longest that neighbours who claim to know more can delay an activation.
const DOUBT_LIMIT: Duration = seconds(20);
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
pub(super) struct Waits {
    started: Time,
    /// The earliest times for another try at falling back, and at moving forward.
    pub fall_back_at: Time,
    pub advance_at: Time,
    pub held_until: Time,
    /// Since when there has been a version to move forward to.
    pub ready_since: Option<Time>,
    /// Tries that have failed since the detector last loaded a version.
    pub failures: u32,
}

impl Waits {
    pub fn new(now: Time) -> Self {
        Self { started: now, ..Self::default() }
    }

    /// Counts a failure, and returns when to try again.
    pub fn after_failure(&mut self, now: Time) -> Time {
        self.failures += 1;
        now + backoff(RETRY, self.failures - 1, LONGEST_RETRY)
    }

    /// Call while a version is ready and no hold is on. `tries` runs of the daemon have ended as they loaded it.
    pub fn may_advance(&mut self, now: Time, tries: u8, in_doubt: bool) -> bool {
        let waited = now - *self.ready_since.get_or_insert(now);
        let put_off =
            tries.checked_sub(SUSPICIOUS_TRIES).map(|more| backoff(PUT_OFF, more.into(), LONGEST_PUT_OFF));
        let due = self.advance_at.max(self.started + put_off.unwrap_or_default());
        now >= due && (!in_doubt || waited >= DOUBT_LIMIT)
    }
}
