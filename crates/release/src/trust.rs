//! What a boat is given to believe before it goes to sea, and how the root has amended that since.
//!
//! Invariant: the chain of amendments only grows. Of two that claim one place, the first to arrive stays, so a
//! retired root key can mislead no station that has heard of its retirement. Only a
//! [crossing](crate::Crossing) puts another branch in its place.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Amendment, BoatId, Change, Content, Declared, FrameKey, Generation, Hash, Keys, Manifest, Model, Public,
    Record, RecordId, Release, ReleaseId, Rotation, Secret, SigningKey, TrackName, Verified, VerifyError,
    Version, role,
    signed::{self, Statement, kind},
};

/// A fleet is known by its first root key and a random number. One that 0.3.0 or an earlier program made has no number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetId(pub Hash);

/// Which keys a record is signed under. Each rotation begins a new epoch.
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
    /// How many of the newest releases stations compare records of. They must all agree on it, so it is here.
    pub history: u16,
}

impl Statement for Charter {
    const KIND: u8 = kind::CHARTER;
    type Signer = role::Root;
}

impl Charter {
    /// Over a year of weekly releases. A wiped boat fetches that many in about half a minute.
    pub const HISTORY: u16 = 64;

    /// Founds a fleet that no other shares a record with, even if it has the same keys. `number` must be random.
    pub fn sign_unique<K: SigningKey<role::Root>>(
        &self,
        number: [u8; 32],
        root: &K,
    ) -> Result<Trust, K::Error> {
        let unique = UniqueCharter { charter: self.clone(), number };
        Ok(Trust::from_bytes(signed::sign_with(&unique, root, unique.fleet())?)?)
    }

    /// Founds the one fleet that is known by this root key alone.
    pub fn sign<K: SigningKey<role::Root>>(&self, root: &K) -> Result<Trust, K::Error> {
        Ok(Trust::from_bytes(signed::sign_with(self, root, self.fleet())?)?)
    }

    fn fleet(&self) -> FleetId {
        FleetId(Hash::of(self.root.as_bytes()))
    }

    /// Reads a charter of either kind, and returns it with its fleet and its name.
    fn verify(bytes: &[u8]) -> Result<(Self, FleetId, Hash), VerifyError> {
        if let Ok(claimed) = signed::peek::<UniqueCharter>(bytes) {
            let (unique, name) =
                signed::verify::<UniqueCharter>(bytes, &claimed.charter.root, claimed.fleet())?;
            return Ok((unique.charter, claimed.fleet(), name));
        }
        let claimed: Self = signed::peek(bytes)?;
        let (charter, name) = signed::verify(bytes, &claimed.root, claimed.fleet())?;
        Ok((charter, claimed.fleet(), name))
    }
}

/// A key in an HSM may found several fleets, such as one for trials. Every signature covers the fleet's identity, so the
/// number keeps their records apart.
#[derive(Serialize, Deserialize)]
struct UniqueCharter {
    number: [u8; 32],
    charter: Charter,
}

impl Statement for UniqueCharter {
    const KIND: u8 = kind::UNIQUE_CHARTER;
    type Signer = role::Root;
}

impl UniqueCharter {
    fn fleet(&self) -> FleetId {
        FleetId(Hash::of(&[self.number, *self.charter.root.as_bytes()].concat()))
    }
}

/// A verified charter, and its amendments and declarations so far.
#[derive(Clone, Debug)]
pub struct Trust {
    charter: Charter,
    fleet: FleetId,
    factory: Release,
    bytes: Bytes,
    pub(crate) chain: Vec<(RecordId, Arc<Amendment>)>,
    /// Those that stand, oldest first.
    pub(crate) declared: Vec<Arc<Declared>>,
}

impl Trust {
    /// A charter vouches for itself, so `bytes` must come from provisioning and never from the air.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, VerifyError> {
        let (charter, fleet, name) = Charter::verify(&bytes)?;
        charter.factory.validate()?;
        let manifest = Manifest {
            version: Version::FACTORY,
            epoch: Epoch::FIRST,
            model: charter.factory,
            delta: None,
            description: Default::default(),
        };
        Ok(Self {
            charter,
            fleet,
            factory: Release::new(ReleaseId(name), TrackName::DEFAULT, Verified(manifest)),
            bytes,
            chain: Vec::new(),
            declared: Vec::new(),
        })
    }

    /// The charter alone.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    /// The default track's version 1: always kept, and never rolled back.
    pub fn factory(&self) -> &Release {
        &self.factory
    }
}

