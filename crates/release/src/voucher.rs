//! Frames are not signed, so any member of the fleet can send wrong symbols under any name. Where that is going
//! on, senders vouch for their own symbols. A voucher proves who is to blame, and nothing about the bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, FleetId, Hash, Public, Secret, Symbol, Trust, Verified, VerifyError, role,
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

#[derive(Serialize, Deserialize)]
pub struct Voucher {
    /// The signer's [`Licence`], as signed.
    pub licence: Bytes,
    pub symbols: Vec<Fingerprint>,
}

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

impl Statement for Voucher {
    const KIND: u8 = kind::VOUCHER;
    type Signer = role::Boat;
}

impl Licence {
    pub fn sign(&self, root: &Secret<role::Root>, trust: &Trust) -> Bytes {
        signed::sign(self, root, trust.fleet())
    }

    /// A rotation cannot reach the licences at sea, so any root that the fleet has had will do.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Self, VerifyError> {
        let mut roots = [trust.charter().root].into_iter().chain(trust.rotations().map(|r| r.keys.root));
        let found = roots.find_map(|root| signed::verify::<Self>(bytes, &root, trust.fleet()).ok());
        let standing = found.map(|(licence, _)| licence).filter(|licence| !trust.is_revoked(licence.station));
        standing.ok_or(VerifyError::Invalid("its signer is not in the fleet"))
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

impl Voucher {
    pub fn sign(&self, key: &Secret<role::Boat>, fleet: FleetId) -> Bytes {
        signed::sign(self, key, fleet)
    }

    /// Returns it with its signer.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<(BoatId, Verified<Self>), VerifyError> {
        let licence = Licence::verify(&signed::peek::<Self>(bytes)?.licence, trust)?;
        Ok((licence.station, Verified(signed::verify(bytes, &licence.key, trust.fleet())?.0)))
    }
}
