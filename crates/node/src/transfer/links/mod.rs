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
//! The constants in this folder were tuned together: see journal/11-links.md.

mod downloads;
mod needs;
mod offers;
mod uploads;

use std::time::Duration;

use driftnet_base::millis;
use driftnet_release::{BoatId, Code};

use self::{downloads::Downloads, needs::Needs, offers::Offers, uploads::Uploads};
use super::Transfer;
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{ChunkId, MAX_DATAGRAM, Message, Offer},
};

/// Calling out our needs takes a frame for each neighbour, and only has to get offers started. It gets this
/// share of the radio, which is all that a boat with nobody to help it ever sends.
const CALL_SHARE: f64 = 0.004;
const SHORTEST_CALL: Duration = millis(200);
/// A boat that is far behind calls for a few streams at a time.
const MAX_CALLED: usize = 4;

/// Neither end lets a chunk take longer than this, and this many airtimes for each symbol missing: enough for
/// a quarter of a radio at 80% loss. So a neighbour that drips symbols or receipts holds nothing for long.
const GRACE: Duration = millis(1500);
const SLOWEST: u32 = 25;

/// More than any chunk of a 45 MB delta, and a quarter of a block.
const BYTES_PER_PATIENCE: usize = 250_000;

#[derive(Default)]
pub(super) struct Links {
    needs: Needs,
    offers: Offers,
    uploads: Uploads,
    downloads: Downloads,
    call_at: Time,
}

impl Transfer for Links {
    fn handle_message(&mut self, io: &mut Io, holdings: &Holdings, sender: BoatId, message: &Message) {
        match message {
            Message::Needs { stream, chunks } => {
                self.needs.heard(io.now, holdings, sender, *stream, chunks);
                self.offers.wake(io.now);
            }
            Message::Offer(offer) => self.answer(io, holdings, sender, offer),
            &Message::Answer { offer, receipt } => {
                if self.offers.answered(io.now, sender, offer, receipt.is_some())
                    && let Some(receipt) = receipt
                {
                    self.needs.met(sender, receipt.chunk);
                    self.uploads.begin(io, holdings, sender, receipt);
                }
            }
            Message::Receipt(receipt) => self.uploads.acknowledge(io.now, sender, *receipt),
            _ => {}
        }
    }

    fn handle_symbol(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        sender: BoatId,
        chunk: ChunkId,
        number: u16,
    ) {
        self.downloads.handle_symbol(io, holdings, sender, chunk, number);
    }

    fn handle_change(&mut self, io: &mut Io, holdings: &Holdings) {
        self.needs.tidy(io.now, holdings);
        self.downloads.handle_change(holdings);
        self.offers.wake(io.now);
        if self.call_at == Time::NEVER && holdings.wanted().next().is_some() {
            self.call_at = io.now;
        }
    }

    fn deadline(&self) -> Time {
        self.call_at.min(self.downloads.deadline()).min(self.offers.deadline()).min(self.uploads.deadline())
    }

    fn poll(&mut self, io: &mut Io, holdings: &mut Holdings) {
        self.downloads.poll(io, holdings);
        if self.downloads.stranded() || io.now >= self.call_at {
            self.call(io, holdings);
        }
        if let Some((to, offer)) = self.offers.poll(io, holdings, &mut self.needs, &self.uploads) {
            io.send(
                crate::link::Class::Control,
                Some(to),
                &[self.downloads.needs(holdings, offer.stream), Message::Offer(offer)],
            );
        }
        self.uploads.poll(io, holdings, self.offers.round_trip());
    }
}

impl Links {
    fn call(&mut self, io: &mut Io, holdings: &Holdings) {
        let before = io.egress.idle_at().max(io.now);
        for (stream, _) in holdings.wanted().take(MAX_CALLED) {
            io.send(crate::link::Class::Control, None, &[self.downloads.needs(holdings, stream)]);
        }
        let period = (io.egress.idle_at() - before).div_f64(CALL_SHARE).max(SHORTEST_CALL);
        self.call_at = match holdings.wanted().next() {
            Some(_) => io.between(period * 3 / 4, period * 5 / 4),
            None => Time::NEVER,
        };
    }

    fn answer(&mut self, io: &mut Io, holdings: &Holdings, provider: BoatId, offer: &Offer) {
        let receipt = self.downloads.consider(io, holdings, &self.needs, provider, offer);
        let answer =
            [Message::Answer { offer: offer.serial, receipt }, self.downloads.needs(holdings, offer.stream)];
        if receipt.is_some() {
            // A later receipt covers for a lost one. Nothing covers for the first, so it goes twice.
            io.send(crate::link::Class::Control, Some(provider), &answer[..1]);
        }
        io.send(crate::link::Class::Control, Some(provider), &answer);
    }
}

fn latest_end(io: &Io, missing: u16) -> Time {
    io.now + GRACE + io.radio.airtime(MAX_DATAGRAM) * SLOWEST * missing.into()
}

/// A provider must read and encode a whole chunk before it can send any of it, so a large one, such as a block of a
/// model, is given more `patience`. Asking again would only put another job in a slow disk's queue.
fn to_read(patience: Duration, code: Code) -> Duration {
    patience * (1 + code.chunk_len() / BYTES_PER_PATIENCE) as u32
}