/// The chain.
impl Trust {
    /// Follows the record if it is the next amendment, or a new declaration. Returns whether it was.
    pub fn amend(&mut self, record: &Verified<Record>) -> bool {
        match &record.content {
            Content::Amendment(amendment) if (amendment.place, amendment.previous) == self.next_link() => {
                self.chain.push((record.id, amendment.clone()));
                let kept = self.declared.iter().filter(|it| self.upholds_declaration(it));
                self.declared = kept.cloned().collect();
                true
            }
            Content::Declaration(declared) => self.declare(declared),
            _ => false,
        }
    }

    /// Oldest first.
    pub fn changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.chain.iter().map(|(_, amendment)| &amendment.change)
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(Epoch::FIRST.0 + self.rotations().count() as u32)
    }

    /// The keys in force.
    pub fn keys(&self) -> Keys {
        self.keys_of(self.epoch()).expect("every epoch so far has keys")
    }

    /// The root, release and rollout keys of every epoch and track, in force or retired.
    pub fn every_key(&self) -> Vec<[u8; 32]> {
        let of_epoch = |epoch| {
            let Keys { root, rollout, .. } = self.keys_of(epoch).expect("every epoch so far has keys");
            let of_tracks = self.tracks().into_iter().flat_map(move |track| self.release_keys(track, epoch));
            of_tracks.map(|key| *key.as_bytes()).chain([*root.as_bytes(), *rollout.as_bytes()])
        };
        (Epoch::FIRST.0..=self.epoch().0).map(Epoch).flat_map(of_epoch).collect()
    }

    pub fn is_revoked(&self, boat: BoatId) -> bool {
        self.changes().any(|change| matches!(change, Change::Revoke { boats, .. } if boats.contains(&boat)))
    }

    /// Shore's own key, if there has been a revocation. Each names it.
    pub fn shore_key(&self) -> Option<Public<role::Boat>> {
        self.changes().rev().find_map(|change| match change {
            Change::Revoke { shore, .. } => Some(*shore),
            _ => None,
        })
    }

    /// The frame key that the fleet should be using.
    pub fn generation(&self) -> Generation {
        Generation(self.changes().filter(|change| matches!(change, Change::Revoke { .. })).count() as u32)
    }

    /// The newest frame key that has been sent to this station.
    pub fn frame_key(&self, id: BoatId, key: &Secret<role::Boat>) -> Option<(Generation, FrameKey)> {
        let mut generation = self.generation();
        self.changes().rev().find_map(|change| match change {
            Change::Enrol { frame_key, .. } => Some((generation, frame_key.as_ref()?.open(id, key)?)),
            Change::Revoke { frame_key, .. } => {
                let begun = generation;
                generation.0 -= 1;
                Some((begun, frame_key.open(id, key)?))
            }
            Change::Rotate(_) => None,
        })
    }

    /// Whether this station lacks the newest frame key for good. A large fleet's envelopes come in several amendments, by
    /// rising number, so a boat whose number they have not reached may only be waiting.
    pub fn shuts_out(&self, id: BoatId, key: &Secret<role::Boat>) -> bool {
        let held = self.frame_key(id, key).map_or(Generation::FOUNDING, |(generation, _)| generation);
        let reached = self.changes().rev().find_map(|change| change.envelopes()?.stations().next_back());
        held != self.generation() && (self.is_revoked(id) || Some(id.key_holder()) <= reached)
    }

    pub(crate) fn next_link(&self) -> (u32, Hash) {
        (self.chain.len() as u32, self.chain.last().map_or(self.factory.id().0, |(id, _)| id.0))
    }

    /// Whether the amendment is in the chain, or is the next.
    pub(crate) fn fits(&self, amendment: &Amendment, id: RecordId) -> bool {
        match self.chain.get(amendment.place as usize) {
            Some((known, _)) => *known == id,
            None => (amendment.place, amendment.previous) == self.next_link(),
        }
    }

    pub(crate) fn rotations(&self) -> impl Iterator<Item = &Rotation> {
        self.changes().filter_map(Change::rotation)
    }

    /// The rotation that ended an epoch.
    pub(crate) fn closing(&self, epoch: Epoch) -> Option<&Rotation> {
        self.rotations().nth(epoch.0.checked_sub(Epoch::FIRST.0)? as usize)
    }

    pub(crate) fn keys_of(&self, epoch: Epoch) -> Option<Keys> {
        let Charter { root, release, rollout, .. } = self.charter;
        let mut all = [Keys { root, release, rollout }].into_iter().chain(self.rotations().map(|r| r.keys));
        all.nth(epoch.0.checked_sub(Epoch::FIRST.0)? as usize)
    }

    pub(crate) fn keys_before(&self, place: u32) -> Option<Keys> {
        let earlier = self.chain.get(..place as usize)?;
        let rotations = earlier.iter().filter_map(|(_, amendment)| amendment.change.rotation());
        self.keys_of(Epoch(Epoch::FIRST.0 + rotations.count() as u32))
    }
}
