//! Amendments can be verified only in order, and a revocation is as large as 25 frames. So they are left out of
//! inventories and listed apart, with their places, and a boat fetches only the one that it needs next.

use driftnet_release::BoatId;

use super::fetches::Fetches;
use crate::{
    Ledger,
    io::Io,
    wire::{Message, RecordTag},
};

/// Kept apart from the rest, since a boat that is behind is offered any number of records that it cannot verify yet.
/// Only one is honest at a time, and the other places are for liars to waste.
pub(super) type AmendmentFetches = Fetches<4>;

/// What fits in a frame beside a full inventory.
const LISTED: usize = 100;

/// A longer chain is listed a stretch at a time. With no amendments there is nothing to say.
pub(super) fn listing(io: &mut Io, ledger: &Ledger) -> Option<Message> {
    let amendments = ledger.amendments();
    let (at, stretch) = io.rng.choice(amendments.chunks(LISTED).enumerate())?;
    Some(Message::Chain {
        first: (at * LISTED) as u32,
        tags: stretch.iter().map(|record| record.id.into()).collect(),
    })
}

pub(super) fn follow(
    io: &mut Io,
    ledger: &Ledger,
    fetches: &mut AmendmentFetches,
    sender: BoatId,
    first: u32,
    tags: &[RecordTag],
) {
    let next = ledger.trust().changes().count().checked_sub(first as usize).and_then(|at| tags.get(at));
    if let Some(&tag) = next.filter(|&&tag| ledger.record(tag).is_none()) {
        fetches.offered(io, sender, tag);
    }
}
