//! A boat's signature on the strategy's messages in one frame, and the licence that names its key. Each is checked only
//! once, however many read the frame.

use std::sync::OnceLock;

use bytes::Bytes;
use driftnet_release::{BoatId, FleetId, Hash, Licence, Public, Secret, Talk, Trust, role};
use serde::{Deserialize, Serialize};

use super::Message;

pub type TalkSignature = Checked<Public<role::Boat>, bool>;
pub type TalkLicence = Checked<usize, Option<Licence>>;

/// Signed bytes, with what they were first checked against, and the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Checked<Against, Result> {
    bytes: Bytes,
    #[serde(skip)]
    first: OnceLock<(Against, Result)>,
}

impl<Against: PartialEq + Copy, Result: Copy> Checked<Against, Result> {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, first: OnceLock::new() }
    }

    fn check(&self, against: Against, check: impl Fn() -> Result) -> Result {
        let &(first, result) = self.first.get_or_init(|| (against, check()));
        if first == against { result } else { check() }
    }
}

impl TalkSignature {
    pub fn sign(messages: &[Message], key: &Secret<role::Boat>, fleet: FleetId) -> Self {
        Self::new(talk(messages).sign(key, fleet))
    }

    /// `messages` are those of its own frame.
    pub(crate) fn is_by(&self, messages: &[Message], key: &Public<role::Boat>, fleet: FleetId) -> bool {
        self.check(*key, || talk(messages).is_signed(&self.bytes, key, fleet))
    }
}

impl TalkLicence {
    pub(crate) fn verify(&self, trust: &Trust) -> Option<Licence> {
        self.check(trust.changes().count(), || Licence::verify(&self.bytes, trust).ok())
    }
}

/// Shows which station made those of a frame's messages that [need a proof](Message::needs_a_proof), and in what order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// Drawn at each start, and greater in each frame. Its low 16 bits are the tag of the signer's missing-report list.
    pub serial: u64,
    licence: TalkLicence,
    signature: Checked<Public<role::Boat>, bool>,
}

impl Proof {
    pub fn new(
        messages: &[Message],
        serial: u64,
        key: &Secret<role::Boat>,
        licence: Bytes,
        fleet: FleetId,
    ) -> Self {
        let signature = Checked::new(proven(messages, serial).sign(key, fleet));
        Self { serial, licence: TalkLicence::new(licence), signature }
    }

    /// `messages` are those of its own frame.
    pub(crate) fn is_by(&self, boat: BoatId, messages: &[Message], trust: &Trust) -> bool {
        let Self { serial, licence, signature } = self;
        licence.verify(trust).is_some_and(|Licence { station, key }| {
            station == boat
                && signature
                    .check(key, || proven(messages, *serial).is_signed(&signature.bytes, &key, trust.fleet()))
        })
    }
}

/// It begins as an empty list does, so it cannot pass for a frame's `talk`.
fn proven(messages: &[Message], serial: u64) -> Talk {
    let proven: Vec<_> = messages.iter().filter(|message| message.needs_a_proof()).collect();
    Talk(Hash::of(&postcard::to_stdvec(&(0u8, serial, proven)).expect("a Vec always has room")))
}

fn talk(messages: &[Message]) -> Talk {
    let talk: Vec<_> = messages.iter().filter(|message| matches!(message, Message::Transfer(_))).collect();
    Talk(Hash::of(&postcard::to_stdvec(&talk).expect("a Vec always has room")))
}
