//! The orders that shore has taken and is not done with, and who waits for each. Nothing here outlasts a restart.
//!
//! - `queue`: the orders, and what each waits for.
//! - `awaiting_boats`: what is held back until boats have answered after a start.
//! - `rollbacks`: those that are under way, however they came, and whether anyone still waits for each.
//! - `saving`: what is on its way from the log to the disk and the air.
//! - `introduced`: the files that publishers list before they upload.

mod awaiting_boats;
mod introduced;
mod queue;
mod rollbacks;
mod saving;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_node::{BundlePart, Ticket};
use driftnet_release::{Content, Record, Stage, TrackName, Verified};

pub use self::introduced::Listed;
pub(crate) use self::{
    awaiting_boats::Request,
    queue::{Pending, Queue},
    rollbacks::Rollback,
};
use crate::{
    context::Context,
    orders::{Caller, Refusal, Turn},
};

#[derive(Default)]
pub(crate) struct Desk {
    pub queue: Queue,
    /// Who is waiting for the answer to each ticket.
    callers: BTreeMap<Ticket, Caller>,
    /// The tickets under which a new release was handed in.
    new_releases: BTreeSet<Ticket>,
    awaiting_boats: Vec<awaiting_boats::Waiting>,
    /// By the ticket that the caller was given.
    rollbacks: BTreeMap<Ticket, Rollback>,
    /// For each bundle that the node has: the node's ticket, and the one that its caller was given.
    answer_as: BTreeMap<Ticket, Ticket>,
    /// On each track, the last stage of shore's own that this run has taken from the state to send.
    stages_sent: BTreeMap<TrackName, Bytes>,
    /// How many entries in a row were made while the disk took no writes.
    unsaved: u32,
    /// The files that publishers have listed at this shore.
    listed: BTreeSet<String>,
}

impl Desk {
    /// Gives an order its ticket.
    pub fn take(&mut self, cx: &mut Context, who: Option<Caller>) -> Ticket {
        let ticket = cx.node.ticket();
        self.callers.extend(who.map(|who| (ticket, who)));
        ticket
    }

    /// Hands a bundle to the node, whose answer goes to this ticket.
    pub fn submit(&mut self, cx: &mut Context, ticket: Ticket, part: BundlePart) {
        let is_new_release = is_new_release(cx, &part);
        let own = cx.node.submit(cx.now, part);
        let who = self.callers.remove(&ticket);
        self.callers.extend(who.map(|who| (own, who)));
        self.new_releases.extend(is_new_release.then_some(own));
        self.answer_as.insert(own, ticket);
    }

    /// Call as a ticket's answer leaves shore. Returns the ticket that its caller was given.
    pub fn close(&mut self, ticket: Ticket) -> Ticket {
        self.callers.remove(&ticket);
        self.new_releases.remove(&ticket);
        self.answer_as.remove(&ticket).unwrap_or(ticket)
    }

    pub fn refuse(&mut self, cx: &mut Context, ticket: Ticket, refusal: &Refusal) {
        self.queue.remove(ticket);
        cx.out.answer(ticket, Err(refusal.to_string()));
    }

    pub fn caller(&self, ticket: Ticket) -> Option<&Caller> {
        self.callers.get(&ticket)
    }

    /// Refuses an order whose token was revoked while the order waited, at this shore or another.
    pub fn check_caller(&self, cx: &Context, ticket: Ticket) -> Result<(), Refusal> {
        match self.caller(ticket).and_then(|caller| caller.token.as_ref()) {
            Some(hash) if !cx.state.tokens.valid.contains_key(hash) => Err(Refusal::TokenRevoked),
            Some(hash) if cx.state.tokens.valid[hash].is_suspended => Err(Refusal::TokenSuspended),
            _ => Ok(()),
        }
    }

    /// Whether a queued order may be carried out only by a shore that has shown that it is current.
    pub fn needs_proof(&mut self, ticket: Ticket) -> bool {
        self.queue.get(ticket).signs_a_stage() || self.new_releases.contains(&ticket)
    }

    /// The orders that a lone shore takes one at a time, oldest first.
    pub fn in_line(&self, cx: &Context) -> impl Iterator<Item = &Pending> {
        let stands_alone = cx.stands_alone();
        self.queue.ready().filter(move |it| stands_alone && it.turn() == Turn::Always)
    }
}

/// The stages among these records that the ledger lacks.
pub(crate) fn new_stages<'a>(
    cx: &Context,
    records: &'a [Verified<Record>],
) -> impl Iterator<Item = &'a Stage> {
    let new = records.iter().filter(|it| cx.node.ledgers().record(it.id.into()).is_none());
    new.filter_map(|it| if let Content::Stage(stage) = &it.content { Some(stage) } else { None })
}

/// An export brings its manifests ahead of its deltas, so a shore that is behind can still catch up by one.
pub(crate) fn is_new_release(cx: &Context, part: &BundlePart) -> bool {
    !part.chunks.is_empty() && part.records.iter().any(|it| cx.node.ledgers().record(it.id.into()).is_none())
}
