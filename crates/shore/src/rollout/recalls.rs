//! A live version that has been found sick is owed a rollback.
//!
//! Shore reads that duty from the log at every look, so a restart or a new leader owes the same, and no later report takes
//! it back. The verdict of the latest look counts too, so a recall waits for no disk.

use std::collections::BTreeSet;

use driftnet_release::{Release, Version};

use super::Judging;
use crate::{context::TrackFacts, orders::Refusal};

impl Judging {
    pub fn sick_versions(&self, track: TrackFacts) -> BTreeSet<Version> {
        let is_sick = |release: &&Release| {
            track.state.releases.sickness(release).is_some() || self.has_entered_sickness(release)
        };
        track.ledger.live().filter(is_sick).map(|release| release.version).collect()
    }

    /// Those of the `sick` versions whose rollbacks shore has yet to sign.
    pub fn unsigned_recalls(&mut self, sick: &BTreeSet<Version>) -> BTreeSet<Version> {
        self.recalls_being_saved.retain(|version| sick.contains(version));
        sick - &self.recalls_being_saved
    }

    pub fn note_recall_signed(&mut self, version: Version) {
        self.recalls_being_saved.insert(version);
    }

    /// Refuses to bring a version to more boats while it is owed a rollback.
    pub fn check_not_sick(&self, track: TrackFacts, version: Version) -> Result<(), Refusal> {
        if self.sick_versions(track).contains(&version) { Err(Refusal::Sick(version)) } else { Ok(()) }
    }
}
