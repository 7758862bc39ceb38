//! What shore tells particular boats to do. Instructions travel inside shore's signed [`MissingList`](crate::MissingList), and
//! shore repeats each in every list until its boats have answered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BitSet, BoatId, TrackName};

/// One instruction covers at most this many boat numbers, so that the fullest list has room for it.
const SPAN: u16 = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    /// Rises with each order. The instructions that one order is split into share it.
    pub number: u32,
    pub task: Task,
    first: BoatId,
    /// The boats, counted from `first`.
    offsets: BitSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    Hold(Hold),
    /// The answer is in [`LogPiece`](crate::LogPiece)s.
    SendLog,
}

/// Keeps a boat from moving to a newer version, in place of any earlier hold from shore. A length of zero ends one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// `None` for every track.
    pub track: Option<TrackName>,
    /// A boat takes off the time by which the clock in shore's lists has passed this. Shore lists the seconds that are
    /// left, with `u32::MAX` here. In shore's log, this is when the order was given.
    pub since: u32,
    pub length_s: u32,
}

impl Hold {
    /// A boat that is out of contact cannot have its hold renewed, so one hold must cover a long mission.
    pub const LONGEST_S: u32 = 30 * 86_400;

    pub fn covers(&self, track: TrackName) -> bool {
        self.track.is_none_or(|only| only == track)
    }

    /// Never more than the hold's length, even if shore's clock has been set back.
    pub fn left_s(&self, clock: u32) -> u32 {
        self.length_s.min(Self::LONGEST_S).saturating_sub(clock.saturating_sub(self.since))
    }
}

impl Instruction {
    /// As many instructions as it takes to name these boats.
    pub fn for_boats(number: u32, task: Task, boats: &BitSet) -> Vec<Self> {
        let mut parts = BTreeMap::new();
        for boat in boats.iter() {
            let empty = Self { number, task, first: BoatId(boat), offsets: BitSet::default() };
            let part = parts.entry(boat / SPAN).or_insert(empty);
            part.offsets.insert(boat - part.first.0);
        }
        parts.into_values().collect()
    }

    pub fn is_for(&self, boat: BoatId) -> bool {
        boat.0.checked_sub(self.first.0).is_some_and(|offset| self.offsets.contains(offset))
    }

    pub fn boats(&self) -> impl Iterator<Item = BoatId> {
        self.offsets.iter().filter_map(|offset| self.first.0.checked_add(offset)).map(BoatId)
    }

    /// The instruction for only some of its boats, unless that leaves none.
    pub fn only_for(&self, mut is_kept: impl FnMut(BoatId) -> bool) -> Option<Self> {
        let offsets: BitSet =
            self.boats().filter(|&boat| is_kept(boat)).map(|boat| boat.0 - self.first.0).collect();
        (!offsets.is_empty()).then_some(Self { offsets, ..*self })
    }

    /// In bytes, within a list.
    pub fn size(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("it is plain data")
    }
}
