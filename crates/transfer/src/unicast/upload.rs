//! The providing end of one feed: what its receiver has ordered, and which symbol goes next.

use std::time::Duration;

use driftnet_base::{BoatId, StreamId, Time, millis};

use super::{
    Config, MAX_ORDERS, Order, Receipt, latest_end, needs::Needs, round_trip::excess, scaled_to_chunk,
    window::Window,
};
use crate::{Code, Context, SymbolId};

/// A receipt that is further behind the last than this comes from a receiver that has restarted.
const MAX_REORDERING: u16 = 255;
/// How many of a feed's chunks are encoded ahead. More would be pushed out of the node's cache before their turn.
const PREPARED_CHUNKS: usize = 6;
/// A provider with time to spare sends one more symbol for so many that a chunk lacks, in case some are lost.
const SYMBOLS_PER_SPARE: u16 = 3;

pub(super) struct Upload {
    pub to: BoatId,
    pub stream: StreamId,
    /// The receiver's lag, with what is on order, and the feed's claim on the radio.
    pub lag: usize,
    pub weight: f64,
    pub window: Window,
    /// The chunks that the receiver is expected to take from the last offer.
    pub proposed: Vec<u16>,
    /// When the offer was made that still awaits an answer.
    pub offered_at: Option<Time>,
    pub heard_at: Time,
    /// Oldest first.
    tasks: Vec<ChunkTask>,
    serial: Option<u16>,
    active_at: Time,
}

/// One chunk that has been ordered.
struct ChunkTask {
    chunk: u16,
    code: Code,
    next: u16,
    missing: u16,
    in_flight: u16,
    ends_at: Time,
}

impl ChunkTask {
    fn lacks_a_symbol(&self, with_spares: bool) -> bool {
        let spares = if with_spares { self.missing.div_ceil(SYMBOLS_PER_SPARE) } else { 0 };
        self.missing + spares > self.in_flight
    }
}

impl Upload {
    pub fn new(now: Time, to: BoatId, stream: StreamId) -> Self {
        Self {
            to,
            stream,
            lag: 0,
            weight: 1.0,
            window: Window::new(now),
            proposed: Vec::new(),
            offered_at: None,
            heard_at: now,
            tasks: Vec::new(),
            serial: None,
            active_at: now,
        }
    }

    pub fn orders(&self) -> usize {
        self.tasks.len()
    }

    /// What will still be missing if all in flight arrive.
    pub fn unsent(&self) -> usize {
        self.tasks.iter().map(|task| usize::from(task.missing.saturating_sub(task.in_flight))).sum()
    }

    pub fn lacks_a_symbol(&self, with_spares: bool) -> bool {
        self.tasks.iter().any(|task| task.lacks_a_symbol(with_spares))
    }

    /// Whether the feed has more to do than make up for losses.
    pub fn goes_on(&self) -> bool {
        self.offered_at.is_some() || self.unsent() > 0
    }

    /// The weight is the lag as a share of the stream, so a small release passes a large one.
    pub fn weigh(&mut self, cx: &Context, needs: &Needs, config: &Config) {
        self.lag = needs.lag(cx, self.to, self.stream) + self.orders();
        let chunks = cx.chunks.stream(self.stream).map_or(1, |it| it.layout.chunks);
        self.weight = (self.lag + config.far_behind_chunks) as f64 / f64::from(chunks);
    }

    /// Returns whether the receipt is later than any before it, and remembers it if so.
    pub fn accept_serial(&mut self, receipt: &Receipt) -> bool {
        let is_newer = self.serial.is_none_or(|last| last.wrapping_sub(receipt.serial) > MAX_REORDERING);
        if is_newer {
            self.serial = Some(receipt.serial);
        }
        is_newer
    }

    pub fn heard(&mut self, now: Time) {
        self.heard_at = now;
        self.active_at = now;
    }

    /// Takes the receiver's orders in place of the last. A new one counts only if it `was_offered`.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        orders: &[Order],
        round_trip: Duration,
        mut was_offered: impl FnMut(u16) -> bool,
    ) {
        let was_idle = self.tasks.is_empty();
        self.tasks.retain(|task| orders.iter().any(|order| order.chunk == task.chunk));
        let mut ahead = 0_u16;
        for &Order { chunk, first, missing } in orders.iter().take(MAX_ORDERS) {
            let Some(code) = cx.chunks.code(self.stream.chunk(chunk)) else { continue };
            let missing = missing.min(code.needed);
            ahead = ahead.saturating_add(missing);
            if let Some(task) = self.tasks.iter_mut().find(|task| task.chunk == chunk) {
                task.missing = task.missing.min(missing);
            } else if self.tasks.len() < MAX_ORDERS && was_offered(chunk) {
                note!(cx, "upload", "", to = self.to.0, chunk = chunk);
                let (next, ends_at) = (first % code.length, latest_end(cx, ahead, round_trip));
                self.tasks.push(ChunkTask { chunk, code, next, missing, in_flight: 0, ends_at });
                self.offered_at = None;
                self.proposed.retain(|&it| it != chunk);
                if was_idle {
                    self.heard(cx.now);
                }
            }
        }
        self.tasks.retain(|task| {
            task.missing > 0 && cx.now < task.ends_at && cx.chunks.offers(self.stream.chunk(task.chunk))
        });
        self.tasks.iter_mut().for_each(|task| task.in_flight = 0);
        for chunk in self.window.awaited() {
            if let Some(task) = self.tasks.iter_mut().find(|task| task.chunk == chunk) {
                task.in_flight = task.in_flight.saturating_add(1);
            }
        }
    }

    /// Has the node read and encode the next few chunks.
    pub fn prepare(&self, cx: &mut Context) {
        for task in self.tasks.iter().filter(|task| task.in_flight == 0).take(PREPARED_CHUNKS) {
            cx.air.prepare(SymbolId::plain(self.stream.chunk(task.chunk), task.next));
        }
    }

    /// When the feed ends, unless the receiver speaks.
    pub fn lapses_at(&self, config: &Config, round_trip: Duration) -> Time {
        // If the last symbols in flight are lost, it takes a second round trip to draw a receipt.
        let timeout = millis(config.upload_timeout_ms) + 2 * excess(round_trip);
        match (self.tasks.first(), self.offered_at) {
            (Some(task), _) => self.heard_at + scaled_to_chunk(timeout, task.code),
            // One late answer, as from a boat that was paused, can make the trip seem very long. An answer that really takes
            // that long opens the feed again.
            (None, Some(at)) => at + (round_trip - excess(round_trip)) + millis(config.offer_slack_ms),
            (None, None) => Time::default(),
        }
    }

    /// When a symbol goes whatever the windows say, to draw a receipt.
    pub fn probe_at(&self, timeout: Duration) -> Time {
        if self.tasks.is_empty() { Time::NEVER } else { self.active_at + timeout }
    }

    /// Sends a symbol of the oldest chunk that lacks one.
    pub fn send(&mut self, cx: &mut Context, is_probe: bool, with_spares: bool) -> bool {
        for task in self.tasks.iter_mut().filter(|task| is_probe || task.lacks_a_symbol(with_spares)) {
            let symbol = SymbolId::plain(self.stream.chunk(task.chunk), task.next);
            if cx.air.send_symbol(Some(self.to), symbol) > 0 {
                self.window.push(cx.now, task.chunk, task.next);
                task.next = (task.next + 1) % task.code.length;
                task.in_flight = task.in_flight.saturating_add(1);
                self.active_at = cx.now;
                return true;
            }
        }
        false
    }
}
