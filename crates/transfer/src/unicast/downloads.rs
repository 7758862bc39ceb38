//! The receiving end of a link: which offers to take, and the receipts that keep their symbols coming.
//!
//! A chunk has one provider at a time. Anyone in the fleet can send under any name, so one that lets us down is
//! never refused for long. One that is slow is not refused at all, since its link may be this boat's only one: it only
//! gives way to others. Wrong symbols are the node's business.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, Promises, Recent, StreamId, Time, TokenBucket, millis};

use super::{
    Config, MAX_ORDERS, Message, Offer, Order, Receipt, due_by, latest_end, needs::Needs, round_trip::{RoundTrip, excess}, send,
    shortfall::Shortfall, to_read,
};
use crate::Context;

const MAX_DOWNLOADS: usize = 12;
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
    serial: u16,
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
    stream: StreamId,
    orders: Vec<Ordered>,
    latest: Option<(u16, u16)>,
    echo: Option<u32>,
    /// Symbols since the last receipt, and how many draw the next.
    untold: u16,
    batch: u16,
    /// Symbols so far.
    brought: usize,
    receipts: u8,
    gap: Duration,
    receipt_at: Time,
    told_at: Time,
    heard_at: Time,
}

struct Ordered {
    chunk: ChunkId,
    first: u16,
    /// Symbols still to come before the provider has done its part, whether or not they turn out to be of use.
    owed: u16,
    /// When the provider counts as slow, and when the chunk is given up.
    due_at: Time,
    ends_at: Time,
}

impl Download {
    fn new(now: Time, provider: BoatId, stream: StreamId) -> Self {
        Self { provider, stream, orders: Vec::new(), latest: None, echo: None, untold: 0, batch: 0, brought: 0, receipts: 0, gap: millis(20), receipt_at: now, told_at: now, heard_at: now }
    }

    fn missing(&self, cx: &Context) -> usize {
        self.orders.iter().map(|it| usize::from(cx.chunks.missing(it.chunk))).sum()
    }
}

impl Downloads {
    pub fn new(config: Config) -> Self {
        Self { config, air: TokenBucket::new(BUSY_FOR), ..Self::default() }
    }

    pub fn count(&self) -> usize { self.active.len() }

    pub fn count_frame(&mut self, cx: &Context, len: usize) {
        if cx.radio.is_capped() && self.air.ready_at() < cx.now + 2 * LONGEST_HELD {
            self.air.overdraw(cx.now, cx.radio.airtime(len).div_f64(BUSIEST));
        }
    }

    pub fn needs(&self, cx: &Context, stream: StreamId, to: Option<BoatId>) -> Message {
        let mut chunks = cx.chunks.asked_for(stream).cloned().unwrap_or_default();
        // Other providers are to go on offering what comes only slowly.
        let coming = self.active.iter().filter(|d| self.slow.is_clean(cx.now, d.provider));
        let coming = coming.flat_map(|d| &d.orders).map(|it| it.chunk).chain(self.decoding.iter().copied());
        coming.filter(|chunk| chunk.stream == stream).for_each(|chunk| chunks.remove(chunk.number));
        let feeds = self.active.iter().filter(|it| Some(it.provider) != to).count() as u8;
        Message::Needs { stream, chunks, feeds }
    }

    fn place(&self, provider: BoatId, stream: StreamId) -> Option<usize> {
        self.active.iter().position(|it| (it.provider, it.stream) == (provider, stream))
    }

    pub fn consider(&mut self, cx: &mut Context, needs: &Needs, provider: BoatId, offer: &Offer) {
        let (now, stream) = (cx.now, offer.stream);
        let own = self.place(provider, stream);
        let is_welcome = cx.chunks.wanted().contains(&stream)
            && self.has_place(cx, provider, stream, own)
            && self.promises.is_clean(now, provider)
            && !cx.chunks.is_banned(provider);
        let at = own.unwrap_or_else(|| {
            self.active.push(Download::new(now, provider, stream));
            self.active.len() - 1
        });
        let before = self.active[at].orders.len();
        if is_welcome {
            self.order(cx, needs, at, offer);
        } else { note!(cx, "full", ""); }
        let download = &mut self.active[at];
        download.echo = Some(offer.stamp);
        download.batch = ((f64::from(offer.symbols) / (1.0 + 1.5 * self.config.lead) / self.config.receipt_part) as u16).min(self.config.most_batch).max(self.config.receipt_symbols);
        if own.is_none() && !download.orders.is_empty() {
            // A later receipt covers for a lost one. Nothing covers for the first, so it goes twice.
            self.tell(cx, at, false);
            self.active[at].echo = Some(offer.stamp);
        }
        if own.is_none() || self.active[at].orders.len() > before || self.active[at].brought == 0 {
            self.tell(cx, at, own.is_none());
        }
    }

