//! Every rollback that shore has taken and is not done with, whether it came as an order or as a signed record.
//!
//! One whose caller still waits can be refused, since the caller can then go elsewhere. Once the caller has gone, or has been
//! told that the rollback is kept, shore tries until it is signed. Any other end goes into the log, and raises an alert.

use driftnet_node::{BundlePart, Ticket};
use driftnet_release::{RecordId, TrackName, Version};

use super::Desk;
use crate::{
    context::Context,
    orders::{Caller, Order},
};

/// The most kept rollbacks of one token for versions that shore does not know. Those for the others have no limit, since
/// repeats count once.
const MOST_UNKNOWN: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Target {
    pub track: TrackName,
    pub version: Version,
    /// If it came signed.
    record: Option<RecordId>,
}

pub(crate) struct Rollback {
    pub targets: Vec<Target>,
    pub caller: Option<Caller>,
    is_unattended: bool,
}

impl Desk {
    pub fn note_if_rollback(&mut self, ticket: Ticket, track: TrackName, order: &Order) {
        if let &Order::Abort(version) = order {
            self.note_rollback(ticket, vec![Target { track, version, record: None }]);
        }
    }

    /// A bundle begins with records that shore has already, and may have others. Any new rollback makes it one.
    pub fn note_if_rollbacks(&mut self, cx: &Context, ticket: Ticket, part: &BundlePart) {
        let new = part.records.iter().filter(|it| cx.node.ledgers().record(it.id.into()).is_none());
        let targets = Vec::from_iter(new.filter_map(|it| {
            let rollback = it.content.rollback()?;
            Some(Target { track: rollback.track, version: rollback.version, record: Some(it.id) })
        }));
        if !targets.is_empty() && part.chunks.is_empty() {
            self.note_rollback(ticket, targets);
        }
    }

    fn note_rollback(&mut self, ticket: Ticket, targets: Vec<Target>) {
        let caller = self.caller(ticket).cloned();
        self.rollbacks.insert(ticket, Rollback { targets, caller, is_unattended: false });
    }

    pub fn is_a_rollback(&self, ticket: Ticket) -> bool {
        self.rollbacks.contains_key(&ticket)
    }

    pub fn note_caller_gone(&mut self, ticket: Ticket) {
        self.rollbacks.entry(ticket).and_modify(|it| it.is_unattended = true);
    }

    pub fn is_unattended_rollback(&self, ticket: Ticket) -> bool {
        self.rollbacks.get(&ticket).is_some_and(|it| it.is_unattended)
    }

    /// Whether shore is still trying to sign this version's rollback.
    pub fn owes_rollback(&self, track: TrackName, version: Version) -> bool {
        self.unattended().flat_map(|it| &it.targets).any(|it| (it.track, it.version) == (track, version))
    }

    /// Call with the ticket that [`close`](Self::close) has returned. Returns the rollback if nobody hears the answer.
    pub fn close_rollback(&mut self, ticket: Ticket) -> Option<Rollback> {
        self.rollbacks.remove(&ticket).filter(|it| it.is_unattended)
    }

    /// Whether the same token's kept rollbacks do all that this one would.
    pub(super) fn is_kept_already(&self, ticket: Ticket) -> bool {
        let kept = Vec::from_iter(self.kept_for_caller_of(ticket));
        self.rollbacks[&ticket].targets.iter().all(|it| kept.contains(&it))
    }

    pub(super) fn has_room_to_keep(&self, cx: &Context, ticket: Ticket) -> bool {
        let is_unknown = |it: &Target| {
            cx.node.ledgers().of(it.track).ok().and_then(|own| own.release(it.version)).is_none()
        };
        !self.rollbacks[&ticket].targets.iter().all(is_unknown)
            || self.kept_for_caller_of(ticket).filter(|it| is_unknown(it)).count() < MOST_UNKNOWN
    }

    /// Has the rollback go on under a ticket for which nobody waits.
    pub(super) fn keep_under(&mut self, ticket: Ticket, kept: Ticket) {
        let rollback = self.rollbacks.remove(&ticket).expect("only a rollback is kept");
        self.rollbacks.insert(kept, Rollback { is_unattended: true, ..rollback });
    }

    fn kept_for_caller_of(&self, ticket: Ticket) -> impl Iterator<Item = &Target> {
        let token = self.caller(ticket).and_then(|it| it.token.as_ref());
        let kept = self.awaiting_boats.iter().filter(|it| it.is_kept).map(|it| &self.rollbacks[&it.ticket]);
        kept.filter(move |it| it.caller.as_ref().and_then(|it| it.token.as_ref()) == token)
            .flat_map(|it| &it.targets)
    }

    fn unattended(&self) -> impl Iterator<Item = &Rollback> {
        self.rollbacks.values().filter(|it| it.is_unattended)
    }
}
