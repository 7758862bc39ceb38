//! How [summaries](Summary) of rollbacks cross one connection. Each end sends those that its hellos carry on the air.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_node::{Node, wire::Digest};
use driftnet_release::{BoatId, MAX_TRACKS, Summary, TrackName};

use super::{Body, Outbox, fingerprint};

#[derive(Default)]
pub(super) struct Summaries {
    sent: BTreeMap<TrackName, Bytes>,
    /// A node drops a summary that its records do not yet bear out, so it is offered these again whenever those change.
    received: BTreeMap<TrackName, Bytes>,
    offered_at: Option<(Digest, usize)>,
}

impl Summaries {
    pub fn handle(&mut self, signed: Bytes) {
        let has_room =
            |track: &TrackName| self.received.len() <= MAX_TRACKS || self.received.contains_key(track);
        if let Some(track) = Summary::claimed(&signed).map(|it| it.track()).filter(has_room) {
            self.received.insert(track, signed);
            self.offered_at = None;
        }
    }

    pub fn review(&mut self, node: &mut Node, out: &mut Outbox, peer: BoatId) {
        let records = fingerprint(node.ledgers());
        if self.offered_at.replace(records) != Some(records) {
            self.received.values().for_each(|signed| node.hear_summary(signed));
        }
        for summary in node.ledgers().iter().filter_map(|ledger| ledger.summary()) {
            let signed = summary.signed();
            if self.sent.insert(summary.track(), signed.clone()).as_ref() != Some(signed) {
                out.send(peer, Body::Summary(signed.clone()));
            }
        }
    }
}
