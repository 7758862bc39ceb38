//! A live version that has been found sick is owed a rollback.
//!
//! Shore reads that duty from the log at every look, so a restart or a new leader owes the same, and no later report takes
//! it back. The verdict of the latest look counts too, so a recall waits for no disk.

use std::collections::BTreeSet;

use driftnet_release::{Content, Record, Release, Verified, Version};

use crate::{findings::Finding, log::Author, orders::Refusal, shore::Shore};

impl Shore {
    /// Signs every rollback that is owed, on every track. Returns whether any version is sick.
    pub(crate) fn recall_the_sick(&mut self) -> bool {
        let mut is_any_sick = false;
        self.on_each_track(|shore| is_any_sick |= shore.recall_on_this_track());
        is_any_sick
    }

    fn recall_on_this_track(&mut self) -> bool {
        let sick = self.sick_versions();
        self.judging.recalls_being_saved.retain(|version| sick.contains(version));
        // A shore in trouble cannot count on the one in charge to have read its verdict.
        if self.is_in_charge() || !self.is_fit_for_orders(self.now) {
            for version in &sick - &self.judging.recalls_being_saved {
                let ticket = self.node.ticket();
                if self.roll_back(ticket, version, Author::Shore).is_ok() {
                    self.judging.recalls_being_saved.insert(version);
                }
            }
        }
        !sick.is_empty()
    }

    /// The sick versions whose rollbacks this shore cannot sign.
    pub(crate) fn failed_recalls(&self) -> BTreeSet<Version> {
        let has_failed = self.outside_key.as_ref().is_some_and(|key| key.failed_last_time());
        if has_failed || self.lacks_rollout_key() { self.sick_versions() } else { BTreeSet::new() }
    }

    /// Refuses to bring a version to more boats while it is owed a rollback.
    pub(crate) fn check_not_sick(&self, version: Version) -> Result<(), Refusal> {
        if self.sick_versions().contains(&version) { Err(Refusal::Sick(version)) } else { Ok(()) }
    }

    /// The record that forbids the release of this number.
    pub(crate) fn rollback_of(&self, version: Version) -> Option<&Verified<Record>> {
        let ledger = self.node.ledger_of(self.track);
        let release = ledger.release(version)?;
        ledger
            .records()
            .find(|it| matches!(&it.content, Content::Rollback(rollback) if rollback.forbids(release)))
    }

    /// The verdict in the log that this release is sick.
    pub(super) fn logged_sickness(&self, release: &Release) -> Option<&Finding> {
        self.state.track(self.track).releases.sickness(release)
    }

    fn sick_versions(&self) -> BTreeSet<Version> {
        let is_sick = |release: &&Release| {
            self.logged_sickness(release).is_some() || self.judging.has_entered_sickness(release)
        };
        self.node.ledger_of(self.track).live().filter(is_sick).map(|release| release.version).collect()
    }
}
