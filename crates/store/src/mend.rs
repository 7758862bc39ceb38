//! Mends a built version where it lies, by writing over its rotten blocks and no others.
//!
//! Only verified bytes are written, and only where the wrong ones are. So a mend that is cut short leaves nothing
//! worse than it found, needs no space, and may run beside another.

use bytes::Bytes;
use driftnet_release::{BitSet, Index, Release};

use crate::{JobError, Lacks, ModelFiles, Store, parity, sources::Sources};

impl Store {
    /// Reads the whole version, and mends what has rotted from whatever on this disk verifies. Returns how many
    /// blocks that was. [`JobError::Damaged`] means that the folder must be written anew.
    pub(crate) fn mend(&self, release: &Release, base: Option<&Release>) -> Result<usize, JobError> {
        let (index, files) = self.open_version(release)?;
        let numbers = index.numbered().map(|(number, _)| number);
        let mut rotten: BitSet =
            numbers.filter(|&number| self.block(&index, &files, number).is_err()).collect();
        let found = rotten.len();
        if found == 0 {
            return Ok(0);
        }
        let mut sources =
            Sources::new(self, release, &index, base.and_then(|base| self.open_delta(release, base)));
        for (number, hash) in index.numbered() {
            if let Some(block) = rotten.contains(number).then(|| sources.block(number, hash)).flatten() {
                self.replace(&files, &index, number, block)?;
                rotten.remove(number);
            }
        }
        // Last, since it reads the whole model again.
        if !rotten.is_empty() && *release == self.factory {
            for (number, block) in
                parity::restore(&*self.disk, &*self.math, &files, &rotten).unwrap_or_default()
            {
                self.replace(&files, &index, number, block)?;
                rotten.remove(number);
            }
        }
        if rotten.is_empty() { Ok(found) } else { Err(JobError::Lacks(Lacks::Blocks(rotten))) }
    }

    /// It is read back, since the disk has already failed once in this place.
    fn replace(&self, files: &ModelFiles, index: &Index, number: u16, block: Bytes) -> Result<(), JobError> {
        let hash = index.blocks()[usize::from(number)];
        files.overwrite(number, &self.check(Ok(block), hash)?)?;
        self.block(index, files, number).map(drop)
    }
}
