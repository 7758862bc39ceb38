//! Transfer on point-to-point links. A boat with time to send offers a needy neighbour a few chunks; the
//! neighbour takes the one that is scarcest around it, and that one provider sends all of it.
//!
//! ```text
//! receiver                         provider
//!     | --- Needs, now and then ---> |
//!     | <------ Needs, Offer ------- |
//!     | ------ Answer, Needs ------> |
//!     | <--------- symbols --------- |
//!     | --------- Receipts --------> |    until nothing is missing
//! ```
//!
//! The provider moves first, because only it knows when its radio is free and what it has just decoded.

mod config;
mod downloads;
mod messages;
mod needs;
mod pace;
mod prompts;
mod round_trip;
mod shortfall;
mod upload;
mod uploads;
mod window;

use std::time::Duration;

use driftnet_base::{BoatId, MAX_DATAGRAM, Time, millis};

pub use self::{
    config::Config,
    messages::{Message, Offer, Order, Receipt},
};
use self::{
    downloads::Downloads, needs::Needs, prompts::Prompts, round_trip::excess,
    uploads::Uploads,
};
use crate::{Class, Code, Context, Input, Payload, SlowLink, Strategy};

/// Calling out our needs only has to get offers started, so it is background traffic, and at least this far apart.
const SHORTEST_CALL: Duration = millis(3000);
/// A boat that is far behind calls for a few streams at a time.
const MAX_CALLED: usize = 4;

/// Neither end lets a chunk take longer than this, and this many airtimes for each symbol missing: enough for
/// a quarter of a radio at 80% loss. So a neighbour that drips symbols or receipts holds nothing for long.
const GRACE: Duration = millis(1500);
const SLOWEST: u32 = 25;
/// A link may be far slower than the configured rate. So however fast that is, each symbol is allowed this long.
const LEAST_FOR_A_SYMBOL: Duration = millis(150);
/// Each round trip makes up for most of the last one's losses, so a chunk seldom takes more than this many.
const MOST_TRIPS: u32 = 12;

/// The most chunks on order in one feed.
const MAX_ORDERS: usize = 32;

/// More than any chunk of a 45 MB delta, and a quarter of a block.
const SYMBOLS_PER_PATIENCE: u16 = 174;

pub fn new(config: &crate::Config) -> Box<dyn Strategy> {
    let config = config.unicast;
    Box::new(Unicast {
        needs: Needs::new(config),
        uploads: Uploads::new(config),
        downloads: Downloads::new(config),
        call_at: Time::default(),
        prompts: Prompts::new(config),
    })
}

struct Unicast {
    needs: Needs,
    uploads: Uploads,
    downloads: Downloads,
    call_at: Time,
    prompts: Prompts,
}

impl Strategy for Unicast {
    fn handle(&mut self, cx: &mut Context, input: Input) {
        match input {
            Input::Frame { len, .. } => self.downloads.count_frame(cx, len),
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
                self.uploads.seek_at = cx.now;
                if self.call_at == Time::NEVER && !cx.chunks.wanted().is_empty() {
                    self.call_at = cx.now;
                }
            }
        }
    }

    fn poll(&mut self, cx: &mut Context) {
        self.downloads.poll(cx);
        if self.downloads.stranded() || cx.now >= self.call_at {
            self.call(cx);
        }
        if let Some(to) = self.prompts.poll(cx, self.downloads.count()) {
            for &stream in cx.chunks.wanted().iter().take(MAX_CALLED) {
                send(cx, to, &[self.downloads.needs(cx, stream, Some(to))]);
            }
        }
        for (to, offer, is_first) in self.uploads.poll(cx, &mut self.needs) {
            if is_first || cx.rng.u8(..4) == 0 {
                send(cx, to, &[self.downloads.needs(cx, offer.stream, Some(to)), Message::Offer(offer)]);
            } else {
                send(cx, to, &[Message::Offer(offer)]);
            }
        }
    }

    fn deadline(&self) -> Time {
        self.call_at
            .min(self.prompts.deadline())
            .min(self.downloads.deadline())
            .min(self.uploads.deadline())
    }

    fn take_slow_link(&mut self) -> Option<SlowLink> {
        self.downloads.shortfall.untold.take()
    }
}

impl Unicast {
    fn hear(&mut self, cx: &mut Context, from: BoatId, message: &Message) {
        match message {
            Message::Needs { stream, chunks, feeds } => {
                self.needs.heard(cx, from, *stream, chunks, *feeds);
                if let Some(offer) = self.uploads.consider(cx, &mut self.needs, from, *stream) {
                    send(cx, from, &[self.downloads.needs(cx, *stream, Some(from)), Message::Offer(offer)]);
                }
            }
            Message::Offer(offer) => self.downloads.consider(cx, &self.needs, from, offer),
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
        let period = period.max(if self.downloads.count() == 0 { millis(200) } else { SHORTEST_CALL });
        let is_done = cx.chunks.wanted().is_empty();
        self.call_at = if is_done { Time::NEVER } else { cx.between(period * 3 / 4, period * 5 / 4) };
    }
}

fn send(cx: &mut Context, to: BoatId, messages: &[Message]) {
    cx.air.send(Class::Control, Some(to), messages.iter().map(Payload::new).collect());
}

/// When a chunk is late, by the configured rate.
fn due_by(cx: &Context, missing: u16, round_trip: Duration) -> Time {
    cx.now
        + GRACE
        + excess(round_trip) * MOST_TRIPS
        + cx.radio.airtime(MAX_DATAGRAM) * SLOWEST * missing.into()
}

/// When it is given up.
fn latest_end(cx: &Context, missing: u16, round_trip: Duration) -> Time {
    due_by(cx, missing, round_trip).max(cx.now + GRACE + LEAST_FOR_A_SYMBOL * missing.into())
}

/// A provider must read and encode a whole chunk before it can send any of it, so a large one, such as a block of a
/// model, is given more `patience`. Asking again would only put another job in a slow disk's queue.
fn to_read(patience: Duration, code: Code) -> Duration {
    patience * u32::from(1 + code.needed / SYMBOLS_PER_PATIENCE)
}
