//! Reads what nothing else reads, so that corruption is found before the bytes are needed.
//!
//! The scrub reads the disk itself. The page cache could go on giving sound bytes until the next boot.

use std::{io, path::Path};

use driftnet_release::{Index, Part, Release};

use crate::{
    JobError, Lacks, Repairs, Scrub, Store,
    durable::or_later,
    parity,
    paths::{CHUNKS, VERSIONS, chunk_file, parity_file, spare_index, spared_by},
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
                or_later(self.restore_folders());
                let records = self.records().scrub(&self.drafts);
                records.and(repair_charter(&*self.disk, &self.drafts, &self.charter))?;
                Ok(Repairs::default())
            }
            Scrub::Current(release) => {
                self.is_current(release)?.then(Repairs::default).ok_or(JobError::Damaged)
            }
            Scrub::Parity(factory) => self.scrub_parity(factory).map(|()| Repairs::default()),
        }
    }

    /// The data folder may be emptied at any time, and nothing can be fetched or built without these.
    fn restore_folders(&self) -> io::Result<()> {
        for folder in [CHUNKS, VERSIONS].map(Path::new) {
            if self.disk.kind(folder).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                // The data folder itself is never made, since it may only be away for a moment.
                self.disk.kind(Path::new(""))?;
                self.disk.create_folder(folder)?;
                self.disk.sync(Path::new(""))?;
            }
        }
        Ok(())
    }

    pub(crate) fn keep_parity(&self, release: &Release) -> Result<(), JobError> {
        or_later(self.sweep_parity());
        if release.is_factory() {
            return self.scrub_parity(release);
        }
        // The version may be removed meanwhile.
        self.mend_spares(release)
            .or_else(|error| if self.built().contains(release) { Err(error) } else { Ok(()) })
    }

    fn mend_spares(&self, release: &Release) -> Result<(), JobError> {
        let index = self.index_or_rescan(release)?;
        self.disk.evict(&spare_index(release));
        self.mend_index(&spare_index(release), &index)?;
        self.mend_parity(release, &index)
    }

    /// A parity file outlives its version until here, so that no removal, and so no build, waits for it.
    fn sweep_parity(&self) -> io::Result<()> {
        let (folders, chunks) = (self.disk.list(Path::new(VERSIONS))?, Path::new(CHUNKS));
        let is_spent = |file: &&String| spared_by(file).is_some_and(|of| folders.iter().all(|it| it != of));
        self.disk.list(chunks)?.iter().filter(is_spent).try_for_each(|it| self.disk.remove(&chunks.join(it)))
    }

    fn scrub_parity(&self, factory: &Release) -> Result<(), JobError> {
        self.disk.evict(&spare_index(factory));
        let index = self.index_or_rescan(factory)?;
        for copy in [spare_index(factory), chunk_file(factory, Part::Index, 0)] {
            self.mend_index(&copy, &index)?;
        }
        self.mend_parity(factory, &index)
    }

    fn mend_index(&self, copy: &Path, index: &Index) -> io::Result<()> {
        if self.disk.read(copy, 0..index.bytes().len() as u64).is_ok_and(|it| it == index.bytes()) {
            return Ok(());
        }
        self.drafts.save(&*self.disk, copy, index.bytes())
    }

    fn mend_parity(&self, release: &Release, index: &Index) -> Result<(), JobError> {
        let (model, file) = (self.model(release)?, parity_file(release));
        self.disk.evict(&file);
        if parity::is_sound(&*self.disk, &*self.math, &file, &model) {
            return Ok(());
        }
        // What is left of the old parity is worth more than new parity made from corrupt blocks.
        self.verify(release)?;
        let made = parity::make_checked(&model, index.blocks())?.ok_or(JobError::Damaged)?;
        Ok(self.drafts.save(&*self.disk, &file, &made)?)
    }
}
