//! Where everything is in the data folder. crates/store/README.md draws it.

use std::path::PathBuf;

use driftnet_release::{Part, Release, TrackName, Version};

/// The symlink through which the detector finds its model.
pub const CURRENT: &str = "current";
/// The two copies of the log of records and marks.
pub const RECORDS: [&str; 2] = ["records.a", "records.b"];
pub const CHUNKS: &str = "chunks";
pub const VERSIONS: &str = "versions";
/// At shore: the volumes of the audit log.
pub const AUDIT: &str = "audit";

/// On a boat: its [`ServiceRecord`](crate::ServiceRecord).
pub const SERVICE_RECORD: &str = "service-record";

pub(crate) const CHARTERS: [&str; 2] = ["charter.a", "charter.b"];
pub(crate) const COUNTDOWNS: &str = "countdowns";
pub(crate) const STARTS: &str = "starts";
pub(crate) const JOURNAL: &str = "journal";
pub(crate) const MEASUREMENTS: &str = "measurements";
pub(crate) const PRELOADED: &str = "preloaded";
pub(crate) const SHORE_HOLD: &str = "shore-hold";
pub(crate) const SUMMARY: &str = "summary";
/// A memo that a boat's daemon saves in every run.
pub const DETECTORS: &str = "detectors.json";
pub(crate) const SLOWEST_LOAD: &str = "slowest-load";

/// The name of a track's own copy of one of the data folder's files, such as `current@classifier`.
pub fn of_track(file: &str, track: TrackName) -> String {
    if track.is_default() { file.into() } else { format!("{file}@{track}") }
}

/// The track's [`CURRENT`].
pub fn current_link(track: TrackName) -> PathBuf {
    of_track(CURRENT, track).into()
}

/// Where a built version's files are, relative to the data folder.
pub fn version_folder(release: &Release) -> PathBuf {
    [VERSIONS, &name(release)].iter().collect()
}

/// A symlink to the version's folder as seen from `current`, made ahead of time.
pub(crate) fn spare_link(release: &Release) -> PathBuf {
    version_folder(release).with_extension("link")
}

pub fn parity_file(release: &Release) -> PathBuf {
    match release.version {
        Version::FACTORY => format!("{}.parity", of_track("factory", release.track())).into(),
        _ => [CHUNKS, &format!("{}.parity", name(release))].iter().collect(),
    }
}

/// A second copy of the index. The parity is of no use without one, since the index says what is corrupt.
pub(crate) fn spare_index(release: &Release) -> PathBuf {
    parity_file(release).with_extension("index")
}

/// The name of the release, if this file among the chunks is its parity or its spare index.
pub(crate) fn spared_by(file: &str) -> Option<&str> {
    file.strip_suffix(".parity").or(file.strip_suffix(".index"))
}

pub fn chunk_file(release: &Release, part: Part, number: u16) -> PathBuf {
    [CHUNKS, &format!("{}{number}", chunk_prefix(release, part))].iter().collect()
}

/// What the names of a part's chunks begin with. The chunk's number follows.
pub(crate) fn chunk_prefix(release: &Release, part: Part) -> String {
    let part = match part {
        Part::Delta => "delta",
        Part::Index => "index",
        Part::Model => "model",
    };
    format!("{}.{part}.", name(release))
}

/// Too long for a thief with the release key to match, and so have another model built in this one's folder.
pub(crate) fn name(release: &Release) -> String {
    let name = format!("{}-{:016x}", release.version, release.id().0.short());
    if release.track().is_default() { name } else { format!("{}@{name}", release.track()) }
}

/// Of a file or folder whose name begins with that of a release of this track.
pub fn version_in(name: &str, track: TrackName) -> Option<Version> {
    let name =
        if track.is_default() { name } else { name.strip_prefix(track.as_str())?.strip_prefix('@')? };
    name.split_once('-')?.0.parse().ok().map(Version)
}
