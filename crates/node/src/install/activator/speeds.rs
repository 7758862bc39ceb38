//! How long this boat has taken to verify and load a model, and so how much of a revert's time it can spare.

use std::time::Duration;

use driftnet_base::seconds;

use crate::install::timers::{FALL_BACK_BY, LAST_CHANCE, REVERT_SLACK};

#[derive(Default)]
pub(super) struct Speeds {
    pub last_verification: Duration,
    /// The slowest load in any run of the daemon. A load that fits into the watchdog's last chance is not noted.
    pub slowest_load: Duration,
    /// How long the last fallback took until it was verified.
    pub fallback_verification: Duration,
    /// How long the last fallback took from then until it had loaded.
    pub fallback_load: Duration,
}

impl Speeds {
    /// Returns the seconds to save, if no load has been so slow.
    pub fn note_load(&mut self, took: Duration) -> Option<u32> {
        (took > self.slowest_load.max(LAST_CHANCE)).then(|| {
            self.slowest_load = seconds(took.as_secs() + 1);
            self.slowest_load.as_secs() as u32
        })
    }

    /// Once the running version is forbidden, how long a revert can wait before it must begin to verify its fallback.
    pub fn slack(&self) -> Duration {
        let spare = FALL_BACK_BY.saturating_sub(self.fallback_verification + self.fallback_load);
        spare.clamp(*REVERT_SLACK.start(), *REVERT_SLACK.end())
    }
}
