//! Records: the signed statements that spread by gossip.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Amendment, Change, Declared, Epoch, Hash, Manifest, Release, SigningKey, Stage, TrackName, Trust,
    Verified, Version, role,
    signed::{self, Statement, Tracked, kind},
};

/// Room for a manifest with the most chunks allowed.
pub const MAX_RECORD_SIZE: usize = 300_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId(pub Hash);

/// Forbids a version for good, whatever any stage says.
///
/// A rollback names a number and no manifest. So a key can sign only one for each version, and a rotation can let them all
/// stand without having seen them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// The default track's name is not among the signed bytes: see [`Rollback::sign`].
    #[serde(skip)]
    pub track: TrackName,
    pub version: Version,
    /// The signer's.
    pub epoch: Epoch,
}

impl Change {
    /// Signs it as the next amendment.
    pub fn sign<K: SigningKey<role::Root>>(
        self,
        key: &K,
        trust: &Trust,
    ) -> Result<Verified<Record>, K::Error> {
        let (place, previous) = trust.next_link();
        Ok(trust.verify(signed::sign_with(
            &Amendment { place, previous, change: self },
            key,
            trust.fleet(),
        )?)?)
    }

    /// Signs it as the next amendments, one unless it names too many boats for one record.
    pub fn sign_in_parts<K: SigningKey<role::Root>>(
        self,
        key: &K,
        trust: &Trust,
    ) -> Result<Vec<Verified<Record>>, K::Error> {
        let mut trust = trust.clone();
        let sign = |part: Self| part.sign(key, &trust).inspect(|record| _ = trust.amend(record));
        self.into_parts().into_iter().map(sign).collect()
    }
}

impl Rollback {
    /// Two stations that are out of touch can each publish under one number. The operator rolls back a number,
    /// so this forbids every release that has it, but for those of a later epoch.
    pub fn forbids(&self, release: &Release) -> bool {
        (self.version, self.track) == (release.version, release.track()) && self.epoch >= release.epoch
    }
}

impl Statement for Rollback {
    const KIND: u8 = kind::ROLLBACK;
    type Signer = role::Rollout;
}

impl Tracked for Rollback {
    const TRACK_KIND: u8 = kind::TRACK_ROLLBACK;
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "most records are stages, so a box would save nothing")]
pub enum Content {
    Release(Release),
    Stage(Stage),
    Rollback(Rollback),
    Amendment(Arc<Amendment>),
    Declaration(Arc<Declared>),
}

impl Content {
    /// The release that a manifest names, or the factory version of the track that a declaration founds.
    pub fn release(&self) -> Option<&Release> {
        match self {
            Self::Release(release) => Some(release),
            Self::Declaration(declared) => declared.factory.as_ref(),
            _ => None,
        }
    }

    pub fn rollback(&self) -> Option<&Rollback> {
        if let Self::Rollback(rollback) = self { Some(rollback) } else { None }
    }

    /// The track of a manifest, a stage or a rollback.
    pub fn track(&self) -> Option<TrackName> {
        match self {
            Self::Release(release) => Some(release.track()),
            Self::Stage(stage) => Some(stage.track),
            Self::Rollback(rollback) => Some(rollback.track),
            Self::Amendment(_) | Self::Declaration(_) => None,
        }
    }

    /// Whether it is an amendment or a declaration. Those bear on every track, and other records may need them to verify.
    pub fn is_roots(&self) -> bool {
        self.track().is_none()
    }

    /// The version that the record is about.
    pub fn version(&self) -> Option<Version> {
        match self {
            Self::Release(release) => Some(release.version),
            Self::Stage(stage) => Some(stage.version),
            Self::Rollback(rollback) => Some(rollback.version),
            Self::Amendment(_) | Self::Declaration(_) => None,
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

impl Record {
    /// Whether the bytes claim to be a rollback, or one of the root's records, which a rollback may need to verify.
    pub fn may_carry_a_rollback(bytes: &[u8]) -> bool {
        matches!(bytes, [kind::ROLLBACK | kind::TRACK_ROLLBACK | kind::AMENDMENT | kind::DECLARATION, ..])
    }

    /// Whether it may forbid a release that was live before it came. After a rotation the same order makes a second
    /// rollback of one version. That forbids nothing more if the first `forbids_all` the releases with its number, which
    /// it does not if the number has since been used under later keys.
    pub fn may_forbid_more(&self, forbids_all: impl FnOnce(Version) -> bool) -> bool {
        match &self.content {
            Content::Rollback(rollback) => !forbids_all(rollback.version),
            Content::Amendment(amendment) => amendment.change.rotation().is_some(),
            Content::Release(_) | Content::Stage(_) | Content::Declaration(_) => false,
        }
    }
}

// Signing goes back through `verify`, so nothing can be signed that the boats would refuse.

impl Manifest {
    /// Signs it as a release of the default track.
    pub fn sign<K: SigningKey<role::Release>>(
        &self,
        key: &K,
        trust: &Trust,
    ) -> Result<Verified<Record>, K::Error> {
        self.sign_for(TrackName::DEFAULT, key, trust)
    }

    pub fn sign_for<K: SigningKey<role::Release>>(
        &self,
        track: TrackName,
        key: &K,
        trust: &Trust,
    ) -> Result<Verified<Record>, K::Error> {
        Ok(trust.verify(self.clone().sign_on(track, key, trust.fleet())?)?)
    }
}

impl Rollback {
    /// The default track's has the kind that every program knows, and any other track's has a kind that names it.
    pub fn sign<K: SigningKey<role::Rollout>>(
        &self,
        key: &K,
        trust: &Trust,
    ) -> Result<Verified<Record>, K::Error> {
        Ok(trust.verify(self.clone().sign_on(self.track, key, trust.fleet())?)?)
    }
}
