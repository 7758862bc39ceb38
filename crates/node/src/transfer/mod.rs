//! Who sends what when. This is all that differs between the two kinds of radio.
//!
//! Nothing here can affect safety: a transfer only chooses among the chunks that the [`Holdings`] want and offer.

mod channel;
mod links;

use driftnet_release::BoatId;

use crate::{
    RadioKind, Time,
    chunks::Holdings,
    io::Io,
    wire::{Body, ChunkId, Message},
};

pub(crate) trait Transfer: Send {
    fn handle_message(&mut self, io: &mut Io, holdings: &Holdings, sender: BoatId, message: &Message);

    /// Any frame of the fleet's, before what it holds is handled.
    fn overhear(&mut self, _io: &mut Io, _sender: BoatId, _body: &Body) {}

    /// The symbol is already kept, if it was wanted.
    fn handle_symbol(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        sender: BoatId,
        chunk: ChunkId,
        number: u16,
    );

    /// What is held or wanted may have changed. `poll` follows.
    fn handle_change(&mut self, io: &mut Io, holdings: &Holdings);

    /// What it has to say with each regular hello.
    fn greeting(&self) -> Option<Message> {
        None
    }

    fn deadline(&self) -> Time;

    /// Called at the deadline, and whenever symbols have become ready.
    fn poll(&mut self, io: &mut Io, holdings: &mut Holdings);
}

pub(crate) fn for_radio(kind: RadioKind) -> Box<dyn Transfer> {
    match kind {
        RadioKind::Links => Box::<links::Links>::default(),
        RadioKind::Channel => Box::<channel::Channel>::default(),
    }
}
