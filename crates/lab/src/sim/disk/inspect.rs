//! What the lab asks of a disk, without taking the boat's word for it. None of it changes the disk.

use std::{path::Path, sync::Arc, time::Duration};

use driftnet_release::{Hash, Index, Math, Part, Release};
use driftnet_store::{ChunkRef, ModelFiles, RECORDS, Store, StoredDelta, version_folder};

use super::MemoryDisk;
use crate::model::MODEL_FILE;

impl MemoryDisk {
    /// The hash of the index of whatever model is in `folder`, which is how a manifest names a model.
    pub fn model_hash(self: &Arc<Self>, folder: &Path) -> Option<Hash> {
        let files = ModelFiles::scan(self.clone(), self.math.clone(), folder).ok()?;
        Some(Index::of(&files, &*self.math).ok()?.model().index)
    }

    /// The delta's chunks that are not synced by `now` with the right bytes.
    pub fn gaps(&self, now: Duration, release: &Release) -> Vec<ChunkRef> {
        let synced = self.synced(now);
        let delta = StoredDelta::open(&synced, release);
        let mut chunks = delta.iter().flat_map(|delta| delta.chunks(&*self.math));
        // The store checks each hash too, but the store is what is being tested.
        let gaps = (0..).zip(release.delta.iter().flat_map(|delta| &delta.chunks)).filter(
            |&(_, hash)| !matches!(chunks.next(), Some(Ok(chunk)) if self.math.hash(&chunk.bytes) == *hash),
        );
        gaps.map(|(number, _)| ChunkRef { release: release.clone(), part: Part::Delta, number }).collect()
    }

    /// Whether a power cut at `now` would leave the model as the lab corrupted it, or it is so at present.
    pub(in crate::sim) fn has_corrupt_model(&self, now: Duration, release: &Release) -> bool {
        let file = version_folder(release).join(MODEL_FILE);
        self.is_corrupt(&file) || self.synced(now).is_corrupt(&file)
    }

    /// Whether a power cut at `now` would leave the model whole.
    pub(in crate::sim) fn has_whole_model(&self, now: Duration, release: &Release) -> bool {
        Arc::new(self.synced(now)).model_hash(&version_folder(release)) == Some(release.model.index)
    }

    /// Whether the model is whole, though the lab has corrupted the records that would say so.
    pub(in crate::sim) fn is_orphan(self: &Arc<Self>, release: &Release) -> bool {
        self.is_corrupt(Path::new(RECORDS[1]))
            && self.model_hash(&version_folder(release)) == Some(release.model.index)
    }

    pub fn is_corrupt(&self, file: &Path) -> bool {
        self.state().live.file(file).is_ok_and(|file| file.corrupt)
    }

    /// The versions that have loaded, and that a power cut at `now` would leave whole.
    pub fn fallbacks(&self, now: Duration) -> Vec<Release> {
        let synced = Arc::new(self.synced(now));
        let Ok((_, contents)) = Store::open(synced.clone(), self.math.clone()) else { return Vec::new() };
        let whole =
            |release: &Release| synced.model_hash(&version_folder(release)) == Some(release.model.index);
        let loaded =
            contents.of_each_track().flat_map(|it| it.marks.clone()).filter(|(_, mark)| mark.has_loaded());
        let standing =
            loaded.map(|(release, _)| release).filter(|release| contents.trust.upholds_release(release));
        standing.filter(whole).collect()
    }
}
