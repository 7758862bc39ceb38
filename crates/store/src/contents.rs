//! What a store holds when it is opened.

use std::path::PathBuf;

use driftnet_release::{BitSet, Record, Release, Trust, Verified};

/// Found from names and records alone, so opening is quick. Bytes are checked when they are read.
#[derive(Clone, Debug)]
pub struct Contents {
    pub trust: Trust,
    pub records: Vec<Verified<Record>>,
    /// Which chunks of each release's delta are on disk.
    pub deltas: Vec<(Release, BitSet)>,
    /// The fully built versions. The factory version is always here, and always `Loaded`.
    pub built: Vec<Release>,
    pub marks: Vec<(Release, Mark)>,
}

/// What the detector made of a version on this boat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    Loaded,
    /// It failed `check` or `activate`. This mark outlives the version's folder.
    Failed,
}

/// Where a built version's files are, relative to the data folder.
pub fn version_folder(release: &Release) -> PathBuf {
    PathBuf::from(format!("versions/{}-{:.8}", release.version, release.id().0))
}
