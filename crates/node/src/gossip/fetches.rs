//! Records that a neighbour says it has and we lack: asking for them, and joining their pieces.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_release::{BoatId, MAX_RECORD_SIZE};

use crate::{
    Time,
    io::Io,
    time::millis,
    wire::{Message, PIECE_SIZE, Piece, RecordTag},
};

/// With the largest records, 5 MB.
const MAX_FETCHES: usize = 16;
const MAX_PIECES: usize = MAX_RECORD_SIZE.div_ceil(PIECE_SIZE);
/// Spreads out the boats that heard the same inventory, so that one asks for all.
const SPREAD: Duration = millis(100);
/// How long to wait for pieces before asking again: a round trip on a slow radio.
const PATIENCE: Duration = millis(250);
/// Unanswered wants before giving up, until the record is offered again.
const TRIES: u8 = 8;

#[derive(Default)]
pub(super) struct Fetches(BTreeMap<RecordTag, Fetch>);

struct Fetch {
    provider: BoatId,
    pieces: BTreeMap<u8, Bytes>,
    ask_at: Time,
    tries: u8,
}

impl Fetches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn cancel(&mut self, record: RecordTag) {
        self.0.remove(&record);
    }

    pub fn offered(&mut self, io: &mut Io, provider: BoatId, record: RecordTag) {
        if let Some(fetch) = self.entry(io, provider, record).filter(|fetch| fetch.tries > 0) {
            fetch.provider = provider;
        }
    }

    /// Someone else asked, and the answer may reach us too.
    pub fn overheard_want(&mut self, io: &mut Io, record: RecordTag) {
        if let Some(fetch) = self.0.get_mut(&record) {
            fetch.ask_at = io.between(SPREAD, PATIENCE);
        }
    }

    /// Returns the record's bytes, unverified, once they are all here.
    pub fn piece(&mut self, io: &mut Io, sender: BoatId, piece: &Piece) -> Option<Bytes> {
        if piece.count == 1 {
            return Some(piece.bytes.clone());
        }
        if piece.number >= piece.count || usize::from(piece.count) > MAX_PIECES {
            return None;
        }
        let fetch = self.entry(io, sender, piece.record)?;
        if fetch.pieces.insert(piece.number, piece.bytes.clone()).is_none() {
            (fetch.provider, fetch.tries, fetch.ask_at) = (sender, 0, io.between(SPREAD / 2, PATIENCE / 2));
        }
        if fetch.pieces.len() < piece.count.into() {
            return None;
        }
        Some(self.0.remove(&piece.record)?.pieces.into_values().flatten().collect())
    }

    pub fn deadline(&self) -> Time {
        self.0.values().map(|fetch| fetch.ask_at).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, io: &mut Io) {
        self.0.retain(|&record, fetch| {
            if io.now >= fetch.ask_at {
                let have = fetch.pieces.keys().map(|&number| number.into()).collect();
                io.send(Some(fetch.provider), &[Message::WantRecord { from: fetch.provider, record, have }]);
                fetch.ask_at = io.between(PATIENCE, PATIENCE + SPREAD);
                fetch.tries += 1;
            }
            fetch.tries <= TRIES
        });
    }

    fn entry(&mut self, io: &mut Io, provider: BoatId, record: RecordTag) -> Option<&mut Fetch> {
        if self.0.len() >= MAX_FETCHES && !self.0.contains_key(&record) {
            return None;
        }
        Some(self.0.entry(record).or_insert_with(|| Fetch {
            provider,
            pieces: BTreeMap::new(),
            ask_at: io.between(Duration::ZERO, SPREAD),
            tries: 0,
        }))
    }
}
