//! What a boat is given to believe before it goes to sea, and the checks that follow from it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Hash, Manifest, Model, Public, Release, ReleaseId, Secret, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// A fleet is known by its root key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetId(pub Hash);

/// Which generation of release and rollout keys a record is signed under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    pub const FIRST: Self = Self(1);
}

/// The statement that founds a fleet: its keys, and the model that every boat leaves the factory with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub root: Public<role::Root>,
    pub release: Public<role::Release>,
    pub rollout: Public<role::Rollout>,
    pub factory: Model,
}

impl Statement for Charter {
    const KIND: u8 = kind::CHARTER;
    type Signer = role::Root;
}

impl Charter {
    pub fn fleet(&self) -> FleetId {
        FleetId(Hash::of(self.root.as_bytes()))
    }

    pub fn sign(&self, root: &Secret<role::Root>) -> Result<Trust, VerifyError> {
        Trust::from_bytes(signed::sign(self, root, self.fleet()))
    }
}

/// A verified charter.
#[derive(Clone, Debug)]
pub struct Trust {
    charter: Charter,
    factory: Release,
    bytes: Bytes,
}

impl Trust {
    /// A charter vouches for itself, so `bytes` must come from provisioning and never from the air.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, VerifyError> {
        let claimed: Charter = signed::peek(&bytes)?;
        let (charter, name) = signed::verify::<Charter>(&bytes, &claimed.root, claimed.fleet())?;
        charter.factory.validate()?;
        let manifest =
            Manifest { version: Version::FACTORY, epoch: Epoch::FIRST, model: charter.factory, delta: None };
        Ok(Self { charter, factory: Release::new(ReleaseId(name), Verified(manifest)), bytes })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    pub fn fleet(&self) -> FleetId {
        self.charter.fleet()
    }

    /// Version 1: always kept, and never rolled back.
    pub fn factory(&self) -> &Release {
        &self.factory
    }
}
