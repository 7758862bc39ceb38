//! The newest checkpoint that a station has verified. It spreads by Trickle, so a fleet that agrees says almost nothing.
//!
//! It has frames of its own, which a program that knows no checkpoints passes over.

use bytes::Bytes;
use driftnet_base::{Rng, Time, Trickle};
use driftnet_release::{BoatId, Checkpoint, Epoch, Trust, Verified};

use super::timers;
use crate::{
    air::{Class, Interface, Turn, Wait},
    context::Context,
    routing::is_downloading,
    wire::Message,
};

/// A boat keeps quiet once it has heard this many boats say the same in one interval.
const REDUNDANCY: u32 = 2;

pub(crate) struct Newest {
    held: Option<(Verified<Checkpoint>, Bytes)>,
    /// The keys under which it was last verified.
    epoch: Epoch,
    /// Whether a boat has shown that it holds the same.
    is_aboard: bool,
    trickle: Trickle,
    turn: Option<Turn>,
    /// Shore is in range, and has yet to hear which checkpoint this station holds.
    owes_shore: bool,
    rng: Rng,
}

impl Newest {
    pub fn new(id: BoatId, trust: &Trust, rng: Rng) -> Self {
        let longest = if id.is_shore() { timers::MAX_SHORE_INTERVAL } else { timers::MAX_INTERVAL };
        Self {
            held: None,
            epoch: trust.epoch(),
            is_aboard: false,
            trickle: Trickle::new(timers::MIN_INTERVAL, longest, REDUNDANCY),
            turn: None,
            owes_shore: false,
            rng,
        }
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.held.as_ref().map(|(checkpoint, _)| &**checkpoint)
    }

    pub fn signed(&self) -> Option<&Bytes> {
        self.held.as_ref().map(|(_, signed)| signed)
    }

    /// Zero if none is held.
    pub fn number(&self) -> u64 {
        self.checkpoint().map_or(0, |it| it.number)
    }

    pub fn is_aboard(&self) -> bool {
        self.is_aboard
    }

    /// Drops a checkpoint that a rotation has voided.
    pub fn follow(&mut self, trust: &Trust) {
        if std::mem::replace(&mut self.epoch, trust.epoch()) != trust.epoch() {
            self.held.take_if(|(_, signed)| Checkpoint::verify(signed, trust).is_err());
        }
    }

    /// Returns whether this is now the newest. Two with one number are from two copies of shore, and their bytes decide.
    pub fn take(&mut self, now: Time, trust: &Trust, signed: &Bytes) -> bool {
        self.follow(trust);
        let is_later = |it: Checkpoint| {
            self.held.as_ref().is_none_or(|(held, bytes)| (it.number, signed) > (held.number, bytes))
        };
        if !Checkpoint::claimed(signed).is_ok_and(is_later) {
            return false;
        }
        let Ok(checkpoint) = Checkpoint::verify(signed, trust) else { return false };
        (self.held, self.is_aboard) = (Some((checkpoint, signed.clone())), false);
        self.trickle.disagree(now, &mut self.rng);
        true
    }

    /// Takes what another station says that it holds. Returns whether that is news.
    pub fn hear(&mut self, cx: &Context, trust: &Trust, from: BoatId, signed: &Bytes) -> bool {
        let is_news = self.signed() != Some(signed) && self.take(cx.now, trust, signed);
        let agrees = self.signed() == Some(signed);
        self.is_aboard |= agrees && !from.is_shore();
        if !agrees {
            self.trickle.disagree(cx.now, &mut self.rng);
        }
        if from.is_shore() {
            self.owes_shore |= is_news || !agrees;
        } else if agrees && !is_news && !cx.id.is_shore() {
            self.trickle.agree();
        }
        is_news
    }

    /// Call when the station may have new neighbours, after a time away.
    pub fn speak_soon(&mut self, now: Time) {
        if self.held.is_some() {
            self.trickle.disagree(now, &mut self.rng);
        }
    }

    pub fn deadline(&self) -> Time {
        self.trickle.deadline().min(self.turn.as_ref().map_or(Time::NEVER, Turn::deadline))
    }

    pub fn poll(&mut self, cx: &mut Context, interface: &mut Interface) {
        // A download needs the air more, and Trickle goes on when it is over. Only shore's own range cannot wait.
        let may_speak = self.owes_shore || !is_downloading(cx, interface);
        if self.trickle.poll(cx.now, &mut self.rng) && may_speak && interface.neighbours.count() > 0 {
            self.turn.get_or_insert_default();
        }
        if self.turn.take_if(|turn| turn.has_come(cx, interface, Class::Witness, Wait::ForSlot)).is_some()
            && let Some(signed) = self.signed()
        {
            let message = Message::Checkpoint(signed.clone());
            interface.send(cx, Class::Witness, None, &[message]);
            self.owes_shore = false;
        }
    }
}
