//! A station's word that a neighbour follows another [branch](crate::Branch) of the amendments. That neighbour may lack
//! the frame key of shore's branch, and so cannot tell shore itself.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Hash, Public, Secret, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

/// It travels as a report does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitReport {
    pub witness: BoatId,
    /// The name of the witness's last amendment. The next amendment may have ended the split, and so voids the report.
    last_link: Hash,
}

impl Statement for SplitReport {
    const KIND: u8 = kind::SPLIT_REPORT;
    type Signer = role::Boat;
}

impl SplitReport {
    pub fn sign(witness: BoatId, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(&Self { witness, last_link: trust.next_link().1 }, key, trust.fleet())
    }

    /// `key_of` gives the key of a station of the fleet.
    pub fn verify(
        bytes: &[u8],
        key_of: impl FnOnce(BoatId) -> Option<Public<role::Boat>>,
        trust: &Trust,
    ) -> Result<Verified<Self>, VerifyError> {
        let Self { witness, .. } = signed::peek(bytes)?;
        let key = key_of(witness).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &key, trust.fleet())?.0))
    }

    /// Whether the witness had just these amendments.
    pub fn is_current(&self, trust: &Trust) -> bool {
        self.last_link == trust.next_link().1
    }
}
