//! Signed talk. Frames are sealed under a key that any captured boat has, so a name proves nothing. A strategy that
//! must know who is speaking has its messages signed, and the licences that name the keys go with some of the hellos.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_release::{BoatId, FleetId, Licence, Public, Secret, Trust, role};

use crate::wire::{self, Message, TalkSignature};

/// The first few greetings carry the licence, and then one in this many.
const FIRST_LICENCES: u64 = 4;
const LICENCE_EVERY: u64 = 4;

pub(crate) struct Signer {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    greetings: u64,
    /// Only licensed stations can be here.
    keys: BTreeMap<BoatId, Public<role::Boat>>,
}

impl Signer {
    pub fn new(key: Secret<role::Boat>, licence: Bytes, fleet: FleetId) -> Self {
        Self { key, licence, fleet, greetings: 0, keys: BTreeMap::new() }
    }

    /// Adds what a frame with the strategy's messages needs, if there is room. A hello that goes alone is not signed.
    pub(super) fn sign(&mut self, messages: &mut Vec<Message>, is_beacon: bool) {
        let has_talk = messages.iter().any(|message| matches!(message, Message::Transfer(_)));
        let has_hello = messages.iter().any(|message| matches!(message, Message::Hello(_)));
        let signature = (has_talk && (is_beacon || !has_hello))
            .then(|| Message::Signature(TalkSignature::new(messages, &self.key, self.fleet)));
        self.greetings += u64::from(has_talk && has_hello);
        let is_due = self.greetings <= FIRST_LICENCES || self.greetings.is_multiple_of(LICENCE_EVERY);
        let licence = (has_talk && has_hello && is_due).then(|| Message::Licence(self.licence.clone()));
        for message in signature.into_iter().chain(licence) {
            messages.push(message);
            if !wire::fits(messages) {
                messages.pop();
            }
        }
    }

    /// Whether the strategy's messages among these are truly `from` that boat.
    pub fn check(&mut self, trust: &Trust, from: BoatId, messages: &[Message]) -> bool {
        // From the end, where a licence follows the signature.
        messages.iter().rev().any(|message| match message {
            Message::Licence(bytes) if !self.knows(bytes) => {
                self.keys.extend(Licence::verify(bytes, trust).map(|it| (it.station, it.key)));
                false
            }
            Message::Signature(it) => {
                self.keys.get(&from).is_some_and(|key| it.is_by(messages, key, self.fleet))
            }
            _ => false,
        })
    }

    fn knows(&self, licence: &[u8]) -> bool {
        Licence::claimed(licence).is_ok_and(|it| self.keys.get(&it.station) == Some(&it.key))
    }
}
