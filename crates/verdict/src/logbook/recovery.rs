//! The time after a revert in which low scores may be left over from the version that the boat has had to leave.
//!
//! Whether a sample counts never depends on its own value. A boat that kept only its better samples would hide the weather.
//! So no sample counts until the recovery is over, and only earlier samples decide when that is. A boat that scored well
//! until it left has nothing to recover from.

use driftnet_base::{Time, seconds};

use crate::constants::RECOVERY_S;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Recovery {
    /// When it ends at the latest.
    until: Time,
    /// Whether its latest sample was low, if it has had one.
    was_low: Option<bool>,
}

impl Recovery {
    pub fn begin(now: Time) -> Self {
        Self { until: now + seconds(RECOVERY_S.into()), was_low: None }
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    /// Whether the next sample counts. `has_settled` says that enough time has passed since the last low one.
    pub fn is_over(&self, now: Time, has_settled: bool) -> bool {
        !self.is_on(now) || has_settled && self.was_low == Some(false)
    }

    pub fn note_sample(&mut self, is_low: bool) {
        self.was_low = Some(is_low);
    }

    /// Returns whether the scores were low to the end.
    pub fn end(&mut self) -> bool {
        std::mem::take(self).was_low == Some(true)
    }
}
