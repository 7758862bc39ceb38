//! The latest summary of the rollbacks, for boats that cannot ask for those themselves.
//!
//! It is no record: no digest counts it, and a later one replaces it. The key that signs it could sign each rollback
//! in it, so a boat takes it for those. Shore does not: it can ask for them, and its audit log needs their records.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_release::{Content, Edition, Record, Release, Summary, Verified};

use super::Ledger;

pub(super) struct Held {
    summary: Verified<Summary>,
    bytes: Bytes,
}

impl Ledger {
    pub(crate) fn heed_summaries(&mut self) {
        self.heeds_summary = true;
    }

    /// Keeps it if it is true, and later than the one that is held. Returns whether it did.
    ///
    /// Two stations that are out of touch each sum up what they know. So the later may lack a version, and a boat that
    /// has no other proof of that rollback keeps the one that it has.
    pub(crate) fn take_summary(&mut self, bytes: &Bytes) -> bool {
        if Summary::claimed(bytes) > self.summary().map(|(edition, _)| edition)
            && let Ok(summary) = Summary::verify(bytes, &self.trust)
            && (!self.heeds_summary || self.only_in_summary().all(|release| summary.names(release)))
        {
            self.summary = Some(Held { summary, bytes: Bytes::copy_from_slice(bytes) });
            return true;
        }
        false
    }

    /// The releases that the summary names, and no record forbids. Oldest first.
    pub fn only_in_summary(&self) -> impl Iterator<Item = &Release> {
        let named = self.by_version.values().filter(|release| self.is_in_summary(release));
        named.filter(|release| !self.is_rolled_back_by_a_record(release))
    }

    pub fn summary(&self) -> Option<(Edition, &Bytes)> {
        self.summary.as_ref().map(|held| (held.summary.edition, &held.bytes))
    }

    pub(super) fn is_in_summary(&self, release: &Release) -> bool {
        self.summary.as_ref().is_some_and(|held| held.summary.names(release))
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
