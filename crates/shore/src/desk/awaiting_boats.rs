//! What waits for the boats' answers after a start: every order that a token gives, and every new release.
//!
//! An old copy of shore knows a revoked token as a valid one, and its next number may be taken. Each of these waits a minute
//! at most, and is then refused. But a rollback is kept for as long as shore runs, and needs only one answer.
//!
//! A new rollout key would void the answers, so it waits for them too. It may answer a theft, and is never refused for that.

use driftnet_base::Time;
use driftnet_node::{BundlePart, Output, Ticket, Unconfirmed};
use driftnet_release::TrackName;

use super::Desk;
use crate::{
    context::Context,
    findings::Unproven,
    orders::{Order, Refusal},
    timers::{KEPT_ROLLBACK_ANSWER_DELAY, WITNESS_TIMEOUT},
};

pub(crate) struct Waiting {
    pub ticket: Ticket,
    pub since: Time,
    pub request: Request,
    /// Its caller has been told that it is kept, and nobody waits for `ticket`.
    pub(super) is_kept: bool,
}

pub(crate) enum Request {
    /// The order has its place in the queue, where a pause can overtake it.
    Queued,
    Rollback(TrackName, Order),
    Bundle(BundlePart),
    Rotation(BundlePart),
}

impl Desk {
    /// Has an order wait for the boats. Its caller is noted already.
    pub fn hold_back_order(&mut self, cx: &Context, ticket: Ticket, track: TrackName, order: Order) {
        let request = if let Order::Abort(_) = order {
            Request::Rollback(track, order)
        } else {
            self.queue.push(cx.now, cx.unix_s(cx.now), ticket, track, Some(order));
            self.queue.get(ticket).awaits_boats = true;
            Request::Queued
        };
        self.awaiting_boats.push(Waiting { ticket, since: cx.now, request, is_kept: false });
    }

    pub fn hold_back_bundle(&mut self, cx: &Context, ticket: Ticket, request: Request) {
        self.awaiting_boats.push(Waiting { ticket, since: cx.now, request, is_kept: false });
    }

    /// Each must then be let in, or [go on waiting](Self::go_on_waiting). Those that are kept come first.
    pub fn take_waiting(&mut self) -> Vec<Waiting> {
        self.awaiting_boats.sort_by_key(|it| !it.is_kept);
        std::mem::take(&mut self.awaiting_boats)
    }

    /// Has the request wait on for this reason, unless it has waited too long.
    pub fn go_on_waiting(&mut self, cx: &mut Context, waiting: Waiting, why: Unproven) {
        let waited = cx.now - waiting.since;
        if self.is_a_rollback(waiting.ticket)
            && !waiting.is_kept
            && waited >= KEPT_ROLLBACK_ANSWER_DELAY
            && (self.is_kept_already(waiting.ticket) || self.has_room_to_keep(cx, waiting.ticket))
        {
            self.keep(cx, waiting, why.to_string());
        } else if !waiting.is_kept && waited >= WITNESS_TIMEOUT {
            self.refuse(cx, waiting.ticket, &Refusal::Unproven(why));
        } else {
            self.awaiting_boats.push(waiting);
        }
    }

    /// Answers the caller, and goes on under a new ticket. Of a bundle, only the rollbacks and what they need are kept.
    fn keep(&mut self, cx: &mut Context, mut waiting: Waiting, why: String) {
        cx.out.push(Output::Submitted { ticket: waiting.ticket, result: Err(Unconfirmed::Kept(why)) });
        if self.is_kept_already(waiting.ticket) {
            return;
        }
        if let Request::Bundle(part) = &mut waiting.request {
            part.records.retain(|it| it.content.is_roots() || it.content.rollback().is_some());
        }
        let ticket = self.take(cx, self.caller(waiting.ticket).cloned());
        self.keep_under(waiting.ticket, ticket);
        self.awaiting_boats.push(Waiting { ticket, is_kept: true, ..waiting });
    }

    /// For [`Request::Queued`].
    pub fn let_in_order(&mut self, now: Time, ticket: Ticket) {
        let pending = self.queue.get(ticket);
        (pending.awaits_boats, pending.since) = (false, now);
    }
}
