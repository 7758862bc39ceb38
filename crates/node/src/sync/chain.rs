//! Amendments can be verified only in order, and a revocation is as large as 30 frames. So they are left out of
//! inventories and listed apart, with their places, and a boat fetches only the one that it needs next.

use driftnet_release::{BoatId, Trust};

use crate::{
    context::Context,
    ledger::Ledgers,
    wire::{Message, RecordTag},
};

/// How many amendments fit in a frame beside a full inventory.
const LISTED: usize = 100;

/// A longer chain is listed a stretch at a time. With no amendments there is nothing to say.
pub(super) fn listing(cx: &mut Context, ledgers: &Ledgers) -> Option<Message> {
    let amendments = ledgers.amendments();
    let (at, stretch) = cx.rng.choice(amendments.chunks(LISTED).enumerate())?;
    Some(Message::Chain {
        first: (at * LISTED) as u32,
        tags: stretch.iter().map(|record| record.id.into()).collect(),
    })
}

/// Lists only the last `count` amendments.
pub(super) fn latest(ledgers: &Ledgers, count: usize) -> Option<Message> {
    let amendments = ledgers.amendments();
    let first = amendments.len().saturating_sub(count);
    let tags: Vec<_> = amendments[first..].iter().map(|record| record.id.into()).collect();
    (!tags.is_empty()).then_some(Message::Chain { first: first as u32, tags })
}

/// The last listing that had the amendment which this boat needed next. It is kept so that the boat can ask for each
/// amendment as soon as the one before has come.
pub(super) struct Listing {
    pub sender: BoatId,
    pub first: u32,
    pub tags: Vec<RecordTag>,
}

impl Listing {
    /// The amendment that this boat needs next, if the listing has it.
    pub fn next(&self, ledgers: &Ledgers) -> Option<RecordTag> {
        self.after(ledgers.trust()).filter(|&tag| ledgers.record(tag).is_none())
    }

    /// The amendment that is listed for the place after this chain's last.
    pub fn after(&self, trust: &Trust) -> Option<RecordTag> {
        self.tags.get(trust.links().len().checked_sub(self.first as usize)?).copied()
    }

    /// The first place for which the listing has another amendment than this chain.
    pub fn fork_with(&self, trust: &Trust) -> Option<u32> {
        let mut pairs = trust.links().skip(self.first as usize).zip(&self.tags);
        pairs.position(|(own, &listed)| listed != own.into()).map(|at| self.first + at as u32)
    }
}
