//! Each shore tells the others of every revocation that takes effect there, and again whenever a link comes up.
//!
//! That brings the revocation to a shore which has lost etcd but not its links. It is also each shore's own word that it
//! has heard, which is all that `token revoke` goes by.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::Ticket;
use driftnet_release::BoatId;

use super::Cluster;
use crate::{
    backhaul::Body,
    context::Context,
    log::{AuditAction, Entry, EntryId},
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

impl Cluster {
    /// Call with the note of each order, before it can take effect.
    pub fn follow_if_revocation(&mut self, now: Time, ticket: Ticket, note: &Bytes) {
        let entry = Entry::from_note(note);
        if let (Some(id), AuditAction::TokenRevoked { name, .. }) = (entry.id(), entry.action) {
            self.revocations.0.insert(name, Ordered { id, ticket, at: now, heard_by: BTreeSet::new() });
        }
    }

    /// Returns whether the revocation is new here, and is being saved.
    pub fn handle_revoked(&mut self, cx: &mut Context, from: BoatId, note: Bytes) -> bool {
        let entry = Entry::from_note(&note);
        for ordered in self.revocations.0.values_mut().filter(|it| Some(it.id) == entry.id()) {
            ordered.heard_by.insert(from);
        }
        let is_known = cx.log.entries().iter().any(|it| it.action == entry.action && it.id() == entry.id());
        // One that is archived here must not be placed again, where it would take a newer token of its name.
        let is_news =
            cx.state.tokens.has_missed(&entry) || entry.is_ahead() && cx.log.lacks(&note, |_| false);
        let is_taken = is_news && matches!(entry.action, AuditAction::TokenRevoked { .. }) && !is_known;
        if is_taken {
            cx.save_committed(note);
        }
        is_taken
    }
}

pub(crate) fn announce_if_revocation(cx: &mut Context, entry: &Entry) {
    if matches!(entry.action, AuditAction::TokenRevoked { .. }) && entry.id().is_some() {
        cx.backhaul.tell_shores(&Body::Revoked(entry.basis.note.clone()));
    }
}

pub(crate) fn repeat_revocations(cx: &mut Context) {
    for entry in cx.log.entries().iter().filter(|it| matches!(it.action, AuditAction::TokenRevoked { .. })) {
        cx.backhaul.tell_shores(&Body::Revoked(entry.basis.note.clone()));
    }
}
