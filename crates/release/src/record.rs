//! Records: the signed statements that spread by gossip. Their set only grows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BitSet, BoatId, Epoch, Hash, Manifest, Release, ReleaseId, Secret, Trust, Verified, VerifyError, Version,
    role,
    signed::{self, Statement, kind},
};

/// Room for a manifest with the most chunks allowed.
pub const MAX_RECORD_SIZE: usize = 300_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordId(pub Hash);

/// Lets these boats activate a release. Stages add up, so their order never matters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub release: ReleaseId,
    pub version: Version,
    pub epoch: Epoch,
    /// What the operator asked for. Only `boats` decides.
    pub percent: f64,
    /// By boat number. `None` is every boat, those enrolled later too.
    pub boats: Option<BitSet>,
}

impl Stage {
    pub fn includes(&self, boat: BoatId) -> bool {
        boat != BoatId::SHORE && self.boats.as_ref().is_none_or(|boats| boats.contains(boat.0))
    }
}

/// Forbids a release for good, whatever any stage says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    pub release: ReleaseId,
    pub version: Version,
    pub epoch: Epoch,
}

impl Rollback {
    /// Two stations that are out of touch can each publish under one number. The operator rolls back a number,
    /// so this forbids the named release's twins too.
    pub fn forbids(&self, release: &Release) -> bool {
        self.release == release.id() || (self.version, self.epoch) == (release.version, release.epoch)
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
}

impl Content {
    /// The version that the record is about.
    pub fn version(&self) -> Version {
        match self {
            Self::Release(release) => release.version,
            Self::Stage(stage) => stage.version,
            Self::Rollback(rollback) => rollback.version,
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

impl Trust {
    pub fn verify(&self, bytes: Bytes) -> Result<Verified<Record>, VerifyError> {
        let (charter, fleet) = (self.charter(), self.fleet());
        let (content, name) = match bytes.first().filter(|_| bytes.len() <= MAX_RECORD_SIZE) {
            Some(&kind::MANIFEST) => {
                let (manifest, name) = signed::verify::<Manifest>(&bytes, &charter.release, fleet)?;
                manifest.validate()?;
                (Content::Release(Release::new(ReleaseId(name), Verified(manifest))), name)
            }
            Some(&kind::STAGE) => {
                let (stage, name) = signed::verify(&bytes, &charter.rollout, fleet)?;
                (Content::Stage(stage), name)
            }
            Some(&kind::ROLLBACK) => {
                let (rollback, name) = signed::verify::<Rollback>(&bytes, &charter.rollout, fleet)?;
                if rollback.forbids(self.factory()) {
                    return Err(VerifyError::Invalid("the factory version cannot be rolled back"));
                }
                (Content::Rollback(rollback), name)
            }
            _ => return Err(VerifyError::Malformed),
        };
        Ok(Verified(Record { id: RecordId(name), content, bytes }))
    }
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
