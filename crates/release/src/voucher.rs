//! Frames are not signed, so any member of the fleet can send under any name. Where that matters, a station signs its
//! [`Talk`] with a key that has a [`Licence`], and vouches for its symbols by their [`Fingerprint`]s.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Change, FleetId, Hash, Public, Secret, SigningKey, Symbol, Trust, VerifyError, role,
    signed::{self, Statement, kind},
};

/// The root's word that a key is this station's. Boats have no roster, and without it a thief could make a new
/// key for each lie.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Licence {
    pub station: BoatId,
    pub key: Public<role::Boat>,
}

/// Stands for one symbol in one place. Matching a given one takes about 2^64 hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

/// What a boat said in one frame. Only the signature travels.
#[derive(Serialize, Deserialize)]
pub struct Talk(pub Hash);

impl Statement for Talk {
    const KIND: u8 = kind::TALK;
    type Signer = role::Boat;
}

impl Talk {
    pub fn sign(&self, key: &Secret<role::Boat>, fleet: FleetId) -> Bytes {
        signed::sign(self, key, fleet).split_off(signed::encode(self).len())
    }

    pub fn is_signed(&self, signature: &[u8], key: &Public<role::Boat>, fleet: FleetId) -> bool {
        signed::verify::<Self>(&[&signed::encode(self), signature].concat(), key, fleet).is_ok()
    }
}

impl Statement for Licence {
    const KIND: u8 = kind::LICENCE;
    type Signer = role::Root;
}

impl Licence {
    pub fn sign(&self, root: &Secret<role::Root>, trust: &Trust) -> Bytes {
        signed::sign(self, root, trust.fleet())
    }

    pub fn sign_with<K: SigningKey<role::Root>>(&self, root: &K, trust: &Trust) -> Result<Bytes, K::Error> {
        signed::sign_with(self, root, trust.fleet())
    }

    /// What the bytes say, true or not.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(bytes)
    }

    /// A rotation cannot reach the licences at sea, so a retired root's will do for a key that the amendments name.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Self, VerifyError> {
        let mut roots = [trust.charter().root].into_iter().chain(trust.rotations().map(|r| r.keys.root));
        let found =
            roots.find_map(|root| Some((signed::verify::<Self>(bytes, &root, trust.fleet()).ok()?.0, root)));
        let standing = found.filter(|(licence, root)| {
            !licence.is_revoked(trust) && (*root == trust.keys().root || licence.outlives_its_root(trust))
        });
        standing.map(|(licence, _)| licence).ok_or(VerifyError::Invalid("its signer is not in the fleet"))
    }

    /// Shore's number is never revoked, but each revocation says which key has it.
    fn is_revoked(&self, trust: &Trust) -> bool {
        let latest = trust.changes().rfind(|change| matches!(change, Change::Revoke { .. }));
        match self.station.key_holder() {
            BoatId::SHORE => latest.is_some_and(|change| !change.names(self.station, &self.key)),
            boat => trust.is_revoked(boat),
        }
    }

    /// Earlier programs retired a root with no roll call, and then there is nothing to go by.
    fn outlives_its_root(&self, trust: &Trust) -> bool {
        trust.changes().any(|change| change.names(self.station, &self.key))
            || !trust.changes().any(Change::is_roll_call)
    }
}

impl Fingerprint {
    pub fn of(stream: u32, chunk: u16, symbol: &Symbol) -> Self {
        let place = postcard::to_stdvec(&(stream, chunk, symbol.number, symbol.xor));
        let mut hasher = blake3::Hasher::new();
        hasher.update(&place.expect("a Vec always has room")).update(&symbol.bytes);
        let mut fingerprint = [0; 8];
        hasher.finalize_xof().fill(&mut fingerprint);
        Self(fingerprint)
    }
}
