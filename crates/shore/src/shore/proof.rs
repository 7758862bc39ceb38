//! The one gate for all that needs shore's state to be current. Having noticed no error proves nothing.
//!
//! | Shore | Its proof | Found in |
//! |---|---|---|
//! | Is one of several | A read of the shared log that began after the request | `cluster::reads` |
//! | Shares a log that may have lost orders | Every shore has given that log what it knows | `cluster::vouching` |
//! | Has lost its own records, and has no whole shared log to go by | The word of most boats | `recovery::restore` |
//! | Is any shore | Its log has the entry that the fleet's newest checkpoint names | `recovery::checkpoints` |
//! | Stands alone, and has started | A few boats' word that they hold no later checkpoint | `recovery::witnesses` |
//!
//! A confirmed order is certain to be only in etcd and at the shore that took it. So once etcd has lost orders, the shores'
//! word is proof only if every one of them has kept its records. One that has not brings a restore into the log.
//!
//! Without proof, shore signs no stage, takes no new release, and marks what it shows. Only the operator can waive any
//! proof but the first, and no timer can. Lists, judging, rollbacks and revocations never ask for any, unless a
//! token orders them at a lone shore.

use driftnet_base::Time;
use driftnet_node::{BundlePart, Ticket};

use super::Shore;
use crate::{findings::Unproven, log::AuditAction, orders::Refusal, timers::LEASE};

impl Shore {
    /// Why shore may lack something that was confirmed before `asked_at`.
    pub(crate) fn may_be_old(&self, asked_at: Time) -> Option<Unproven> {
        self.unread_log(asked_at).or_else(|| self.unproven_past()).or_else(|| self.awaited_witnesses())
    }

    /// For a view that answers no question. Any read counts whose lease would still hold.
    pub(crate) fn may_be_old_unasked(&self, now: Time) -> Option<Unproven> {
        self.may_be_old(self.started + (now - self.started).saturating_sub(LEASE))
    }

    /// For a decision. One of several shores writes that by compare-and-swap, which is its own proof of having read the log.
    pub(crate) fn check_proof(&self) -> Result<(), Refusal> {
        self.unproven_past().map_or(Ok(()), |why| Err(Refusal::Unproven(why)))
    }

    /// An export brings its manifests ahead of its deltas, so a shore that is behind can still catch up by one.
    pub(crate) fn is_new_release(&self, part: &BundlePart) -> bool {
        !part.chunks.is_empty()
            && part.records.iter().any(|it| self.node.ledgers().record(it.id.into()).is_none())
    }

    pub(crate) fn waive_proof(&mut self, ticket: Ticket) -> Result<(), Refusal> {
        if self.overtaken().is_some() {
            self.enter_restore();
            self.compare_with_checkpoint();
        }
        self.unproven_past().or_else(|| self.awaited_witnesses()).ok_or(Refusal::NothingToVouchFor)?;
        self.recovery.waive_witnesses();
        self.audit(self.newest_version(), AuditAction::CaughtUp, Some(ticket));
        Ok(())
    }

    fn unproven_past(&self) -> Option<Unproven> {
        self.unproven_restore().or_else(|| self.unmerged_shores()).or_else(|| self.overtaken())
    }
}
