//! What waits for the boats' answers after a start: every order that a token gives, and every new release.
//!
//! An old copy of shore knows a revoked token as a valid one, and its next number may be taken. Each of these waits a minute
//! at most, and is then refused. But a rollback is kept for as long as shore runs, and needs only one answer.

use driftnet_base::Time;
use driftnet_node::{BundlePart, Output, Ticket, Unconfirmed};
use driftnet_release::{Content, TrackName};

use crate::{
    orders::{Caller, Order, Refusal},
    shore::Shore,
    timers::{KEPT_ROLLBACK_ANSWER_DELAY, WITNESS_TIMEOUT},
};

/// The most rollbacks that are kept after their callers have been answered.
const MOST_KEPT: usize = 64;

pub(super) struct Waiting {
    ticket: Ticket,
    since: Time,
    request: Request,
    /// Its caller has been told that it is kept, and nobody waits for `ticket`.
    is_kept: bool,
}

pub(super) enum Request {
    /// The order has its place in the queue, where a pause can overtake it.
    Queued,
    Rollback(TrackName, Order),
    Bundle(BundlePart),
}

impl Request {
    fn is_a_rollback(&self) -> bool {
        match self {
            Self::Queued => false,
            Self::Rollback(..) => true,
            Self::Bundle(BundlePart { records, .. }) => {
                !records.is_empty() && records.iter().all(|it| matches!(it.content, Content::Rollback(_)))
            }
        }
    }
}

impl Shore {
    /// Takes an order whose caller is noted already.
    pub(super) fn enqueue_or_wait(&mut self, ticket: Ticket, track: TrackName, order: Order) {
        let is_by_token = self.desk.callers.get(&ticket).is_some_and(|it| it.token.is_some());
        if !is_by_token || self.awaited_witnesses().is_none() {
            self.enqueue(ticket, track, Some(order));
        } else if let Order::Abort(_) = order {
            self.wait_for_boats(ticket, Request::Rollback(track, order));
        } else {
            self.desk.queue.push(self.now, self.clock.unix_s(self.now), ticket, track, Some(order));
            self.desk.queue.get(ticket).awaits_boats = true;
            self.wait_for_boats(ticket, Request::Queued);
        }
    }

    pub(super) fn submit_or_wait(&mut self, part: BundlePart, who: Caller) -> Ticket {
        if self.awaited_witnesses().is_none() || who.token.is_none() && !self.is_new_release(&part) {
            return self.submit_now(part, who);
        }
        let ticket = self.node.ticket();
        self.desk.callers.insert(ticket, who);
        self.wait_for_boats(ticket, Request::Bundle(part));
        ticket
    }

    fn wait_for_boats(&mut self, ticket: Ticket, request: Request) {
        self.desk.awaiting_boats.push(Waiting { ticket, since: self.now, request, is_kept: false });
        self.review_what_awaits_boats();
    }

    pub(crate) fn review_what_awaits_boats(&mut self) {
        for waiting in std::mem::take(&mut self.desk.awaiting_boats) {
            let (is_a_rollback, waited) = (waiting.request.is_a_rollback(), self.now - waiting.since);
            let why = self.awaited_witnesses().filter(|_| !(is_a_rollback && self.has_a_first_witness()));
            let Some(why) = why else {
                self.let_in(waiting);
                continue;
            };
            let has_room = self.desk.awaiting_boats.iter().filter(|it| it.is_kept).count() < MOST_KEPT;
            if is_a_rollback && !waiting.is_kept && has_room && waited >= KEPT_ROLLBACK_ANSWER_DELAY {
                self.keep(waiting, why.to_string());
            } else if !waiting.is_kept && waited >= WITNESS_TIMEOUT {
                self.refuse(waiting.ticket, &Refusal::Unproven(why));
            } else {
                self.desk.awaiting_boats.push(waiting);
            }
        }
    }

    /// Answers the caller, and goes on under a new ticket.
    fn keep(&mut self, waiting: Waiting, why: String) {
        let ticket = self.node.ticket();
        let caller = self.desk.callers.get(&waiting.ticket).cloned();
        self.desk.callers.extend(caller.map(|it| (ticket, it)));
        self.out.push(Output::Submitted { ticket: waiting.ticket, result: Err(Unconfirmed::Kept(why)) });
        self.desk.awaiting_boats.push(Waiting { ticket, is_kept: true, ..waiting });
    }

    fn let_in(&mut self, Waiting { ticket, request, .. }: Waiting) {
        if let Err(refusal) = self.check_caller(ticket) {
            return self.refuse(ticket, &refusal);
        }
        match request {
            Request::Queued => {
                let pending = self.desk.queue.get(ticket);
                (pending.awaits_boats, pending.since) = (false, self.now);
                self.serve_at_once();
            }
            Request::Rollback(track, order) => self.enqueue(ticket, track, Some(order)),
            Request::Bundle(part) => {
                let who = self.desk.callers.remove(&ticket).expect("a bundle comes with its caller");
                let own = self.submit_now(part, who);
                self.desk.answer_as.insert(own, ticket);
            }
        }
    }
}
