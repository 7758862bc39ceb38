//! How a summary of rollbacks enters a node, and reaches the disk.

use bytes::Bytes;
use driftnet_release::{Record, Summary, TrackName, Verified, Version};
use driftnet_store::{Job, JobError};

use super::Node;
use crate::output::Event;

impl Node {
    /// Takes a summary from a neighbour's hello, or one that this shore has just signed.
    pub fn hear_summary(&mut self, signed: &Bytes) {
        let Some(claimed) = Summary::claimed(signed) else { return };
        let track = claimed.track();
        let Ok(ledger) = self.ledgers.of(track) else { return };
        // The usual case, which must cost no check of a signature.
        if ledger.summary().is_some_and(|held| held.signed() == signed) {
            return;
        }
        let forbids: Vec<_> = ledger.struck_by(&claimed).map(|release| release.version).collect();
        let is_news =
            !forbids.is_empty() && claimed.stands(ledger.trust()) || ledger.is_worth_passing_on(&claimed);
        let Some(Ok(summary)) = is_news.then(|| Summary::verify(signed, ledger.trust())) else { return };
        let signed = summary.signed().clone();
        if forbids.is_empty() {
            self.ledgers.of_mut(track).pass_on(summary);
        } else if self.cx.id.is_shore() {
            return self.ledgers.of_mut(track).await_rollbacks_of(summary);
        } else {
            self.ledgers.heed(summary);
            self.keep_summary_in_second(signed.clone());
            self.review_at = self.cx.now;
        }
        self.out.job(Job::SaveSummary { track, signed, forbids });
    }

    /// Takes the [rollback that was due](crate::Ledger::rollback_due) as one that was heard, since no order here made it.
    pub fn record_summarys_rollback(&mut self, rollback: Verified<Record>) {
        self.hear(rollback);
        self.review_at = self.cx.now;
    }

    pub(super) fn handle_summary_saved(
        &mut self,
        track: TrackName,
        forbids: Vec<Version>,
        result: Result<(), JobError>,
    ) {
        result.unwrap_or_else(|error| self.out.disk_error(&error));
        forbids.into_iter().for_each(|version| self.out.event_of(track, Event::HeardRollback { version }));
    }
}
