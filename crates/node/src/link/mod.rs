//! The link layer: who is in range, and the way onto the air.
//!
//! - `egress`: every frame leaves through it. `shares` is its table, and `budget` the rule that enforces a share.
//! - `account`: the sum of all traffic, which a cap on a channel bounds.
//! - `turn`: how a sender waits for its share, and for a moment without symbols.
//! - `prover`: proves who is speaking, where that matters.
//! - `census`: how a station that has just started counts its crowd before it takes a part of a cap.
//! - `paced`: broadcasts that go to one neighbour at a time.

mod account;
mod budget;
mod census;
mod egress;
mod paced;
mod prover;
mod shares;
mod timers;
mod turn;

use std::time::Duration;

use driftnet_base::{BoatId, Neighbours, Position, Radio, Rng, Time, crowd};
use driftnet_release::FrameKey;

pub(crate) use self::{
    egress::Egress,
    prover::{Proven, Prover},
    shares::Class,
    turn::{Turn, Wait},
};
use crate::wire::{Frame, Keyring, Message, Sealer};

/// The bytes in a usual hello, with its greetings.
const USUAL_HELLO_SIZE: usize = 64;

pub(crate) struct Link {
    pub now: Time,
    pub id: BoatId,
    pub radio: Radio,
    pub rng: Rng,
    pub neighbours: Neighbours,
    pub egress: Egress,
    /// When this station last gained a manifest, or a verified chunk.
    pub gained_at: Option<Time>,
    /// Whether this station is trying to fetch any chunk.
    pub lacks_chunks: bool,
    /// The last position that this station was told, and when.
    pub fix: Option<(Time, Position)>,
    sweep_at: Time,
}

impl Link {
    pub fn new(id: BoatId, radio: Radio, frame_key: &FrameKey, prover: Prover, seed: u64, now: Time) -> Self {
        let mut rng = Rng::with_seed(seed);
        let sealer = Sealer::new(Keyring::new(frame_key), id, rng.u32(..));
        Self {
            now,
            id,
            radio,
            neighbours: Neighbours::new(id),
            egress: Egress::new(now, radio, sealer, prover, rng.fork()),
            gained_at: None,
            lacks_chunks: false,
            fix: None,
            rng,
            sweep_at: now,
        }
    }

    pub fn deadline(&self) -> Time {
        self.egress.deadline()
    }

    /// Call at the deadline, and about once a second.
    pub fn poll(&mut self) {
        if self.now >= self.sweep_at {
            self.sweep_at = self.now + timers::SWEEP_INTERVAL;
            self.neighbours.forget_the_silent(self.now, self.hellos_apart(), self.egress.has_control_slots());
            self.egress.set_crowd(self.now, self.neighbours.crowd());
        }
        self.egress.poll(self.now, &self.neighbours);
    }

    /// How far apart a station's hellos must be in this crowd, to keep to their share of the air.
    pub fn hellos_apart(&self) -> Duration {
        self.egress.period(self.now, Class::Hello, USUAL_HELLO_SIZE)
    }

    pub fn position(&self) -> Option<Position> {
        self.fix.filter(|&(at, _)| self.now < at + timers::FIX_LIFETIME).map(|(_, position)| position)
    }

    /// Call for each frame of messages, before they are handled.
    pub fn heard(&mut self, frame: &Frame, messages: &[Message]) {
        let keyring = &self.egress.sealer.keyring;
        let hello = keyring.heeded(frame, messages).find_map(|message| match message {
            Message::Hello(digest) => Some(digest.0),
            _ => None,
        });
        match (hello, keyring.is_newest(frame)) {
            (Some(digest), true) => self.neighbours.greeted(self.now, frame.sender, digest),
            (Some(digest), false) => self.neighbours.greeted_under_old_key(self.now, frame.sender, digest),
            (None, true) => self.neighbours.heard(self.now, frame.sender),
            (None, false) => {}
        }
        self.egress.set_crowd(self.now, self.neighbours.crowd());
    }

    pub fn send(&mut self, class: Class, to: Option<BoatId>, messages: &[Message]) {
        self.egress.send(self.now, class, to, messages);
    }

    /// Whether this boat is one of about `quota` that answer a frame, when one answer serves all who hear it.
    pub fn answers(&mut self, quota: f64) -> bool {
        crowd::speaks(&mut self.rng, quota, self.egress.listeners())
    }

    /// Whether a symbol has been sent or heard so lately.
    pub fn symbols_within(&self, span: Duration) -> bool {
        self.egress.symbols_within(self.now, span)
    }

    /// A random moment between `least` and `most` from now.
    pub fn between(&mut self, least: Duration, most: Duration) -> Time {
        self.now.between(&mut self.rng, least, most)
    }
}
