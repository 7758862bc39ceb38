//! Pieces of records that neighbours asked us for, sent no faster than the radio takes them.

use std::collections::VecDeque;

use driftnet_release::{BitSet, BoatId, Record, Verified};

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
}

#[derive(PartialEq)]
struct Reply {
    to: Option<BoatId>,
    record: RecordTag,
    number: u8,
}

impl Replies {
    pub fn add(&mut self, io: &Io, asker: BoatId, record: &Verified<Record>, have: &BitSet) {
        let to = (io.radio.kind == RadioKind::Links).then_some(asker);
        for number in (0..Piece::count(record)).filter(|&number| !have.contains(number.into())) {
            let reply = Reply { to, record: record.id.into(), number };
            if self.queue.contains(&reply) {
                continue;
            }
            // Stages and rollbacks are small, and must not wait behind a manifest.
            if Piece::count(record) == 1 {
                self.queue.push_front(reply);
            } else {
                self.queue.push_back(reply);
            }
            self.queue.truncate(MAX_QUEUED);
        }
    }

    /// Another boat has just broadcast this piece, so ours is probably not needed.
    pub fn overheard(&mut self, io: &Io, piece: &Piece) {
        if io.radio.kind == RadioKind::Channel {
            self.queue.retain(|reply| (reply.record, reply.number) != (piece.record, piece.number));
        }
    }

    pub fn deadline(&self) -> Time {
        if self.queue.is_empty() { Time::NEVER } else { self.next_at }
    }

    pub fn poll(&mut self, io: &mut Io, ledger: &Ledger) {
        if io.now >= self.next_at
            && let Some(reply) = self.queue.pop_front()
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
