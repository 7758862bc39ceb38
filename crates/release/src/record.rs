//! Records: the signed statements that spread by gossip.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Amendment, BitSet, BoatId, Change, Epoch, Hash, Health, Manifest, Release, ReleaseId, Secret, State,
    Trust, Verified, VerifyError, Version, Watch, role,
    signed::{self, Statement, kind},
};

/// Room for a manifest with the most chunks allowed.
pub const MAX_RECORD_SIZE: usize = 300_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId(pub Hash);

/// Lets these boats activate a release. Stages add up, so their order never matters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub release: ReleaseId,
    pub version: Version,
    /// The signer's, which may be later than the release's.
    pub epoch: Epoch,
    /// What the operator asked for. Only `boats` decides.
    pub percent: f64,
    /// By boat number. `None` is every boat, those enrolled later too.
    pub boats: Option<BitSet>,
    pub watch: Watch,
    /// Unless it is zero, this is the operator's order that these boats, which are staged already, try the release once
    /// more if it has failed. Within an epoch, each order for a release has a higher number.
    pub retry: u16,
}

/// Names one order to try a release again. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetryOrder(Epoch, u16);

impl Stage {
    pub fn retry_order(&self) -> Option<RetryOrder> {
        (self.retry > 0).then_some(RetryOrder(self.epoch, self.retry))
    }

    pub fn includes(&self, boat: BoatId) -> bool {
        boat != BoatId::SHORE && self.boats.as_ref().is_none_or(|boats| boats.contains(boat.0))
    }

    /// Whether a boat that says this has run the version for a whole soak.
    pub fn is_soaked(&self, state: &State, health: &Health) -> bool {
        state.running == Some(self.version)
            && health.watched_s >= self.watch.soak_s
            && !self.watch.is_sagging(health)
    }
}

/// Forbids a version for good, whatever any stage says.
///
/// It names a number and no manifest. So a key can sign only one for each version, and a rotation can let them all
/// stand without having seen them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    pub version: Version,
    /// The signer's.
    pub epoch: Epoch,
}

impl Change {
    /// Signs it as the next amendment.
    pub fn sign(self, key: &Secret<role::Root>, trust: &Trust) -> Result<Verified<Record>, VerifyError> {
        let (place, previous) = trust.next_link();
        trust.verify(signed::sign(&Amendment { place, previous, change: self }, key, trust.fleet()))
    }

    /// Signs it as the next amendments, one unless it names too many boats for one record.
    pub fn sign_in_parts(
        self,
        key: &Secret<role::Root>,
        trust: &Trust,
    ) -> Result<Vec<Verified<Record>>, VerifyError> {
        let mut trust = trust.clone();
        let sign = |part: Self| part.sign(key, &trust).inspect(|record| _ = trust.amend(record));
        self.into_parts().into_iter().map(sign).collect()
    }
}

impl Rollback {
    /// Two stations that are out of touch can each publish under one number. The operator rolls back a number,
    /// so this forbids every release that has it, but for those of a later epoch.
    pub fn forbids(&self, release: &Release) -> bool {
        self.version == release.version && self.epoch >= release.epoch
    }
}

impl Statement for Stage {
    const KIND: u8 = kind::STAGE;
    type Signer = role::Rollout;
}

impl Statement for Rollback {
    const KIND: u8 = kind::ROLLBACK;
    type Signer = role::Rollout;
}

#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    Release(Release),
    Stage(Stage),
    Rollback(Rollback),
    Amendment(Arc<Amendment>),
}

impl Content {
    pub fn release(&self) -> Option<&Release> {
        if let Self::Release(release) = self { Some(release) } else { None }
    }

    /// The version that the record is about.
    pub fn version(&self) -> Option<Version> {
        match self {
            Self::Release(release) => Some(release.version),
            Self::Stage(stage) => Some(stage.version),
            Self::Rollback(rollback) => Some(rollback.version),
            Self::Amendment(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    pub id: RecordId,
    pub content: Content,
    /// As signed, which is how it is stored and sent.
    pub bytes: Bytes,
}

// Signing goes back through `verify`, so nothing can be signed that the boats would refuse.

impl Manifest {
    pub fn sign(&self, key: &Secret<role::Release>, trust: &Trust) -> Result<Verified<Record>, VerifyError> {
        trust.verify(signed::sign(self, key, trust.fleet()))
    }
}

impl Stage {
    pub fn sign(&self, key: &Secret<role::Rollout>, trust: &Trust) -> Result<Verified<Record>, VerifyError> {
        trust.verify(signed::sign(self, key, trust.fleet()))
    }
}

impl Rollback {
    pub fn sign(&self, key: &Secret<role::Rollout>, trust: &Trust) -> Result<Verified<Record>, VerifyError> {
        trust.verify(signed::sign(self, key, trust.fleet()))
    }
}
