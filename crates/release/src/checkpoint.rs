//! How far shore's log has come, in shore's own signed words. Boats keep the newest, since no shore can learn from its own
//! disk that the disk is old.
//!
//! A checkpoint is no record. It is in no digest and no bundle, and a boat's model never depends on one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Epoch, Licence, ListKey, Secret, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
    warrant,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// One more than the highest that shore has signed or heard under this rollout key.
    pub number: u64,
    /// The log's last entry, unless it had none.
    pub last_entry: Option<EntryMark>,
    /// The last entry that revoked a token.
    pub last_revocation: Option<EntryMark>,
    /// The highest number of any boat that has been enrolled.
    pub last_boat: u16,
    /// The number of the last hold or request for logs.
    pub last_hold: u32,
}

/// Points at one entry of shore's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryMark {
    pub term: u32,
    pub term_id: u32,
    pub serial: u64,
    /// A hash of the entry. An old copy of shore writes other entries under the same serial numbers.
    #[serde(with = "postcard::fixint::le")]
    pub name: u64,
}

impl Statement for Checkpoint {
    const KIND: u8 = kind::CHECKPOINT;
    type Signer = role::Rollout;
}

impl Checkpoint {
    pub fn sign(&self, key: impl Into<ListKey>, trust: &Trust) -> Bytes {
        key.into().sign(self, trust)
    }

    /// What the bytes say, true or not. It spares checking the signature of an old one.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(warrant::split(bytes).1)
    }

    /// Only the rollout key in force counts, so a rotation voids whatever a thief has signed.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let (warrant, checkpoint) = warrant::split(bytes);
        Ok(Verified(signed::verify(checkpoint, &warrant::signer(warrant, trust)?, trust.fleet())?.0))
    }
}

/// A boat's signed answer to shore's roll call: which checkpoint it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// The number that shore drew for this call, so that no recording can answer it.
    #[serde(with = "postcard::fixint::le")]
    pub challenge: u64,
    /// The keys that are in force on the boat.
    pub epoch: Epoch,
    /// The checkpoint's number, or zero if it holds none.
    pub number: u64,
    /// The boat's signed [`Licence`].
    pub licence: Bytes,
}

impl Statement for Echo {
    const KIND: u8 = kind::ECHO;
    type Signer = role::Boat;
}

impl Echo {
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// What the bytes say, true or not.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(bytes)
    }

    /// Returns the boat that signed it.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<BoatId, VerifyError> {
        let licence = Licence::verify(&Self::claimed(bytes)?.licence, trust)?;
        if licence.station.is_shore() {
            return Err(VerifyError::Invalid("only a boat may answer"));
        }
        signed::verify::<Self>(bytes, &licence.key, trust.fleet())?;
        Ok(licence.station)
    }
}
