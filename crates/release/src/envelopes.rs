//! One frame key, sealed to each of many stations.
//!
//! This is hashed ElGamal on X25519 with one ephemeral key for all recipients, which Kurosawa (2002) and
//! Bellare, Boldyreva and Staddon (2003) show to be as safe as one each. An envelope needs no tag of its own,
//! since the root signs them all. So it takes 32 bytes, where HPKE takes 80.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BoatId, FrameKey, Public, Secret, role};

const PAD: &str = "driftnet 1 envelope pad";
const CHECK: &str = "driftnet 1 envelope check";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelopes {
    ephemeral: Public<role::Boat>,
    /// Tells a station that it has opened an envelope meant for an earlier holder of its number.
    check: [u8; 32],
    sealed: BTreeMap<BoatId, [u8; 32]>,
}

impl Envelopes {
    /// `seed` must be random, and never used again. A key that nobody can hold gets no envelope.
    pub fn seal(
        key: &FrameKey,
        seed: [u8; 32],
        stations: impl IntoIterator<Item = (BoatId, Public<role::Boat>)>,
    ) -> Self {
        let secret = Secret::from_seed(seed);
        let ephemeral = secret.public();
        let seal = |(id, station)| Some((id, mask(key.0, secret.agree(&station)?, &ephemeral, &station)));
        let sealed = stations.into_iter().filter_map(seal).collect();
        Self { ephemeral, check: blake3::derive_key(CHECK, &key.0), sealed }
    }

    /// The stations that have an envelope, by rising number.
    pub(crate) fn stations(&self) -> impl DoubleEndedIterator<Item = BoatId> {
        self.sealed.keys().copied()
    }

    /// The envelopes of these stations alone.
    pub(crate) fn only(&self, stations: impl IntoIterator<Item = BoatId>) -> Self {
        let sealed = stations.into_iter().filter_map(|id| Some((id, *self.sealed.get(&id)?))).collect();
        Self { ephemeral: self.ephemeral, check: self.check, sealed }
    }

    pub fn open(&self, id: BoatId, secret: &Secret<role::Boat>) -> Option<FrameKey> {
        let envelope = self.sealed.get(&id).or(self.sealed.get(&id.key_holder()))?;
        let key = mask(*envelope, secret.agree(&self.ephemeral)?, &self.ephemeral, &secret.public());
        (blake3::derive_key(CHECK, &key) == self.check).then_some(FrameKey(key))
    }
}

/// Encrypts or decrypts a frame key for one station: masking twice gives the key back.
fn mask(
    key: [u8; 32],
    shared: [u8; 32],
    ephemeral: &Public<role::Boat>,
    station: &Public<role::Boat>,
) -> [u8; 32] {
    let pad = blake3::derive_key(PAD, &[shared, *ephemeral.as_bytes(), *station.as_bytes()].concat());
    std::array::from_fn(|at| key[at] ^ pad[at])
}
