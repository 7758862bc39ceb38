//! How one of several shores takes an order.
//!
//! 1. The order waits for a read of the shared log that began after it came. If none succeeds, it is refused.
//! 2. Shore decides on it as a lone shore would, and proposes the entry. If another shore writes first, shore decides again.
//! 3. The order is confirmed once the entry has come back from the log. A release also waits for a second copy, in `confirming`.
//!
//! An order whose entry was sent, and of which the log then says nothing, is neither confirmed nor refused.
//!
//! The shore that is nearest to etcd wins every race to write. So while the log keeps growing, the shores leave a lull
//! every few seconds, in which only pauses and the orders that have already lost a race are proposed.

use driftnet_base::Time;
use driftnet_node::{Output, Ticket, Unconfirmed};
use driftnet_release::{Record, Verified};

use super::Cluster;
use crate::{
    context::Context,
    desk::{Desk, Queue},
    log::{
        AuditAction, Entry, Proposal,
        seal::{MemberIds, NO_MEMBER},
        shared::Item,
    },
    orders::Refusal,
    timers::{COMMIT_TIMEOUT, LONGEST_RUSH, LULL, MAJORITY_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Orders {
    /// The order whose entry is the log's draft.
    pub(super) proposed: Option<Ticket>,
    rush: Rush,
}

/// The latest stretch of time in which the log has kept growing.
#[derive(Default)]
struct Rush {
    began: Time,
    length: u64,
    grew_at: Time,
}

impl Rush {
    fn follow(&mut self, now: Time, length: u64) {
        if now - self.began >= LONGEST_RUSH + LULL || now - self.grew_at >= LULL {
            self.began = now;
        }
        if length != self.length {
            (self.length, self.grew_at) = (length, now);
        }
    }

    fn is_in_lull(&self, now: Time) -> bool {
        now - self.began >= LONGEST_RUSH
    }
}

/// How an order has ended.
pub(crate) type Ending = (Ticket, Result<(), Unconfirmed>);

impl Proposal {
    /// Whether the entry may take effect only once a majority has it. Any other entry tells of what has already happened.
    pub(crate) fn needs_majority(&self) -> bool {
        match self.entry.action {
            AuditAction::RolledBack { .. } | AuditAction::TokenRevoked { .. } => false,
            AuditAction::Ended(_) | AuditAction::Heading(_) | AuditAction::Held { .. } => true,
            AuditAction::OrderedAir(_) => true,
            _ => self.ticket.is_some(),
        }
    }
}

impl Cluster {
    pub fn propose(&mut self, cx: &mut Context, entries: Vec<(Entry, Option<Verified<Record>>)>) {
        let item = |(place, (entry, record)): (usize, (Entry, Option<Verified<Record>>))| Item {
            record: record.map(|record| record.bytes.clone()),
            note: Some(cx.log.draft(entry, place)),
        };
        let is_vouched_for = entries.iter().any(|(entry, _)| entry.action == AuditAction::CaughtUp);
        let items = entries.into_iter().enumerate().map(item).collect();
        let writer = cx.node.id();
        self.log.propose(writer, items, false);
        if is_vouched_for {
            self.seal_draft(cx);
        }
    }

    fn seal_draft(&mut self, cx: &mut Context) {
        let members = self.log.seals.members.clone();
        self.seal_draft_for(cx, &members);
    }

    pub(super) fn seal_draft_for(&mut self, cx: &mut Context, members: &MemberIds) {
        let name = cx.node.rng().u32(..);
        self.log.seal_draft(members, name);
    }

    /// Call before each request. After a failure shore only reads, and then drafts again whatever of its own is still due. So
    /// a draft that etcd will never take holds up no order, and no stage is committed on a verdict from before an outage.
    pub fn drop_own_draft_after_failure(&mut self) {
        if self.orders.proposed.is_none() && self.log.failure.is_some() {
            self.log.abandon_draft();
        }
    }

    /// Proposes any seal that is due, and what the shared log lacks. Returns whether it lacks nothing, so that orders can follow.
    pub fn review_log(&mut self, cx: &mut Context) -> bool {
        self.orders.rush.follow(cx.now, self.log.length());
        self.orders.proposed.take_if(|_| !self.log.has_draft());
        if self.log.seals.seems_whole() && self.log.is_in_touch(cx.now) && !self.log.has_draft() {
            self.propose(cx, Vec::new());
            self.seal_draft_for(cx, &[NO_MEMBER].into());
        }
        let is_shared = self.share(cx);
        if is_shared && self.log.failure.is_none() && self.is_seal_due(cx) {
            self.propose(cx, Vec::new());
            self.seal_draft(cx);
        }
        is_shared
    }

    /// The order to decide on next, if the log has been read since it came.
    pub fn next_order(&self, now: Time, queue: &Queue) -> Option<Ticket> {
        let is_in_lull = self.orders.rush.is_in_lull(now);
        let mut ready = queue.ready().filter(|it| !is_in_lull || it.is_begun || it.is_pause());
        let first = ready.next().filter(|_| !self.has_draft())?;
        // A pause overtakes a stage that has come back from the signer, or has lost a race.
        let next = ready.find(|it| it.is_pause() && first.is_stage() && first.is_begun).unwrap_or(first);
        (self.log.current_as_of >= Some(next.since)).then_some(next.ticket)
    }

    /// The draft is this order's entry.
    pub fn note_proposed(&mut self, ticket: Ticket) {
        self.orders.proposed = Some(ticket);
    }

    /// Gives up on an order for which the log has not answered for too long, or whose token has been revoked. Each order
    /// has its own deadline, so that none is held up by the longer wait of one that has been sent.
    pub fn give_up_on_one(&mut self, cx: &Context, desk: &Desk) -> Option<Ending> {
        let log = &self.log;
        let may_be_committed = |ticket| self.orders.proposed == Some(ticket) && log.is_draft_sent;
        let deadline = |ticket, since: Time, is_pause| match &log.failure {
            Some(_) if desk.check_caller(cx, ticket).is_err() => since,
            // The rollout may be going on, and a pause is safe to give again at another shore.
            _ if may_be_committed(ticket) && is_pause => since + MAJORITY_TIMEOUT,
            _ if may_be_committed(ticket) => since + COMMIT_TIMEOUT,
            _ => self.deadline_for_a_read(cx, since),
        };
        let overdue = desk.queue.ready().find(|it| cx.now >= deadline(it.ticket, it.since, it.is_pause()));
        let ticket = overdue?.ticket;
        let why = self.why_no_majority();
        let ending = match may_be_committed(ticket) {
            true => Unconfirmed::Unknown(why),
            false => Unconfirmed::Refused(
                desk.check_caller(cx, ticket).err().unwrap_or(Refusal::NoMajority(why)).to_string(),
            ),
        };
        if self.orders.proposed.take_if(|it| *it == ticket).is_some() {
            self.log.abandon_draft();
        }
        Some((ticket, Err(ending)))
    }

    pub fn finish_order(&mut self, cx: &mut Context, desk: &mut Desk, (ticket, result): Ending) {
        desk.queue.remove(ticket);
        let release = cx.node.end_hold(ticket, !matches!(result, Err(Unconfirmed::Refused(_))));
        match result {
            Ok(()) if release.is_some() => self.confirm_once_shared(cx.now, ticket, release),
            result => cx.out.push(Output::Submitted { ticket, result }),
        }
    }
}
