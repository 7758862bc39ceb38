//! Repairs a built version where it lies, by writing over its corrupt blocks and no others.
//!
//! Only verified bytes are written, and only where the wrong ones are. So a repair that is cut short leaves nothing
//! worse than it found, needs no space, and may run beside another.

use bytes::Bytes;
use driftnet_release::{BitSet, Index, Release};

use crate::{JobError, Lacks, ModelFiles, Repairs, Store, parity, sources::Sources, versions::twice};

impl Store {
    /// Reads the whole version, and repairs what is corrupt from whatever on this disk verifies.
    /// [`JobError::Damaged`] means that the folder must be written anew.
    pub(crate) fn repair(&self, release: &Release, base: Option<&Release>) -> Result<Repairs, JobError> {
        let (index, mut repairs) = self.open_version(release)?;
        let files = self.files(release, &index);
        let numbers = index.numbered().map(|(number, _)| number);
        let mut corrupt: BitSet =
            numbers.filter(|&number| self.block(&index, &files, number).is_err()).collect();
        let delta = base.filter(|_| !corrupt.is_empty()).and_then(|base| self.open_delta(release, base));
        let mut sources = Sources::new(self, release, &index, delta);
        for (number, hash) in index.numbered() {
            if let Some(block) = corrupt.contains(number).then(|| sources.block(number, hash)).flatten() {
                // If the folder itself had it this time, the first read only failed.
                if sources.is_corrupt(number) {
                    self.replace(&files, &index, number, block)?;
                    repairs.blocks += 1;
                }
                corrupt.remove(number);
            }
        }
        // Last, since it reads the whole model again.
        if !corrupt.is_empty() {
            for (number, block) in
                parity::restore(&*self.disk, &*self.math, release, &files, &corrupt).unwrap_or_default()
            {
                self.replace(&files, &index, number, block)?;
                repairs.blocks += 1;
                corrupt.remove(number);
            }
        }
        if !corrupt.is_empty() {
            return Err(JobError::Lacks(Lacks::Blocks(corrupt)));
        }
        repairs.unsigned += twice(|| self.restore_shape(release, &index))?;
        Ok(repairs)
    }

    /// The block is read back, since the disk has already failed once in this place.
    fn replace(&self, files: &ModelFiles, index: &Index, number: u16, block: Bytes) -> Result<(), JobError> {
        let hash = index.blocks()[usize::from(number)];
        files.overwrite(number, &self.check(Ok(block), hash)?)?;
        self.block(index, files, number).map(drop)
    }
}
