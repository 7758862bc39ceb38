//! The one way in which a station proves that it said something: a signature on the messages of one frame.

use std::sync::OnceLock;

use bytes::Bytes;
use driftnet_base::RadioNumber;
use driftnet_release::{FleetId, Hash, Licence, Public, Secret, Talk, Trust, role};
use serde::{Deserialize, Serialize};

use super::Message;

/// Shows which station made those of a frame's messages that [can be signed](Message::can_be_signed).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// Zero unless the frame has a [rationed](Message::is_rationed) message. The number is then drawn at each start and
    /// greater in each frame, and its low 16 bits are the tag of the signer's missing-report list.
    pub serial: u64,
    /// The signer's [`Licence`], or no bytes if its neighbours should have that already.
    licence: Checked<usize, Option<Licence>>,
    signature: Checked<(Public<role::Boat>, RadioNumber), bool>,
}

impl Proof {
    /// A proof for a frame on the first radio.
    pub fn new(
        messages: &[Message],
        serial: u64,
        key: &Secret<role::Boat>,
        licence: Bytes,
        fleet: FleetId,
    ) -> Self {
        Self::for_radio(RadioNumber::FIRST, messages, serial, key, licence, fleet)
    }

    pub fn for_radio(
        radio: RadioNumber,
        messages: &[Message],
        serial: u64,
        key: &Secret<role::Boat>,
        licence: Bytes,
        fleet: FleetId,
    ) -> Self {
        let signature = Checked::new(statement(radio, messages, serial).sign(key, fleet));
        Self { serial, licence: Checked::new(licence), signature }
    }

    pub(crate) fn licence(&self, trust: &Trust) -> Option<Licence> {
        self.licence.check(trust.changes().count(), |bytes| Licence::verify(bytes, trust).ok())
    }

    /// `messages` are those of the proof's own frame.
    pub(crate) fn is_by(
        &self,
        key: &Public<role::Boat>,
        radio: RadioNumber,
        messages: &[Message],
        fleet: FleetId,
    ) -> bool {
        self.signature.check((*key, radio), |bytes| {
            statement(radio, messages, self.serial).is_signed(bytes, key, fleet)
        })
    }
}

/// It ends in the radio's number, unless that is the first. A captured boat could otherwise seal one radio's signed talk
/// for another.
fn statement(radio: RadioNumber, messages: &[Message], serial: u64) -> Talk {
    let signed: Vec<_> = messages.iter().filter(|message| message.can_be_signed()).collect();
    let mut bytes = postcard::to_stdvec(&(serial, signed)).expect("a Vec always has room");
    bytes.extend((radio != RadioNumber::FIRST).then_some(u8::from(radio)));
    Talk(Hash::of(&bytes))
}

/// Signed bytes, with what they were first checked against, and the result. Every simulated boat reads the same frame,
/// so this saves all checks but one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
struct Checked<Against, Result> {
    bytes: Bytes,
    #[serde(skip)]
    first: OnceLock<(Against, Result)>,
}

impl<Against: PartialEq + Copy, Result: Copy> Checked<Against, Result> {
    fn new(bytes: Bytes) -> Self {
        Self { bytes, first: OnceLock::new() }
    }

    fn check(&self, against: Against, check: impl Fn(&[u8]) -> Result) -> Result {
        let &(first, result) = self.first.get_or_init(|| (against, check(&self.bytes)));
        if first == against { result } else { check(&self.bytes) }
    }
}
