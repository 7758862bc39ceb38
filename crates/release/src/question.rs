//! What a shore without the rollout key signs, in place of a missing-report list, to learn which start of a boat is running.
//!
//! A question is signed by shore's own station key. All that it can draw from a boat is one more report.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BitSet, BoatId, Licence, PAGE_SIZE, Secret, Stamp, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// The answer is a report that names this. Questions are numbered apart from missing-report lists.
    pub stamp: Stamp,
    /// By [`Question::place`].
    pub asked: BitSet,
    /// Shore's signed [`Licence`].
    pub licence: Bytes,
}

impl Statement for Question {
    const KIND: u8 = kind::QUESTION;
    type Signer = role::Boat;
}

impl Question {
    /// A question must fit in one frame, so in a larger fleet boats share places.
    pub fn place(boat: BoatId) -> u16 {
        boat.0 % PAGE_SIZE
    }

    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// What the bytes say, true or not. It spares checking a signature twice.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(bytes)
    }

    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let licence = Licence::verify(&Self::claimed(bytes)?.licence, trust)?;
        if !licence.station.is_shore() {
            return Err(VerifyError::Invalid("only shore may ask"));
        }
        Ok(Verified(signed::verify(bytes, &licence.key, trust.fleet())?.0))
    }
}
