//! Shore signs a missing-report list as often as every ten seconds. That is too often for a rollout key in a cloud, which is
//! slow and charges for each call. So such a key signs one *warrant* at shore's start, for a key that exists only in shore's
//! memory, and each list begins with that warrant.
//!
//! A warranted key signs lists, checkpoints, postscripts, pauses and orders about the air, and nothing else. Its warrant ends when the rollout key is replaced.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Public, Secret, SigningKey, Trust, VerifyError, role,
    signed::{self, SIGNATURE_SIZE, Statement, kind},
};

/// The kind, the key and the signature.
pub(crate) const WARRANT_SIZE: usize = 1 + 32 + SIGNATURE_SIZE;

#[derive(Serialize, Deserialize)]
struct Warrant(Public<role::Rollout>);

impl Statement for Warrant {
    const KIND: u8 = kind::WARRANT;
    type Signer = role::Rollout;
}

/// A key that may sign missing-report lists, checkpoints, postscripts, pauses and orders about the air.
#[derive(Clone)]
pub struct ListKey {
    secret: Secret<role::Rollout>,
    /// Empty for the rollout key itself.
    warrant: Bytes,
}

impl From<&Secret<role::Rollout>> for ListKey {
    fn from(rollout_key: &Secret<role::Rollout>) -> Self {
        Self { secret: rollout_key.clone(), warrant: Bytes::new() }
    }
}

impl ListKey {
    /// Has the rollout key sign a warrant for `secret`.
    pub fn warranted<K: SigningKey<role::Rollout>>(
        secret: Secret<role::Rollout>,
        rollout_key: &K,
        trust: &Trust,
    ) -> Result<Self, K::Error> {
        Ok(Self {
            warrant: signed::sign_with(&Warrant(secret.public()), rollout_key, trust.fleet())?,
            secret,
        })
    }

    pub(crate) fn sign(&self, list: &impl Statement<Signer = role::Rollout>, trust: &Trust) -> Bytes {
        [&self.warrant[..], &signed::sign(list, &self.secret, trust.fleet())].concat().into()
    }
}

/// Parts a signed list into its warrant, if it has one, and the list itself.
pub(crate) fn split(bytes: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let parts = bytes.split_at_checked(WARRANT_SIZE).filter(|_| bytes.starts_with(&[kind::WARRANT]));
    parts.map_or((None, bytes), |(warrant, list)| (Some(warrant), list))
}

/// The key that must have signed a list which came with this warrant, or with none.
pub(crate) fn signer(warrant: Option<&[u8]>, trust: &Trust) -> Result<Public<role::Rollout>, VerifyError> {
    signer_under(trust.keys().rollout, warrant, trust)
}

/// The same, for a rollout key that need not be the one in force.
pub(crate) fn signer_under(
    rollout: Public<role::Rollout>,
    warrant: Option<&[u8]>,
    trust: &Trust,
) -> Result<Public<role::Rollout>, VerifyError> {
    warrant
        .map_or(Ok(rollout), |warrant| Ok(signed::verify::<Warrant>(warrant, &rollout, trust.fleet())?.0.0))
}
