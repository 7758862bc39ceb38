//! Transfer on one shared channel, in two layers.
//!
//! [`pull`] always works and needs no shared time, but hidden senders collide and it takes twice as long. So
//! when much is to be moved, a holder takes a [`sounding`] of the radio and starts a beat. Boats that keep it
//! elect a few senders for each of its [`rounds`], and rest from pulling for as long as that feeds them.

mod conductor;
mod election;
mod gauge;
mod neighbourhood;
mod plan;
mod pull;
mod rounds;
mod schedule;
mod sounding;
mod turn;

use driftnet_release::BoatId;

use self::{gauge::Gauge, neighbourhood::Neighbourhood, pull::Pull, rounds::Rounds, sounding::Sounding};
use super::Transfer;
use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    wire::{Ballot, ChunkId, Message},
};

#[derive(Default)]
pub(super) struct Channel {
    neighbourhood: Neighbourhood,
    gauge: Gauge,
    pull: Pull,
    sounding: Option<Sounding>,
    rounds: Option<Rounds>,
}

impl Transfer for Channel {
    fn handle_message(&mut self, io: &mut Io, cargo: &Cargo, sender: BoatId, message: &Message) {
        self.neighbourhood.heard(io, sender, message);
        sounding::assist(io, &self.gauge, sender, message);
        if let Some(sounding) = &mut self.sounding {
            sounding.handle(io, sender, message);
        }
        match *message {
            Message::Ballot(ref ballot) => self.heard_ballot(io, cargo, sender, ballot),
            Message::Ask { from, chunk, missing, more } if from == io.id && cargo.offers(chunk) => {
                self.asked(io, cargo, sender, chunk, missing, more);
            }
            _ => {}
        }
        if let Some(rounds) = &mut self.rounds {
            rounds.handle_message(io, message);
        }
        let busy = self.sounding.is_some();
        let resting = |stream| busy || self.rounds.as_ref().is_some_and(|rounds| rounds.displaces(stream));
        self.pull.handle_message(io, cargo, sender, message, resting);
    }

    fn handle_symbol(&mut self, io: &mut Io, cargo: &Cargo, sender: BoatId, chunk: ChunkId, number: u16) {
        let Some(code) = cargo.code(chunk) else { return };
        self.gauge.heard(io.now, sender, chunk, number, code.length());
        match &mut self.rounds {
            Some(rounds) => rounds.handle_symbol(io, cargo, sender, chunk, number),
            None => self.pull.stir(io),
        }
        self.pull.handle_symbol(io, cargo, chunk);
    }

    fn handle_change(&mut self, io: &mut Io, cargo: &Cargo) {
        self.pull.handle_change(io, cargo);
        self.neighbourhood.poll(io, self.rounds.is_some());
    }

    fn deadline(&self) -> Time {
        let sounding = self.sounding.as_ref().map_or(Time::NEVER, Sounding::deadline);
        self.pull.deadline().min(sounding).min(self.rounds.as_ref().map_or(Time::NEVER, Rounds::deadline))
    }

    fn poll(&mut self, io: &mut Io, cargo: &mut Cargo) {
        if let Some(sounding) = self.sounding.take_if(|sounding| !sounding.poll(io, cargo))
            && let Some((beat, conductor)) = sounding.finish(io)
        {
            self.neighbourhood.forget_needs();
            self.rounds = Rounds::conduct(io, cargo, beat, conductor);
        }
        let Self { rounds, neighbourhood, gauge, pull, .. } = self;
        if rounds.take_if(|rounds| !rounds.poll(io, cargo, neighbourhood, gauge, pull)).is_some() {
            io.keep_silences(None);
        }
        let busy = self.sounding.is_some();
        pull.poll(io, cargo, |stream| busy || rounds.as_ref().is_some_and(|rounds| rounds.displaces(stream)));
    }
}

impl Channel {
    fn heard_ballot(&mut self, io: &mut Io, cargo: &Cargo, sender: BoatId, ballot: &Ballot) {
        let joins =
            ballot.warmth > 0 && self.rounds.as_mut().is_none_or(|rounds| rounds.yields_to(io, ballot));
        if joins && let Some(rounds) = Rounds::join(io, cargo, ballot) {
            if self.rounds.as_ref().is_none_or(|old| old.stream() != rounds.stream()) {
                self.neighbourhood.forget_needs();
            }
            (self.rounds, self.sounding) = (Some(rounds), None);
            self.pull.stop();
        }
        if let Some(rounds) = &mut self.rounds {
            rounds.handle_ballot(io, &mut self.neighbourhood, sender, ballot);
        }
    }

    fn asked(&mut self, io: &mut Io, cargo: &Cargo, asker: BoatId, chunk: ChunkId, missing: u16, more: u16) {
        let other_beat = self.rounds.as_ref().filter(|rounds| rounds.stream() != chunk.stream);
        if self.sounding.is_some() || self.rounds.as_ref().is_some_and(Rounds::is_sending) {
            return;
        }
        let free = self.rounds.is_none() || other_beat.is_some_and(|rounds| !rounds.is_engaged());
        if free && !self.pull.is_sending() && sounding::is_worth_a_beat(cargo, chunk, more) {
            self.sounding = Some(Sounding::new(io, cargo, asker, chunk));
        } else {
            self.pull.answer(io, cargo, chunk, missing);
        }
    }
}
