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
mod offers;
mod prompts;
mod round_trip;
mod shortfall;
mod uploads;

use std::time::Duration;

use driftnet_base::{BoatId, MAX_DATAGRAM, Time, millis};

pub use self::{
    config::Config,
    messages::{Message, Offer, Receipt},
};
use self::{
    downloads::Downloads, needs::Needs, offers::Offers, prompts::Prompts, round_trip::RoundTrip,
    uploads::Uploads,
};
use crate::{Class, Code, Context, Input, Payload, SlowLink, Strategy};

/// Calling out our needs only has to get offers started, so it is background traffic, and at least this far apart.
const SHORTEST_CALL: Duration = millis(200);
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

/// More than any chunk of a 45 MB delta, and a quarter of a block.
const SYMBOLS_PER_PATIENCE: u16 = 174;

pub fn new(config: &crate::Config) -> Box<dyn Strategy> {
    let config = config.unicast;
    Box::new(Unicast {
        needs: Needs::default(),
        offers: Offers::new(config),
        uploads: Uploads::new(config),
        downloads: Downloads::new(config),
        call_at: Time::default(),
        prompts: Prompts::default(),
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
                self.offers.wake(cx.now);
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
        for to in self.prompts.poll(cx, self.downloads.provider()) {
            for &stream in cx.chunks.wanted().iter().take(MAX_CALLED) {
                send(cx, to, &[self.downloads.needs(cx, stream)]);
            }
        }
        if let Some((to, offer)) = self.offers.poll(cx, &mut self.needs, &self.uploads) {
            note!(cx, "offer", "", to = to.0);
            send(cx, to, &[self.downloads.needs(cx, offer.stream), Message::Offer(offer)]);
        }
        self.uploads.poll(cx, &self.offers.round_trip);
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
}

impl Unicast {
    fn hear(&mut self, cx: &mut Context, from: BoatId, message: &Message) {
        match message {
            Message::Needs { stream, chunks } => {
                self.needs.heard(cx, from, *stream, chunks);
                self.offers.wake(cx.now);
            }
            Message::Offer(offer) => self.answer(cx, from, offer),
            &Message::Answer { offer, receipt } => {
                let has_room = self.uploads.has_room_for(from);
                match (self.offers.answered(cx.now, from, offer, receipt.is_some(), has_room), receipt) {
                    (true, Some(receipt)) => {
                        note!(cx, "upload", "", to = from.0, chunk = receipt.chunk.number);
                        self.needs.met(from, receipt.chunk);
                        self.uploads.begin(cx, from, receipt, &self.offers.round_trip);
                    }
                    (true, None) => note!(cx, "not_sent", "offer_declined", to = from.0),
                    (false, _) => {}
                }
            }
            Message::Receipt(receipt) => self.uploads.acknowledge(cx.now, from, *receipt),
        }
    }

    /// Tells every neighbour what this boat needs.
    fn call(&mut self, cx: &mut Context) {
        let mut period = Duration::ZERO;
        for &stream in cx.chunks.wanted().iter().take(MAX_CALLED) {
            let needs = Payload::new(&self.downloads.needs(cx, stream));
            period += cx.air.period(Class::Background, needs.frame_len());
            cx.air.send(Class::Control, None, vec![needs]);
        }
        let period = period.max(SHORTEST_CALL);
        let is_done = cx.chunks.wanted().is_empty();
        self.call_at = if is_done { Time::NEVER } else { cx.between(period * 3 / 4, period * 5 / 4) };
        self.prompts.called(cx, period);
    }

    fn answer(&mut self, cx: &mut Context, provider: BoatId, offer: &Offer) {
        let receipt = self.downloads.consider(cx, &self.needs, provider, offer);
        let answer =
            [Message::Answer { offer: offer.serial, receipt }, self.downloads.needs(cx, offer.stream)];
        if receipt.is_some() {
            // A later receipt covers for a lost one. Nothing covers for the first, so it goes twice.
            send(cx, provider, &answer[..1]);
        }
        send(cx, provider, &answer);
    }
}

fn send(cx: &mut Context, to: BoatId, messages: &[Message]) {
    cx.air.send(Class::Control, Some(to), messages.iter().map(Payload::new).collect());
}

/// When a chunk is late, by the configured rate.
fn due_by(cx: &Context, missing: u16, round_trip: &RoundTrip) -> Time {
    cx.now
        + GRACE
        + round_trip.excess() * MOST_TRIPS
        + cx.radio.airtime(MAX_DATAGRAM) * SLOWEST * missing.into()
}

/// When it is given up.
fn latest_end(cx: &Context, missing: u16, round_trip: &RoundTrip) -> Time {
    due_by(cx, missing, round_trip).max(cx.now + GRACE + LEAST_FOR_A_SYMBOL * missing.into())
}

/// A provider must read and encode a whole chunk before it can send any of it, so a large one, such as a block of a
/// model, is given more `patience`. Asking again would only put another job in a slow disk's queue.
fn to_read(patience: Duration, code: Code) -> Duration {
    patience * u32::from(1 + code.needed / SYMBOLS_PER_PATIENCE)
}
