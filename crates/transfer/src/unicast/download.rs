//! The receiving end of one feed: what is on order with its provider, and when the next receipt is due.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, StreamId, Time, millis};

use super::{
    Config, MAX_ORDERS, Order, Receipt, due_by, latest_end,
    timers::{INITIAL_SYMBOL_GAP, JITTER, ORDER_HORIZON},
};
use crate::{Code, Context};

/// Any provider may have this many symbols on order, however slow it has been.
const MIN_ORDER_LIMIT: usize = 24;
/// Symbols have paused when this many of the usual gaps between them have passed.
const PAUSE_GAPS: u32 = 4;

pub(super) struct Download {
    pub provider: BoatId,
    pub stream: StreamId,
    /// Oldest first.
    pub orders: Vec<Ordered>,
    /// The stamp of an offer that no receipt has answered yet.
    pub echo: Option<u16>,
    /// Whether any symbol that was ordered has come, and when the last did, or else when the feed began.
    pub has_begun: bool,
    pub heard_at: Time,
    pub receipt_at: Time,
    pub last_receipt_at: Time,
    latest: Option<(u16, u16)>,
    /// Symbols since the last receipt.
    unacknowledged: u16,
    /// The recent mean of the time between symbols.
    gap: Duration,
}

pub(super) struct Ordered {
    pub chunk: ChunkId,
    first: u16,
    /// Symbols still to come before the provider has done its part, whether or not they turn out to be of use.
    pub owed: u16,
    /// When the provider counts as slow, and when the chunk is given up.
    pub due_at: Time,
    pub ends_at: Time,
}

impl Download {
    pub fn new(now: Time, provider: BoatId, stream: StreamId) -> Self {
        Self {
            provider,
            stream,
            orders: Vec::new(),
            echo: None,
            has_begun: false,
            heard_at: now,
            receipt_at: now,
            last_receipt_at: now,
            latest: None,
            unacknowledged: 0,
            gap: INITIAL_SYMBOL_GAP,
        }
    }

    /// The symbols on order.
    pub fn missing(&self, cx: &Context) -> usize {
        self.orders.iter().map(|it| usize::from(cx.chunks.missing(it.chunk))).sum()
    }

    /// Whether to order another chunk from a provider that would like so many `symbols` on order.
    pub fn has_room(&self, cx: &Context, symbols: u16, round_trip: Duration) -> bool {
        let trusted = (ORDER_HORIZON + round_trip).div_duration_f64(self.gap) as usize;
        self.orders.len() < MAX_ORDERS && self.missing(cx) < trusted.max(MIN_ORDER_LIMIT).min(symbols.into())
    }

    pub fn order(&mut self, cx: &mut Context, chunk: ChunkId, code: Code, round_trip: Duration) {
        let missing = cx.chunks.missing(chunk);
        let awaited = missing + self.missing(cx).min(MIN_ORDER_LIMIT) as u16;
        self.orders.push(Ordered {
            chunk,
            // A chunk begun with another provider goes on elsewhere in the code.
            first: if missing == code.needed { 0 } else { cx.rng.u16(code.needed..code.length) },
            owed: missing,
            due_at: due_by(cx, awaited, round_trip),
            ends_at: latest_end(cx, awaited, round_trip),
        });
    }

    /// Returns whether the symbol has completed an order.
    pub fn count_symbol(&mut self, cx: &Context, config: &Config, chunk: ChunkId, number: u16) -> bool {
        let overdue = cx.now - self.receipt_at;
        if overdue >= millis(config.download_timeout_ms) {
            // This boat's own timer is long overdue, so the delay is not the provider's fault.
            for order in &mut self.orders {
                order.due_at += overdue;
                order.ends_at += overdue;
            }
        }
        let mut is_complete = false;
        if let Some(at) = self.orders.iter().position(|it| it.chunk == chunk) {
            if std::mem::replace(&mut self.has_begun, true) {
                self.gap = (self.gap * 7 + (cx.now - self.heard_at)) / 8;
            }
            self.heard_at = cx.now;
            self.orders[at].owed = self.orders[at].owed.saturating_sub(1);
            is_complete = cx.chunks.missing(chunk) == 0;
            if is_complete {
                self.orders.remove(at);
            }
        }
        self.latest = Some((chunk.number, number));
        self.unacknowledged = self.unacknowledged.saturating_add(1);
        let is_due = self.unacknowledged >= config.receipt_symbols || self.orders.is_empty();
        let pause = millis(config.receipt_pause_ms).min(self.gap * PAUSE_GAPS + JITTER);
        self.receipt_at = if is_due { cx.now } else { cx.now + pause };
        is_complete
    }

    pub fn receipt(&mut self, cx: &Context, config: &Config, serial: u16) -> Receipt {
        self.unacknowledged = 0;
        self.last_receipt_at = cx.now;
        self.receipt_at = cx.now + millis(config.repeat_ms);
        let order = |it: &Ordered| Order {
            chunk: it.chunk.number,
            first: it.first,
            missing: cx.chunks.missing(it.chunk),
        };
        let orders = self.orders.iter().map(order).collect();
        Receipt { stream: self.stream, serial, echo: self.echo.take(), latest: self.latest, orders }
    }
}
