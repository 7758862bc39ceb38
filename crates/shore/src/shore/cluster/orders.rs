//! How one of several shores takes an order.
//!
//! 1. The order waits for a read of the shared log that began after it came. If none succeeds, it is refused.
//! 2. Shore decides on it as a lone shore would, and proposes the entry. If another shore writes first, shore decides again.
//! 3. The order is confirmed once the entry has come back from the log. A release also waits for a second copy, in `confirming`.
//!
//! An order whose entry was sent, and of which the log then says nothing, is neither confirmed nor refused.

use std::{collections::VecDeque, mem};

use driftnet_base::Time;
use driftnet_node::{Output, Ticket, Unconfirmed, wire::Digest};
use driftnet_release::{Record, TrackName, Verified};

use crate::{
    log::{AuditAction, Author, Entry, Proposal, shared::Item},
    orders::{Order, Refusal},
    shore::Shore,
    timers::{COMMIT_TIMEOUT, MAJORITY_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Orders {
    /// Only the first can have been proposed.
    waiting: VecDeque<Waiting>,
    /// Whether the log's draft is that of the first order.
    is_proposed: bool,
}

struct Waiting {
    ticket: Ticket,
    since: Time,
    /// `None` for signed records, which the node holds under the ticket.
    order: Option<(TrackName, Order)>,
    /// The digest of the track's ledger when shore first decided on the order.
    decided_on: Option<Digest>,
}

impl Orders {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Proposal {
    /// Whether the entry may take effect only once a majority has it. Any other entry tells of what has already happened.
    pub(crate) fn needs_majority(&self) -> bool {
        match self.entry.action {
            AuditAction::RolledBack { .. } | AuditAction::TokenRevoked { .. } => false,
            AuditAction::Ended(_) | AuditAction::Heading(_) => true,
            _ => self.ticket.is_some(),
        }
    }
}

impl Shore {
    pub(crate) fn await_majority(&mut self, ticket: Ticket, order: Option<(TrackName, Order)>) {
        let waiting = Waiting { ticket, since: self.now, order, decided_on: None };
        self.cluster().orders.waiting.push_back(waiting);
        self.read_shared_log_now();
    }

    pub(crate) fn read_shared_log_now(&mut self) {
        self.cluster.iter_mut().for_each(|cluster| cluster.log.read_now());
    }

    pub(crate) fn propose(&mut self, entries: Vec<(Entry, Option<Verified<Record>>)>) {
        let item = |(place, (entry, record)): (usize, (Entry, Option<Verified<Record>>))| Item {
            record: record.map(|record| record.bytes.clone()),
            note: Some(self.log.draft(entry, place)),
        };
        let items = entries.into_iter().enumerate().map(item).collect();
        let writer = self.node.id();
        self.cluster().log.propose(writer, items, false);
    }

    pub(super) fn handle_draft_committed(&mut self) {
        if mem::take(&mut self.cluster().orders.is_proposed) {
            self.finish_order(0, Ok(()));
        }
    }

    pub(super) fn review_orders(&mut self) {
        let cluster = self.cluster();
        cluster.orders.is_proposed &= cluster.log.has_draft();
        let is_shared = self.share();
        while let Some((place, result)) =
            self.decide_first(is_shared).map(|it| (0, it)).or_else(|| self.give_up_on_one())
        {
            self.finish_order(place, result);
        }
        self.confirm_what_is_safe(is_shared);
        self.enter_strays();
    }

    /// Proposes the first order, if the log has been read since it came. Returns its result if it needs no entry.
    fn decide_first(&mut self, is_shared: bool) -> Option<Result<(), Unconfirmed>> {
        let cluster = self.cluster.as_mut().filter(|it| is_shared && !it.log.has_draft())?;
        let first =
            cluster.orders.waiting.front_mut().filter(|it| cluster.log.current_as_of >= Some(it.since))?;
        let track = first.order.as_ref().map(|(track, _)| *track).unwrap_or_default();
        let digest = self.node.ledgers().of(track).unwrap_or(self.node.ledger()).digest();
        let is_overtaken = *first.decided_on.get_or_insert(digest) != digest;
        let (ticket, order) = (first.ticket, first.order.clone());
        let result = self.check_caller(ticket).and_then(|()| match order {
            // The leader may just have signed the very stage that was meant, and this would then sign the one after.
            Some((_, Order::Promote(_))) if is_overtaken => Err(Refusal::NotAsShown),
            Some((_, order)) => self.on_known_track(track, |shore| shore.obey_now(ticket, order)),
            None => {
                let records = self.node.held_records(ticket).map_err(Refusal::from);
                records.map(|records| self.propose_records(records, Author::Operator, Some(ticket)))
            }
        });
        let (now, cluster) = (self.now, self.cluster());
        if let Err(Refusal::AwaitingSigner(_)) = result {
            // The order begins its wait again, behind the others, so that a signer which hangs holds up no pause.
            cluster.orders.waiting[0].since = now;
            cluster.orders.waiting.rotate_left(1);
            return None;
        }
        cluster.orders.is_proposed = cluster.log.has_draft();
        (!cluster.orders.is_proposed).then(|| result.map_err(|why| Unconfirmed::Refused(why.to_string())))
    }

    pub(super) fn propose_records(
        &mut self,
        records: Vec<Verified<Record>>,
        by: Author,
        ticket: Option<Ticket>,
    ) {
        if !records.is_empty() {
            let entries = records.into_iter().map(|it| (self.entry_for(&it, by, ticket), Some(it))).collect();
            self.propose(entries);
        }
    }

    /// Gives up on an order for which the log has not answered for too long. Returns its place in the queue, and how it ends.
    /// Each order has its own deadline, so that none is held up by the longer wait of one that has been sent.
    fn give_up_on_one(&mut self) -> Option<(usize, Result<(), Unconfirmed>)> {
        let (now, started) = (self.now, self.started);
        let cluster = self.cluster();
        let (orders, log) = (&cluster.orders, &cluster.log);
        let may_be_committed = |place| place == 0 && orders.is_proposed && log.is_draft_sent;
        let deadline = |place, since: Time| match &log.failure {
            _ if may_be_committed(place) => since + COMMIT_TIMEOUT,
            Some((at, _)) if *at >= since => {
                since.min(log.current_as_of.unwrap_or(started)) + MAJORITY_TIMEOUT
            }
            _ => since + MAJORITY_TIMEOUT,
        };
        let place =
            orders.waiting.iter().enumerate().position(|(place, it)| now >= deadline(place, it.since))?;
        let why = cluster.why_no_majority();
        let ending = match may_be_committed(place) {
            true => Unconfirmed::Unknown(why),
            false => Unconfirmed::Refused(Refusal::NoMajority(why).to_string()),
        };
        if place == 0 && mem::take(&mut cluster.orders.is_proposed) {
            cluster.log.abandon_draft();
        }
        Some((place, Err(ending)))
    }

    fn finish_order(&mut self, place: usize, result: Result<(), Unconfirmed>) {
        let Waiting { ticket, .. } = self.cluster().orders.waiting.remove(place).expect("an order has ended");
        let release = self.node.end_hold(ticket, !matches!(result, Err(Unconfirmed::Refused(_))));
        match result {
            Ok(()) if release.is_some() => self.confirm_once_shared(ticket, release),
            result => self.out.push(Output::Submitted { ticket, result }),
        }
    }
}
