//! The newest checkpoint that a station has verified. It spreads by Trickle, so a fleet that agrees says almost nothing.
//!
//! It has frames of its own, which a program that knows no checkpoints passes over. The newest postscript rides in them.

use bytes::Bytes;
use driftnet_base::{Rng, Time, Trickle};
use driftnet_release::{BoatId, Checkpoint, Epoch, Postscript, Trust, Verified};
use driftnet_store::KeptCheckpoint;

use super::timers;
use crate::{
    air::{Class, Interface, Interfaces, Turns},
    context::Context,
    routing::is_downloading,
    wire::Message,
};

/// A boat keeps quiet once it has heard this many boats say the same in one interval.
const REDUNDANCY: u32 = 2;

pub(crate) struct Newest {
    held: Option<(Verified<Checkpoint>, Bytes)>,
    postscript: Option<(Verified<Postscript>, Bytes)>,
    /// At shore: the last checkpoint that a boat held in place of the newest.
    displaced: Option<(Verified<Checkpoint>, Bytes)>,
    /// The keys under which they were last verified.
    epoch: Epoch,
    /// Whether a boat has shown that it holds the same.
    is_aboard: bool,
    /// One for each radio, since a crowd on one cannot speak for this station on another.
    speakers: Vec<Speaker>,
    turns: Turns,
    rng: Rng,
}

struct Speaker {
    trickle: Trickle,
    /// Shore is in range, and has yet to hear which checkpoint this station holds.
    owes_shore: bool,
}

impl Newest {
    pub fn new(id: BoatId, interfaces: &Interfaces, trust: &Trust, rng: Rng) -> Self {
        let longest = if id.is_shore() { timers::MAX_SHORE_INTERVAL } else { timers::MAX_INTERVAL };
        Self {
            held: None,
            postscript: None,
            displaced: None,
            epoch: trust.epoch(),
            is_aboard: false,
            speakers: interfaces.each(|_| Speaker {
                trickle: Trickle::new(timers::MIN_INTERVAL, longest, REDUNDANCY),
                owes_shore: false,
            }),
            turns: Turns::default(),
            rng,
        }
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.held.as_ref().map(|(checkpoint, _)| &**checkpoint)
    }

    pub fn signed(&self) -> Option<&Bytes> {
        self.held.as_ref().map(|(_, signed)| signed)
    }

    pub fn displaced(&self) -> Option<&Checkpoint> {
        self.displaced.as_ref().map(|(checkpoint, _)| &**checkpoint)
    }

    pub fn postscript(&self) -> Option<&Postscript> {
        self.postscript.as_ref().map(|(postscript, _)| &**postscript)
    }

    pub fn signed_postscript(&self) -> Option<&Bytes> {
        self.postscript.as_ref().map(|(_, signed)| signed)
    }

    pub fn to_keep(&self) -> Option<KeptCheckpoint> {
        Some(KeptCheckpoint {
            checkpoint: self.signed()?.clone(),
            postscript: self.signed_postscript().cloned(),
        })
    }

    pub fn messages(&self) -> Vec<Message> {
        let checkpoint = self.signed().cloned().map(Message::Checkpoint);
        checkpoint.into_iter().chain(self.signed_postscript().cloned().map(Message::Postscript)).collect()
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
            self.postscript.take_if(|(_, signed)| Postscript::verify(signed, trust).is_err());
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
        self.speak_soon(now);
        true
    }

    /// Returns whether this is now the newest. Of two with one number, that of the checkpoint which is held comes first.
    pub fn take_postscript(&mut self, now: Time, trust: &Trust, signed: &Bytes) -> bool {
        self.follow(trust);
        let rank = |it: &Postscript| (it.number, self.checkpoint().is_some_and(|held| it.belongs_to(held)));
        let is_later = |it: Postscript| {
            self.postscript.as_ref().is_none_or(|(held, bytes)| (rank(&it), signed) > (rank(held), bytes))
        };
        if !Postscript::claimed(signed).is_ok_and(is_later) {
            return false;
        }
        let Ok(postscript) = Postscript::verify(signed, trust) else { return false };
        self.postscript = Some((postscript, signed.clone()));
        self.speak_soon(now);
        true
    }

    /// Takes what this shore has signed, or what a place held.
    pub fn take_kept(&mut self, now: Time, trust: &Trust, kept: &KeptCheckpoint) {
        self.take(now, trust, &kept.checkpoint);
        kept.postscript.iter().for_each(|signed| _ = self.take_postscript(now, trust, signed));
    }

    /// Takes what another station says that it holds, on that radio. Returns whether that is news.
    pub fn hear(
        &mut self,
        cx: &Context,
        interface: &Interface,
        trust: &Trust,
        from: BoatId,
        signed: &Bytes,
    ) -> bool {
        let is_news = self.signed() != Some(signed) && self.take(cx.now, trust, signed);
        let agrees = self.signed() == Some(signed);
        if cx.id.is_shore()
            && !agrees
            && self.displaced.as_ref().is_none_or(|(_, known)| known != signed)
            && let Ok(checkpoint) = Checkpoint::verify(signed, trust)
        {
            self.displaced = Some((checkpoint, signed.clone()));
        }
        self.is_aboard |= agrees && !from.is_shore();
        let Speaker { trickle, owes_shore } = &mut self.speakers[interface.place];
        if !agrees {
            trickle.disagree(cx.now, &mut self.rng);
        }
        if from.is_shore() {
            *owes_shore |= is_news || !agrees;
        } else if agrees && !is_news && !cx.id.is_shore() {
            trickle.agree();
        }
        is_news
    }

    /// Call when the station may have new neighbours, after a time away.
    pub fn speak_soon(&mut self, now: Time) {
        if self.held.is_some() {
            self.speakers.iter_mut().for_each(|it| it.trickle.disagree(now, &mut self.rng));
        }
    }

    pub fn deadline(&self) -> Time {
        self.speakers.iter().map(|it| it.trickle.deadline()).fold(self.turns.deadline(), Time::min)
    }

    pub fn poll(&mut self, cx: &mut Context, interface: &mut Interface) {
        let Speaker { trickle, owes_shore } = &mut self.speakers[interface.place];
        // A download needs the air more, and Trickle goes on when it is over. Only shore's own range cannot wait.
        let may_speak = *owes_shore || !is_downloading(cx, interface);
        if trickle.poll(cx.now, &mut self.rng) && may_speak && interface.neighbours.count() > 0 {
            self.turns.on(interface).get_or_insert_default();
        }
        if self.turns.take(cx, interface, Class::Witness) && self.held.is_some() {
            *owes_shore = false;
            interface.send(cx, Class::Witness, None, &self.messages());
        }
    }
}
