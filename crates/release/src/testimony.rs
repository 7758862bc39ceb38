//! A station's signed answer to a neighbour that has just started, and cannot tell whether its disks are old.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Licence, Secret, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

/// Says that the signer has a way to shore, and which records it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The number that the neighbour drew at its start, so that no recording can answer it.
    #[serde(with = "postcard::fixint::le")]
    pub challenge: u64,
    /// Of the signer's records.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    /// The signer's [`Licence`], as signed.
    pub licence: Bytes,
}

impl Statement for Testimony {
    const KIND: u8 = kind::TESTIMONY;
    type Signer = role::Boat;
}

impl Testimony {
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// Returns it with its signer. No signature is checked unless it answers this challenge.
    pub fn verify(
        bytes: &[u8],
        challenge: u64,
        trust: &Trust,
    ) -> Result<(BoatId, Verified<Self>), VerifyError> {
        let claimed = signed::peek::<Self>(bytes)?;
        if claimed.challenge != challenge {
            return Err(VerifyError::Invalid("it answers another challenge"));
        }
        let licence = Licence::verify(&claimed.licence, trust)?;
        Ok((licence.station, Verified(signed::verify(bytes, &licence.key, trust.fleet())?.0)))
    }
}
