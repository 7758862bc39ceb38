//! Pieces of records that neighbours asked us for, sent no faster than the radio takes them.

use std::collections::VecDeque;

use driftnet_release::{BitSet, BoatId, Content, Record, Verified};

use crate::{
    Ledger, RadioKind, Time,
    io::Io,
    wire::{MAX_DATAGRAM, Message, Piece, RecordTag},
};

/// Whoever finds the queue full asks again, probably of a boat that has the record by then.
const MAX_QUEUED: usize = 64;

/// On a channel, providers who cannot hear each other would collide all through a record of more pieces than this.
/// So they leave random gaps, of up to this many frames.
const LONG: u8 = 8;
const SPACING: u32 = 8;

#[derive(Default)]
pub(super) struct Replies {
    queue: VecDeque<Reply>,
    next_at: Time,
    /// The pause that the next reply is waiting for.
    pause_at: Option<Time>,
}

#[derive(PartialEq)]
struct Reply {
    to: Option<BoatId>,
    record: RecordTag,
    number: u8,
    is_rollback: bool,
}

impl Replies {
    pub fn add(&mut self, io: &Io, asker: BoatId, record: &Verified<Record>, have: &BitSet) {
        let to = (io.radio.kind == RadioKind::Links).then_some(asker);
        let is_rollback = matches!(record.content, Content::Rollback(_));
        for number in (0..Piece::count(record)).filter(|&number| !have.contains(number.into())) {
            let reply = Reply { to, record: record.id.into(), number, is_rollback };
            if self.queue.contains(&reply) {
                continue;
            }
            // Stages and rollbacks are small, and must not wait behind a manifest.
            let place = match Piece::count(record) {
                1 if is_rollback => 0,
                1 => self.queue.iter().take_while(|other| other.is_rollback).count(),
                _ => self.queue.len(),
            };
            self.queue.insert(place, reply);
            self.queue.truncate(MAX_QUEUED);
        }
    }

    /// Another boat has just broadcast this piece, so ours is probably not needed.
    pub fn overheard(&mut self, io: &Io, piece: &Piece) {
        if io.radio.kind == RadioKind::Channel {
            self.queue.retain(|reply| (reply.record, reply.number) != (piece.record, piece.number));
            self.pause_at.take_if(|_| self.queue.is_empty());
        }
    }

    pub fn deadline(&self) -> Time {
        match self.queue.front() {
            None => Time::NEVER,
            Some(reply) => self.pause_at.filter(|_| !reply.is_rollback).unwrap_or(self.next_at),
        }
    }

    /// Unless gossip `is_lively`, only a rollback may break into a beat's symbols.
    pub fn poll(&mut self, io: &mut Io, ledger: &Ledger, is_lively: bool) {
        if io.now < self.deadline() {
            return;
        }
        let is_urgent = is_lively || self.queue.front().is_some_and(|reply| reply.is_rollback);
        if !is_urgent && *self.pause_at.get_or_insert_with(|| io.next_pause()) > io.now {
            return;
        }
        self.pause_at = None;
        if let Some(reply) = self.queue.pop_front()
            && let Some(record) = ledger.record(reply.record)
        {
            io.send(reply.to, &[piece(record, reply.number), Message::Hello(ledger.digest())]);
            let airtime = io.radio.airtime(record.bytes.len().min(MAX_DATAGRAM));
            let sparse = io.radio.kind == RadioKind::Channel && Piece::count(record) > LONG;
            self.next_at = if sparse { io.between(airtime, airtime * SPACING) } else { io.now + airtime };
        }
    }
}

pub(super) fn piece(record: &Verified<Record>, number: u8) -> Message {
    Message::Piece(Piece::of(record, number))
}
