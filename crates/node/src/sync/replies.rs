//! Pieces of records that neighbours asked us for, sent no faster than the radio takes them.
//!
//! A liar can ask for anything, for ever, under any name. So replies are rationed, and it cannot keep the queue to itself.

use std::collections::VecDeque;

use driftnet_base::TokenBucket;
use driftnet_release::{BitSet, BoatId, Content, Record, Verified};

use crate::{
    Ledger, RadioKind, Time,
    io::Io,
    wire::{MAX_DATAGRAM, Message, Piece, RecordTag},
};

/// Whoever finds the queue full asks again, probably of a boat that has the record by then.
const MAX_QUEUED: usize = 64;
/// When no record is spreading, there may be nobody else to ask. So a want then takes this many places from others, by lot.
const DISPLACED: usize = 4;

/// After about this many full frames with no new record, replies get one part in `PARTS` of the air. A wiped boat's
/// records take about as many.
const FREE_FRAMES: u32 = 1500;
const PARTS: u32 = 4;
/// On a channel, about this many answer a want that is for anyone.
const VOLUNTEERS: u32 = 4;

/// On a channel, providers who cannot hear each other would collide all through a record of more pieces than this.
/// So they leave random gaps, of up to this many frames.
const LONG: u16 = 11;
const SPACING: u32 = 8;

pub(super) struct Replies {
    ration: TokenBucket,
    queue: VecDeque<Reply>,
    next_at: Time,
    /// The pause that the next reply is waiting for.
    pause_at: Option<Time>,
}

#[derive(PartialEq)]
struct Reply {
    to: Option<BoatId>,
    record: RecordTag,
    number: u16,
    is_rollback: bool,
}

impl Replies {
    pub fn new(io: &Io) -> Self {
        let ration = TokenBucket::new(io.radio.airtime(MAX_DATAGRAM) * FREE_FRAMES * (PARTS - 1));
        Self { ration, queue: VecDeque::new(), next_at: Time::default(), pause_at: None }
    }

    pub fn refill(&mut self) {
        self.ration.refill();
    }

    /// Answers a want that is for this boat.
    pub fn add(
        &mut self,
        io: &mut Io,
        asker: BoatId,
        record: &Verified<Record>,
        have: &BitSet,
        is_lively: bool,
    ) {
        let mut numbers = lacking(record, have);
        let is_crowded_out = self.queue.len() == MAX_QUEUED && Piece::count(record) > 1;
        // A thief of an online key can keep gossip lively, and must not hold up its own rotation.
        if is_crowded_out && (!is_lively || matches!(record.content, Content::Amendment(_))) {
            io.rng.shuffle(&mut numbers);
            for &number in numbers.iter().take(DISPLACED) {
                let (reply, place) = (Reply::new(io, asker, record, number), io.rng.usize(..MAX_QUEUED));
                if !self.queue.contains(&reply) && !self.queue[place].is_rollback {
                    self.queue[place] = reply;
                }
            }
        } else {
            numbers.into_iter().for_each(|number| {
                self.enqueue(Reply::new(io, asker, record, number), Piece::count(record) == 1)
            });
        }
    }

    /// Answers a want that is for anyone. One piece is enough to show the asker whom to ask.
    pub fn volunteer(&mut self, io: &mut Io, asker: BoatId, record: &Verified<Record>, have: &BitSet) {
        if (io.radio.kind == RadioKind::Links || io.rng.u32(..io.degree.max(1)) < VOLUNTEERS)
            && let Some(number) = io.rng.choice(lacking(record, have))
        {
            self.enqueue(Reply::new(io, asker, record, number), true);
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
            self.queue.insert(place, reply);
            self.queue.truncate(MAX_QUEUED);
        }
    }

    /// Another boat has just broadcast this piece. If it is the true one, ours is probably not needed.
    pub fn overheard(&mut self, io: &Io, ledger: &Ledger, record: &Verified<Record>, piece: &Piece) {
        let is_same = |reply: &Reply| (reply.record, reply.number) == (piece.record, piece.number);
        if io.radio.kind == RadioKind::Channel
            && self.queue.iter().any(is_same)
            && *piece == Piece::of(record, ledger.trust().fleet(), piece.number)
        {
            self.queue.retain(|reply| !is_same(reply));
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
            io.send(reply.to, &[piece(ledger, record, reply.number), Message::Hello(ledger.digest())]);
            let airtime = io.radio.airtime(record.bytes.len().min(MAX_DATAGRAM));
            let sparse = io.radio.kind == RadioKind::Channel && Piece::count(record) > LONG;
            self.next_at = if sparse { io.between(airtime, airtime * SPACING) } else { io.now + airtime };
            self.next_at = self.next_at.max(self.ration.overdraw(io.now, airtime * PARTS));
        }
    }
}

impl Reply {
    fn new(io: &Io, asker: BoatId, record: &Verified<Record>, number: u16) -> Self {
        let to = (io.radio.kind == RadioKind::Links).then_some(asker);
        Self {
            to,
            record: record.id.into(),
            number,
            is_rollback: matches!(record.content, Content::Rollback(_)),
        }
    }
}

fn lacking(record: &Verified<Record>, have: &BitSet) -> Vec<u16> {
    (0..Piece::count(record)).filter(|&number| !have.contains(number)).collect()
}

pub(super) fn piece(ledger: &Ledger, record: &Verified<Record>, number: u16) -> Message {
    Message::Piece(Piece::of(record, ledger.trust().fleet(), number))
}
