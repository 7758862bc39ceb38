//! The latest summary of the rollbacks, for boats that cannot ask for those themselves.
//!
//! It is no record: no digest counts it, and a later one replaces it. The key that signs it could sign each rollback
//! in it, so a boat takes it for those. Shore does not: it can ask for them, and its audit log needs their records.
//!
//! Stations that are out of touch each sum up what they know, so a later edition may lack a version. A boat therefore keeps,
//! as a *proof*, any that is the first to name a release which no record forbids.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_release::{Content, Edition, Record, Release, Summary, Verified, Version};

use super::Ledger;

#[derive(Clone)]
pub(super) struct Held {
    summary: Verified<Summary>,
    bytes: Bytes,
}

impl Ledger {
    pub(crate) fn heed_summaries(&mut self) {
        self.heeds_summary = true;
    }

    /// Keeps it if it is true, and either later than the one that is held or a new proof. Returns whether it did.
    pub(crate) fn take_summary(&mut self, bytes: &Bytes) -> bool {
        let Some(claimed) = Summary::claimed(bytes) else { return false };
        let held = self.summary();
        let is_later = Some(claimed.edition) > held.map(|(edition, _)| edition);
        if !is_later && (held.is_some_and(|(_, held)| held == bytes) || !self.is_new_proof(&claimed)) {
            return false;
        }
        let Ok(summary) = Summary::verify(bytes, &self.trust) else { return false };
        let new = Held { summary, bytes: Bytes::copy_from_slice(bytes) };
        let before = if is_later { self.summary.replace(new.clone()) } else { None };
        for held in before.into_iter().chain([new]) {
            if self.is_new_proof(&held.summary) {
                self.proofs.push(held);
            }
        }
        true
    }

    /// Takes over those of a ledger that this one replaces, if their key is still in force.
    pub(super) fn inherit_summaries(&mut self, before: Self) {
        self.heeds_summary = before.heeds_summary;
        before.proofs.iter().chain(&before.summary).for_each(|held| _ = self.take_summary(&held.bytes));
    }

    fn is_new_proof(&self, summary: &Summary) -> bool {
        let is_proved = |release: &Release| self.proofs.iter().any(|held| held.summary.names(release));
        self.heeds_summary && self.unrecorded(summary).any(|release| !is_proved(release))
    }

    fn unrecorded<'a>(&'a self, summary: &'a Summary) -> impl Iterator<Item = &'a Release> {
        self.by_version.values().filter(|it| !self.is_rolled_back_by_a_record(it) && summary.names(it))
    }

    /// Each that is still needed, and the versions that it is needed for.
    pub(crate) fn proofs(&self) -> impl Iterator<Item = (&Bytes, Vec<Version>)> {
        let versions = |held: &Held| Vec::from_iter(self.unrecorded(&held.summary).map(|it| it.version));
        self.proofs.iter().map(move |held| (&held.bytes, versions(held))).filter(|(_, it)| !it.is_empty())
    }

    /// The releases that a summary names, and no record forbids. Oldest first.
    pub fn only_in_summary(&self) -> impl Iterator<Item = &Release> {
        let named = self.by_version.values().filter(|release| self.is_in_summary(release));
        named.filter(|release| !self.is_rolled_back_by_a_record(release))
    }

    /// The newest version in any summary, if its rollback has not come.
    pub(crate) fn newest_only_in_summary(&self) -> Option<Version> {
        let newest = self.summary.iter().chain(&self.proofs).filter_map(|held| held.summary.newest()).max();
        newest.filter(|version| !self.rollbacks.contains_key(version))
    }

    pub fn summary(&self) -> Option<(Edition, &Bytes)> {
        self.summary.as_ref().map(|held| (held.summary.edition, &held.bytes))
    }

    pub(super) fn is_in_summary(&self, release: &Release) -> bool {
        self.summary.iter().chain(&self.proofs).any(|held| held.summary.names(release))
    }

    /// That of a summary of these records.
    pub(crate) fn edition(&self) -> Edition {
        Edition { epoch: self.trust.epoch(), rollbacks: self.rollbacks.len() as u32 }
    }

    /// The records that [`summary_due`](Self::summary_due) rests on.
    pub fn to_sum_up(&self) -> impl Iterator<Item = &Verified<Record>> {
        self.records().filter(|record| !matches!(record.content, Content::Stage(_)))
    }

    /// The summary to sign, if the one that is held is out of date.
    pub fn summary_due(&self) -> Option<Summary> {
        let is_due = Some(self.edition()) > self.summary().map(|(edition, _)| edition);
        (is_due && !self.rollbacks.is_empty()).then(|| {
            let mut versions: BTreeSet<_> = self.rolled_back_versions().collect();
            // A release of a later epoch than a rollback may have its number.
            self.live().for_each(|release| _ = versions.remove(&release.version));
            Summary::new(self.edition(), &versions)
        })
    }
}
