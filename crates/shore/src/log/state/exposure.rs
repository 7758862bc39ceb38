//! What shore must never forget if it is to know who may run a forbidden version.
//!
//! The signed records cannot say: a rotation drops the stages of such a version, and a label's declaration replaces the last.

use std::collections::BTreeSet;

use driftnet_release::{BitSet, BoatId, TrackName, Version};
use serde::{Deserialize, Serialize};

use super::PastRollback;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Exposures {
    /// Every version that was staged, and then rolled back or withdrawn.
    pub recalled: BTreeSet<Version>,
    /// Those of them whose number has gone to another release since.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub reused: BTreeSet<Version>,
    /// The newest version at the last restore. It and the older ones may have stages that only absent boats have heard.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_at: Option<Version>,
    /// The highest serial number of a declaration that `runners` takes into account.
    pub declared: u32,
    /// The boats that have said that their detector got a model of the track under another name. No label or stage shows which.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub heirs: BTreeSet<BoatId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partings: Vec<Parting>,
    /// Every boat that labels have ever put on the track. Each is in one group, that of the last time that they did.
    runners: Vec<Runners>,
}

/// The end of a clone. One hull has given up this boat's name, and may sail on under another with the model that it had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parting {
    pub boat: BoatId,
    /// The track's newest version at the time.
    pub newest: Version,
}

/// The boats that labels put on a track while this version was its newest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Runners {
    pub track: TrackName,
    pub newest: Version,
    pub boats: BitSet,
    #[serde(default)]
    pub declared: u32,
    /// Whether the note ends the catching up after a restore.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_a_restore: bool,
}

impl Exposures {
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn note_rollbacks(&mut self, latest: &[PastRollback]) {
        self.recalled.extend(latest.iter().filter(|it| it.reached > 0.0).map(|it| it.entry.version));
    }

    pub fn note_runners(&mut self, latest: &Runners) {
        let mut latest = latest.clone();
        self.declared = self.declared.max(latest.declared);
        self.restored_at = self.restored_at.max(latest.is_of_a_restore.then_some(latest.newest));
        for group in &mut self.runners {
            if group.newest > latest.newest {
                latest.boats.subtract(&group.boats);
            } else if group.newest == latest.newest {
                latest.boats.add(&std::mem::take(&mut group.boats));
            } else {
                group.boats.subtract(&latest.boats);
            }
        }
        self.runners.push(latest);
        self.runners.retain(|group| !group.boats.is_empty());
    }

    /// Whether the boat ran the track at some time when the version existed.
    pub fn could_get(&self, boat: BoatId, version: Version) -> bool {
        self.runners.iter().any(|group| group.newest >= version && group.boats.contains(boat.0))
    }
}
