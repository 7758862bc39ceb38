//! Some orders are in force before they would survive the loss of this shore. Their callers wait here until they would.
//!
//! A release waits for another shore to hold its whole delta. A rollback waits briefly for the shared log, and a
//! revocation also for the word of each shore that is connected.

use std::mem;

use driftnet_base::Time;
use driftnet_node::{Output, Ticket, Unconfirmed};
use driftnet_release::{Part, Release, ReleaseId};

use super::Cluster;
use crate::{
    context::Context,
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

impl Cluster {
    pub fn confirm_once_shared(&mut self, now: Time, ticket: Ticket, release: Option<Release>) {
        self.unconfirmed.push(InForce { ticket, since: now, release, copied: (0, now), accompanied_at: now });
    }

    /// For a release that is handed in again. Its first caller may have been told that the copy failed.
    pub fn await_second_copy(&mut self, cx: &mut Context, id: ReleaseId) -> Option<Ticket> {
        let mut kept = cx.node.deltas_to_keep().into_iter().map(|(release, _)| release);
        let release = kept.find(|it| it.id() == id && !cx.node.ledgers().is_rolled_back(it))?;
        let ticket = cx.node.ticket();
        self.confirm_once_shared(cx.now, ticket, Some(release));
        self.read_now();
        Some(ticket)
    }

    /// `is_shared` says that the shared log has all that this shore has.
    pub fn confirm_what_is_safe(&mut self, cx: &mut Context, is_shared: bool) {
        let (now, log) = (cx.now, &self.log);
        let (is_in_touch, read_at) = (log.is_in_touch(now), log.current_as_of);
        for mut order in mem::take(&mut self.unconfirmed) {
            let result = match order.release.clone() {
                Some(release) => outcome_of_copying(cx, &release, &mut order, read_at),
                None => {
                    let is_safe = (is_shared || !is_in_touch) && !self.awaits_a_shores_word(cx, order.ticket);
                    (is_safe || now - order.since >= ROLLBACK_SHARE_TIMEOUT).then_some(Ok(()))
                }
            };
            match result {
                Some(result) => cx.out.push(Output::Submitted { ticket: order.ticket, result }),
                None => self.unconfirmed.push(order),
            }
        }
    }

    fn awaits_a_shores_word(&self, cx: &Context, ticket: Ticket) -> bool {
        let mut shores = cx.backhaul.shores();
        shores.any(|(shore, _)| self.revocations.awaits(ticket, shore))
    }
}

fn outcome_of_copying(
    cx: &Context,
    release: &Release,
    order: &mut InForce,
    read_at: Option<Time>,
) -> Option<Result<(), Unconfirmed>> {
    for shore in cx.backhaul.peers().filter(|peer| peer.is_shore()) {
        let held = cx.backhaul.chunks_at(shore, release);
        order.accompanied_at = cx.now;
        if held > order.copied.0 {
            order.copied = (held, cx.now);
        }
    }
    // A shore that still reaches a majority is not the one that is cut off, so the others are down.
    let is_the_only_one_up = read_at > Some(order.accompanied_at);
    if order.copied.0 >= release.layout(Part::Delta).chunks().into() || is_the_only_one_up {
        return Some(Unconfirmed::unless_in_both(Ok(()), cx.node.outcome_of_spare(release, order.since)?));
    }
    let has_failed = cx.now - order.copied.1 >= COPY_STALL_TIMEOUT || cx.now - order.since >= COPY_TIMEOUT;
    has_failed.then_some(Err(Unconfirmed::Uncopied))
}
