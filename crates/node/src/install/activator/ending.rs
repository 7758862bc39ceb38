//! A daemon that is told to end leaves no forbidden model running, and no version blamed for its going.

use driftnet_base::Time;

use super::Activator;
use crate::install::timers::{STAY_FOR_A_REVERT, STAY_FOR_THE_DISK};

impl Activator {
    /// From now on the only changes are those that replace a forbidden model.
    pub fn end(&mut self, now: Time) {
        if self.ending.is_some() {
            return;
        }
        self.ending = Some(now);
        self.waits.fall_back_at = now;
        self.detector.watchdog.prepare_to_end(now);
    }

    /// `is_writing` says whether the disk has something to save that the next start should know.
    pub fn may_end(&self, now: Time, is_writing: bool) -> bool {
        let Some(since) = self.ending else { return false };
        let is_writing = is_writing || self.change.as_ref().is_some_and(|it| !it.step.can_be_abandoned());
        if self.detector.watchdog.is_owed_a_stop() {
            now >= since + STAY_FOR_A_REVERT
        } else {
            !is_writing || now >= since.max(self.owed_at) + STAY_FOR_THE_DISK
        }
    }
}
