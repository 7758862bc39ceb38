//! Which boats belong to the fleet. Only shore needs the list.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Public, Secret, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

/// A station's number on the air and in stages. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BoatId(pub u16);

impl BoatId {
    pub const SHORE: Self = Self(0);
}

impl fmt::Display for BoatId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: BoatId,
    pub name: String,
    pub key: Public<role::Boat>,
}

/// Every boat, by rising number. Shore is not on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub boats: Vec<Member>,
}

impl Statement for Roster {
    const KIND: u8 = kind::ROSTER;
    type Signer = role::Root;
}

impl Roster {
    pub fn sign(&self, root: &Secret<role::Root>, trust: &Trust) -> Bytes {
        signed::sign(self, root, trust.fleet())
    }

    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let (roster, _) = signed::verify::<Self>(bytes, &trust.charter().root, trust.fleet())?;
        let ids = [BoatId::SHORE].into_iter().chain(roster.boats.iter().map(|boat| boat.id));
        if !ids.is_sorted_by(|a, b| a < b) {
            return Err(VerifyError::Invalid("its boat numbers do not rise from 1"));
        }
        Ok(Verified(roster))
    }

    pub fn get(&self, id: BoatId) -> Option<&Member> {
        self.boats.binary_search_by_key(&id, |boat| boat.id).ok().map(|at| &self.boats[at])
    }
}
