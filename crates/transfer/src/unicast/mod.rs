//! Transfer on point-to-point links. Each station feeds a few neighbours and is fed by a few. A *feed* is a standing flow of
//! chunks from one provider to one receiver, which orders the next chunk before the last has ended.
//!
//! ```text
//! receiver                           provider
//!     | ---- Needs, now and then ----> |
//!     | <----------- Offer ----------- |
//!     | ---- Receipt, with orders ---> |
//!     | <---------- symbols ---------- |
//!     | ---------- Receipts ---------> |
//!     | <--- Offer, among symbols ---- |    whenever the orders run short
//! ```
//!
//! The provider proposes chunks, because only it knows what it has just decoded and what it has sent to others. The receiver
//! decides, because only it knows what its other providers are sending. So no chunk is sent to a boat twice.
//!
//! - Providing: `needs` (who needs what), `offers` (whom to feed), `uploads` and `upload` (what to send), and `window`,
//!   `pipe`, `queue`, `coasting` and `beat` (when to send it).
//! - Receiving: `prompts` (finding providers), `downloads` and `download` (orders and receipts), and `shortfall`.

mod beat;
mod coasting;
mod config;
mod download;
mod downloads;
mod messages;
mod needs;
mod offers;
mod pipe;
mod prompts;
mod queue;
mod round_trip;
mod shortfall;
mod timers;
mod upload;
mod uploads;
mod window;

use std::time::Duration;

use driftnet_base::{BoatId, MAX_DATAGRAM, Time};

pub use self::{
    config::Config,
    messages::{Message, Offer, Order, Receipt},
};
use self::{
    downloads::Downloads,
    needs::Needs,
    offers::Offers,
    prompts::Prompts,
    round_trip::excess,
    timers::{CALL_INTERVAL, CALL_INTERVAL_WHILE_FED, CHUNK_BASE_TIMEOUT, MIN_TIME_PER_SYMBOL},
    uploads::Uploads,
};
use crate::{Class, Code, Context, Input, Payload, SlowLink, Strategy};

/// A boat that is far behind calls for a few streams at a time.
const MAX_CALLED: usize = 4;

/// A chunk is late after this many airtimes for each missing symbol, which is enough for a quarter of a radio at 80% loss.
/// So a neighbour that drips symbols or receipts holds nothing for long.
const MAX_AIRTIMES_PER_SYMBOL: u32 = 25;
/// Each round trip makes up for most of the last one's losses, so a chunk seldom takes more than this many.
const MAX_TRIPS_PER_CHUNK: u32 = 12;

/// The most chunks on order in one feed.
const MAX_ORDERS: usize = 32;

/// A chunk gets one more timeout for this many symbols: more than any chunk of a 45 MB delta, and a quarter of a block.
const SYMBOLS_PER_TIMEOUT: u16 = 174;

pub fn new(config: &crate::Config) -> Box<dyn Strategy> {
    let config = config.unicast;
    Box::new(Unicast {
        needs: Needs::default(),
        offers: Offers::new(config),
        uploads: Uploads::new(config),
        downloads: Downloads::new(config),
        call_at: Time::default(),
        prompts: Prompts::new(config),
    })
}

struct Unicast {
    needs: Needs,
    offers: Offers,
    uploads: Uploads,
    downloads: Downloads,
    call_at: Time,
    prompts: Prompts,
}

impl Strategy for Unicast {
    fn handle(&mut self, cx: &mut Context, input: Input) {
        let cx = &mut cx.within_limit();
        match input {
            Input::Frame { .. } => {}
            Input::Message { from, payload } => {
                payload.decode().into_iter().for_each(|it| self.hear(cx, from, it))
            }
            // Even one that cannot be trusted yet. A link stalls without receipts, and its next voucher comes only
            // with more symbols.
            Input::Symbol { from, symbol, .. } => {
                self.downloads.handle_symbol(cx, from, symbol.chunk, symbol.number)
            }
            Input::Changed => {
                self.needs.tidy(cx);
                self.downloads.handle_change(cx);
                self.offers.wake(cx.now);
                if self.call_at == Time::NEVER && !cx.chunks.wanted().is_empty() {
                    self.call_at = cx.now;
                }
            }
        }
    }

