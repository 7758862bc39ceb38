//! Puts off the return to a version that keeps being found damaged soon after it loads.
//!
//! Its `activate` may be what alters it, and the boat would then fall back, repair it and return once in every round of
//! the scrub. It is never given up: the cause may as well be a bad disk.

use std::time::Duration;

use driftnet_base::{Time, backoff, seconds};
use driftnet_release::{Release, ReleaseId};

/// Once or twice may be chance. From this time on the pause doubles.
const SUSPICIOUS: u32 = 3;
const PAUSE: Duration = seconds(30);
const LONGEST_PAUSE: Duration = seconds(24 * 3600);
/// A version that ran for this long begins the count afresh. The scrub reads the largest model in half of it.
const SOON: Duration = seconds(3600);

#[derive(Default)]
pub(super) struct Relapses {
    /// When the running version loaded, until it is found damaged.
    loaded_at: Option<Time>,
    /// The last version that was found damaged as it ran, and how many times in a row.
    latest: Option<(ReleaseId, u32)>,
    return_at: Time,
}

impl Relapses {
    pub fn note_loaded(&mut self, now: Time) {
        self.loaded_at = Some(now);
    }

    /// Takes the running version. It counts once for each time that it loaded.
    pub fn note_damaged(&mut self, now: Time, release: &Release) {
        let Some(loaded_at) = self.loaded_at.take() else { return };
        let earlier = self.latest.filter(|&(id, _)| id == release.id() && now - loaded_at < SOON);
        let times = earlier.map_or(0, |(_, times)| times) + 1;
        let pause = times.checked_sub(SUSPICIOUS).map(|more| backoff(PAUSE, more, LONGEST_PAUSE));
        (self.latest, self.return_at) = (Some((release.id(), times)), now + pause.unwrap_or_default());
    }

    pub fn must_wait(&self, now: Time, release: &Release) -> bool {
        now < self.return_at && self.latest.is_some_and(|(id, _)| id == release.id())
    }
}
