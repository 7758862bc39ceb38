//! How a summary of the rollbacks reaches the disk. One that is a boat's only proof against a version that it has
//! installed is treated as that rollback would be: it goes to both places at once, and the boat says that it has heard.

use std::{collections::BTreeSet, mem, time::Duration};

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Edition, Summary, Version};
use driftnet_store::{Job, JobError};

use super::Node;
use crate::output::Event;

const SAVE_AGAIN: Duration = seconds(5);

#[derive(Default)]
pub(super) struct Summaries {
    /// The edition of the last that went to the log.
    pub saved: Option<Edition>,
    /// When to save one that is such a proof.
    due_at: Option<Time>,
    /// The versions to tell of after the next save, and after the one that is under way.
    news: BTreeSet<Version>,
    saving: Option<BTreeSet<Version>>,
}

impl Node {
    /// For the summary that the disk held at the start.
    pub(super) fn resume_summary(&mut self) {
        self.summaries.saved = self.ledger.summary().map(|(edition, _)| edition);
        let versions = self.proved_by_summary();
        if !versions.is_empty() {
            self.keep_summary_in_second();
        }
        versions.into_iter().for_each(|version| self.out.event(Event::HeardRollback { version }));
    }

    /// A boat never gives such a proof up, so a thief can cause one more save for each release at most.
    pub(super) fn hear_summary(&mut self, bytes: &Bytes) {
        if Summary::claimed(bytes) <= self.ledger.summary().map(|(edition, _)| edition) {
            return;
        }
        let before = self.proved_by_summary();
        if self.ledger.take_summary(bytes) {
            let mut news = &self.proved_by_summary() - &before;
            news.retain(|&version| self.installed.all().any(|release| release.version == version));
            if !news.is_empty() {
                self.summaries.news.extend(news);
                // By then the rest of the frame is in, which often has the rollback itself.
                (self.summaries.due_at, self.review_at) = (Some(self.link.now), self.link.now);
            }
        }
    }

    fn proved_by_summary(&self) -> BTreeSet<Version> {
        let releases = self.ledger.only_in_summary().filter(|_| self.link.id != BoatId::SHORE);
        releases.map(|release| release.version).collect()
    }

    /// A thief can sign any number of summaries. So any other is saved only once the records have caught up with the last.
    pub(super) fn save_summary(&mut self) {
        let mut is_proof = false;
        if self.summaries.due_at.take_if(|at| self.link.now >= *at).is_some() {
            let proved = self.proved_by_summary();
            self.summaries.news.retain(|version| proved.contains(version));
            is_proof = !proved.is_empty();
        }
        if is_proof {
            self.keep_summary_in_second();
        }
        let Self { summaries, ledger, .. } = self;
        let Some((edition, bytes)) = ledger.summary() else { return };
        let is_routine = summaries.saved < Some(edition)
            && summaries.saved <= Some(ledger.edition())
            && !self.activator.is_reverting();
        if summaries.saving.is_some() {
            summaries.due_at = summaries.due_at.or(is_proof.then_some(self.link.now));
        } else if is_proof || is_routine {
            (summaries.saved, summaries.saving) = (Some(edition), Some(mem::take(&mut summaries.news)));
            self.out.job(Job::SaveSummary(bytes.clone()));
        }
    }

    pub(super) fn handle_summary_saved(&mut self, result: Result<(), JobError>) {
        for version in self.summaries.saving.take().expect("it was sent from here") {
            self.out.event(Event::HeardRollback { version });
        }
        if let Err(error) = result {
            self.out.disk_error(&error);
            self.summaries.due_at.get_or_insert(self.link.now + SAVE_AGAIN);
        }
    }
}
