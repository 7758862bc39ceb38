//! The receiving end of a link: which offers to take, and the receipts that keep their symbols coming.
//!
//! A chunk has one provider at a time. Anyone in the fleet can send under any name, so one that lets us down is
//! never refused for long. One that is slow is not refused at all, since its link may be this boat's only one: it only
//! gives way to others. Wrong symbols are the node's business.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, Promises, Recent, StreamId, Time, TokenBucket, millis};

use super::{
    Config, Message, Offer, Receipt, due_by, latest_end, needs::Needs, round_trip::RoundTrip, send,
    shortfall::Shortfall, to_read,
};
use crate::Context;

/// With those in their tail.
const MAX_DOWNLOADS: usize = 12;
/// Offers taken from one provider that have yet to bring a symbol.
const ON_TRUST: usize = 3;
/// Under a cap, a provider cannot know how much else this boat is sent, as by a second crowd. So receipts wait while all that
/// comes is this many times the cap's pace, which is within its headroom, once that has gone on for the second figure.
const BUSIEST: f64 = 1.1;
const BUSY_FOR: Duration = millis(500);
/// Anyone can send frames. So a receipt waits no longer than this, which is too short for either end to give up.
const LONGEST_HELD: Duration = millis(900);

#[derive(Default)]
pub(super) struct Downloads {
    config: Config,
    active: Vec<Download>,
    /// Complete, but not yet verified.
    decoding: Vec<ChunkId>,
    /// The providers that have lately sent nothing, and those that have been too slow.
    promises: Promises,
    slow: Promises,
    pub shortfall: Shortfall,
    /// From taking an offer to its first symbol.
    round_trip: RoundTrip,
    /// Offers that brought nothing in time, and when they were taken.
    given_up: Recent<(BoatId, ChunkId, Time), MAX_DOWNLOADS>,
    /// A download has failed, and the neighbours still believe that its chunk is on the way.
    let_down: bool,
    /// Under a cap, it is charged for every frame that comes.
    air: TokenBucket,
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
    told_at: Time,
    /// The offer that we took, until its first symbol comes.
    offer: Option<u8>,
    heard_at: Time,
    /// When the provider counts as slow, and when the download is given up.
    due_at: Time,
    ends_at: Time,
}

impl Downloads {
    pub fn new(config: Config) -> Self {
        Self { config, air: TokenBucket::new(BUSY_FOR), ..Self::default() }
    }

    pub fn count_frame(&mut self, cx: &Context, len: usize) {
        if cx.radio.is_capped() && self.air.ready_at() < cx.now + 2 * LONGEST_HELD {
            self.air.overdraw(cx.now, cx.radio.airtime(len).div_f64(BUSIEST));
        }
    }

    pub fn needs(&self, cx: &Context, stream: StreamId) -> Message {
        let mut chunks = cx.chunks.asked_for(stream).cloned().unwrap_or_default();
        // Other providers are to go on offering what comes only slowly.
        let coming = self.active.iter().filter(|d| self.slow.is_clean(cx.now, d.provider));
        let coming = coming.map(|d| d.chunk).chain(self.decoding.iter().copied());
        coming.filter(|chunk| chunk.stream == stream).for_each(|chunk| chunks.remove(chunk.number));
        Message::Needs { stream, chunks }
    }

