//! How records cross one connection. Each end lists what it has, and is sent the rest, and then whatever is new.

use std::{cmp::Reverse, collections::BTreeSet};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{
    Ledgers, Node,
    wire::{Digest, RecordTag},
};
use driftnet_release::{BoatId, Content, Record, Verified};

use super::{Body, Outbox};

#[derive(Default)]
pub(super) struct Records {
    /// The records that the peer has or has been sent. `None` until its inventory has come.
    known: Option<BTreeSet<RecordTag>>,
    /// The state of the ledgers when they were last compared with `known`.
    compared_at: Option<(Digest, usize)>,
    /// Whether the peer has this station's inventory, and no record that it sent has been dropped since.
    has_listed: bool,
    /// Whether this station has had every record that the peer had when they met.
    pub is_in_step: bool,
}

impl Records {
    pub fn handle_inventory(&mut self, node: &Node, out: &mut Outbox, peer: BoatId, tags: Vec<RecordTag>) {
        (self.known, self.compared_at) = (Some(tags.into_iter().collect()), None);
        self.review(node, out, peer);
        out.send(peer, Body::InStep);
    }

    pub fn handle_record(&mut self, now: Time, node: &mut Node, bytes: Bytes) {
        let Ok(record) = node.ledgers().trust().verify(bytes.clone()) else {
            return node.hear_refused(now, &bytes);
        };
        self.known.iter_mut().for_each(|known| _ = known.insert(record.id.into()));
        self.has_listed &= node.has_room_for_records();
        node.hear_record(now, record);
    }

    pub fn handle_in_step(&mut self, node: &mut Node) {
        if self.has_listed {
            self.is_in_step = true;
            node.note_in_step();
        }
    }

    pub fn review(&mut self, node: &Node, out: &mut Outbox, peer: BoatId) {
        let ledgers = node.ledgers();
        // A disk that is far behind drops routine records, which are asked for again once it has caught up.
        if !self.has_listed && (self.known.is_none() || node.has_room_for_records()) {
            self.has_listed = true;
            out.send(peer, Body::Inventory(ledgers.records().map(|it| it.id.into()).collect()));
        }
        let Some(known) = &mut self.known else { return };
        if self.compared_at.replace(fingerprint(ledgers)) == Some(fingerprint(ledgers)) {
            return;
        }
        // What a gateway has forgotten must be sent again, should a rotation or a rollback bring it back.
        let records = worth_having(ledgers, peer);
        let tags: BTreeSet<RecordTag> = records.iter().map(|it| it.id.into()).collect();
        known.retain(|&tag| tags.contains(&tag) || ledgers.record(tag).is_none());
        for record in records.into_iter().filter(|it| known.insert(it.id.into())) {
            let is_urgent = record.content.is_roots() || matches!(record.content, Content::Rollback(_));
            out.send(peer, Body::Record { bytes: record.bytes.clone(), is_urgent });
        }
    }
}

/// The records that the peer would keep, in the order in which it needs them: the root's, which bring the keys that verify
/// the others, then the rollbacks, and then the rest. The newest of those come first. A version's widest stage leads,
/// since it may be the only reason to keep that version's other records.
fn worth_having(ledgers: &Ledgers, peer: BoatId) -> Vec<&Verified<Record>> {
    let mut records: Vec<_> = if peer.is_shore() {
        ledgers.records().collect()
    } else {
        ledgers.compared().chain(ledgers.older_in_service()).collect()
    };
    records.retain(|it| !it.content.is_roots());
    records.sort_by_key(|it| {
        let width = if let Content::Stage(stage) = &it.content { stage.percent.to_bits() } else { 0 };
        Reverse((matches!(it.content, Content::Rollback(_)), it.content.version(), width))
    });
    [ledgers.main().roots_records(), records].concat()
}

/// A value that changes whenever the ledger does. The digest alone covers only recent releases.
pub(crate) fn fingerprint(ledger: &Ledgers) -> (Digest, usize) {
    (ledger.digest(), ledger.iter().map(|track| track.records().len()).sum())
}

/// Every record, beginning with the amendments and declarations, which bring the keys that verify the others.
pub(crate) fn in_verifiable_order(ledger: &Ledgers) -> impl Iterator<Item = &Verified<Record>> {
    ledger.main().roots_records().into_iter().chain(ledger.records().filter(|it| !it.content.is_roots()))
}
