//! How a new manifest spreads on links. No chunk can move before it, and each copy of its dozens of pieces serves only one
//! neighbour. So a boat passes pieces on as they come, and asks a random neighbour for a handful every few milliseconds.
//!
//! Only a piece that is proven to be of a track's newest release starts or prolongs a swarm, and each piece does so once. A
//! boat that the swarm leaves behind fetches the manifest as it would any record.

use std::{mem, time::Duration};

use driftnet_base::{MAX_DATAGRAM, RadioKind, Time};
use driftnet_release::{BitSet, Slice};

use super::{partials::Partials, timers};
use crate::{
    ledger::Ledgers,
    link::{Class, Link},
    wire::{Message, Piece, RecordTag},
};

/// A station that joins sends the first piece to this many neighbours, so that they join too.
const INVITATIONS: usize = 5;
/// A *handful* is as many pieces as the radio sends between two wants, and at least this many.
const MIN_HANDFUL: u32 = 2;

pub(super) struct ManifestSwarm {
    /// The piece that names the track and the version.
    first: Piece,
    has_invited: bool,
    ends_at: Time,
    ask_at: Time,
    /// The pieces are handed out in turn, so that the neighbours have different ones to give each other.
    next: u16,
}

impl ManifestSwarm {
    /// `None` where one copy serves every neighbour, or where there is no air for spreading news unasked.
    pub fn join(link: &mut Link, first: Piece) -> Option<Self> {
        let pays = link.radio.kind == RadioKind::Links && link.egress.is_ready(link.now, Class::News);
        let next = pays.then(|| link.rng.u16(..first.count))?;
        Some(Self {
            first,
            has_invited: false,
            ends_at: link.now + timers::SWARM_TIMEOUT,
            ask_at: link.now,
            next,
        })
    }

    pub fn record(&self) -> RecordTag {
        self.first.record
    }

    pub fn note_new_piece(&mut self, now: Time) {
        self.ends_at = now + timers::SWARM_TIMEOUT;
        if self.ask_at == Time::NEVER {
            self.ask_at = now;
        }
    }

    pub fn is_active(&self, now: Time) -> bool {
        now < self.ends_at
    }

    /// The pieces for an asker that has those in `have`. The first piece goes first, since it lets the asker join.
    pub fn hand_out(&mut self, link: &Link, held: &BitSet, have: &BitSet) -> Vec<u16> {
        let mut numbers = Vec::from_iter(held.without(have));
        numbers.sort_by_key(|&number| (number > 0, number < self.next));
        numbers.truncate(handful(link));
        self.next = numbers.last().map_or(self.next, |last| last + 1);
        numbers
    }

    pub fn deadline(&self) -> Time {
        self.ask_at
    }

    pub fn poll(&mut self, link: &mut Link, partials: &Partials) {
        if link.now < self.ask_at {
            return;
        }
        if !mem::replace(&mut self.has_invited, true) {
            self.invite(link);
        }
        let have = partials.held(self.record());
        let lacks_pieces = !have.is_empty() && self.is_active(link.now);
        self.ask_at = if lacks_pieces { link.now + gap(link) } else { Time::NEVER };
        if lacks_pieces
            && link.egress.is_ready(link.now, Class::WantRest)
            && let Some(to) = link.neighbours.draw_source(&mut link.rng)
        {
            let want = Message::WantRecord { from: link.id, record: self.record(), have };
            link.send(Class::WantRest, Some(to), &[want]);
        }
    }

    /// Boats further from shore come first. A lone neighbour gets every invitation, since any of them may be lost.
    fn invite(&self, link: &mut Link) {
        let boats = link.neighbours.iter().map(|(boat, _)| boat);
        let mut boats = Vec::from_iter(boats.filter(|&boat| !link.neighbours.is_nearer(boat)));
        link.rng.shuffle(&mut boats);
        boats.sort_by_key(|&boat| !link.neighbours.is_further_out(boat));
        for to in boats.into_iter().cycle().take(INVITATIONS) {
            link.send(Class::News, Some(to), &[Message::Piece(self.first.clone())]);
        }
    }
}

/// Whether this is the first slice of a manifest that is newer than any which the station has for its track.
pub(super) fn starts_with(slice: &Slice, ledgers: &Ledgers) -> bool {
    let is_new = |(track, version)| ledgers.of(track).is_ok_and(|ledger| ledger.newest().version < version);
    slice.announces(ledgers.trust()).is_some_and(is_new)
}

/// The time between two wants. A full answer to each would just fill the radio.
fn gap(link: &Link) -> Duration {
    timers::MIN_SWARM_INTERVAL.max(link.radio.airtime(MAX_DATAGRAM) * MIN_HANDFUL)
}

pub(super) fn handful(link: &Link) -> usize {
    gap(link).div_duration_f64(link.radio.airtime(MAX_DATAGRAM)).round() as usize
}