    fn poll(&mut self, cx: &mut Context) {
        let cx = &mut cx.within_limit();
        self.downloads.poll(cx);
        if self.downloads.take_stranded() || cx.now >= self.call_at {
            self.call(cx);
        }
        if let Some(to) = self.prompts.poll(cx, !self.downloads.is_empty()) {
            for &stream in cx.chunks.wanted().iter().take(MAX_CALLED) {
                send(cx, to, &[self.downloads.needs(cx, stream, Some(to))]);
            }
        }
        if self.uploads.poll(cx) {
            self.offers.wake(cx.now);
        }
        for (to, offer) in self.offers.poll(cx, &mut self.needs, &mut self.uploads) {
            send(cx, to, &[Message::Offer(offer)]);
        }
        self.uploads.watch_for_lapses();
    }

    fn deadline(&self) -> Time {
        self.call_at
            .min(self.prompts.deadline())
            .min(self.downloads.deadline())
            .min(self.offers.deadline())
            .min(self.uploads.deadline())
    }

    fn take_slow_link(&mut self) -> Option<SlowLink> {
        self.downloads.shortfall.untold.take()
    }

    fn take_slow_rate(&mut self) -> Option<u64> {
        self.downloads.shortfall.lasting.take()
    }
}

impl Unicast {
    fn hear(&mut self, cx: &mut Context, from: BoatId, message: &Message) {
        match message {
            Message::Needs { stream, chunks, feeds } => {
                self.needs.heard(cx, from, *stream, chunks, *feeds);
                self.offers.heard(from, *stream);
            }
            Message::Offer(offer) => {
                if cx.neighbours.is_nearer(from) {
                    self.uploads.beat.follow(cx.now, offer.beat);
                }
                self.downloads.consider(cx, from, offer);
            }
            Message::Receipt(receipt) => self.uploads.acknowledge(cx, &mut self.needs, from, receipt),
        }
    }

    /// Tells every neighbour what this boat needs.
    fn call(&mut self, cx: &mut Context) {
        let mut period = Duration::ZERO;
        for &stream in cx.chunks.wanted().iter().take(MAX_CALLED) {
            let needs = Payload::new(&self.downloads.needs(cx, stream, None));
            period += cx.air.period(Class::Background, needs.frame_len());
            cx.air.send(Class::Control, None, vec![needs]);
        }
        let period =
            period.max(if self.downloads.is_empty() { CALL_INTERVAL } else { CALL_INTERVAL_WHILE_FED });
        let is_done = cx.chunks.wanted().is_empty();
        self.call_at = if is_done { Time::NEVER } else { cx.between(period * 3 / 4, period * 5 / 4) };
    }
}

fn send(cx: &mut Context, to: BoatId, messages: &[Message]) {
    cx.air.send(Class::Control, Some(to), messages.iter().map(Payload::new).collect());
}

/// The timestamp of an offer. Its answer echoes it, which times the round trip.
fn stamp(at: Time) -> u16 {
    beat::in_millis(at) as u16
}

/// When a chunk is late, by the configured rate.
fn due_by(cx: &Context, missing: u16, round_trip: Duration) -> Time {
    cx.now
        + CHUNK_BASE_TIMEOUT
        + excess(round_trip) * MAX_TRIPS_PER_CHUNK
        + cx.radio.airtime(MAX_DATAGRAM) * MAX_AIRTIMES_PER_SYMBOL * missing.into()
}

/// When both ends give a chunk up.
fn latest_end(cx: &Context, missing: u16, round_trip: Duration) -> Time {
    due_by(cx, missing, round_trip).max(cx.now + CHUNK_BASE_TIMEOUT + MIN_TIME_PER_SYMBOL * missing.into())
}

/// Lengthens a timeout for a large chunk, such as a block of a model, since a provider must read and encode all of it
/// first. Asking again would only put another job in a slow disk's queue.
fn scaled_to_chunk(timeout: Duration, code: Code) -> Duration {
    timeout * u32::from(1 + code.needed / SYMBOLS_PER_TIMEOUT)
}
