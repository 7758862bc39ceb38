//! Clears away the past: old records, and files whose manifest is no longer known.

use std::{collections::BTreeSet, io, path::Path};

use driftnet_release::{Record, Release, TrackName, Verified, Version};

use crate::{CHUNKS, Disk, Store, VERSIONS, durable::or_later, paths};

/// What a boat has no more use for.
#[derive(Clone, Debug)]
pub struct Past {
    pub track: TrackName,
    /// Manifests and stages, and what a rotation did not keep. Never a rollback that stands.
    pub records: Vec<Verified<Record>>,
    /// Files of the track's versions older than this go too, but for those of the releases that are `kept`. There are such files
    /// if a removal failed, an import was abandoned, or a manifest was corrupted.
    pub before: Version,
    pub kept: Vec<Release>,
}

impl Store {
    /// Whatever fails or is cut short here, the next call does again.
    pub(crate) fn forget(&self, past: &Past) -> io::Result<()> {
        let kept: Vec<_> = past.kept.iter().map(paths::name).collect();
        let is_stray = |name: &&String| {
            paths::version_in(name, past.track).is_some_and(|it| it < past.before && it != Version::FACTORY)
                && !kept.iter().any(|kept| name.starts_with(kept))
        };
        let swept = [CHUNKS, VERSIONS].map(Path::new).into_iter().try_for_each(|folder| {
            let names = self.disk.list(folder)?;
            names.iter().filter(is_stray).try_for_each(|name| self.disk.remove(&folder.join(name)))
        });
        self.records().forget(&past.records, &self.drafts).and(swept)
    }
}

/// At a start: removes the chunks of deltas that were being handed in at a crash, and so have no manifest. If a version
/// has none either, it is records that were lost. They will come back, and these chunks may be the only copy.
pub(crate) fn sweep_unclaimed<'a>(
    disk: &dyn Disk,
    known: impl Iterator<Item = &'a Release>,
    chunks: &[String],
    versions: &[String],
) {
    let known: BTreeSet<_> = known.map(paths::name).collect();
    let is_known = |name: &String| name.split('.').next().is_some_and(|release| known.contains(release));
    if versions.iter().all(is_known) {
        for name in chunks.iter().filter(|name| name.contains(".delta.") && !is_known(name)) {
            or_later(disk.remove(&Path::new(CHUNKS).join(name)));
        }
    }
}
