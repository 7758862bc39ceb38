//! A boat's signature on the strategy's messages in one frame.

use std::sync::OnceLock;

use bytes::Bytes;
use driftnet_release::{FleetId, Hash, Public, Secret, Talk, role};
use serde::{Deserialize, Serialize};

use super::Message;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TalkSignature {
    bytes: Bytes,
    /// It is checked only once, however many read the frame.
    #[serde(skip)]
    checked: OnceLock<Option<Public<role::Boat>>>,
}

impl TalkSignature {
    pub fn new(messages: &[Message], key: &Secret<role::Boat>, fleet: FleetId) -> Self {
        Self { bytes: talk(messages).sign(key, fleet), checked: OnceLock::new() }
    }

    /// `messages` are those of its own frame.
    pub(crate) fn is_by(&self, messages: &[Message], key: &Public<role::Boat>, fleet: FleetId) -> bool {
        let signer = || talk(messages).is_signed(&self.bytes, key, fleet).then_some(*key);
        *self.checked.get_or_init(signer) == Some(*key)
    }
}

fn talk(messages: &[Message]) -> Talk {
    let talk: Vec<_> = messages.iter().filter(|message| matches!(message, Message::Transfer(_))).collect();
    Talk(Hash::of(&postcard::to_stdvec(&talk).expect("a Vec always has room")))
}
