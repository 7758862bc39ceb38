//! What a node does about a station that follows another branch of the amendments.

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::SplitReport;

use super::Node;
use crate::{
    output::Notice,
    wire::{Envelope, Priority},
};

const PRIORITY: Priority = Priority::Soon;

impl Node {
    /// Takes a record from the backhaul that did not verify. It may be an amendment of another branch.
    pub fn hear_refused(&mut self, now: Time, bytes: &Bytes) {
        self.cx.now = now;
        self.gossip.split.hear_amendment(now, self.ledgers.trust(), bytes);
    }

    pub(super) fn report_split(&mut self) {
        let Self { cx, interface, router, .. } = self;
        let is_ashore = cx.id.is_shore();
        if (is_ashore || router.relay.has_way(cx, interface, PRIORITY))
            && self.gossip.split.take_report_due(cx.now)
        {
            let report = SplitReport::sign(cx.id, &self.key, self.ledgers.trust());
            match is_ashore {
                true => self.out.notice(Notice::Report(report)),
                false => router.relay.post(cx, interface, Envelope { priority: PRIORITY, report }),
            }
        }
    }
}
