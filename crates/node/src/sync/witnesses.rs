//! How a boat that has just started, out of shore's range, gets its neighbours' word that it has missed no record.
//!
//! A hello proves nothing: it may be a recording, and one captured boat can send it under any number of names. So the boat
//! draws a challenge, and counts the distinct stations that sign it together with the boat's own digest.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::{Time, crowd};
use driftnet_release::{BoatId, Secret, Testimony, role};

use super::{rollbacks, timers};
use crate::{
    air::{Class, Interface, Interfaces},
    context::Context,
    ledger::Ledgers,
    wire::{Digest, Message},
};

/// How many witnesses must agree. Two captured boats are then not enough, even where they can drown out all others.
const NEEDED: usize = 3;
/// About this many of a crowd answer each challenge.
const ANSWERERS: f64 = 6.0;

pub(crate) struct Witnesses {
    key: Secret<role::Boat>,
    licence: Bytes,
    challenge: u64,
    /// `None` once this boat has no more use for answers.
    ask_at: Option<Time>,
    /// What each station has signed. Only licensed stations can be here.
    digests: BTreeMap<BoatId, Digest>,
}

impl Witnesses {
    pub fn new(cx: &mut Context, key: Secret<role::Boat>, licence: Bytes) -> Self {
        let ask_at = Some(cx.between(timers::CHALLENGE_INTERVAL / 4, timers::CHALLENGE_INTERVAL));
        Self { key, licence, challenge: cx.rng.u64(..), ask_at, digests: BTreeMap::new() }
    }

    /// Whether enough stations have signed for the records that this boat holds.
    pub fn bear_out(&self, ledgers: &Ledgers) -> bool {
        self.digests.values().filter(|&&digest| digest == ledgers.digest()).count() >= NEEDED
    }

    pub fn dismiss(&mut self) {
        self.ask_at = None;
    }

    pub fn deadline(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, cx: &mut Context, interfaces: &mut Interfaces, ledgers: &Ledgers) {
        if cx.now < self.deadline() {
            return;
        }
        for interface in interfaces.iter_mut() {
            if !self.bear_out(ledgers) && interface.egress.is_ready(cx.now, Class::Witness) {
                interface.send(
                    cx,
                    Class::Witness,
                    None,
                    &[Message::Hello(ledgers.digest()), Message::Challenge(self.challenge)],
                );
            }
        }
        self.ask_at =
            Some(cx.between(timers::CHALLENGE_INTERVAL * 3 / 4, timers::CHALLENGE_INTERVAL * 5 / 4));
    }

    /// Call only if this station is sure of its own records.
    pub fn answer(
        &self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        ledgers: &Ledgers,
        (place, asker): (usize, BoatId),
        challenge: u64,
    ) {
        // The way must not lead through the asker, which has been off.
        let leads_home = |it: &Interface| it.neighbours.nearer().any(|boat| boat != asker);
        let has_a_way = cx.id.is_shore() || interfaces.iter().any(leads_home);
        let interface = &mut interfaces[place];
        if has_a_way
            && crowd::speaks(&mut cx.rng, ANSWERERS, interface.neighbours.count())
            && interface.egress.is_ready(cx.now, Class::Witness)
        {
            let testimony =
                Testimony { challenge, digest: ledgers.digest().0, licence: self.licence.clone() };
            let signed = Message::Testimony(testimony.sign(&self.key, ledgers.trust()));
            let answer =
                rollbacks::with_hash(ledgers, vec![Message::Hello(ledgers.digest()), signed], |_| {});
            interface.send(cx, Class::Witness, Some(asker), &answer);
        }
    }

    pub fn hear(&mut self, cx: &Context, ledgers: &Ledgers, signed: &[u8]) {
        if self.ask_at.is_some()
            && let Ok((station, testimony)) = Testimony::verify(signed, self.challenge, ledgers.trust())
            && station != cx.id
        {
            self.digests.insert(station, Digest(testimony.digest));
        }
    }

    /// Whether some station has signed for other records than this boat's. Unlike its hello, no liar can overwrite that.
    pub fn any_differs(&self, is_known: impl Fn(&Digest) -> bool) -> bool {
        !self.digests.values().all(is_known)
    }
}
