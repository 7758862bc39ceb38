//! Amendments: how the root changes the fleet's keys and boats once they are at sea.
//!
//! Amendments form one chain from the charter, each signed by the root key in force before it. A station that has
//! missed some follows the chain link by link, so it needs nothing but the charter to catch up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Envelopes, FrameKey, Hash, MAX_RECORD_SIZE, Member, Public, Roster, Rotation, role,
    signed::{self, Statement, kind},
};

/// Stations in each part of a change that is too large for one record. A part fits even if every boat has the longest
/// name, or if every other boat of the largest fleet is revoked.
const STATIONS_IN_A_PART: usize = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// How many come before it.
    pub place: u32,
    /// The name of the one before, or of the charter.
    pub previous: Hash,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// `frame_key` is the one in use, for the new boats, if the founding one has been replaced. One that begins with shore
    /// is a [roll call](Change::roll_call), enrols nobody, and may carry a [crossing](crate::Crossing).
    /// One with no boats carries more envelopes of the revocation
    /// before it: see [`Change::sign_in_parts`].
    Enrol {
        boats: Vec<Member>,
        frame_key: Option<Envelopes>,
    },
    /// `frame_key` is a new one, for `shore` and every boat that remains.
    Revoke {
        boats: BTreeSet<BoatId>,
        shore: Public<role::Boat>,
        frame_key: Envelopes,
    },
    Rotate(Rotation),
}

/// The keys of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    pub root: Public<role::Root>,
    pub release: Public<role::Release>,
    pub rollout: Public<role::Rollout>,
}

impl Change {
    /// Revokes `boats`, and sends a new frame key to `shore` and the rest of `fleet`. `seeds` must be random.
    pub fn revoke(
        boats: BTreeSet<BoatId>,
        fleet: &Roster,
        shore: Public<role::Boat>,
        seeds: [[u8; 32]; 2],
    ) -> Self {
        let remaining = fleet.boats.iter().filter(|boat| !boats.contains(&boat.id));
        let stations = remaining.map(|boat| (boat.id, boat.key)).chain([(BoatId::SHORE, shore)]);
        let frame_key = Envelopes::seal(&FrameKey(seeds[0]), seeds[1], stations);
        Self::Revoke { boats, shore, frame_key }
    }

    /// Names every station's key, and comes before each rotation of the root. The licences at sea cannot be replaced, so
    /// this is what tells them from those that the retired key signs afterwards.
    pub fn roll_call(fleet: &Roster, shore: Public<role::Boat>) -> Self {
        let stations =
            [(BoatId::SHORE, shore)].into_iter().chain(fleet.boats.iter().map(|it| (it.id, it.key)));
        let boats = stations.map(|(id, key)| Member { id, name: String::new(), key }).collect();
        Self::Enrol { boats, frame_key: None }
    }

    /// The changes to sign in this one's place, in order. A change that fits in one record is its own only part.
    pub(crate) fn into_parts(self) -> Vec<Self> {
        let whole = Amendment { place: u32::MAX, previous: Hash([0; 32]), change: self };
        if signed::size(&whole) <= MAX_RECORD_SIZE {
            return vec![whole.change];
        }
        let is_roll_call = whole.change.is_roll_call();
        match whole.change {
            Self::Enrol { boats, frame_key } => {
                // Shore's entry is what marks a roll call, so every part of one begins with it.
                let (shore, boats) = boats.split_at(is_roll_call.into());
                let part = |boats: &[Member]| Self::Enrol {
                    boats: [shore, boats].concat(),
                    frame_key: frame_key.as_ref().map(|all| all.only(boats.iter().map(|boat| boat.id))),
                };
                boats.chunks(STATIONS_IN_A_PART).map(part).collect()
            }
            Self::Revoke { boats, shore, frame_key } => {
                let stations = Vec::from_iter(frame_key.stations());
                let mut parts = stations.chunks(STATIONS_IN_A_PART).map(|part| frame_key.only(part.to_vec()));
                let first =
                    Self::Revoke { boats, shore, frame_key: parts.next().unwrap_or(frame_key.only([])) };
                let rest = parts.map(|part| Self::Enrol { boats: Vec::new(), frame_key: Some(part) });
                [first].into_iter().chain(rest).collect()
            }
            // A rotation's size does not depend on the fleet's, and its maker bounds what it keeps.
            rotation @ Self::Rotate(_) => vec![rotation],
        }
    }

    pub(crate) fn envelopes(&self) -> Option<&Envelopes> {
        match self {
            Self::Enrol { frame_key, .. } => frame_key.as_ref(),
            Self::Revoke { frame_key, .. } => Some(frame_key),
            Self::Rotate(_) => None,
        }
    }

    pub(crate) fn is_roll_call(&self) -> bool {
        matches!(self, Self::Enrol { boats, .. } if boats.first().is_some_and(|it| it.id == BoatId::SHORE))
    }

    /// The boats that this adds to the fleet.
    pub fn recruits(&self) -> &[Member] {
        match self {
            Self::Enrol { boats, .. } if !self.is_roll_call() => boats,
            _ => &[],
        }
    }

    /// Whether it says that this key is that station's.
    pub(crate) fn names(&self, station: BoatId, key: &Public<role::Boat>) -> bool {
        let is_it =
            |member: &Member| [station, station.key_holder()].contains(&member.id) && member.key == *key;
        match self {
            Self::Enrol { boats, .. } => boats.iter().any(is_it),
            Self::Revoke { shore, .. } => station.is_shore() && shore == key,
            Self::Rotate(_) => false,
        }
    }

    pub fn rotation(&self) -> Option<&Rotation> {
        match self {
            Self::Rotate(rotation) => Some(rotation),
            _ => None,
        }
    }
}

impl Statement for Amendment {
    const KIND: u8 = kind::AMENDMENT;
    type Signer = role::Root;
}
