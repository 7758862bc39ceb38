//! Each shore tells the others of every revocation that takes effect there, and again whenever a link comes up.
//!
//! That brings the revocation to a shore which has lost etcd but not its links. It is also each shore's own word that it
//! has heard, which is all that `token revoke` goes by.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{Ticket, Urgency};
use driftnet_release::BoatId;
use driftnet_store::Noted;

use crate::{
    backhaul::Body,
    log::{AuditAction, Entry, EntryId},
    shore::Shore,
    timers::COMMIT_TIMEOUT,
};

/// The revocations that were lately ordered here, by the token's name.
#[derive(Default)]
pub(super) struct Revocations(BTreeMap<String, Ordered>);

struct Ordered {
    id: EntryId,
    ticket: Ticket,
    at: Time,
    heard_by: BTreeSet<BoatId>,
}

impl Revocations {
    pub fn heard_by(&self, shore: BoatId) -> Vec<String> {
        self.0.iter().filter(|(_, it)| it.heard_by.contains(&shore)).map(|(name, _)| name.clone()).collect()
    }

    /// Whether this order is a revocation that the shore has not yet answered.
    pub fn awaits(&self, ticket: Ticket, shore: BoatId) -> bool {
        self.0.values().any(|it| it.ticket == ticket && !it.heard_by.contains(&shore))
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, it| now - it.at < COMMIT_TIMEOUT);
    }
}

impl Shore {
    /// Call with the note of each order, before it can take effect.
    pub(crate) fn follow_if_revocation(&mut self, ticket: Ticket, note: &Bytes) {
        let Some(cluster) = &mut self.cluster else { return };
        let entry = Entry::from_note(note);
        if let (Some(id), AuditAction::TokenRevoked { name, .. }) = (entry.id(), entry.action) {
            cluster
                .revocations
                .0
                .insert(name, Ordered { id, ticket, at: self.now, heard_by: BTreeSet::new() });
        }
    }

    pub(crate) fn announce_if_revocation(&mut self, entry: &Entry) {
        if matches!(entry.action, AuditAction::TokenRevoked { .. }) && entry.id().is_some() {
            self.backhaul.tell_shores(&Body::Revoked(entry.basis.note.clone()));
        }
    }

    pub(super) fn repeat_revocations(&mut self) {
        for entry in
            self.log.entries().iter().filter(|it| matches!(it.action, AuditAction::TokenRevoked { .. }))
        {
            self.backhaul.tell_shores(&Body::Revoked(entry.basis.note.clone()));
        }
    }

    pub(super) fn handle_revoked(&mut self, from: BoatId, note: Bytes) {
        let entry = Entry::from_note(&note);
        for ordered in self.cluster().revocations.0.values_mut().filter(|it| Some(it.id) == entry.id()) {
            ordered.heard_by.insert(from);
        }
        let is_known = self.log.entries().iter().any(|it| it.action == entry.action && it.id() == entry.id());
        // One that is archived here must not be placed again, where it would take a newer token of its name.
        let is_news =
            self.state.tokens.has_missed(&entry) || entry.is_ahead() && self.log.lacks(&note, |_| false);
        if is_news && matches!(entry.action, AuditAction::TokenRevoked { .. }) && !is_known {
            self.node.save_order(Noted { record: None, note: Some(note) }, Urgency::Committed, None);
            self.node.review_now(self.now);
            self.listen();
        }
    }
}
