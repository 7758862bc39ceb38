//! Shows a neighbour that it lacks a rollback, even if its digest is like this station's.
//!
//! A digest is a XOR of tags, so a thief of the rollout key can sign stages that add up to any rollback. No records add up to
//! a hash.

use driftnet_release::Hash;

use crate::{
    ledger::Ledgers,
    wire::{self, Message},
};

pub(in crate::sync) fn hash(ledgers: &Ledgers) -> u64 {
    let rollbacks = ledgers
        .iter()
        .flat_map(|ledger| ledger.rolled_back_versions().filter_map(|version| ledger.rollback_of(version)));
    Hash::of(&Vec::from_iter(rollbacks.flat_map(|rollback| rollback.id.0.0))).short()
}

/// Has `fill` complete a frame, with room kept for the hash. A frame that carries every rollback needs none.
pub(in crate::sync) fn with_hash(
    ledgers: &Ledgers,
    mut frame: Vec<Message>,
    fill: impl FnOnce(&mut Vec<Message>),
) -> Vec<Message> {
    let place = frame.len();
    frame.push(Message::RollbackHash(hash(ledgers)));
    fill(&mut frame);
    let carried = frame.iter().filter(|message| matches!(message, Message::Piece(_))).count();
    if carried == ledgers.rollbacks().len() || !wire::fits(&frame) {
        frame.remove(place);
    }
    frame
}
