//! The journal doubts a detector from the first time that `health` fails. One that fails every other time would fill the journal,
//! so each doubt that soon follows another takes longer to end.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, backoff};
use driftnet_release::TrackName;

use super::timers::{FIRST_DOUBT, LONGEST_DOUBT};

#[derive(Default)]
pub(super) struct Doubts(BTreeMap<TrackName, Doubt>);

struct Doubt {
    /// When the detector was last known to have no score.
    failed_at: Time,
    /// How many doubts have come before this one, each soon after the last.
    earlier: u32,
}

impl Doubt {
    fn length(&self) -> Duration {
        backoff(FIRST_DOUBT, self.earlier, LONGEST_DOUBT)
    }
}

impl Doubts {
    /// Call for as long as the detector has no score. That `is_news` if the journal was sure of it.
    pub fn note_failure(&mut self, now: Time, track: TrackName, is_news: bool) {
        let recent = self.0.get(&track).filter(|it| now - it.failed_at < 2 * LONGEST_DOUBT);
        let earlier = recent.map_or(0, |it| it.earlier.saturating_add(is_news.into()));
        self.0.insert(track, Doubt { failed_at: now, earlier });
    }

    pub fn last(&self, now: Time, track: TrackName) -> bool {
        self.0.get(&track).is_some_and(|it| now - it.failed_at < it.length())
    }
}
