//! A boat's signature on the messages of one frame. It proves who spoke, and nothing about what was said.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    FleetId, Hash, Public, Secret, role,
    signed::{self, Statement, kind},
};

/// Only the signature travels. The listener works the rest out from the frame.
#[derive(Serialize, Deserialize)]
pub struct Talk {
    /// Of the messages, as they are on the air.
    pub messages: Hash,
    pub serial: u32,
}

impl Statement for Talk {
    const KIND: u8 = kind::TALK;
    type Signer = role::Boat;
}

impl Talk {
    pub fn signature(&self, key: &Secret<role::Boat>, fleet: FleetId) -> Bytes {
        Bytes::copy_from_slice(&key.sign(&signed::name_of(self, fleet).0))
    }

    pub fn is_signed(&self, signature: &[u8], key: &Public<role::Boat>, fleet: FleetId) -> bool {
        signature.try_into().is_ok_and(|signature| key.signed(&signed::name_of(self, fleet).0, signature))
    }
}
