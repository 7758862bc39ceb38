//! Transfer on point-to-point links: each boat pulls the chunks that are rarest among its neighbours, each
//! from one provider, a few at a time.

mod downloads;
mod swarm;
mod uploads;

use std::time::Duration;

use driftnet_release::BoatId;

use self::{downloads::Downloads, swarm::Swarm, uploads::Uploads};
use super::{Transfer, adverts::Demand};
use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    time::{millis, seconds},
    wire::{Advert, ChunkId, Message},
};

/// An advert is one frame to each neighbour. They get this share of the radio, within these periods.
const ADVERT_SHARE: f64 = 0.025;
const SHORTEST_ADVERT: Duration = millis(250);
/// An advert that says nothing new is repeated only this often.
const REPEAT_ADVERT: Duration = seconds(4);

#[derive(Default)]
pub(super) struct Links {
    demand: Demand,
    swarm: Swarm,
    downloads: Downloads,
    uploads: Uploads,
    advertised: Vec<Advert>,
    advertised_at: Time,
    advert_at: Time,
}

impl Transfer for Links {
    fn handle_message(&mut self, io: &mut Io, cargo: &Cargo, sender: BoatId, message: &Message) {
        match *message {
            Message::Advert(ref advert) => {
                if advert.wants && self.demand.note(io.now, cargo, advert.stream) {
                    self.advert_at = self.advert_at.min(io.between(Duration::ZERO, SHORTEST_ADVERT));
                }
                if self.swarm.heard(io.now, cargo, sender, advert) {
                    self.downloads.look_again(io.now);
                }
            }
            Message::Grant { chunk, start, end } => self.uploads.grant(io, cargo, sender, chunk, start..end),
            Message::Enough(chunk) => self.uploads.end(sender, chunk),
            Message::Busy(chunk) => self.downloads.refused(io, &mut self.swarm, sender, chunk),
            _ => {}
        }
    }

    fn handle_symbol(&mut self, io: &mut Io, cargo: &Cargo, sender: BoatId, chunk: ChunkId, number: u16) {
        self.downloads.handle_symbol(io, cargo, sender, chunk, number);
    }

    fn handle_change(&mut self, io: &mut Io, cargo: &Cargo) {
        self.swarm.tidy(io.now, cargo);
        self.downloads.look_again(io.now);
        if self.advertised.is_empty() && !self.demand.adverts(io.now, cargo).is_empty() {
            self.advert_at = self.advert_at.min(io.between(Duration::ZERO, SHORTEST_ADVERT));
        }
    }

    fn deadline(&self) -> Time {
        self.advert_at.min(self.downloads.deadline()).min(self.uploads.deadline())
    }

    fn poll(&mut self, io: &mut Io, cargo: &mut Cargo) {
        self.downloads.poll(io, cargo, &mut self.swarm);
        if io.now >= self.advert_at {
            self.advertise(io, cargo);
        }
        self.uploads.poll(io, cargo);
    }
}

impl Links {
    fn advertise(&mut self, io: &mut Io, cargo: &Cargo) {
        let mut adverts = self.demand.adverts(io.now, cargo);
        for advert in &mut adverts {
            advert.coming = self.downloads.coming(advert.stream).collect();
        }
        let before = io.air_free_at().max(io.now);
        if adverts != self.advertised || io.now - self.advertised_at >= REPEAT_ADVERT {
            for advert in &adverts {
                io.send(None, &[Message::Advert(advert.clone())]);
            }
            (self.advertised, self.advertised_at) = (adverts, io.now);
        }
        let period = (io.air_free_at() - before).div_f64(ADVERT_SHARE).max(SHORTEST_ADVERT);
        self.advert_at =
            if self.advertised.is_empty() { Time::NEVER } else { io.between(period * 3 / 4, period * 5 / 4) };
    }
}
