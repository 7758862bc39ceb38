//! Which of its records a station lists for its neighbours, and in what order.

use std::cmp::Reverse;

use driftnet_release::{Content, Record, Verified};

use crate::{
    air::Interface,
    context::Context,
    ledger::Ledgers,
    wire::{self, Digest, Message, RecordTag},
};

/// With no more neighbours than this, no share of the air holds a station's talk back.
const FEW_NEIGHBOURS: usize = 4;
/// An inventory lists this many of the newest records.
const NEWEST_LISTED: usize = 12;
/// An inventory also lists this many of the rest, in turn.
const OLDER_LISTED: usize = 48;

/// Of the records of releases in service outside the window, this many are listed, at random.
const IN_SERVICE_LISTED: usize = 16;

#[derive(Default)]
pub(super) struct Inventory {
    /// The place among the older records of the next one to list.
    next_listed: usize,
}

impl Inventory {
    pub fn next_message(&mut self, interface: &Interface, ledgers: &Ledgers) -> Message {
        let listed = if is_level(interface, ledgers) { OLDER_LISTED / 8 } else { OLDER_LISTED };
        let records = newest_first(ledgers);
        let (newest, older) = records.split_at(records.len().min(NEWEST_LISTED));
        let turn = older.iter().cycle().skip(self.next_listed).take(listed.min(older.len()));
        self.next_listed = (self.next_listed + listed) % older.len().max(1);
        Message::Inventory(newest.iter().chain(turn).map(|record| record.id.into()).collect())
    }
}

/// Lists the records of the releases that are in service outside the window, if there are any and the frame has room.
pub(super) fn add_older(cx: &mut Context, ledgers: &Ledgers, frame: &mut Vec<Message>) {
    let mut tags: Vec<RecordTag> = ledgers.older_in_service().map(|record| record.id.into()).collect();
    if !tags.is_empty() {
        cx.rng.shuffle(&mut tags);
        tags.truncate(IN_SERVICE_LISTED);
        frame.push(Message::OlderInventory(older_digest(ledgers), tags));
        if !wire::fits(frame) {
            frame.pop();
        }
    }
}

pub(super) fn older_digest(ledgers: &Ledgers) -> Digest {
    Digest(ledgers.older_in_service().fold(0, |digest, record| digest ^ RecordTag::from(record.id).0))
}

/// Whether this is one of a few stations that all agree. They may sail together for weeks, and so say less.
pub(super) fn is_level(interface: &Interface, ledgers: &Ledgers) -> bool {
    (1..=FEW_NEIGHBOURS).contains(&interface.neighbours.count())
        && interface.neighbours.iter().all(|(_, it)| Digest(it.digest) == ledgers.digest())
}

/// The records that are compared, but for the amendments. Each track's newest comes before any track's second newest, and
/// the declarations count as one more track.
pub(super) fn newest_first(ledgers: &Ledgers) -> Vec<&Verified<Record>> {
    let number = |record: &Record| match &record.content {
        Content::Declaration(declared) => Some(declared.declaration.serial),
        other => other.version().map(|version| version.0),
    };
    let mut records: Vec<_> = ledgers.compared().filter(|record| number(record).is_some()).collect();
    records.sort_by_cached_key(|record| (record.content.track(), Reverse(number(record))));
    let tracks = records.chunk_by(|one, other| one.content.track() == other.content.track());
    let mut ranked: Vec<_> = tracks.flat_map(|records| records.iter().enumerate()).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, &record)| record).collect()
}
