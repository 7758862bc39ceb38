//! Counts how often something has happened to one release in a row.

use driftnet_release::{Release, ReleaseId};

/// Only the latest release is remembered, since a boat works on one at a time.
#[derive(Default)]
pub(super) struct Streak(Option<(ReleaseId, u32)>);

impl Streak {
    pub fn of(&self, release: &Release) -> u32 {
        self.0.filter(|&(id, _)| id == release.id()).map_or(0, |(_, times)| times)
    }

    /// Counts one more time, and returns how many that makes.
    pub fn add(&mut self, release: &Release) -> u32 {
        let times = self.of(release) + 1;
        self.0 = Some((release.id(), times));
        times
    }
}