    fn order(&mut self, cx: &mut Context, needs: &Needs, at: usize, offer: &Offer) {
        let mut ahead = self.active[at].missing(cx);
        // A provider earns its orders, so one that sends nothing holds a single chunk.
        let most = usize::from(offer.symbols).min(48 + 8 * self.active[at].brought);
        let is_slow = !self.slow.is_clean(cx.now, self.active[at].provider);
        let scarcity = needs.scarcity(offer.stream);
        let mut ranked = Vec::from_iter(offer.chunks.iter().enumerate().map(|(i, &n)| (i as f64 * 0.01 - self.config.own * scarcity(n), n)));
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        for chunk in ranked.iter().map(|&(_, number)| offer.stream.chunk(number)) {
            if ahead >= most || self.active[at].orders.len() >= MAX_ORDERS {
                break;
            }
            let (Some(code), missing @ 1..) = (cx.chunks.code(chunk), cx.chunks.missing(chunk)) else { continue };
            if let Some(holder) = self.active.iter_mut().find(|it| it.orders.iter().any(|it| it.chunk == chunk)) {
                if is_slow || self.slow.is_clean(cx.now, holder.provider) {
                    continue;
                }
                holder.orders.retain(|it| it.chunk != chunk);
                holder.receipt_at = cx.now;
            }
            ahead += usize::from(missing);
            let (count, round_trip) = (ahead.try_into().unwrap_or(u16::MAX), self.round_trip.get());
            self.active[at].orders.push(Ordered {
                chunk,
                // A chunk begun with another provider goes on elsewhere in the code.
                first: if missing == code.needed { 0 } else { cx.rng.u16(code.needed..code.length) },
                owed: missing,
                due_at: due_by(cx, count, round_trip),
                ends_at: latest_end(cx, count, round_trip),
            });
        }
    }

    /// Sends a receipt. One with no orders ends the feed.
    fn tell(&mut self, cx: &mut Context, at: usize, with_needs: bool) {
        self.serial = self.serial.wrapping_add(1);
        let download = &mut self.active[at];
        let Download { provider, stream, latest, .. } = *download;
        let order = |it: &Ordered| Order { chunk: it.chunk.number, first: it.first, missing: cx.chunks.missing(it.chunk) };
        let orders = Vec::from_iter(download.orders.iter().map(order));
        let receipt = Message::Receipt(Receipt { stream, serial: self.serial, echo: download.echo.take(), latest, orders });
        download.untold = 0;
        download.told_at = cx.now;
        download.receipt_at = cx.now + millis(self.config.repeat_ms);
        download.receipts = download.receipts.wrapping_add(1);
        let with_needs = with_needs || download.receipts % self.config.needs_every == 0;
        if download.orders.is_empty() {
            self.active.remove(at);
        }
        if with_needs {
            send(cx, provider, &[self.needs(cx, stream, Some(provider)), receipt]);
        } else {
            send(cx, provider, &[receipt]);
        }
    }

