//! What shore adds to a [`Checkpoint`], whose own bytes cannot change: the orders that a shore must not guess at if it has
//! lost them.
//!
//! A program that knows no postscripts passes the checkpoint on without one, so a station's may be older than its checkpoint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, EntryMark, ListKey, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
    warrant,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Postscript {
    /// These two are those of its checkpoint.
    pub number: u64,
    pub last_entry: Option<EntryMark>,
    /// `None` if shore may itself have lost the rule.
    pub needs_two_people: Option<bool>,
    /// A hash of each rollout under way, with its track and its plan.
    pub plans: Vec<[u8; 4]>,
    /// Every revocation of a token since the entry `listed_after`, or else since the log began. Oldest first.
    pub revocations: Vec<Revocation>,
    pub listed_after: Option<EntryMark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The [name](EntryMark::name) of its entry.
    #[serde(with = "postcard::fixint::le")]
    pub entry: u64,
    /// A hash of the token's name.
    #[serde(with = "postcard::fixint::le")]
    pub token: u64,
}

impl Statement for Postscript {
    const KIND: u8 = kind::POSTSCRIPT;
    type Signer = role::Rollout;
}

impl Postscript {
    /// With these, it shares a frame with its checkpoint and a full roll call.
    pub const MOST_PLANS: usize = 16;
    pub const MOST_REVOCATIONS: usize = 12;

    pub fn belongs_to(&self, checkpoint: &Checkpoint) -> bool {
        (self.number, self.last_entry) == (checkpoint.number, checkpoint.last_entry)
    }

    pub fn sign(&self, key: impl Into<ListKey>, trust: &Trust) -> Bytes {
        key.into().sign(self, trust)
    }

    /// What the bytes say, true or not. It spares checking the signature of an old one.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(warrant::split(bytes).1)
    }

    /// Only the rollout key in force counts, so a rotation voids whatever a thief has signed.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let (warrant, bytes) = warrant::split(bytes);
        let (it, _) = signed::verify::<Self>(bytes, &warrant::signer(warrant, trust)?, trust.fleet())?;
        let fits = it.plans.len() <= Self::MOST_PLANS && it.revocations.len() <= Self::MOST_REVOCATIONS;
        fits.then_some(Verified(it)).ok_or(VerifyError::Invalid("its lists are too long"))
    }
}
