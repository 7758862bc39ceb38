//! Shore's [summaries](Summary) of a track's rollbacks. They are not records, and no digest counts them.
//!
//! - A boat takes a summary for the rollback of each release in it. It keeps one only if it forbids some release that
//!   nothing else does, so there are never more than releases. No rotation ends one that is kept, since the boat cannot tell
//!   a thief's from shore's.
//! - A station passes on what it obeys: the summary that is its only proof of some rollback, or else the latest that its
//!   records bear out.
//! - Shore goes by records, and signs any that a summary shows it to lack. So a thief's summary does what a thief's
//!   rollbacks would, and is as plain to see.

use driftnet_release::{Epoch, Release, Rollback, Summary, Verified, Version};

use super::Ledger;

impl Ledger {
    pub(crate) fn heed(&mut self, summary: Verified<Summary>) {
        if !self.summaries.contains(&summary) {
            self.service.take();
            self.summaries.push(summary);
        }
    }

    /// Those that were this boat's only proof of some rollback.
    pub(crate) fn heeded_summaries(&self) -> &[Verified<Summary>] {
        &self.summaries
    }

    /// The live releases that the summary would forbid.
    pub(crate) fn struck_by<'a>(&'a self, summary: &'a Summary) -> impl Iterator<Item = &'a Release> {
        self.by_version.values().filter(|release| summary.forbids(release) && !self.is_rolled_back(release))
    }

    /// The summary that goes with this station's hellos.
    pub fn summary(&self) -> Option<&Verified<Summary>> {
        let is_only_proof = |summary: &&Verified<Summary>| {
            let lacks_a_record =
                |it: &Release| !self.rollbacks.contains_key(&it.version) && summary.forbids(it);
            summary.stands(&self.trust) && self.by_version.values().any(lacks_a_record)
        };
        self.summaries.iter().rfind(is_only_proof).or(self.latest_summary.as_ref())
    }

    /// Call at shore, for a summary that forbids a live release.
    pub(crate) fn await_rollbacks_of(&mut self, summary: Verified<Summary>) {
        self.unrecorded_summary = Some(summary);
    }

    /// A rollback for shore to sign, since a summary proves one and no record has come.
    pub fn rollback_due(&self) -> Option<Rollback> {
        let summary = self.unrecorded_summary.as_ref().filter(|it| it.stands(&self.trust))?;
        let version = self.struck_by(summary).next()?.version;
        Some(Rollback { track: self.track(), version, epoch: self.trust.epoch() })
    }

    fn is_later(&self, edition: (Epoch, u32)) -> bool {
        self.latest_summary.as_ref().is_none_or(|held| held.edition() < edition)
    }

    /// Whether the summary is the latest that the records bear out.
    pub(crate) fn is_worth_passing_on(&self, summary: &Summary) -> bool {
        self.is_later(summary.edition())
            && summary.stands(&self.trust)
            && summary.edition().1 as usize <= self.rollbacks.len()
            && summary.versions().all(|version| self.forbids_all(version))
    }

    pub(crate) fn pass_on(&mut self, summary: Verified<Summary>) {
        if self.is_worth_passing_on(&summary) {
            self.latest_summary = Some(summary);
        }
    }

    /// The summary for shore to sign, if the one that it has is out of date. It leaves out a number whose rollback is
    /// from before a rotation, unless that number is taken, because a new release may yet have it.
    pub fn summary_due(&self) -> Option<Summary> {
        let edition = (self.trust.epoch(), self.rollbacks.len() as u32);
        let is_spent = |&version: &Version| {
            self.rollbacks[&version].0.epoch == edition.0
                || self.release(version).is_some() && self.forbids_all(version)
        };
        let is_due = edition.1 > 0 && self.is_later(edition);
        is_due.then(|| Summary::new(self.track(), edition, self.rolled_back_versions().filter(is_spent)))
    }
}
