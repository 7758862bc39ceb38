//! Connects the [checkpoints](crate::checkpoints) to the radio, the disks, the backhaul and shore.

use bytes::Bytes;
use driftnet_base::{Rng, Time};
use driftnet_release::{BoatId, Checkpoint, Postscript, Trust};
use driftnet_store::{Contents, KeptCheckpoint};

use super::Node;
use crate::{
    air::{Class, Interfaces},
    checkpoints::{Copies, Newest, RollCalls, Voice},
    wire::{self, Message, RollCall},
};

pub(super) struct Checkpoints {
    pub newest: Newest,
    pub copies: Copies,
    roll_calls: RollCalls,
    /// How often the boat had found a way to shore, at the last review.
    reconnections: u32,
}

impl Checkpoints {
    pub fn new(
        now: Time,
        id: BoatId,
        interfaces: &Interfaces,
        trust: &Trust,
        contents: &Contents,
        seed: u64,
    ) -> Self {
        let mut rng = Rng::with_seed(!seed);
        let mut newest = Newest::new(id, interfaces, trust, rng.fork());
        contents.shores_checkpoint.iter().flatten().for_each(|kept| newest.take_kept(now, trust, kept));
        Self {
            newest,
            copies: Copies::new(now, contents),
            roll_calls: RollCalls::new(trust, rng),
            reconnections: 0,
        }
    }

    pub fn deadline(&self) -> Time {
        self.newest.deadline().min(self.roll_calls.deadline())
    }
}

impl Node {
    /// The newest checkpoint that this station has heard or signed, unless a rotation has voided it.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoints.newest.checkpoint()
    }

    pub fn signed_checkpoint(&self) -> Option<&Bytes> {
        self.checkpoints.newest.signed()
    }

    /// At shore: the last one that a boat held in place of the newest.
    pub fn displaced_checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoints.newest.displaced()
    }

    /// The newest postscript, which may be that of an earlier checkpoint.
    pub fn postscript(&self) -> Option<&Postscript> {
        self.checkpoints.newest.postscript()
    }

    pub fn signed_postscript(&self) -> Option<&Bytes> {
        self.checkpoints.newest.signed_postscript()
    }

    /// Takes a postscript from a neighbour or a peer.
    pub fn hear_postscript(&mut self, signed: &Bytes) {
        if self.checkpoints.newest.take_postscript(self.cx.now, self.ledgers.trust(), signed) {
            self.review_at = self.cx.now;
        }
    }

    /// Whether a boat has said that it holds the newest checkpoint.
    pub fn is_checkpoint_aboard(&self) -> bool {
        self.checkpoints.newest.is_aboard()
    }

    /// Takes a checkpoint that this shore has signed, or that the second place held.
    pub fn keep_checkpoint(&mut self, kept: &KeptCheckpoint) {
        self.checkpoints.newest.take_kept(self.cx.now, self.ledgers.trust(), kept);
        self.review_checkpoints();
    }

    /// Takes a checkpoint from a peer.
    pub fn hear_checkpoint(&mut self, from: BoatId, signed: &Bytes) {
        self.hear_checkpoint_on(0, from, signed);
    }

    fn hear_checkpoint_on(&mut self, place: usize, from: BoatId, signed: &Bytes) {
        if self.checkpoints.newest.hear(&self.cx, &self.interfaces[place], self.ledgers.trust(), from, signed)
        {
            self.review_at = self.cx.now;
        }
    }

    /// Has shore ask until so many boats have said that they hold no later checkpoint than it does by then.
    pub fn call_the_roll(&mut self, wanted: u8) {
        self.checkpoints.roll_calls.begin(self.cx.now, wanted);
    }

    pub fn end_roll_call(&mut self) {
        self.checkpoints.roll_calls.end();
    }

    /// The boats that have answered shore's latest call.
    pub fn echoes(&self) -> impl Iterator<Item = BoatId> {
        self.checkpoints.roll_calls.echoes()
    }

    /// What this station has of the latest roll call, for its peers.
    pub fn roll_call(&self) -> Option<RollCall> {
        self.checkpoints.roll_calls.latest()
    }

    /// Takes a roll call from a neighbour or a peer.
    pub fn hear_roll_call(&mut self, heard: &RollCall) {
        let (Checkpoints { newest, roll_calls, .. }, trust) = (&mut self.checkpoints, self.ledgers.trust());
        if !self.cx.id.is_shore() {
            let voice = Voice { boat: self.cx.id, key: &self.key, licence: &self.licence };
            roll_calls.hear(self.cx.now, &self.interfaces, trust, newest, &voice, heard);
        } else if roll_calls.hear_answer(trust, newest, heard) {
            self.review_at = self.cx.now;
        }
    }

    /// Takes every message from the air.
    pub(super) fn overhear_for_checkpoints(&mut self, place: usize, from: BoatId, message: &Message) {
        match message {
            Message::Checkpoint(signed) => self.hear_checkpoint_on(place, from, signed),
            Message::Postscript(signed) => self.hear_postscript(signed),
            Message::RollCall(heard) => self.hear_roll_call(heard),
            Message::Hello(_) => {
                let heard = self.interfaces.iter().map(|it| it.neighbours.count()).sum();
                return self.checkpoints.roll_calls.note_neighbours(self.cx.now, heard);
            }
            _ => return,
        }
        let size = wire::size(std::slice::from_ref(message));
        self.interfaces[place].egress.overheard(self.cx.now, Class::Witness, size);
    }

    pub(super) fn poll_checkpoints(&mut self) {
        let Checkpoints { newest, roll_calls, .. } = &mut self.checkpoints;
        self.interfaces.iter_mut().for_each(|interface| newest.poll(&mut self.cx, interface));
        roll_calls.poll(&mut self.cx, &mut self.interfaces, newest);
    }

    pub(super) fn review_checkpoints(&mut self) {
        // A revert has the disk to itself.
        let may_save = !self.is_reverting();
        let Checkpoints { newest, copies, roll_calls, reconnections } = &mut self.checkpoints;
        newest.follow(self.ledgers.trust());
        roll_calls.follow(self.cx.id, self.ledgers.trust());
        if std::mem::replace(reconnections, self.router.reconnections) != self.router.reconnections {
            newest.speak_soon(self.cx.now);
        }
        if let Some(kept) = newest.to_keep().filter(|_| may_save) {
            copies.review(self.cx.now, &mut self.out, &kept);
        }
    }
}