    /// Takes the offer's scarcest chunk, if we want one and have room.
    pub fn consider(
        &mut self,
        cx: &mut Context,
        needs: &Needs,
        provider: BoatId,
        offer: &Offer,
    ) -> Option<Receipt> {
        let stream = offer.stream;
        let stays =
            |it: &Download| self.slow.is_clean(cx.now, it.provider) || !self.slow.is_clean(cx.now, provider);
        let staying = Vec::from_iter(self.active.iter().filter(|it| stays(it)).map(|it| it.chunk));
        if !(cx.chunks.wanted().contains(&stream)
            && self.has_room(cx, &staying)
            && self.trusts(cx.now, provider)
            && !cx.chunks.is_banned(provider))
        {
            return None;
        }
        let scarcity = needs.scarcity(stream);
        // Backwards, so that a tie goes to the provider's first choice.
        let chunk = (offer.chunks.iter().rev().map(|&number| ChunkId { stream, number }))
            .filter(|&chunk| cx.chunks.missing(chunk) > 0 && !staying.contains(&chunk))
            .max_by(|a, b| scarcity(a.number).total_cmp(&scarcity(b.number)))?;
        // A provider that gives way hears of it in answer to its next symbol.
        self.active.retain(|download| staying.contains(&download.chunk));

        // A chunk begun with another provider goes on elsewhere in the code.
        let (code, missing) = (cx.chunks.code(chunk)?, cx.chunks.missing(chunk));
        let next = if missing == code.needed { 0 } else { cx.rng.u16(code.needed..code.length) };
        self.active.push(Download {
            provider,
            chunk,
            next,
            untold: 0,
            owed: missing,
            receipt_at: cx.now + millis(self.config.repeat_ms),
            told_at: cx.now,
            offer: Some(offer.serial),
            heard_at: cx.now,
            due_at: due_by(cx, missing, &self.round_trip),
            ends_at: latest_end(cx, missing, &self.round_trip),
        });
        Some(Receipt { chunk, next, missing })
    }

    pub fn handle_symbol(&mut self, cx: &mut Context, provider: BoatId, chunk: ChunkId, number: u16) {
        self.time_first_symbol(cx.now, provider, chunk);
        self.shortfall.count_symbol();
        let Some(download) = self.active.iter_mut().find(|d| (d.provider, d.chunk) == (provider, chunk))
        else {
            // It has not heard that we are done with the chunk, or with its whole stream.
            return send(cx, provider, &[Message::Receipt(Receipt { chunk, next: 0, missing: 0 })]);
        };
        let Some(length) = cx.chunks.code(chunk).map(|code| code.length) else { return };
        let skipped = (number % length + length - download.next) % length;
        if skipped < length / 2 {
            download.next = (download.next + skipped + 1) % length;
            download.untold += skipped + 1;
        }
        if cx.now >= download.receipt_at + millis(self.config.download_timeout_ms) {
            // Our own timer is long overdue, so it is we who were held up.
            download.due_at = due_by(cx, cx.chunks.missing(chunk), &self.round_trip);
            download.ends_at = latest_end(cx, cx.chunks.missing(chunk), &self.round_trip);
        }
        let due = download.untold >= self.config.receipt_symbols || cx.chunks.missing(chunk) == 0;
        (download.offer, download.heard_at) = (None, cx.now);
        download.owed = download.owed.saturating_sub(1);
        download.receipt_at = if due { cx.now } else { cx.now + millis(self.config.receipt_pause_ms) };
    }

    pub fn handle_change(&mut self, cx: &Context) {
        for chunk in std::mem::take(&mut self.decoding) {
            if cx.chunks.missing(chunk) > 0 {
                self.let_down = true;
            } else if cx.chunks.stream(chunk.stream).is_some_and(|stream| stream.want.contains(chunk.number))
            {
                self.decoding.push(chunk);
            }
        }
    }

    /// One that is sending a chunk.
    pub fn provider(&self) -> Option<BoatId> {
        self.active.iter().find(|download| download.offer.is_none()).map(|download| download.provider)
    }

    /// True once, when a failure has left nothing coming.
    pub fn stranded(&mut self) -> bool {
        self.active.is_empty() && std::mem::take(&mut self.let_down)
    }

