//! Some orders are in force before they would survive the loss of this shore. Their callers wait here until they would.
//!
//! A release waits for another shore to hold its whole delta. A rollback waits briefly for the shared log, and a
//! revocation also for the word of each shore that is connected.

use std::mem;

use driftnet_base::Time;
use driftnet_node::{Output, Ticket, Unconfirmed};
use driftnet_release::{Part, Release, ReleaseId};

use crate::{
    shore::Shore,
    timers::{COPY_STALL_TIMEOUT, COPY_TIMEOUT, ROLLBACK_SHARE_TIMEOUT},
};

pub(super) struct InForce {
    ticket: Ticket,
    since: Time,
    release: Option<Release>,
    /// The most chunks of the release that another shore has held, and since when.
    copied: (usize, Time),
    /// When another shore was last connected.
    accompanied_at: Time,
}

impl Shore {
    pub(crate) fn confirm_once_shared(&mut self, ticket: Ticket, release: Option<Release>) {
        let now = self.now;
        self.cluster().unconfirmed.push(InForce {
            ticket,
            since: now,
            release,
            copied: (0, now),
            accompanied_at: now,
        });
    }

    /// For a release that is handed in again. Its first caller may have been told that the copy failed.
    pub(crate) fn await_second_copy(&mut self, id: ReleaseId) -> Option<Ticket> {
        self.cluster.as_ref()?;
        let mut kept = self.node.deltas_to_keep().into_iter().map(|(release, _)| release);
        let release = kept.find(|it| it.id() == id && !self.node.ledgers().is_rolled_back(it))?;
        let ticket = self.node.ticket();
        self.confirm_once_shared(ticket, Some(release));
        self.read_shared_log_now();
        Some(ticket)
    }

    /// `is_shared` says that the shared log has all that this shore has.
    pub(super) fn confirm_what_is_safe(&mut self, is_shared: bool) {
        let (now, log) = (self.now, &self.cluster().log);
        let (is_in_touch, read_at) = (log.is_in_touch(now), log.current_as_of);
        for mut order in mem::take(&mut self.cluster().unconfirmed) {
            let result = match order.release.clone() {
                Some(release) => self.outcome_of_copying(&release, &mut order, read_at),
                None => {
                    let is_safe = (is_shared || !is_in_touch) && !self.awaits_a_shores_word(order.ticket);
                    (is_safe || now - order.since >= ROLLBACK_SHARE_TIMEOUT).then_some(Ok(()))
                }
            };
            match result {
                Some(result) => self.out.push(Output::Submitted { ticket: order.ticket, result }),
                None => self.cluster().unconfirmed.push(order),
            }
        }
    }

    fn awaits_a_shores_word(&self, ticket: Ticket) -> bool {
        let mut shores = self.backhaul.shores();
        self.cluster.as_ref().is_some_and(|it| shores.any(|(shore, _)| it.revocations.awaits(ticket, shore)))
    }

    fn outcome_of_copying(
        &self,
        release: &Release,
        order: &mut InForce,
        read_at: Option<Time>,
    ) -> Option<Result<(), Unconfirmed>> {
        for shore in self.backhaul.peers().filter(|peer| peer.is_shore()) {
            let held = self.backhaul.chunks_at(shore, release);
            order.accompanied_at = self.now;
            if held > order.copied.0 {
                order.copied = (held, self.now);
            }
        }
        // A shore that still reaches a majority is not the one that is cut off, so the others are down.
        let is_the_only_one_up = read_at > Some(order.accompanied_at);
        if order.copied.0 >= release.layout(Part::Delta).chunks().into() || is_the_only_one_up {
            return Some(Unconfirmed::unless_in_both(
                Ok(()),
                self.node.outcome_of_spare(release, order.since)?,
            ));
        }
        let has_failed =
            self.now - order.copied.1 >= COPY_STALL_TIMEOUT || self.now - order.since >= COPY_TIMEOUT;
        has_failed.then_some(Err(Unconfirmed::Uncopied))
    }
}
