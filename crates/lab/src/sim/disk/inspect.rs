//! What the lab asks of a disk, without taking the boat's word for it. None of it changes the disk.

use std::{path::Path, sync::Arc, time::Duration};

use driftnet_release::{Hash, Index, Math, Part, Release};
use driftnet_store::{Disk, Mark, ModelFiles, Store, chunk_file, version_folder};

use super::MemoryDisk;

impl MemoryDisk {
    /// The hash of the index of whatever model is in `folder`, which is how a manifest names a model.
    pub fn model_hash(self: &Arc<Self>, folder: &Path) -> Option<Hash> {
        let files = ModelFiles::scan(self.clone(), self.math.clone(), folder).ok()?;
        Some(Index::of(&files, &*self.math).ok()?.model().index)
    }

    /// Whether every chunk of the delta is synced by `now`, with the right bytes.
    pub fn holds_delta(&self, now: Duration, release: &Release) -> bool {
        let (synced, layout) = (self.synced(now), release.layout(Part::Delta));
        (0..).zip(release.delta.iter().flat_map(|delta| &delta.chunks)).all(|(number, hash)| {
            let len = layout.code(number).chunk_len() as u64;
            let bytes = synced.read(&chunk_file(release, Part::Delta, number), 0..len);
            bytes.is_ok_and(|bytes| self.math.hash(&bytes) == *hash)
        })
    }

    /// Whether a power cut at `now` would leave a whole version that has loaded and is `allowed`.
    pub fn has_fallback(&self, now: Duration, allowed: impl Fn(&Release) -> bool) -> bool {
        let synced = Arc::new(self.synced(now));
        let Ok((_, contents)) = Store::open(synced.clone(), self.math.clone()) else { return false };
        let whole = |release| synced.model_hash(&version_folder(release)) == Some(release.model.index);
        contents
            .marks
            .iter()
            .any(|(release, mark)| *mark == Mark::Loaded && allowed(release) && whole(release))
    }
}
