//! What a store holds when it is opened.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_release::{BitSet, Record, Release, ReleaseId, Score, Trust, Verified};
use serde::{Deserialize, Serialize};

/// Found from names and records alone, so opening is quick. Bytes are checked when they are read.
#[derive(Clone, Debug)]
pub struct Contents {
    /// With the amendments among `records`.
    pub trust: Trust,
    /// Those that stand, amendments first.
    pub records: Vec<Verified<Record>>,
    /// Which chunks of each release's delta are on disk.
    pub deltas: Vec<(Release, BitSet)>,
    /// The fully built versions. The factory version is always here, and always `Loaded`.
    pub built: Vec<Release>,
    /// Versions that are not built, but have an index or loose blocks here.
    pub unfinished: Vec<Release>,
    /// Oldest version first.
    pub marks: Vec<(Release, Mark)>,
    pub checkpoints: BTreeMap<ReleaseId, Checkpoint>,
    /// Every note that was saved and not archived, in no particular order.
    pub notes: Vec<Bytes>,
}

/// What the detector made of a version on this boat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    Loaded,
    /// It failed `check` or `activate`. This mark outlives the version's folder.
    Failed,
    /// It has been given to the detector in this many runs of the daemon, and none lived to hear the answer.
    Tried(u8),
}

/// What a boat has measured of a staged version, and could not measure again after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Checkpoint {
    /// How long it had run the version when it first ended a soak in good health, or zero. It is the first field,
    /// so that the later of two checkpoints is the greater.
    pub soaked_s: u32,
    /// Its mean score on an older version, and how many samples that was of.
    pub baseline: Score,
    pub samples: u8,
}
