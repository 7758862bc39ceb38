//! Records that a neighbour says it has and we lack: asking for them, and joining their pieces.
//!
//! A liar can offer any number that do not exist. So asking in vain is rationed, and both the ration and the
//! places go to the neighbours that have the fewest places.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_release::{BoatId, MAX_RECORD_SIZE};

use crate::{
    RadioKind, Time,
    allowance::Allowance,
    io::Io,
    time::millis,
    wire::{Message, PIECE_SIZE, Piece, RecordTag},
};

const MAX_PIECES: usize = MAX_RECORD_SIZE.div_ceil(PIECE_SIZE);
/// Spreads out the boats that heard the same inventory, so that one asks for all.
const SPREAD: Duration = millis(100);
/// How long to wait for pieces before asking again: a round trip on a slow radio.
const PATIENCE: Duration = millis(250);
/// Unanswered wants before giving up, until the record is offered again.
const TRIES: u8 = 8;
/// Wants before they are rationed, until a record comes. The largest takes about a dozen.
const FREE_WANTS: u32 = 32;
/// On a channel one answer serves all, so a crowd has about as many of those as this many boats.
const SHARERS: u32 = 12;

#[derive(Default)]
pub(super) struct Fetches<const PLACES: usize> {
    open: BTreeMap<RecordTag, Fetch>,
    /// No later than any fetch's own.
    ask_at: Option<Time>,
    asked: u32,
    wants: Allowance,
}

struct Fetch {
    provider: BoatId,
    pieces: BTreeMap<u8, Bytes>,
    ask_at: Time,
    tries: u8,
}

impl<const PLACES: usize> Fetches<PLACES> {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn awaits(&self, record: RecordTag) -> bool {
        self.open.contains_key(&record)
    }

    pub fn learnt(&mut self, record: RecordTag) {
        self.asked = 0;
        self.open.remove(&record);
    }

    pub fn abandon(&mut self, record: RecordTag) {
        self.open.remove(&record);
    }

    /// Returns whether there was a place for it.
    pub fn offered(&mut self, io: &mut Io, provider: BoatId, record: RecordTag) -> bool {
        let Some(fetch) = self.entry(io, provider, record) else { return false };
        if fetch.tries > 0 {
            fetch.provider = provider;
        }
        true
    }

    /// Someone else asked, and the answer may reach us too.
    pub fn overheard_want(&mut self, io: &mut Io, record: RecordTag) {
        if let Some(fetch) = self.open.get_mut(&record) {
            fetch.ask_at = io.between(SPREAD, PATIENCE);
            self.ask_at = self.ask_at.min(Some(fetch.ask_at));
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
        Some(self.open.remove(&piece.record)?.pieces.into_values().flatten().collect())
    }

    pub fn deadline(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, io: &mut Io) {
        if io.now < self.deadline() {
            return;
        }
        let due = self.open.iter().filter(|(_, fetch)| io.now >= fetch.ask_at);
        let due: Vec<_> = due.map(|(&record, fetch)| (record, self.places_of(fetch.provider))).collect();
        let fewest = self.open.values().map(|fetch| self.places_of(fetch.provider)).min();
        // On a channel, every neighbour of a liar is asking too.
        let crowd = if io.radio.kind == RadioKind::Channel { io.degree.max(1) } else { 1 };
        let cost = PATIENCE * crowd;
        for (record, places) in due {
            let fetch = self.open.get_mut(&record).expect("it is due");
            if self.asked < FREE_WANTS || Some(places) == fewest && self.wants.take(io.now, cost) {
                self.asked = self.asked.saturating_add(1 + crowd / SHARERS);
                let have = fetch.pieces.keys().map(|&number| number.into()).collect();
                io.send(Some(fetch.provider), &[Message::WantRecord { from: fetch.provider, record, have }]);
            }
            fetch.ask_at = io.between(PATIENCE, PATIENCE + SPREAD + io.crowd_gap()).max(io.next_pause());
            fetch.tries += 1;
        }
        self.open.retain(|_, fetch| fetch.tries <= TRIES);
        self.ask_at = self.open.values().map(|fetch| fetch.ask_at).min();
    }

    fn places_of(&self, provider: BoatId) -> usize {
        self.open.values().filter(|fetch| fetch.provider == provider).count()
    }

    fn entry(&mut self, io: &mut Io, provider: BoatId, record: RecordTag) -> Option<&mut Fetch> {
        if self.open.len() >= PLACES && !self.open.contains_key(&record) {
            let own = Some(self.places_of(provider)).filter(|own| own * 2 < PLACES)?;
            let crowding =
                |(&tag, fetch): (&RecordTag, &Fetch)| (self.places_of(fetch.provider), fetch.tries, tag);
            let (places, _, tag) = self.open.iter().map(crowding).max()?;
            if places <= own {
                return None;
            }
            self.open.remove(&tag);
        }
        self.ask_at = Some(io.now);
        Some(self.open.entry(record).or_insert_with(|| Fetch {
            provider,
            pieces: BTreeMap::new(),
            ask_at: io.between(Duration::ZERO, SPREAD).max(io.next_pause()),
            tries: 0,
        }))
    }
}
