//! Signed talk. Frames are sealed under a key that any captured boat has, so a name proves nothing. A strategy that
//! must know who is speaking has its messages signed. A boat that cannot check a signature asks for the signer's licence.

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{BoatMap, Recent, Time, TokenBucket, seconds};
use driftnet_release::{BoatId, FleetId, Licence, Public, Secret, Trust, role};

use crate::wire::{self, Message, TalkLicence, TalkSignature};

/// Anyone can ask for a licence, so it goes only this often, once what can be saved is used up.
const LICENCE_EVERY: Duration = seconds(12);
const LICENCES_SAVED: Duration = seconds(60);
const MOST_ASKED: usize = 12;
/// Twice the largest crowd. Beyond that, each new key displaces its neighbour in the table.
const MOST_KEYS: usize = 2048;

/// The bytes that a signature adds to these messages.
pub(super) fn added_to(messages: &[Message]) -> usize {
    if messages.iter().any(|message| matches!(message, Message::Transfer(_))) { 68 } else { 0 }
}

pub(crate) struct Signer {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    /// Only licensed stations can be here.
    keys: BoatMap<Public<role::Boat>>,
    /// Those whose signatures could not be checked, since we last spoke.
    strangers: Recent<BoatId, MOST_ASKED>,
    is_asked: bool,
    air_for_licence: TokenBucket,
}

impl Signer {
    pub fn new(key: Secret<role::Boat>, licence: Bytes, fleet: FleetId) -> Self {
        let (keys, strangers, is_asked) = Default::default();
        Self {
            key,
            licence,
            fleet,
            keys,
            strangers,
            is_asked,
            air_for_licence: TokenBucket::new(LICENCES_SAVED),
        }
    }

    /// Adds what a frame with the strategy's messages needs, if there is room. A stranger may well lack our licence too,
    /// so it goes unasked unless the air `is_scarce`.
    pub(super) fn sign(&mut self, now: Time, messages: &mut Vec<Message>, is_scarce: bool) {
        if added_to(messages) == 0 {
            return;
        }
        let signature = Message::Signature(TalkSignature::sign(messages, &self.key, self.fleet));
        let strangers = Vec::from_iter(std::mem::take(&mut self.strangers).iter().copied());
        let is_due = std::mem::take(&mut self.is_asked) || !strangers.is_empty() && !is_scarce;
        let licence = (is_due && self.air_for_licence.take(now, LICENCE_EVERY))
            .then(|| Message::Licence(TalkLicence::new(self.licence.clone())));
        let ask = (!strangers.is_empty()).then_some(Message::WantLicences(strangers));
        for message in [signature].into_iter().chain(licence).chain(ask) {
            messages.push(message);
            if !wire::fits(messages) {
                messages.pop();
            }
        }
    }

    /// Call after an amendment, which may have ended any of their licences.
    pub fn forget_keys(&mut self) {
        self.keys = BoatMap::default();
    }

    /// Whether the strategy's messages among these are truly `from` that boat. `own` is this one.
    pub fn check(&mut self, trust: &Trust, own: BoatId, from: BoatId, messages: &[Message]) -> bool {
        let mut signature = None;
        for message in messages {
            match message {
                Message::WantLicences(boats) => self.is_asked |= boats.contains(&own),
                Message::Licence(licence) => licence.verify(trust).into_iter().for_each(|it| self.learn(it)),
                Message::Signature(it) => signature = Some(it),
                _ => {}
            }
        }
        let Some(signature) = signature else { return false };
        let is_by = self.keys.get(from).is_some_and(|key| signature.is_by(messages, key, self.fleet));
        self.strangers.take(|&boat| boat == from);
        if !is_by {
            self.strangers.push(from);
        }
        is_by
    }

    fn learn(&mut self, Licence { station, key }: Licence) {
        self.keys.insert(station, key);
        if let Some(place) = self.keys.place(station).filter(|_| self.keys.len() > MOST_KEYS) {
            let displaced = self.keys.entries()[(place + 1) % self.keys.len()].0;
            self.keys.retain(|boat, _| boat != displaced);
        }
    }
}
