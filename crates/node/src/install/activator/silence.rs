//! A detector that gives no score for long may have been stopped by someone else, or have died, so its model is loaded again.

use driftnet_base::Time;

use crate::install::timers::{SILENCE_IS_REPORTED, SILENCE_RELOAD};

#[derive(Default)]
pub(super) struct Silence {
    since: Option<Time>,
    reloads: u32,
}

impl Silence {
    pub fn casts_doubt(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since >= SILENCE_IS_REPORTED)
    }

    pub fn note_loaded(&mut self) {
        self.since = None;
    }

    /// Returns whether to load the model again.
    pub fn note_sample(&mut self, now: Time, is_scored: bool) -> bool {
        if is_scored {
            *self = Self::default();
            return false;
        }
        let is_due = now - *self.since.get_or_insert(now) >= SILENCE_RELOAD.after(self.reloads);
        if is_due {
            (self.since, self.reloads) = (None, self.reloads + 1);
        }
        is_due
    }
}
