//! How a boat that has just started, out of shore's range, gets its neighbours' word that it has missed no record.
//!
//! A hello proves nothing: it may be a recording, and one captured boat can send it under any number of names. So the boat
//! draws a challenge, and counts the distinct stations that sign it together with the boat's own digest.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::{Time, UNREACHABLE, crowd};
use driftnet_release::{BoatId, Secret, Testimony, role};

use super::{rollbacks, timers};
use crate::{
    ledger::Ledgers,
    link::{Class, Link},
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
    pub fn new(link: &mut Link, key: Secret<role::Boat>, licence: Bytes) -> Self {
        let ask_at = Some(link.between(timers::CHALLENGE_INTERVAL / 4, timers::CHALLENGE_INTERVAL));
        Self { key, licence, challenge: link.rng.u64(..), ask_at, digests: BTreeMap::new() }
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

    pub fn poll(&mut self, link: &mut Link, ledgers: &Ledgers) {
        if link.now < self.deadline() {
            return;
        }
        if !self.bear_out(ledgers) && link.egress.is_ready(link.now, Class::Witness) {
            link.send(
                Class::Witness,
                None,
                &[Message::Hello(ledgers.digest()), Message::Challenge(self.challenge)],
            );
        }
        self.ask_at =
            Some(link.between(timers::CHALLENGE_INTERVAL * 3 / 4, timers::CHALLENGE_INTERVAL * 5 / 4));
    }

    /// Call only if this station is sure of its own records.
    pub fn answer(&self, link: &mut Link, ledgers: &Ledgers, asker: BoatId, challenge: u64) {
        // The way must not lead through the asker, which has been off.
        let has_a_way = link.id.is_shore()
            || link
                .neighbours
                .iter()
                .any(|(boat, it)| boat != asker && it.hops < link.neighbours.hops().min(UNREACHABLE));
        if has_a_way
            && crowd::speaks(&mut link.rng, ANSWERERS, link.neighbours.count())
            && link.egress.is_ready(link.now, Class::Witness)
        {
            let testimony =
                Testimony { challenge, digest: ledgers.digest().0, licence: self.licence.clone() };
            let signed = Message::Testimony(testimony.sign(&self.key, ledgers.trust()));
            let answer =
                rollbacks::with_hash(ledgers, vec![Message::Hello(ledgers.digest()), signed], |_| {});
            link.send(Class::Witness, Some(asker), &answer);
        }
    }

    pub fn hear(&mut self, link: &Link, ledgers: &Ledgers, signed: &[u8]) {
        if self.ask_at.is_some()
            && let Ok((station, testimony)) = Testimony::verify(signed, self.challenge, ledgers.trust())
            && station != link.id
        {
            self.digests.insert(station, Digest(testimony.digest));
        }
    }

    /// Whether some station has signed for other records than this boat's. Unlike its hello, no liar can overwrite that.
    pub fn any_differs(&self, is_known: impl Fn(&Digest) -> bool) -> bool {
        !self.digests.values().all(is_known)
    }
}
