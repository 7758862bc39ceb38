//! Reads what nothing else reads, so that rot is found before the bytes are needed.

use driftnet_release::{BitSet, ModelSource, Part, Release};

use crate::{JobError, Lacks, Scrub, Store, parity, paths::FACTORY_PARITY, store::mend_charter};

impl Store {
    pub(crate) fn scrub(&self, scrub: &Scrub) -> Result<(), JobError> {
        match scrub {
            Scrub::Chunks(release, Part::Delta, chunks) => {
                let gaps = self.drop_unusable_chunks(release, chunks);
                if gaps.is_empty() { Ok(()) } else { Err(JobError::Lacks(Lacks::Delta(gaps))) }
            }
            // The boat steps back from a damaged model, so one failed read is not enough to call it that.
            Scrub::Chunks(release, _, blocks) => {
                self.check_blocks(release, blocks).or_else(|_| self.check_blocks(release, blocks))
            }
            Scrub::Records => {
                let records = self.records().scrub();
                Ok(records.and(mend_charter(&*self.disk, &self.drafts, &self.charter))?)
            }
            Scrub::Parity => self.scrub_parity(),
        }
    }

    fn check_blocks(&self, release: &Release, blocks: &BitSet) -> Result<(), JobError> {
        let index = self.index_or_rescan(release)?;
        let files = self.files(release, &index);
        let check = |number| self.check(files.block(number), index.blocks()[usize::from(number)]).map(drop);
        blocks.iter().try_for_each(check)
    }

    fn scrub_parity(&self) -> Result<(), JobError> {
        let factory = self.model(&self.factory)?;
        if parity::is_sound(&*self.disk, &*self.math, &factory) {
            return Ok(());
        }
        // What is left of the old parity is worth more than new parity over rot.
        self.verify(&self.factory)?;
        Ok(self.drafts.save(&*self.disk, FACTORY_PARITY.as_ref(), &parity::make(&factory)?)?)
    }
}
