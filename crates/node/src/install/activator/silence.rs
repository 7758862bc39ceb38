//! A detector that gives no score for long may have been stopped by someone else, or have died. It is loaded again.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};

/// Long enough for shore to have judged a model that silences its detector, since a reload could hide that. It doubles
/// with each reload that brings no score.
const PATIENCE: Duration = seconds(180);
const LONGEST_PATIENCE: Duration = seconds(3600);
/// One `health` that fails may be chance.
const DOUBT_AFTER: Duration = seconds(15);

#[derive(Default)]
pub(super) struct Silence {
    since: Option<Time>,
    reloads: u32,
}

impl Silence {
    pub fn casts_doubt(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since >= DOUBT_AFTER)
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
        let is_due =
            now - *self.since.get_or_insert(now) >= backoff(PATIENCE, self.reloads, LONGEST_PATIENCE);
        if is_due {
            (self.since, self.reloads) = (None, self.reloads + 1);
        }
        is_due
    }
}
