//! When a boat tells its neighbours what it has in hand, besides with each hello.

use driftnet_base::Time;
use driftnet_release::Version;

use super::timers::ANNOUNCEMENT_REPEAT;

/// So many frames go out as a try begins, in case it is the boat's last. One more follows, as it does when a try is given up.
const FRAMES_AT_ONCE: u8 = 2;

#[derive(Default)]
pub(super) struct Announcer {
    attempt: Option<Version>,
    /// The frames that are due now, and when one more is.
    owed: u8,
    repeat_at: Option<Time>,
}

impl Announcer {
    /// A try that ends with a load changes nothing that the neighbours know.
    pub fn follow(&mut self, now: Time, attempt: Option<Version>, running: Option<Version>) {
        let before = std::mem::replace(&mut self.attempt, attempt);
        if attempt != before && (attempt.is_some() || running != before) {
            self.owed = if attempt.is_some() { FRAMES_AT_ONCE } else { 1 };
            self.repeat_at = Some(now + ANNOUNCEMENT_REPEAT);
        }
        if self.repeat_at.take_if(|at| now >= *at).is_some() {
            self.owed = self.owed.max(1);
        }
    }

    pub fn take_owed(&mut self) -> u8 {
        std::mem::take(&mut self.owed)
    }
}
