//! Shore's signed word on what it has heard. A relay can say that it has taken a report and then drop it, so
//! this is the only receipt that a boat can believe.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BitSet, BoatId, Report, Secret, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// A missing-report list must fit in one frame, so it speaks only of boats with numbers below this.
pub const MAX_LISTED: BoatId = BoatId(5000);

/// Names one missing-report list. Of two, the greater is the later. The default comes before all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// One more than the highest that shore has signed or heard of. It is never saved: the boats remind it.
    pub number: u32,
    /// Drawn at each start of shore, which has then forgotten every report, and again when the rollout key is replaced.
    #[serde(with = "postcard::fixint::le")]
    pub shore_boot: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingList {
    pub stamp: Stamp,
    /// The boats that shore believes to be unhealthy.
    pub unhealthy: BitSet,
    /// The boats that it has not heard lately, or whose whole soak it has not heard of.
    pub awaited: BitSet,
    /// A few boats that are to report at once, whether or not they have news.
    pub polled: Vec<BoatId>,
    pub signer: Signer,
}

/// The shore that signed a missing-report list. Boats ignore it: it is how two shores that run at once find each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signer {
    /// Drawn at its start. The stamp has another if it only repeats the list of a shore that it stands by for, or if the
    /// rollout key has been replaced since.
    #[serde(with = "postcard::fixint::le")]
    pub boot: u32,
    /// The boot of the last other shore whose missing-report list it heard, or zero.
    #[serde(with = "postcard::fixint::le")]
    pub heard: u32,
    /// The newest version that it has been told to stage.
    pub staging: Option<Version>,
}

impl Statement for MissingList {
    const KIND: u8 = kind::MISSING_LIST;
    type Signer = role::Rollout;
}

impl MissingList {
    /// Whether shore is without word from this boat, or believes it to be other than it is.
    pub fn misses(&self, boat: BoatId, unhealthy: bool) -> bool {
        let wanted = self.awaited.contains(boat.0) || self.polled.contains(&boat);
        boat < MAX_LISTED && (wanted || unhealthy != self.unhealthy.contains(boat.0))
    }

    pub fn would_learn_from(&self, report: &Report) -> bool {
        report.stamp.shore_boot == self.stamp.shore_boot && self.misses(report.boat, report.is_unhealthy())
    }

    pub fn sign(&self, key: &Secret<role::Rollout>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// What the bytes say, true or not. It spares checking a signature twice.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(bytes)
    }

    /// Only the key in force will do.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        Ok(Verified(signed::verify(bytes, &trust.keys().rollout, trust.fleet())?.0))
    }
}
