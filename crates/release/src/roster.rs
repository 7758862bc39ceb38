//! Which boats belong to the fleet. Only shore needs the list.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Change, Public, Secret, SigningKey, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: BoatId,
    pub name: String,
    pub key: Public<role::Boat>,
}

/// Boats, by rising number. Shore is not on it. The signed one lists those enrolled before the first amendment.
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

    pub fn sign_with<K: SigningKey<role::Root>>(&self, root: &K, trust: &Trust) -> Result<Bytes, K::Error> {
        signed::sign_with(self, root, trust.fleet())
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

    /// These boats and those enrolled since, whether or not they have been revoked.
    pub fn ever_enrolled<'a>(&'a self, trust: &'a Trust) -> impl Iterator<Item = &'a Member> {
        self.boats.iter().chain(recruits(trust))
    }

    /// A boat that the amendments reckon with, and that neither they nor this roster have enrolled. The roster is then older
    /// than the one beside which they were signed.
    pub fn first_lacking(&self, trust: &Trust) -> Option<BoatId> {
        let known: BTreeSet<_> = self.ever_enrolled(trust).map(|boat| boat.id).collect();
        let named = trust.changes().flat_map(|change| match change {
            Change::Revoke { boats, frame_key, .. } => frame_key.stations().chain(boats.clone()).collect(),
            Change::Enrol { boats, .. } => Vec::from_iter(boats.iter().map(|boat| boat.id)),
            Change::Rotate(_) => Vec::new(),
        });
        // Numbers are given in order.
        let highest = named.filter(|id| !id.is_shore()).max()?;
        (1..=highest.0).map(BoatId).find(|id| !known.contains(id))
    }

    /// The fleet as it is now.
    pub fn amended(&self, trust: &Trust) -> Self {
        Self { boats: self.ever_enrolled(trust).filter(|boat| !trust.is_revoked(boat.id)).cloned().collect() }
    }

    /// One boat of [`Self::amended`].
    pub fn member<'a>(&'a self, trust: &'a Trust, id: BoatId) -> Option<&'a Member> {
        self.get(id).or_else(|| recruits(trust).find(|boat| boat.id == id)).filter(|_| !trust.is_revoked(id))
    }
}

fn recruits(trust: &Trust) -> impl Iterator<Item = &Member> {
    trust.changes().flat_map(Change::recruits)
}
