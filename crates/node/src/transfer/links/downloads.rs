//! The receiving end of a link: which offers to take, and the receipts that keep their symbols coming.
//!
//! A chunk has one provider at a time. Anyone in the fleet can send under any name, so one that lets us down is
//! never shunned for long. Wrong symbols are dealt with in `holdings`.

use std::time::Duration;

use driftnet_base::{Recent, millis, seconds};
use driftnet_release::BoatId;

use super::{latest_end, needs::Needs, to_read};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{ChunkId, Message, Offer, Receipt, StreamId},
};

/// Downloads at once, not counting those with only a `TAIL` of symbols missing.
const AT_ONCE: usize = 5;
const TAIL: u16 = 6;
const MAX_DOWNLOADS: usize = 12;

/// A receipt goes after this many symbols, or when they pause, and again while nothing comes.
const RECEIPT_EVERY: u16 = 4;
const PAUSE: Duration = millis(90);
const REPEAT: Duration = millis(220);

/// A download ends unfinished after this much silence.
const SILENCE: Duration = millis(1500);
/// How long to refuse a provider that sent nothing, and one that dripped its symbols.
const SHUN_SILENT: Duration = millis(1500);
const SHUN_SLOW: Duration = seconds(20);
const MAX_SHUNNED: usize = 32;
/// Offers taken from one provider that have yet to bring a symbol.
const ON_TRUST: usize = 3;

#[derive(Default)]
pub(super) struct Downloads {
    active: Vec<Download>,
    /// Complete, but not yet verified.
    decoding: Vec<ChunkId>,
    shunned: Recent<(BoatId, Time), MAX_SHUNNED>,
    /// A download has failed, and the neighbours still believe that its chunk is on the way.
    let_down: bool,
}

struct Download {
    provider: BoatId,
    chunk: ChunkId,
    next: u16,
    /// Symbols arrived or lost since the last receipt.
    untold: u16,
    /// Symbols still to come before the provider has done its part, whether or not they turn out to be of use.
    owed: u16,
    receipt_at: Time,
    /// The offer that we took, until its first symbol comes.
    offer: Option<u8>,
    heard_at: Time,
    ends_at: Time,
}

impl Downloads {
    pub fn needs(&self, holdings: &Holdings, stream: StreamId) -> Message {
        let wanted = holdings.wanted().find(|&(id, _)| id == stream);
        let mut chunks = wanted.map(|(_, stream)| stream.want.clone()).unwrap_or_default();
        let coming = self.active.iter().map(|d| d.chunk).chain(self.decoding.iter().copied());
        coming.filter(|chunk| chunk.stream == stream).for_each(|chunk| chunks.remove(chunk.number));
        Message::Needs { stream, chunks }
    }

    /// Takes the offer's scarcest chunk, if we want one and have room.
    pub fn consider(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        needs: &Needs,
        provider: BoatId,
        offer: &Offer,
    ) -> Option<Receipt> {
        let stream = offer.stream;
        if !(holdings.wanted().any(|(id, _)| id == stream)
            && self.has_room(io, holdings)
            && self.trusts(io.now, provider)
            && !holdings.bans(io.now, provider))
        {
            return None;
        }
        let scarcity = needs.scarcity(stream);
        // Backwards, so that a tie goes to the provider's first choice.
        let chunk = (offer.chunks.iter().rev().map(|&number| ChunkId { stream, number }))
            .filter(|&chunk| holdings.missing(chunk) > 0 && self.active.iter().all(|d| d.chunk != chunk))
            .max_by(|a, b| scarcity(a.number).total_cmp(&scarcity(b.number)))?;

        // A chunk begun with another provider goes on elsewhere in the code.
        let (code, missing) = (holdings.code(chunk)?, holdings.missing(chunk));
        let next = if missing == code.needed() { 0 } else { io.rng.u16(code.needed()..code.length()) };
        self.active.push(Download {
            provider,
            chunk,
            next,
            untold: 0,
            owed: missing,
            receipt_at: io.now + REPEAT,
            offer: Some(offer.serial),
            heard_at: io.now,
            ends_at: latest_end(io, missing),
        });
        Some(Receipt { chunk, next, missing })
    }

