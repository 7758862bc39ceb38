//! All the feeds that this boat takes: which offers to order from, and when to give a provider up.
//!
//! A chunk has one provider at a time. Anyone in the fleet can send under any name, so a provider that fails is never
//! refused for long. A slow provider is not refused at all, since its link may be this boat's only one: it only gives
//! way to others. Wrong symbols are the node's business.

use driftnet_base::{BoatId, ChunkId, Promises, Recent, StreamId, Time, millis};

use super::{
    Config, Message, Offer,
    download::{Download, Ordered},
    round_trip::{RoundTrip, excess},
    scaled_to_chunk, send,
    shortfall::Shortfall,
    timers::MAX_RECEIPT_DELAY,
};
use crate::Context;

/// The most feeds of all streams together, including those that are about to end.
const MAX_DOWNLOADS: usize = 12;
/// About one receipt in this many goes with the boat's needs, which keeps the provider's offers of use.
const RECEIPTS_PER_NEEDS: u8 = 8;

#[derive(Default)]
pub(super) struct Downloads {
    config: Config,
    active: Vec<Download>,
    serial: u16,
    /// Complete, but not yet verified.
    decoding: Vec<ChunkId>,
    /// The providers that have lately sent nothing, and those that have been too slow.
    silent: Promises,
    slow: Promises,
    pub shortfall: Shortfall,
    /// From taking an offer to its first symbol.
    round_trip: RoundTrip,
    /// Offers that brought nothing in time, and when they were taken.
    given_up: Recent<(BoatId, ChunkId, Time), MAX_DOWNLOADS>,
    /// A download has failed, and the neighbours still believe that its chunk is on the way.
    has_failed: bool,
}

impl Downloads {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    /// This boat's needs, to tell to one neighbour or to all.
    pub fn needs(&self, cx: &Context, stream: StreamId, to: Option<BoatId>) -> Message {
        let mut chunks = cx.chunks.asked_for(stream).cloned().unwrap_or_default();
        // Other providers are to go on offering what comes only slowly.
        let coming = self.active.iter().filter(|d| self.slow.is_clean(cx.now, d.provider));
        let coming = coming.flat_map(|d| &d.orders).map(|it| it.chunk).chain(self.decoding.iter().copied());
        coming.filter(|chunk| chunk.stream == stream).for_each(|chunk| chunks.remove(chunk.number));
        let feeds =
            self.active.iter().filter(|it| it.stream == stream && Some(it.provider) != to).count() as u8;
        Message::Needs { stream, chunks, feeds }
    }

    fn index_of(&self, provider: BoatId, stream: StreamId) -> Option<usize> {
        self.active.iter().position(|it| (it.provider, it.stream) == (provider, stream))
    }

    /// Returns the index of the provider's feed. A new feed has no orders yet.
    fn open(&mut self, now: Time, provider: BoatId, stream: StreamId) -> usize {
        self.index_of(provider, stream).unwrap_or_else(|| {
            self.active.push(Download::new(now, provider, stream));
            self.active.len() - 1
        })
    }

    pub fn consider(&mut self, cx: &mut Context, provider: BoatId, offer: &Offer) {
        let at = self.open(cx.now, provider, offer.stream);
        if cx.chunks.wanted().contains(&offer.stream)
            && self.has_place(cx, at)
            && self.silent.is_clean(cx.now, provider)
            && !cx.chunks.is_banned(provider)
        {
            self.order(cx, at, offer);
        }
        self.active[at].echo = Some(offer.stamp);
        self.active[at].receipt_at = cx.now;
    }

    fn has_place(&self, cx: &Context, at: usize) -> bool {
        let Download { stream, ref orders, .. } = self.active[at];
        let others = self.active.iter().enumerate().filter(|&(other, _)| other != at).map(|(_, it)| it);
        let others = others.filter(|it| !self.gives_way(cx.now, it, &self.active[at]));
        if cx.radio.is_capped() {
            // Each provider may use the whole cap, so two at once would break it here. Streams therefore take turns.
            return others.count() == 0 && (orders.is_empty() || cx.chunks.wanted().len() == 1);
        }
        let busy = others.filter(|it| it.stream == stream && it.missing(cx) > self.config.tail_symbols);
        // A feed that was in its tail when another began may still go on.
        busy.count() < self.config.downloads + usize::from(!orders.is_empty())
            && self.active.len() <= MAX_DOWNLOADS
    }

    fn gives_way(&self, now: Time, download: &Download, to: &Download) -> bool {
        !self.slow.is_clean(now, download.provider) && self.slow.is_clean(now, to.provider)
    }

    fn order(&mut self, cx: &mut Context, at: usize, offer: &Offer) {
        let slow = Vec::from_iter(
            (0..self.active.len()).filter(|&it| self.gives_way(cx.now, &self.active[it], &self.active[at])),
        );
        for chunk in offer.chunks.iter().map(|&number| offer.stream.chunk(number)) {
            if !self.active[at].has_room(cx, offer.symbols, self.round_trip.get()) {
                break;
            }
            let holder = self.active.iter().position(|it| it.orders.iter().any(|it| it.chunk == chunk));
            let is_free = cx.chunks.missing(chunk) > 0 && holder.is_none_or(|it| slow.contains(&it));
            let Some(code) = cx.chunks.code(chunk).filter(|_| is_free) else { continue };
            for &other in &slow {
                self.active[other].orders.clear();
                self.active[other].receipt_at = cx.now;
            }
            self.active[at].order(cx, chunk, code, self.round_trip.get());
        }
    }