    pub fn handle_symbol(&mut self, cx: &mut Context, provider: BoatId, chunk: ChunkId, number: u16) {
        self.shortfall.count_symbol();
        if let Some((.., taken_at)) = self.given_up.take(|it| (it.0, it.1) == (provider, chunk)) {
            self.round_trip.add(cx.now - taken_at);
        }
        let Some(at) = self.place(provider, chunk.stream) else {
            // The provider has not heard that its feed is over.
            self.active.push(Download::new(cx.now, provider, chunk.stream));
            return self.tell(cx, self.active.len() - 1, false);
        };
        let download = &mut self.active[at];
        if cx.now >= download.receipt_at + millis(self.config.download_timeout_ms) {
            // Our own timer is long overdue, so it is we who were held up.
            let pause = cx.now - download.receipt_at;
            for order in &mut download.orders {
                order.due_at += pause;
                order.ends_at += pause;
            }
        }
        if let Some(order) = download.orders.iter_mut().find(|it| it.chunk == chunk) {
            if download.brought == 0 {
                self.round_trip.add(cx.now - download.heard_at);
            }
            order.owed = order.owed.saturating_sub(1);
            download.brought += 1;
            if download.brought > 1 { download.gap = (download.gap * 7 + (cx.now - download.heard_at)) / 8; }
            download.heard_at = cx.now;
            if cx.chunks.missing(chunk) == 0 {
                download.orders.retain(|it| it.chunk != chunk);
                self.decoding.push(chunk);
            }
        }
        download.latest = Some((chunk.number, number));
        download.untold = download.untold.saturating_add(1);
        let is_due = download.untold >= download.batch || download.orders.is_empty();
        download.receipt_at = if is_due { cx.now } else { cx.now + millis(self.config.receipt_pause_ms).min(download.gap.mul_f64(self.config.gaps) + millis(8)) };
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

    /// True once, when a failure has left nothing coming.
    pub fn stranded(&mut self) -> bool {
        self.active.is_empty() && std::mem::take(&mut self.let_down)
    }

    pub fn deadline(&self) -> Time {
        self.active.iter().map(|download| download.receipt_at).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        while let Some(at) = self.active.iter().position(|download| cx.now >= download.receipt_at) {
            self.review(cx, at);
            let download = &mut self.active[at];
            let held_until = self.air.ready_at().min(download.told_at + LONGEST_HELD);
            if !download.orders.is_empty() && download.brought > 0 && cx.now < held_until {
                download.receipt_at = held_until;
            } else {
                let is_over = download.orders.is_empty();
                self.tell(cx, at, is_over);
            }
        }
    }

    /// Drops the orders that are no longer wanted, or that the provider has failed to meet.
    fn review(&mut self, cx: &mut Context, at: usize) {
        let Download { provider, heard_at, brought, .. } = self.active[at];
        let mut orders = std::mem::take(&mut self.active[at].orders);
        orders.retain(|&Ordered { chunk, owed, due_at, ends_at, .. }| {
            let Some(code) = cx.chunks.code(chunk).filter(|_| cx.chunks.missing(chunk) > 0) else {
                self.decoding.push(chunk);
                return false;
            };
            let patience = to_read(millis(self.config.download_timeout_ms), code) + 2 * excess(self.round_trip.get());
            let (silent, slow) = (cx.now - heard_at >= patience, cx.now >= ends_at);
            if cx.now >= due_at && owed > 0 && !silent && self.config.promise_check {
                self.slow.broken(cx.now, provider, 1.0, millis(self.config.refuse_slow_ms));
                self.shortfall.note_overrun(cx, provider);
            }
            if silent || slow {
                note!(cx, "download_failed", "", provider = provider.0, chunk = chunk.number);
                self.let_down = true;
                if brought == 0 {
                    self.given_up.push((provider, chunk, heard_at));
                }
                // Beside a polluter, an honest provider's symbols can fall short: a voucher is lost, or others spoil.
                let was_useless = if silent { brought == 0 } else { owed == 0 };
                if was_useless && self.config.promise_check {
                    self.promises.broken(cx.now, provider, 1.0, millis(self.config.refuse_silent_ms));
                }
            }
            !(silent || slow)
        });
        self.active[at].orders = orders;
    }

    fn has_place(&self, cx: &Context, provider: BoatId, stream: StreamId, own: Option<usize>) -> bool {
        let capped = cx.radio.is_capped();
        let others = self.active.iter().enumerate().filter(|&(at, it)| Some(at) != own && (capped || it.stream == stream));
        if capped {
            // Each provider may use the whole cap, so two at once would break it here.
            return others.count() == 0;
        }
        let ahead = others.filter(|&(_, it)| it.missing(cx) > self.config.tail && self.slow.is_clean(cx.now, it.provider));
        let extra = usize::from(own.is_some() || self.config.outward > 1.0 && cx.neighbours.is_nearer(provider));
        ahead.count() < self.config.downloads + extra && (own.is_some() || self.active.len() < MAX_DOWNLOADS)
    }
}
