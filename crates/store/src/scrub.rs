//! Reads what nothing else reads, so that corruption is found before the bytes are needed.
//!
//! It reads the disk itself. The page cache could go on giving sound bytes until the next boot.

use driftnet_release::{Part, Release};

use crate::{
    JobError, Lacks, Repairs, Scrub, Store, parity,
    paths::{FACTORY_INDEX, chunk_file, parity_file},
    store::repair_charter,
};

impl Store {
    pub(crate) fn scrub(&self, scrub: &Scrub) -> Result<Repairs, JobError> {
        match scrub {
            Scrub::Chunks(release, Part::Delta, chunks) => {
                chunks.iter().for_each(|number| self.disk.evict(&chunk_file(release, Part::Delta, number)));
                let gaps = self.drop_unusable_chunks(release, chunks);
                if gaps.is_empty() {
                    Ok(Repairs::default())
                } else {
                    Err(JobError::Lacks(Lacks::Delta(gaps)))
                }
            }
            Scrub::Chunks(release, _, blocks) => {
                self.disk.evict(&chunk_file(release, Part::Index, 0));
                let (index, repairs) = self.open_version(release)?;
                let files = self.files(release, &index);
                files.evict(blocks);
                blocks.iter().try_for_each(|number| self.block(&index, &files, number).map(drop))?;
                Ok(repairs)
            }
            Scrub::Records => {
                let records = self.records().scrub(&self.drafts);
                records.and(repair_charter(&*self.disk, &self.drafts, &self.charter))?;
                Ok(Repairs::default())
            }
            Scrub::Current(release) => {
                self.is_current(release)?.then(Repairs::default).ok_or(JobError::Damaged)
            }
            Scrub::Parity => self.scrub_parity().map(|()| Repairs::default()),
        }
    }

    pub(crate) fn keep_parity(&self, release: &Release) -> Result<(), JobError> {
        let made = self.mend_parity(release);
        // The version may have been removed meanwhile.
        if self.built().contains(release) { made } else { Ok(self.disk.remove(&parity_file(release))?) }
    }

    fn scrub_parity(&self) -> Result<(), JobError> {
        self.disk.evict(FACTORY_INDEX.as_ref());
        // The parity is of no use without the index, which says what is corrupt.
        let index = self.index_or_rescan(&self.factory)?;
        for copy in [FACTORY_INDEX.into(), chunk_file(&self.factory, Part::Index, 0)] {
            if !self.disk.read(&copy, 0..index.bytes().len() as u64).is_ok_and(|it| it == index.bytes()) {
                self.drafts.save(&*self.disk, &copy, index.bytes())?;
            }
        }
        self.mend_parity(&self.factory)
    }

    fn mend_parity(&self, release: &Release) -> Result<(), JobError> {
        let (model, file) = (self.model(release)?, parity_file(release));
        self.disk.evict(&file);
        if parity::is_sound(&*self.disk, &*self.math, &file, &model) {
            return Ok(());
        }
        // What is left of the old parity is worth more than new parity made from corrupt blocks.
        self.verify(release)?;
        Ok(self.drafts.save(&*self.disk, &file, &parity::make(&model)?)?)
    }
}
