//! Pieces of records that neighbours asked us for, sent no faster than the radio takes them.
//!
//! A liar can ask for anything, for ever, under any name. The egress limits the air that this takes, and the
//! rules here stop it from keeping the queue to itself.

use std::collections::VecDeque;

use driftnet_base::Time;
use driftnet_release::{BitSet, BoatId, Content, Record, Verified};

use super::{
    is_rollback,
    partials::Partials,
    swarm::{ManifestSwarm, handful},
};
use crate::{
    air::{Class, Interface, Turn, Wait},
    context::Context,
    ledger::Ledgers,
    wire::{MAX_DATAGRAM, Message, Piece, RecordTag},
};

/// Whoever finds the queue full asks again, probably of a boat that has the record by then.
const MAX_QUEUED: usize = 64;
/// When no record is spreading, there may be nobody else to ask. So a want then takes this many places in a full queue,
/// at random.
const DISPLACED: usize = 4;

/// Of those who hear a want that is for anyone, about this many answer.
const VOLUNTEERS: f64 = 4.0;

/// On a channel, providers that cannot hear each other would collide all through a record of more pieces than this.
const LONG_RECORD_PIECES: u16 = 11;
/// Providers leave random gaps between such a record's pieces, of up to this many frames.
const MAX_GAP_FRAMES: u32 = 8;

#[derive(Default)]
pub(super) struct Replies {
    queue: VecDeque<Reply>,
    /// When the last reply has left the radio.
    next_at: Time,
    turn: Turn,
}

#[derive(PartialEq)]
struct Reply {
    /// `None` if others would hear it too, so that one copy serves every asker.
    to: Option<BoatId>,
    record: RecordTag,
    number: u16,
    is_rollback: bool,
}

impl Replies {
    /// Answers a want that is for this boat.
    pub fn add(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        asker: BoatId,
        record: &Verified<Record>,
        have: &BitSet,
        is_spreading: bool,
    ) {
        let mut numbers = lacking(record, have);
        let is_crowded_out = self.queue.len() == MAX_QUEUED && Piece::count(record) > 1;
        // A thief of an online key can keep new records spreading, and must not hold up its own rotation.
        if is_crowded_out && (!is_spreading || matches!(record.content, Content::Amendment(_))) {
            cx.rng.shuffle(&mut numbers);
            for &number in numbers.iter().take(DISPLACED) {
                let (reply, place) =
                    (Reply::new(interface, asker, record, number), cx.rng.usize(..MAX_QUEUED));
                if !self.queue.contains(&reply) && !self.queue[place].is_rollback {
                    self.queue[place] = reply;
                }
            }
        } else {
            numbers.into_iter().for_each(|number| {
                self.enqueue(Reply::new(interface, asker, record, number), Piece::count(record) == 1)
            });
        }
    }

    /// Answers a want that is for anyone. One piece is enough to show the asker whom to ask.
    pub fn volunteer(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        asker: BoatId,
        record: &Verified<Record>,
        have: &BitSet,
    ) {
        if interface.answers(cx, VOLUNTEERS)
            && let Some(number) = cx.rng.choice(lacking(record, have))
        {
            self.enqueue(Reply::new(interface, asker, record, number), true);
        }
    }

    /// Answers a want for the swarm's record, unless the answer would be stale by its turn. The asker then tries elsewhere.
    pub fn add_handful(
        &mut self,
        interface: &Interface,
        asker: BoatId,
        swarm: &mut ManifestSwarm,
        held: &BitSet,
        have: &BitSet,
    ) {
        if self.queue.len() <= handful(interface) && self.queue.iter().all(|reply| reply.to != Some(asker)) {
            for number in swarm.hand_out(interface, held, have) {
                self.enqueue(
                    Reply { to: Some(asker), record: swarm.record(), number, is_rollback: false },
                    false,
                );
            }
        }
    }

    /// A rollback goes first, and a lone piece must not wait behind a manifest.
    fn enqueue(&mut self, reply: Reply, is_lone: bool) {
        let place = match is_lone {
            true if reply.is_rollback => 0,
            true => self.queue.iter().take_while(|other| other.is_rollback).count(),
            false => self.queue.len(),
        };
        if place < MAX_QUEUED && !self.queue.contains(&reply) {
            if reply.is_rollback || self.queue.is_empty() {
                self.turn = Turn::default();
            }
            self.queue.insert(place, reply);
            self.queue.truncate(MAX_QUEUED);
        }
    }

    /// Another boat has just broadcast this piece. If it is the true one, ours is probably not needed.
    pub fn overheard(&mut self, ledgers: &Ledgers, record: &Verified<Record>, piece: &Piece) {
        let is_same =
            |reply: &Reply| (reply.to, reply.record, reply.number) == (None, piece.record, piece.number);
        if self.queue.iter().any(is_same)
            && *piece == Piece::of(record, ledgers.trust().fleet(), piece.number)
        {
            self.queue.retain(|reply| !is_same(reply));
        }
    }

    pub fn deadline(&self) -> Time {
        if self.queue.is_empty() { Time::NEVER } else { self.next_at.max(self.turn.deadline()) }
    }

    /// A rollback never waits for a control slot, whatever `wait` says.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        ledgers: &Ledgers,
        partials: &Partials,
        wait: Wait,
    ) {
        let wait = if self.queue.front().is_some_and(|reply| reply.is_rollback) { Wait::No } else { wait };
        if cx.now >= self.deadline()
            && self.turn.has_come(cx, interface, Class::Reply, wait)
            && let Some(reply) = self.queue.pop_front()
            && let Some(piece) = reply.piece(ledgers, partials)
        {
            let airtime =
                interface.radio.airtime(if piece.count == 1 { piece.bytes.len() } else { MAX_DATAGRAM });
            let frames =
                if reply.to.is_none() && piece.count > LONG_RECORD_PIECES { MAX_GAP_FRAMES } else { 1 };
            interface.send(
                cx,
                Class::Reply,
                reply.to,
                &[Message::Piece(piece), Message::Hello(ledgers.digest())],
            );
            self.next_at = cx.between(airtime, airtime * frames);
        }
    }
}

impl Reply {
    fn new(interface: &Interface, asker: BoatId, record: &Verified<Record>, number: u16) -> Self {
        let to = (interface.egress.listeners() == 1).then_some(asker);
        Self { to, record: record.id.into(), number, is_rollback: is_rollback(record) }
    }

    fn piece(&self, ledgers: &Ledgers, partials: &Partials) -> Option<Piece> {
        match ledgers.record(self.record) {
            Some(record) => Some(Piece::of(record, ledgers.trust().fleet(), self.number)),
            None => partials.piece(self.record, self.number).cloned(),
        }
    }
}

fn lacking(record: &Verified<Record>, have: &BitSet) -> Vec<u16> {
    (0..Piece::count(record)).filter(|&number| !have.contains(number)).collect()
}

pub(super) fn piece(ledgers: &Ledgers, record: &Verified<Record>, number: u16) -> Message {
    Message::Piece(Piece::of(record, ledgers.trust().fleet(), number))
}
