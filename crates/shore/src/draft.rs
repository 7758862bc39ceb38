//! A stage of shore's own is saved twice: first as a draft, inside a note, and then as a record.
//!
//! - It leaves only once its draft is synced, so a crash cannot make shore forget a stage that is at sea.
//! - A draft is no record, so no start sends it by itself. An order that comes before it has left voids it for good.

use driftnet_node::{Ticket, Urgency};
use driftnet_release::{Record, Verified};
use driftnet_store::Noted;

use crate::{AuditAction, Author, Entry, Shore, audit::Audit};

impl Shore {
    pub(crate) fn draft(&mut self, record: &Verified<Record>, ticket: Ticket) {
        let mut entry = self.entry_for(record, Author::Shore, None);
        entry.basis.draft = Some(record.bytes.clone());
        self.node.save_order(
            Noted { record: None, note: Some(entry.to_note()) },
            Urgency::Guarded,
            Some(ticket),
        );
    }

    /// Call only while nothing is being saved, since that may be a pause. Returns whether a stage has left.
    pub(crate) fn issue_draft(&mut self) -> bool {
        let ledger = self.node.ledger();
        let draft = self.writer.audit.standing_draft().filter(|_| self.writer.unsure_since.is_none());
        let Some(mut entry) = draft.filter(|it| ledger.live_release(it.version).is_ok()).cloned() else {
            return false;
        };
        let record = entry.basis.draft.take().and_then(|bytes| ledger.trust().verify(bytes).ok());
        let Some(record) = record.filter(|it| ledger.record(it.id.into()).is_none()) else { return false };
        self.node.save_order(
            Noted { record: Some(record), note: Some(entry.to_note()) },
            Urgency::Drafted,
            None,
        );
        self.node.review_now(self.now);
        true
    }
}

impl Audit {
    /// The last draft, unless it has been issued, or another stage or an order has come after it.
    fn standing_draft(&self) -> Option<&Entry> {
        let (draft, rollout) = (self.drafts.back()?, self.rollout.as_ref()?);
        let mut since = self.entries().rev().take_while(|entry| entry.serial >= draft.serial);
        let stands = (rollout.version, rollout.paused) == (draft.version, false)
            && self.steered.switched < draft.serial
            && !since.any(|entry| matches!(entry.action, AuditAction::Staged { .. }));
        stands.then_some(draft)
    }
}
