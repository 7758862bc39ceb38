//! The last message of a frame where names are being forged.

use bytes::Bytes;
use driftnet_release::{Hash, Talk};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signature {
    /// Counts the sender's signed frames, from a random start.
    #[serde(with = "postcard::fixint::le")]
    pub serial: u32,
    /// The sender has heard a forgery, and asks its neighbours to sign.
    pub alarmed: bool,
    pub bytes: Bytes,
    /// Now and then, the sender's [`Licence`](driftnet_release::Licence). Otherwise empty.
    pub licence: Bytes,
    /// The messages before this one, as they came. Filled in when a frame is opened.
    #[serde(skip)]
    pub covers: Bytes,
}

impl Signature {
    /// The most that one adds to a frame.
    pub const SIZE: usize = 180;

    /// What was signed.
    pub fn talk(&self) -> Talk {
        Talk { messages: Hash::of(&self.covers), serial: self.serial }
    }
}