    pub fn deadline(&self) -> Time {
        self.active.iter().map(|download| download.receipt_at).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        while let Some(at) = self.active.iter().position(|download| cx.now >= download.receipt_at) {
            let download = &mut self.active[at];
            let Download { provider, chunk, next, offer, heard_at, due_at, ends_at, owed, .. } = *download;
            let timeout = millis(self.config.download_timeout_ms);
            let patience = cx.chunks.code(chunk).map_or(timeout, |code| to_read(timeout, code))
                + 2 * self.round_trip.excess();
            let (silent, slow) = (cx.now - heard_at >= patience, cx.now >= ends_at);
            if cx.now >= due_at && owed > 0 && !silent && self.config.promise_check {
                self.slow.broken(cx.now, provider, 1.0, millis(self.config.refuse_slow_ms));
                self.shortfall.note_overrun(cx, provider);
            }
            let missing = if silent || slow { 0 } else { cx.chunks.missing(chunk) };
            let held_until = self.air.ready_at().min(download.told_at + LONGEST_HELD);
            if missing > 0 && offer.is_none() && cx.now < held_until {
                download.receipt_at = held_until;
                continue;
            }
            download.told_at = cx.now;
            let receipt = Receipt { chunk, next, missing };
            let answer = |offer| Message::Answer { offer, receipt: Some(receipt) };
            send(cx, provider, &[offer.map_or(Message::Receipt(receipt), answer)]);
            (download.untold, download.receipt_at) = (0, cx.now + millis(self.config.repeat_ms));
            if missing == 0 {
                self.active.remove(at);
                if offer.is_some() {
                    self.given_up.push((provider, chunk, heard_at));
                }
                // Beside a polluter, an honest provider's symbols can fall short: a voucher is lost, or others spoil.
                let was_useless = if slow && !silent { owed == 0 } else { offer.is_some() };
                self.end(cx, provider, chunk, was_useless);
            }
        }
    }

    fn time_first_symbol(&mut self, now: Time, provider: BoatId, chunk: ChunkId) {
        let late = self.given_up.take(|it| (it.0, it.1) == (provider, chunk)).map(|it| it.2);
        let awaited =
            self.active.iter().find(|d| (d.provider, d.chunk) == (provider, chunk) && d.offer.is_some());
        if let Some(taken_at) = late.or(awaited.map(|download| download.heard_at)) {
            self.round_trip.add(now - taken_at);
        }
    }

    fn end(&mut self, cx: &mut Context, provider: BoatId, chunk: ChunkId, was_useless: bool) {
        if cx.chunks.missing(chunk) == 0 {
            return self.decoding.push(chunk);
        }
        note!(cx, "download_failed", "", provider = provider.0, chunk = chunk.number);
        self.let_down = true;
        if was_useless && self.config.promise_check {
            self.promises.broken(cx.now, provider, 1.0, millis(self.config.refuse_silent_ms));
        }
    }

    fn has_room(&self, cx: &Context, active: &[ChunkId]) -> bool {
        if cx.radio.is_capped() {
            // Each provider may use the whole cap, so two at once would break it here.
            return active.is_empty();
        }
        let load =
            active.iter().filter(|&&chunk| cx.chunks.missing(chunk) > self.config.tail_symbols).count();
        load < self.config.downloads && active.len() < MAX_DOWNLOADS
    }

    fn trusts(&self, now: Time, provider: BoatId) -> bool {
        self.active.iter().filter(|d| d.provider == provider && d.offer.is_some()).count() < ON_TRUST
            && self.promises.is_clean(now, provider)
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{MAX_DATAGRAM, Radio, RadioKind};

    use super::*;
    use crate::tdma::testing::{SCHEDULE, World};

    /// How many receipts go in ten seconds, while symbols come at the cap's pace, each with so many bytes of talk.
    fn receipts(talk: usize) -> usize {
        let (mut downloads, mut world) = (Downloads::new(Config::default()), World::new(1));
        world.radio = Radio { kind: RadioKind::Links, share: 0.2, ..world.radio };
        let offer = Offer { serial: 0, stream: SCHEDULE.stream, chunks: vec![0] };
        let chunk = downloads.consider(&mut world.cx(), &Needs::default(), BoatId(2), &offer).unwrap().chunk;
        for number in 0..(10.0 / world.radio.airtime(MAX_DATAGRAM).as_secs_f64()) as u16 {
            world.now += world.radio.airtime(MAX_DATAGRAM);
            [MAX_DATAGRAM, talk].into_iter().for_each(|len| downloads.count_frame(&world.cx(), len));
            downloads.handle_symbol(&mut world.cx(), BoatId(2), chunk, number);
            downloads.poll(&mut world.cx());
        }
        world.air.0.len()
    }

    #[test]
    fn receipts_wait_while_a_capped_radio_is_sent_too_much_but_not_for_long() {
        let [quiet, busy] = [0, 700].map(receipts);
        assert!(quiet > 50 && (10..25).contains(&busy), "{quiet}, {busy}");
    }
}
