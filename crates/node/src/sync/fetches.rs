//! Records that a neighbour says it has and we lack: asking for them.
//!
//! A liar can offer any number that do not exist. So asking in vain is rationed, and both the ration and the
//! places go to the neighbours that have the fewest places. It can use any name and choose its tags, so ties go by lot.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{TokenBucket, millis};
use driftnet_release::BoatId;

use super::{LONGEST_WAIT, partials::Partials};
use crate::{
    RadioKind, Time,
    io::Io,
    wire::{Message, RecordTag},
};

/// Spreads out the boats that heard the same inventory, so that one asks for all.
const SPREAD: Duration = millis(100);
/// How long to wait for pieces before asking again: a round trip on a slow radio.
const PATIENCE: Duration = millis(250);
/// Unanswered wants before giving up, until the record is offered again.
const TRIES: u8 = 8;
/// After this many, a record that has begun to come is asked of anyone: a liar may have sent the last piece.
const LOYAL_TRIES: u8 = 3;
/// How often in a row another's want can take the place of ours.
const DEFERRALS: u8 = 4;
/// Wants before they are rationed, until a record comes. Each new piece earns one back.
const FREE_WANTS: u32 = 32;
/// On a channel one answer serves all, so a crowd has about as many of those as this many boats.
const SHARERS: u32 = 12;

#[derive(Default)]
pub(super) struct Fetches<const PLACES: usize> {
    open: BTreeMap<RecordTag, Fetch>,
    /// No later than any fetch's own.
    ask_at: Option<Time>,
    asked: u32,
    wants: TokenBucket,
}

struct Fetch {
    provider: BoatId,
    ask_at: Time,
    tries: u8,
    deferrals: u8,
}

impl<const PLACES: usize> Fetches<PLACES> {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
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
        if let Some(fetch) = self.open.get_mut(&record).filter(|fetch| fetch.deferrals < DEFERRALS) {
            fetch.deferrals += 1;
            fetch.ask_at = io.between(SPREAD, PATIENCE);
            self.ask_at = self.ask_at.min(Some(fetch.ask_at));
        }
    }

    /// `sender` has sent a true piece that was not here, and more are probably on their way.
    pub fn progressed(&mut self, io: &mut Io, sender: BoatId, record: RecordTag) {
        self.asked = self.asked.min(FREE_WANTS).saturating_sub(weight(io));
        if let Some(fetch) = self.entry(io, sender, record) {
            let ask_at = io.between(SPREAD / 2, PATIENCE / 2);
            *fetch = Fetch { provider: sender, ask_at, tries: 0, deferrals: 0 };
        }
    }

    pub fn deadline(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, io: &mut Io, partials: &Partials) {
        if io.now < self.deadline() {
            return;
        }
        let due = self.open.iter().filter(|(_, fetch)| io.now >= fetch.ask_at);
        let mut due: Vec<_> = due.map(|(&record, fetch)| (record, self.places_of(fetch.provider))).collect();
        io.rng.shuffle(&mut due);
        let fewest = self.open.values().map(|fetch| self.places_of(fetch.provider)).min();
        let cost = (PATIENCE * askers(io)).min(LONGEST_WAIT);
        for (record, places) in due {
            let fetch = self.open.get_mut(&record).expect("it is due");
            if self.asked < FREE_WANTS || Some(places) == fewest && self.wants.take(io.now, cost) {
                self.asked = self.asked.saturating_add(weight(io));
                let have = partials.held(record);
                let to = Some(fetch.provider).filter(|_| have.is_empty() || fetch.tries < LOYAL_TRIES);
                io.send(to, &[Message::WantRecord { from: to.unwrap_or(io.id), record, have }]);
            }
            fetch.ask_at = io.between(PATIENCE, PATIENCE + SPREAD + io.crowd_gap()).max(io.next_pause());
            (fetch.tries, fetch.deferrals) = (fetch.tries + 1, 0);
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
            let crowding = |(&tag, fetch): (&RecordTag, &Fetch)| {
                (self.places_of(fetch.provider), fetch.tries, io.rng.u16(..), tag)
            };
            let (places, .., tag) = self.open.iter().map(crowding).max()?;
            if places <= own {
                return None;
            }
            self.open.remove(&tag);
        }
        self.ask_at = Some(io.now);
        Some(self.open.entry(record).or_insert_with(|| Fetch {
            provider,
            ask_at: io.between(Duration::ZERO, SPREAD).max(io.next_pause()),
            tries: 0,
            deferrals: 0,
        }))
    }
}

/// On a channel, every neighbour of a liar is asking too.
fn askers(io: &Io) -> u32 {
    if io.radio.kind == RadioKind::Channel { io.degree.max(1) } else { 1 }
}

/// How many of the free wants one takes.
fn weight(io: &Io) -> u32 {
    1 + askers(io) / SHARERS
}
