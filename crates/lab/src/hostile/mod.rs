//! A captured boat, in the simulator and the rig alike. It has its own keys and the fleet's frame key, and knows
//! only what was on its disk and what it hears.
//!
//! A `puppet` speaks the real protocol for it, so that it stays a plausible neighbour as the protocol changes.
//! The attacker's [`Tactic`] decides which of the puppet's frames go out, and which `tricks` are played besides.

mod edges;
mod extremes;
mod forgery;
mod lure;
mod puppet;
mod scheme;
mod schemer;
mod spoil;
mod tariff;
mod tricks;
mod usurp;

use std::time::Duration;

use bytes::Bytes;
use driftnet_node::{
    Frame, Keyring, Position, Radio, RadioKind, RadioNumber, Settings, Time,
    wire::{Body, ChunkId, Message, Proof, Sealer, fits},
};
use driftnet_release::{BoatId, Secret, Symbol, role};
use driftnet_store::Contents;
use serde::{Deserialize, Serialize};

use self::{puppet::Puppet, schemer::Schemer, tricks::Tricks};
pub use self::{
    scheme::{Lie, Moment, Names, Scheme},
    tariff::{Charge, Tariff},
};
use crate::seed::dice;

/// The time that it can save up.
const SAVINGS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tactic {
    Pollute,
    Forge,
    Replay,
    Lie,
    Greedy,
    Slander,
    Flatter,
    Garbage,
    Lure,
    Edges,
    Usurp,
    Spoil,
    Extremes,
    Scheme(Scheme),
}

impl Tactic {
    /// Those that must not double the time of a release. A usurper can, for as long as it goes on.
    pub const ALL: [Self; 10] = [
        Self::Pollute,
        Self::Forge,
        Self::Replay,
        Self::Lie,
        Self::Greedy,
        Self::Slander,
        Self::Flatter,
        Self::Garbage,
        Self::Lure,
        Self::Edges,
    ];

    fn claims_everything(self) -> bool {
        matches!(self, Self::Pollute | Self::Lie | Self::Extremes)
    }

    /// Every tactic keeps up with the records and swallows the reports that it is given. None passes either on.
    fn lets_out(self, message: &Message) -> bool {
        match message {
            _ if matches!(self, Self::Scheme(_)) => false,
            Message::Piece(_) | Message::Reports(_) | Message::MissingList(_) | Message::FloodedReport(_) => {
                false
            }
            Message::GradientAdvert(_) => self != Self::Lure,
            Message::Hello(_) | Message::Inventory(_) | Message::Chain { .. } => true,
            Message::WantRecord { .. } | Message::Taken { .. } => true,
            Message::Voucher(_) => self == Self::Pollute,
            _ => self.claims_everything() || self == Self::Greedy,
        }
    }
}

/// What an attacker would put on the air.
enum Shot {
    Frame {
        name: BoatId,
        to: Option<BoatId>,
        body: Body,
    },
    /// A symbol that is marked as the floor's.
    Floor {
        name: BoatId,
        chunk: ChunkId,
        symbol: Symbol,
    },
    Noise(Bytes),
}

pub struct Attacker {
    id: BoatId,
    tactic: Tactic,
    puppet: Puppet,
    tricks: Tricks,
    /// A schemer takes the place of the tricks.
    schemer: Option<Schemer>,
    /// The captured boat's key and licence.
    credentials: (Secret<role::Boat>, Bytes),
    /// Whether it has heard that its neighbours heed only signed talk.
    signs_its_talk: bool,
    radio: Radio,
    tariff: Tariff,
    /// The moment up to which its share of the air is used.
    spent_to: Time,
    sequence: u32,
}

impl Attacker {
    pub fn new(tactic: Tactic, tariff: Tariff, settings: Settings, contents: Contents, now: Time) -> Self {
        let (id, radio, tricks) = (settings.id, settings.radios[0].radio, Tricks::new(tactic, &settings));
        let schemer = match tactic {
            Tactic::Scheme(scheme) => {
                Some(Schemer::new(scheme, settings.id, dice(settings.seed, "schemer", 0), now))
            }
            _ => None,
        };
        let credentials = (settings.key.clone(), settings.licence.clone());
        let puppet = Puppet::new(settings, contents, tactic.claims_everything(), now);
        Self {
            id,
            tactic,
            puppet,
            tricks,
            schemer,
            credentials,
            signs_its_talk: false,
            radio,
            tariff,
            spent_to: now,
            sequence: 0,
        }
    }

    pub fn keyring(&self) -> &Keyring {
        self.puppet.node.keyring()
    }

