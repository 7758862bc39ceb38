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

use crate::{
    log::{
        AuditAction, Author, Entry, Proposal,
        seal::{MemberIds, NO_MEMBER},
        shared::Item,
    },
    orders::Refusal,
    shore::Shore,
    timers::{COMMIT_TIMEOUT, LONGEST_RUSH, LULL, MAJORITY_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Orders {
    /// The order whose entry is the log's draft.
    proposed: Option<Ticket>,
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

type Ending = (Ticket, Result<(), Unconfirmed>);

impl Proposal {
    /// Whether the entry may take effect only once a majority has it. Any other entry tells of what has already happened.
    pub(crate) fn needs_majority(&self) -> bool {
        match self.entry.action {
            AuditAction::RolledBack { .. } | AuditAction::TokenRevoked { .. } => false,
            AuditAction::Ended(_) | AuditAction::Heading(_) | AuditAction::Held { .. } => true,
            _ => self.ticket.is_some(),
        }
    }
}

impl Shore {
    pub(crate) fn read_shared_log_now(&mut self) {
        self.cluster.iter_mut().for_each(|cluster| cluster.log.read_now());
    }

    pub(crate) fn propose(&mut self, entries: Vec<(Entry, Option<Verified<Record>>)>) {
        let item = |(place, (entry, record)): (usize, (Entry, Option<Verified<Record>>))| Item {
            record: record.map(|record| record.bytes.clone()),
            note: Some(self.log.draft(entry, place)),
        };
        let is_vouched_for = entries.iter().any(|(entry, _)| entry.action == AuditAction::CaughtUp);
        let items = entries.into_iter().enumerate().map(item).collect();
        let writer = self.node.id();
        self.cluster().log.propose(writer, items, false);
        if is_vouched_for {
            self.seal_draft();
        }
    }

    fn seal_draft(&mut self) {
        let members = self.cluster().log.seals.members.clone();
        self.seal_draft_for(&members);
    }

    pub(super) fn seal_draft_for(&mut self, members: &MemberIds) {
        let name = self.node.rng().u32(..);
        self.cluster().log.seal_draft(members, name);
    }

    pub(super) fn handle_draft_committed(&mut self) {
        if let Some(ticket) = self.cluster().orders.proposed.take() {
            self.finish_order((ticket, Ok(())));
        }
    }

    /// Call before each request. After a failure shore only reads, and then drafts again whatever of its own is still due. So
    /// a draft that etcd will never take holds up no order, and no stage is committed on a verdict from before an outage.
    pub(super) fn drop_own_draft_after_failure(&mut self) {
        if let Some(cluster) =
            self.cluster.as_mut().filter(|it| it.orders.proposed.is_none() && it.log.failure.is_some())
        {
            cluster.log.abandon_draft();
        }
    }

    pub(super) fn review_orders(&mut self) {
        let (now, cluster) = (self.now, self.cluster());
        cluster.orders.rush.follow(now, cluster.log.length());
        cluster.orders.proposed.take_if(|_| !cluster.log.has_draft());
        if cluster.log.seals.seems_whole() && cluster.log.is_in_touch(now) && !cluster.log.has_draft() {
            self.propose(Vec::new());
            self.seal_draft_for(&[NO_MEMBER].into());
        }
        let is_shared = self.share();
        if is_shared && self.cluster().log.failure.is_none() && self.is_seal_due() {
            self.propose(Vec::new());
            self.seal_draft();
        }
        while let Some(ending) = self.decide_next(is_shared).or_else(|| self.give_up_on_one()) {
            self.finish_order(ending);
        }
        self.confirm_what_is_safe(is_shared);
        self.enter_strays();
    }

    /// Proposes the next order, if the log has been read since it came. Returns how it ends, if it needs no entry.
    fn decide_next(&mut self, is_shared: bool) -> Option<Ending> {
        loop {
            let cluster = self.cluster.as_ref().filter(|it| is_shared && !it.log.has_draft())?;
            let is_in_lull = cluster.orders.rush.is_in_lull(self.now);
            let mut ready = self.desk.queue.ready().filter(|it| !is_in_lull || it.is_begun || it.is_pause());
            let first = ready.next()?;
            // A pause overtakes a stage that has come back from the signer, or has lost a race.
            let next = ready.find(|it| it.is_pause() && first.is_stage() && first.is_begun).unwrap_or(first);
            drop(ready);
            let ticket = (cluster.log.current_as_of >= Some(next.since)).then_some(next.ticket)?;
            match self.carry_out(ticket) {
                Err(Refusal::AwaitingSigner(_)) => {}
                Ok(()) if self.cluster().log.has_draft() => {
                    self.cluster().orders.proposed = Some(ticket);
                    return None;
                }
                result => return Some((ticket, result.map_err(|why| Unconfirmed::Refused(why.to_string())))),
            }
        }
    }

    pub(crate) fn propose_records(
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

    /// Gives up on an order for which the log has not answered for too long, or whose token has been revoked. Each order
    /// has its own deadline, so that none is held up by the longer wait of one that has been sent.
    fn give_up_on_one(&mut self) -> Option<Ending> {
        let cluster = self.cluster.as_ref()?;
        let log = &cluster.log;
        let may_be_committed = |ticket| cluster.orders.proposed == Some(ticket) && log.is_draft_sent;
        let deadline = |ticket, since: Time, is_pause| match &log.failure {
            Some(_) if self.check_caller(ticket).is_err() => since,
            // The rollout may be going on, and a pause is safe to give again at another shore.
            _ if may_be_committed(ticket) && is_pause => since + MAJORITY_TIMEOUT,
            _ if may_be_committed(ticket) => since + COMMIT_TIMEOUT,
            _ => self.deadline_for_a_read(since),
        };
        let overdue =
            self.desk.queue.ready().find(|it| self.now >= deadline(it.ticket, it.since, it.is_pause()));
        let ticket = overdue?.ticket;
        let why = cluster.why_no_majority();
        let ending = match may_be_committed(ticket) {
            true => Unconfirmed::Unknown(why),
            false => Unconfirmed::Refused(
                self.check_caller(ticket).err().unwrap_or(Refusal::NoMajority(why)).to_string(),
            ),
        };
        if self.cluster().orders.proposed.take_if(|it| *it == ticket).is_some() {
            self.cluster().log.abandon_draft();
        }
        Some((ticket, Err(ending)))
    }

    fn finish_order(&mut self, (ticket, result): Ending) {
        self.desk.queue.remove(ticket);
        let release = self.node.end_hold(ticket, !matches!(result, Err(Unconfirmed::Refused(_))));
        match result {
            Ok(()) if release.is_some() => self.confirm_once_shared(ticket, release),
            result => self.out.push(Output::Submitted { ticket, result }),
        }
    }
}
