//! A detector that gives no score for long may have been stopped by someone else, or have died, so its model is loaded again.

use std::time::Duration;

use driftnet_base::Time;

use super::Activator;
use crate::install::timers::{SILENCE_IS_REPORTED, SILENCE_RELOAD};

#[derive(Default)]
pub(super) struct Silence {
    since: Option<Time>,
    /// How long the silence had lasted under earlier runs of the daemon.
    inherited: Duration,
    reloads: u32,
}

impl Silence {
    pub fn casts_doubt(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since >= SILENCE_IS_REPORTED)
    }

    pub fn note_loaded(&mut self) {
        (self.since, self.inherited) = Default::default();
    }

    /// Returns whether to load the model again.
    pub fn note_sample(&mut self, now: Time, is_scored: bool) -> bool {
        if is_scored {
            *self = Self::default();
            return false;
        }
        let is_due =
            now - *self.since.get_or_insert(now) + self.inherited >= SILENCE_RELOAD.after(self.reloads);
        if is_due {
            *self = Self { reloads: self.reloads + 1, ..Self::default() };
        }
        is_due
    }
}

impl Activator {
    /// Whether `health` has failed since it last gave a score, or the model was loaded.
    pub fn is_unscored(&self) -> bool {
        self.silence.since.is_some() || !self.silence.inherited.is_zero()
    }

    pub fn resume_silence(&mut self, length: Duration) {
        self.silence.inherited = length;
    }
}