    pub fn hear(&mut self, now: Time, frame: &Frame) {
        self.puppet.node.handle_frame(now, RadioNumber::FIRST, frame);
        self.tricks.hear(now, frame);
        if let Body::Messages(messages) = &frame.body {
            self.signs_its_talk |= messages.iter().any(|it| matches!(it, Message::Wary { .. }));
        }
        self.schemer.iter_mut().for_each(|schemer| schemer.hear(now, frame));
    }

    pub fn handle_position(&mut self, now: Time, position: Option<Position>) {
        self.puppet.node.handle_position(now, position);
    }

    pub fn deadline(&self) -> Time {
        self.puppet
            .node
            .poll_timeout()
            .min(self.schemer.as_ref().map_or(self.spent_to, |schemer| schemer.deadline))
    }

    /// Call after `hear`, and at the deadline. Returns datagrams, each for one neighbour or for all.
    pub fn poll(&mut self, now: Time) -> Vec<(Option<BoatId>, Bytes)> {
        let mut sent = Vec::new();
        for (to, Frame { sender: name, mut body, .. }) in self.puppet.poll(now) {
            // Talk goes first, so symbols get only what it leaves.
            let (wanted, savings) = match &mut body {
                Body::Symbol(..) => (self.tactic == Tactic::Pollute, SAVINGS / 2),
                Body::Messages(messages) => {
                    messages.retain(|message| self.tactic.lets_out(message));
                    (!messages.is_empty(), SAVINGS)
                }
            };
            if wanted && self.spent_to - now < savings {
                let body = self.tricks.alter(body);
                sent.extend(self.fire(now, Shot::Frame { name, to, body }, 0));
            }
        }
        if let Some(schemer) = &mut self.schemer {
            let shot = schemer.play(now, self.puppet.node.ledger());
            return shot.and_then(|shot| self.fire(now, shot, 0)).into_iter().collect();
        }
        let least = self.tariff.least_length();
        while now >= self.spent_to {
            let shot = self.tricks.play(now, self.puppet.node.ledger());
            match shot.and_then(|shot| self.fire(now, shot, least)) {
                Some(frame) => sent.push(frame),
                None => self.spent_to = now + self.tariff.cost(least),
            }
        }
        sent
    }

    fn fire(&mut self, now: Time, shot: Shot, least: usize) -> Option<(Option<BoatId>, Bytes)> {
        let (to, datagram) = match shot {
            Shot::Noise(bytes) => (self.tricks.victim(), bytes),
            Shot::Frame { name, to, body } => (to, self.seal(name, body, false)?),
            Shot::Floor { name, chunk, symbol } => {
                (None, self.seal(name, Body::Symbol(chunk, symbol), true)?)
            }
        };
        let to = to.filter(|_| self.radio.kind == RadioKind::Links);
        let copies =
            if self.radio.kind == RadioKind::Links && to.is_none() { self.tricks.crowd() } else { 1 };
        let cost = (self.tariff.cost(datagram.len()) * copies).max(self.tariff.cost(least));
        self.spent_to = self.spent_to.max(self.tariff.lapses_before(now)) + cost;
        Some((to, datagram))
    }

    /// What it says under another name keeps any signature that it had, so that a replay passes.
    fn sign(&self, name: BoatId, messages: &mut Vec<Message>) {
        let is_due = if self.signs_its_talk { Message::can_be_signed } else { Message::needs_a_proof };
        if name != self.id || !messages.iter().any(is_due) {
            return;
        }
        let ((key, licence), fleet) = (&self.credentials, self.puppet.node.ledger().trust().fleet());
        let shows_licence = messages.iter().any(Message::needs_a_proof) || self.sequence.is_multiple_of(16);
        let licence = if shows_licence { licence.clone() } else { Bytes::new() };
        messages.retain(|message| !matches!(message, Message::Proof(_)));
        messages.push(Message::Proof(Proof::new(messages, self.sequence.into(), key, licence, fleet)));
    }

    fn seal(&mut self, name: BoatId, body: Body, is_floor: bool) -> Option<Bytes> {
        self.sequence += 1;
        let mut sealer = Sealer::new(self.keyring().clone(), name, self.sequence);
        match body {
            Body::Symbol(chunk, symbol) => {
                Some(sealer.symbol(chunk, &forgery::pass_off(symbol), is_floor).seal())
            }
            Body::Messages(mut messages) => {
                self.sign(name, &mut messages);
                fits(&messages).then(|| sealer.messages(&messages).seal())
            }
        }
    }
}