    pub fn handle_symbol(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        provider: BoatId,
        chunk: ChunkId,
        number: u16,
    ) {
        let Some(length) = holdings.code(chunk).map(|code| code.length()) else { return };
        let Some(download) = self.active.iter_mut().find(|d| (d.provider, d.chunk) == (provider, chunk))
        else {
            // It has not heard that we are done.
            return io.send(
                crate::link::Class::Control,
                Some(provider),
                &[Message::Receipt(Receipt { chunk, next: 0, missing: 0 })],
            );
        };
        let skipped = (number % length + length - download.next) % length;
        if skipped < length / 2 {
            download.next = (download.next + skipped + 1) % length;
            download.untold += skipped + 1;
        }
        if io.now >= download.receipt_at + SILENCE {
            // Our own timer is long overdue, so it is we who were held up.
            download.ends_at = latest_end(io, holdings.missing(chunk));
        }
        let due = download.untold >= RECEIPT_EVERY || holdings.missing(chunk) == 0;
        (download.offer, download.heard_at) = (None, io.now);
        download.owed = download.owed.saturating_sub(1);
        download.receipt_at = if due { io.now } else { io.now + PAUSE };
    }

    pub fn handle_change(&mut self, holdings: &Holdings) {
        for chunk in std::mem::take(&mut self.decoding) {
            if holdings.missing(chunk) > 0 {
                self.let_down = true;
            } else if holdings.stream(chunk.stream).is_some_and(|stream| stream.want.contains(chunk.number)) {
                self.decoding.push(chunk);
            }
        }
    }

    /// True once, when a failure has left nothing coming.
    pub fn stranded(&mut self) -> bool {
        self.active.is_empty() && std::mem::take(&mut self.let_down)
    }

    pub fn deadline(&self) -> Time {
        self.active.iter().map(|download| download.receipt_at).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, io: &mut Io, holdings: &Holdings) {
        while let Some(at) = self.active.iter().position(|download| io.now >= download.receipt_at) {
            let download = &mut self.active[at];
            let Download { provider, chunk, next, offer, heard_at, ends_at, owed, .. } = *download;
            let patience = holdings.code(chunk).map_or(SILENCE, |code| to_read(SILENCE, code));
            let (silent, slow) = (io.now - heard_at >= patience, io.now >= ends_at);
            let missing = if silent || slow { 0 } else { holdings.missing(chunk) };
            let receipt = Receipt { chunk, next, missing };
            let answer = |offer| Message::Answer { offer, receipt: Some(receipt) };
            io.send(
                crate::link::Class::Control,
                Some(provider),
                &[offer.map_or(Message::Receipt(receipt), answer)],
            );
            (download.untold, download.receipt_at) = (0, io.now + REPEAT);
            if missing == 0 {
                self.active.remove(at);
                // Beside a polluter, an honest provider's symbols can fall short: a voucher is lost, or others spoil.
                let shun = match slow && !silent {
                    true if owed > 0 => Some(SHUN_SLOW),
                    true => Some(SHUN_SILENT),
                    false => offer.map(|_| SHUN_SILENT),
                };
                self.end(io.now, holdings, provider, chunk, shun);
            }
        }
    }

    fn end(
        &mut self,
        now: Time,
        holdings: &Holdings,
        provider: BoatId,
        chunk: ChunkId,
        shun: Option<Duration>,
    ) {
        if holdings.missing(chunk) == 0 {
            return self.decoding.push(chunk);
        }
        self.let_down = true;
        if let Some(span) = shun {
            self.shun(provider, now + span);
        }
    }

    fn has_room(&self, io: &Io, holdings: &Holdings) -> bool {
        if io.radio.is_capped() {
            // Each provider may use the whole cap, so two at once would break it here.
            return self.active.is_empty();
        }
        let load = self.active.iter().filter(|download| holdings.missing(download.chunk) > TAIL).count();
        load < AT_ONCE && self.active.len() < MAX_DOWNLOADS
    }

    fn trusts(&self, now: Time, provider: BoatId) -> bool {
        self.active.iter().filter(|d| d.provider == provider && d.offer.is_some()).count() < ON_TRUST
            && self.shunned.iter().all(|&(boat, until)| boat != provider || now >= until)
    }

    fn shun(&mut self, provider: BoatId, until: Time) {
        self.shunned.push((provider, until));
    }
}
