//! The receiving end of a link: which offers to take, and the receipts that keep their symbols coming.
//!
//! Invariant: a chunk has one provider at a time, so a chunk that fails has someone to blame. Anyone in the
//! fleet can send under any name, so blame never lasts long.

use std::{collections::VecDeque, time::Duration};

use driftnet_release::BoatId;

use super::needs::Needs;
use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    time::{millis, seconds},
    wire::{ChunkId, MAX_DATAGRAM, Message, Offer, Receipt, StreamId},
};

/// Downloads at once, not counting those with only a `TAIL` of symbols missing.
const AT_ONCE: usize = 3;
const EXTRA: usize = 1;
const RARE: f64 = 0.75;
const TAIL: u16 = 6;
const MAX_DOWNLOADS: usize = 10;

/// A receipt goes after this many symbols, or when they pause, and again while nothing comes.
const RECEIPT_EVERY: u16 = 5;
const PAUSE: Duration = millis(60);
const REPEAT: Duration = millis(170);

/// A download ends unfinished after this much silence, or this many times the chunk's own airtime: enough for
/// a quarter of a radio at 80% loss.
const SILENCE: Duration = millis(1500);
const SLOWEST: u32 = 25;
/// How long to refuse a provider that sent little or nothing, and one whose chunk failed its hash.
const SHUN_SLOW: Duration = seconds(3);
const SHUN_WRONG: Duration = seconds(20);
const ON_TRUST: usize = 2;
const MAX_SHUNNED: usize = 32;

#[derive(Default)]
pub(super) struct Downloads {
    active: Vec<Download>,
    /// Complete, but not yet verified.
    decoding: Vec<(BoatId, ChunkId)>,
    shunned: VecDeque<(BoatId, Time)>,
}

struct Download {
    provider: BoatId,
    chunk: ChunkId,
    next: u16,
    /// Symbols arrived or lost since the last receipt.
    untold: u16,
    receipt_at: Time,
    /// The offer that we took, until its first symbol comes.
    offer: Option<u8>,
    heard_at: Time,
    ends_at: Time,
}

impl Downloads {
    pub fn needs(&self, cargo: &Cargo, stream: StreamId) -> Message {
        let wanted = cargo.wanted().find(|&(id, _)| id == stream);
        let mut chunks = wanted.map(|(_, stream)| stream.want.clone()).unwrap_or_default();
        let coming = self.active.iter().map(|d| d.chunk).chain(self.decoding.iter().map(|&(_, chunk)| chunk));
        coming.filter(|chunk| chunk.stream == stream).for_each(|chunk| chunks.remove(chunk.number));
        Message::Needs { stream, chunks }
    }

    /// Takes the offer's scarcest chunk, if we want one and have room.
    pub fn consider(
        &mut self,
        io: &mut Io,
        cargo: &Cargo,
        needs: &Needs,
        provider: BoatId,
        offer: &Offer,
    ) -> Option<Receipt> {
        let (stream, _) =
            cargo.wanted().find(|&(id, _)| id == offer.stream).filter(|_| self.trusts(io.now, provider))?;
        let scarcity = needs.scarcity(stream);
        let chunk = (offer.chunks.iter().rev().map(|&number| ChunkId { stream, number }))
            .filter(|&chunk| cargo.missing(chunk) > 0 && self.active.iter().all(|d| d.chunk != chunk))
            .max_by(|a, b| scarcity(a.number).total_cmp(&scarcity(b.number)))?;
        let room = if scarcity(chunk.number) >= RARE { AT_ONCE + EXTRA } else { AT_ONCE };
        if self.active.iter().filter(|d| cargo.missing(d.chunk) > TAIL).count() >= room
            || self.active.len() >= MAX_DOWNLOADS
        {
            return None;
        }
        // A chunk begun with another provider goes on elsewhere in the code.
        let (code, missing) = (cargo.code(chunk)?, cargo.missing(chunk));
        let next = if missing == code.needed() { 0 } else { io.rng.u16(code.needed()..code.length()) };
        self.active.push(Download {
            provider,
            chunk,
            next,
            untold: 0,
            receipt_at: io.now + REPEAT,
            offer: Some(offer.serial),
            heard_at: io.now,
            ends_at: io.now + SILENCE + io.radio.airtime(MAX_DATAGRAM) * SLOWEST * missing.into(),
        });
        Some(Receipt { chunk, next, missing })
    }

    pub fn handle_symbol(
        &mut self,
        io: &mut Io,
        cargo: &Cargo,
        provider: BoatId,
        chunk: ChunkId,
        number: u16,
    ) {
        let Some(length) = cargo.code(chunk).map(|code| code.length()) else { return };
        let Some(download) = self.active.iter_mut().find(|d| (d.provider, d.chunk) == (provider, chunk))
        else {
            // It has not heard that we are done.
            return io.send(Some(provider), &[Message::Receipt(Receipt { chunk, next: 0, missing: 0 })]);
        };
        let skipped = (number % length + length - download.next) % length;
        if skipped < length / 2 {
            download.next = (download.next + skipped + 1) % length;
            download.untold += skipped + 1;
        }
        let due = download.untold >= RECEIPT_EVERY || cargo.missing(chunk) == 0;
        (download.offer, download.heard_at) = (None, io.now);
        download.receipt_at = if due { io.now } else { io.now + PAUSE };
    }

    pub fn handle_change(&mut self, now: Time, cargo: &Cargo) {
        for (provider, chunk) in std::mem::take(&mut self.decoding) {
            if cargo.missing(chunk) > 0 {
                self.shun(provider, now + SHUN_WRONG);
            } else if cargo.stream(chunk.stream).is_some_and(|stream| stream.want.contains(chunk.number)) {
                self.decoding.push((provider, chunk));
            }
        }
    }

    pub fn deadline(&self) -> Time {
        self.active.iter().map(|download| download.receipt_at).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, io: &mut Io, cargo: &Cargo) {
        while let Some(at) = self.active.iter().position(|download| io.now >= download.receipt_at) {
            let download = &mut self.active[at];
            let Download { provider, chunk, next, offer, heard_at, ends_at, .. } = *download;
            let (silent, slow) = (io.now - heard_at >= SILENCE, io.now >= ends_at);
            let missing = if silent || slow { 0 } else { cargo.missing(chunk) };
            let receipt = Receipt { chunk, next, missing };
            let answer = |offer| Message::Answer { offer, receipt: Some(receipt) };
            io.send(Some(provider), &[offer.map_or(Message::Receipt(receipt), answer)]);
            (download.untold, download.receipt_at) = (0, io.now + REPEAT);
            if missing == 0 {
                self.active.remove(at);
                if cargo.missing(chunk) == 0 {
                    self.decoding.push((provider, chunk));
                } else if slow || offer.is_some() {
                    self.shun(provider, io.now + SHUN_SLOW);
                }
            }
        }
    }

    /// Whether to take another offer from it. One that has yet to send anything gets no second place.
    fn trusts(&self, now: Time, provider: BoatId) -> bool {
        self.active.iter().filter(|d| d.provider == provider && d.offer.is_some()).count() < ON_TRUST
            && self.shunned.iter().all(|&(boat, until)| boat != provider || now >= until)
    }

    fn shun(&mut self, provider: BoatId, until: Time) {
        self.shunned.truncate(MAX_SHUNNED - 1);
        self.shunned.push_front((provider, until));
    }
}
