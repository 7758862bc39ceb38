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
    air::{Class, Interface},
    context::Context,
    ledger::Ledgers,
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
    pub fn join(cx: &mut Context, interface: &Interface, first: Piece) -> Option<Self> {
        let pays = interface.radio.kind == RadioKind::Links && interface.egress.is_ready(cx.now, Class::News);
        let next = pays.then(|| cx.rng.u16(..first.count))?;
        Some(Self {
            first,
            has_invited: false,
            ends_at: cx.now + timers::SWARM_TIMEOUT,
            ask_at: cx.now,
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
    pub fn hand_out(&mut self, interface: &Interface, held: &BitSet, have: &BitSet) -> Vec<u16> {
        let mut numbers = Vec::from_iter(held.without(have));
        numbers.sort_by_key(|&number| (number > 0, number < self.next));
        numbers.truncate(handful(interface));
        self.next = numbers.last().map_or(self.next, |last| last + 1);
        numbers
    }

    pub fn deadline(&self) -> Time {
        self.ask_at
    }

    pub fn poll(&mut self, cx: &mut Context, interface: &mut Interface, partials: &Partials) {
        if cx.now < self.ask_at {
            return;
        }
        if !mem::replace(&mut self.has_invited, true) {
            self.invite(cx, interface);
        }
        let have = partials.held(self.record());
        let lacks_pieces = !have.is_empty() && self.is_active(cx.now);
        self.ask_at = if lacks_pieces { cx.now + gap(interface) } else { Time::NEVER };
        if lacks_pieces
            && interface.egress.is_ready(cx.now, Class::WantRest)
            && let Some(to) = interface.neighbours.draw_source(&mut cx.rng)
        {
            let want = Message::WantRecord { from: cx.id, record: self.record(), have };
            interface.send(cx, Class::WantRest, Some(to), &[want]);
        }
    }

    /// Boats further from shore come first. A lone neighbour gets every invitation, since any of them may be lost.
    fn invite(&self, cx: &mut Context, interface: &mut Interface) {
        let boats = interface.neighbours.iter().map(|(boat, _)| boat);
        let mut boats = Vec::from_iter(boats.filter(|&boat| !interface.neighbours.is_nearer(boat)));
        cx.rng.shuffle(&mut boats);
        boats.sort_by_key(|&boat| !interface.neighbours.is_further_out(boat));
        for to in boats.into_iter().cycle().take(INVITATIONS) {
            interface.send(cx, Class::News, Some(to), &[Message::Piece(self.first.clone())]);
        }
    }
}

/// Whether this is the first slice of a manifest that is newer than any which the station has for its track.
pub(super) fn starts_with(slice: &Slice, ledgers: &Ledgers) -> bool {
    let is_new = |(track, version)| ledgers.of(track).is_ok_and(|ledger| ledger.newest().version < version);
    slice.announces(ledgers.trust()).is_some_and(is_new)
}

/// The time between two wants. A full answer to each would just fill the radio.
fn gap(interface: &Interface) -> Duration {
    timers::MIN_SWARM_INTERVAL.max(interface.radio.airtime(MAX_DATAGRAM) * MIN_HANDFUL)
}

pub(super) fn handful(interface: &Interface) -> usize {
    gap(interface).div_duration_f64(interface.radio.airtime(MAX_DATAGRAM)).round() as usize
}
