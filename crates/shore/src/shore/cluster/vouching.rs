//! When a shore that has started may trust its tokens. It may have been off during a revocation, or have an old disk.
//!
//! It must have read the shared log. If that log got its tokens from some shore's disk, it may be just as old, so most of
//! the shores must also have given it what they know.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_release::BoatId;

use super::Cluster;
use crate::{
    log::{AuditAction, Entry, shared::Page},
    shore::Shore,
    timers::ROLLBACK_SHARE_TIMEOUT,
};

#[derive(Default)]
pub(super) struct Vouching {
    was_filled_with_tokens: bool,
    /// Whether the log got any token or rollout from some shore's disk.
    pub was_filled_with_orders: bool,
    /// The shores that have written to the log, or have had time to. One on 0.2.0 writes only if it has news.
    merged: BTreeSet<BoatId>,
    /// The shores that have read as far as this one, and since when.
    in_step: (BTreeSet<BoatId>, Time),
    is_done: bool,
}

impl Cluster {
    /// Call before the page is counted as read.
    pub(super) fn note_origin_of(&mut self, page: &Page) {
        self.vouching.merged.extend(&page.writers);
        let filling = if self.log.is_complete { &[] } else { &page.items[..page.filling] };
        for entry in filling.iter().flat_map(|item| &item.note).map(Entry::from_note) {
            self.vouching.was_filled_with_orders |= entry.grants_something();
            let brings_tokens = entry.basis.snapshot.is_some_and(|it| !it.tokens.valid.is_empty())
                || matches!(
                    entry.action,
                    AuditAction::TokenMade { .. } | AuditAction::TokensConfirmed { .. }
                );
            self.vouching.was_filled_with_tokens |= brings_tokens;
            self.vouching.was_filled_with_tokens &= !entry.basis.suspends_tokens;
        }
    }
}

impl Shore {
    /// Whether this shore has every revocation from before its start.
    pub(crate) fn knows_of_revocations(&self) -> bool {
        self.cluster.as_ref().is_none_or(|it| it.vouching.is_done)
    }

    pub(super) fn review_vouching(&mut self) {
        let Some(Cluster { vouching, log, company, has_read_log: true, .. }) = &mut self.cluster else {
            return;
        };
        if vouching.is_done || !log.is_complete {
            return;
        }
        let in_step = self.backhaul.shores().filter(|(_, peer)| peer.log_length == log.length());
        let in_step = BTreeSet::from_iter(in_step.map(|(id, _)| id));
        if in_step != vouching.in_step.0 {
            vouching.in_step = (in_step, self.now);
        } else if log.current_as_of >= Some(vouching.in_step.1 + ROLLBACK_SHARE_TIMEOUT) {
            vouching.merged.extend(in_step);
        }
        vouching.merged.insert(self.node.id());
        let shores = 1 + company.seen.len() + company.unanswered.len();
        vouching.is_done = !vouching.was_filled_with_tokens || 2 * vouching.merged.len() > shores;
    }
}
