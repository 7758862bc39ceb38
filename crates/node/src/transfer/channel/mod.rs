//! Transfer on one shared channel, in two layers.
//!
//! [`pull`] always works and needs no shared time, but hidden senders collide and it takes twice as long. So
//! when much is to be moved, boats keep a [`beat`], and rest from pulling for as long as it feeds them.

mod adverts;
mod askers;
mod beat;
mod caution;
mod crowding;
mod pull;
mod volleys;

use driftnet_release::BoatId;

use self::{askers::Askers, beat::Keeper, pull::Pull};
use super::Transfer;
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{Body, ChunkId, Message},
};

#[derive(Default)]
pub(super) struct Channel {
    askers: Askers,
    beat: Keeper,
    pull: Pull,
}

impl Transfer for Channel {
    fn handle_message(&mut self, io: &mut Io, holdings: &Holdings, sender: BoatId, message: &Message) {
        if let Message::Ask { from, chunk, missing, more } = *message
            && !(self.askers.heeds(io.now, sender, chunk.stream, (more, missing))
                && self.beat.has_room_for(io, holdings, from, chunk, missing))
        {
            return;
        }
        if self.beat.handle_message(io, holdings, sender, message) {
            self.pull.stop();
        }
        let now = io.now;
        self.pull.handle_message(io, holdings, sender, message, |stream| self.beat.displaces(now, stream));
        if let Message::Ask { from, chunk, missing, more } = *message
            && from == io.id
            && holdings.offers(chunk)
            && !self.beat.is_busy(now, chunk.stream)
            && (self.pull.rules_out_a_beat(io, chunk.stream, more)
                || !self.beat.try_to_start(io, holdings, sender, chunk, more))
        {
            self.pull.answer(io, holdings, chunk, missing);
        }
    }

    fn overhear(&mut self, io: &mut Io, sender: BoatId, body: &Body) {
        if matches!(body, Body::Messages(_)) && sender != io.id && !self.beat.knows(sender) {
            self.pull.meet(io);
        }
        if let Body::Symbol(chunk, symbol) = body
            && sender != io.id
            && io.radio.is_capped()
        {
            self.pull.share_the_cap(
                io,
                sender,
                *chunk,
                symbol.number,
                self.beat.displaces(io.now, chunk.stream),
            );
        }
        self.beat.overhear(io, sender, body);
    }

    fn handle_symbol(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        sender: BoatId,
        chunk: ChunkId,
        number: u16,
    ) {
        self.beat.handle_symbol(io, holdings, sender, chunk, number);
        self.pull.handle_symbol(io, holdings, chunk, self.beat.displaces(io.now, chunk.stream));
    }

    fn handle_change(&mut self, io: &mut Io, holdings: &Holdings) {
        self.pull.handle_change(io, holdings);
        self.beat.review(io);
    }

    fn greeting(&self) -> Option<Message> {
        self.beat.following().map(Message::Following)
    }

    fn deadline(&self) -> Time {
        self.pull.deadline().min(self.beat.deadline())
    }

    fn poll(&mut self, io: &mut Io, holdings: &mut Holdings) {
        if let Some((provider, chunk)) = self.beat.poll(io, holdings, !self.pull.is_sending()) {
            self.pull.ask_for(io, provider, chunk);
        }
        let now = io.now;
        self.pull.poll(io, holdings, self.beat.is_engaged(), |stream| self.beat.displaces(now, stream));
    }
}