    /// Sends a receipt. One with no orders ends the feed.
    fn send_receipt(&mut self, cx: &mut Context, at: usize) {
        self.serial = self.serial.wrapping_add(1);
        let receipt = self.active[at].receipt(cx, &self.config, self.serial);
        let Download { provider, stream, has_begun, .. } = self.active[at];
        let (is_first, is_last) = (!has_begun && receipt.echo.is_some(), receipt.orders.is_empty());
        let mut messages = vec![Message::Receipt(receipt)];
        if is_last {
            self.active.remove(at);
        } else if is_first {
            // A later receipt covers for a lost one. Nothing covers for the first, so it goes twice.
            send(cx, provider, &messages);
        }
        if is_first || is_last && has_begun || cx.rng.u8(..RECEIPTS_PER_NEEDS) == 0 {
            messages.insert(0, self.needs(cx, stream, Some(provider)));
        }
        send(cx, provider, &messages);
    }

    /// A provider that has not heard that its feed is over is told again.
    pub fn handle_symbol(&mut self, cx: &mut Context, provider: BoatId, chunk: ChunkId, number: u16) {
        self.shortfall.count_symbol();
        let at = self.open(cx.now, provider, chunk.stream);
        let Download { has_begun, heard_at, .. } = self.active[at];
        if self.active[at].count_symbol(cx, &self.config, chunk, number) {
            self.decoding.push(chunk);
        }
        let late = self.given_up.take(|it| (it.0, it.1) == (provider, chunk)).map(|it| it.2);
        if let Some(ordered_at) = late.or((self.active[at].has_begun != has_begun).then_some(heard_at)) {
            self.round_trip.add(cx.now - ordered_at);
        }
    }

    pub fn handle_change(&mut self, cx: &Context) {
        for chunk in std::mem::take(&mut self.decoding) {
            if cx.chunks.missing(chunk) > 0 {
                self.has_failed = true;
            } else if cx.chunks.stream(chunk.stream).is_some_and(|stream| stream.want.contains(chunk.number))
            {
                self.decoding.push(chunk);
            }
        }
    }

    /// True once, when a failure has left nothing coming.
    pub fn take_stranded(&mut self) -> bool {
        self.active.is_empty() && std::mem::take(&mut self.has_failed)
    }

    pub fn deadline(&self) -> Time {
        self.active.iter().map(|download| download.receipt_at).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        while let Some(at) = self.active.iter().position(|download| cx.now >= download.receipt_at) {
            self.review(cx, at);
            let download = &mut self.active[at];
            // A provider cannot know how much else this boat is sent, as by a second crowd. A late receipt slows it.
            let held_until = cx.air.room_at().min(download.last_receipt_at + MAX_RECEIPT_DELAY);
            if !download.orders.is_empty() && download.has_begun && cx.now < held_until {
                download.receipt_at = held_until;
            } else {
                self.send_receipt(cx, at);
            }
        }
    }

    /// Drops the orders that are no longer wanted, or that the provider has failed to meet.
    fn review(&mut self, cx: &mut Context, at: usize) {
        let Download { provider, heard_at, has_begun, .. } = self.active[at];
        let mut orders = std::mem::take(&mut self.active[at].orders);
        orders.retain(|&Ordered { chunk, owed, due_at, ends_at, .. }| {
            let Some(code) = cx.chunks.code(chunk).filter(|_| cx.chunks.missing(chunk) > 0) else {
                self.decoding.push(chunk);
                return false;
            };
            let timeout = scaled_to_chunk(millis(self.config.download_timeout_ms), code)
                + 2 * excess(self.round_trip.get());
            let (silent, slow) = (cx.now - heard_at >= timeout, cx.now >= ends_at);
            if cx.now >= due_at && owed > 0 && !silent && self.config.promise_check {
                self.slow.broken(cx.now, provider, 1.0, millis(self.config.refuse_slow_ms));
                self.shortfall.note_overrun(cx, provider);
            }
            if silent || slow {
                note!(cx, "download_failed", "", provider = provider.0, chunk = chunk.number);
                self.has_failed = true;
                if !has_begun {
                    self.given_up.push((provider, chunk, heard_at));
                }
                // Beside a polluter, an honest provider's symbols can fall short: a voucher is lost, or others spoil.
                let was_useless = if silent { !has_begun } else { owed == 0 };
                if was_useless && self.config.promise_check {
                    self.silent.broken(cx.now, provider, 1.0, millis(self.config.refuse_silent_ms));
                }
            }
            !(silent || slow)
        });
        self.active[at].orders = orders;
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{MAX_DATAGRAM, Radio, RadioKind};

    use super::*;
    use crate::tdma::testing::{SCHEDULE, World};

    /// How many receipts go in ten seconds, while symbols come at the cap's pace, and the account has room from then.
    fn receipts(room_at: Time) -> usize {
        let (mut downloads, mut world) = (Downloads::new(Config::default()), World::new(1));
        world.radio = Radio { kind: RadioKind::Links, share: 0.2, ..world.radio };
        let offer = Offer { stream: SCHEDULE.stream, stamp: 0, beat: 0, symbols: 1, chunks: vec![0] };
        let chunk = offer.stream.chunk(0);
        downloads.consider(&mut world.cx(), BoatId(2), &offer);
        world.air.0.clear();
        world.air.1.room_at = room_at;
        for number in 0..(10.0 / world.radio.airtime(MAX_DATAGRAM).as_secs_f64()) as u16 {
            world.now += world.radio.airtime(MAX_DATAGRAM);
            downloads.handle_symbol(&mut world.cx(), BoatId(2), chunk, number);
            downloads.poll(&mut world.cx());
        }
        world.air.0.len()
    }

    #[test]
    fn receipts_wait_while_a_capped_radio_is_sent_too_much_but_not_for_long() {
        let [quiet, busy] = [Time(0), Time::NEVER].map(receipts);
        assert!(quiet > 50 && (10..25).contains(&busy), "{quiet}, {busy}");
    }
}
