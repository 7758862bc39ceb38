//! Makes a version's folder whole, from whatever on this disk verifies.
//!
//! Every block is found once before anything is written, so a build that cannot finish costs only reads.
//! Invariants: a new folder gets its name only once it is whole and synced. An old one that cannot be repaired
//! where it lies has its files replaced one by one, so it never vanishes, unless it holds something that cannot
//! be removed.

use std::{io, path::Path};

use driftnet_release::{BitSet, Index, MemoryModel, ModelSource, Part, Patch, Release};

use crate::{
    JobError, Lacks, Store,
    durable::or_later,
    files::{fill_folder, write_model},
    paths::{VERSIONS, spare_link, version_folder},
    sources::Sources,
    versions::twice,
    watched::is_shortage,
};

impl Store {
    pub(crate) fn build(&self, release: &Release, base: Option<&Release>) -> Result<(), JobError> {
        let built = match self.repair(release, base) {
            Ok(_) => self.adopt(release),
            Err(JobError::Lacks(lacks)) => Err(JobError::Lacks(lacks)),
            Err(JobError::Disk(error)) if is_shortage(&error) => Err(error.into()),
            Err(_) => self.write_version(release, base),
        };
        match built {
            Ok(()) => {
                or_later(self.remove_chunks(release, &[Part::Model]));
                Ok(())
            }
            // The delta is the cheaper thing to fetch again, so its gaps are reported first.
            Err(JobError::Lacks(lacks)) if base.is_some() => {
                let gaps = self.drop_unusable_chunks(release, &release.layout(Part::Delta).all());
                Err(JobError::Lacks(if gaps.is_empty() { lacks } else { Lacks::Delta(gaps) }))
            }
            Err(error) => Err(error),
        }
    }

    /// The folder is whole, but a job that failed or was killed may have left some of it unsynced.
    fn adopt(&self, release: &Release) -> Result<(), JobError> {
        let index = self.index_or_rescan(release)?;
        self.install(release, |exists| {
            if !exists {
                return Err(io::ErrorKind::NotFound.into());
            }
            fill_folder(&*self.disk, &version_folder(release), index.files(), |_, file| self.disk.sync(file))
        })
    }

    fn write_version(&self, release: &Release, base: Option<&Release>) -> Result<(), JobError> {
        let delta = base.and_then(|base| self.open_delta(release, base));
        let index = match (self.index(release), &delta) {
            (Ok(index), _) => index,
            (Err(_), Some((patch, _))) => {
                self.save_index(release, patch.index()).map(|()| patch.index().clone())?
            }
            (Err(_), None) => return Err(JobError::Lacks(Lacks::Index)),
        };
        let mut sources = Sources::new(self, release, &index, delta);
        let mut lacking = sources.lacking(&release.layout(Part::Model).all());
        if !lacking.is_empty() {
            sources.restore_from_parity();
            lacking = sources.lacking(&lacking);
        }
        if !lacking.is_empty() {
            return Err(JobError::Lacks(Lacks::Blocks(lacking)));
        }

        let (disk, folder) = (&*self.disk, version_folder(release));
        self.drafts.with(disk, &folder, |draft| {
            let lost = |number| JobError::Lacks(Lacks::Blocks([number].into_iter().collect()));
            let blocks = index
                .numbered()
                .map(|(number, hash)| sources.block(number, hash).ok_or_else(|| lost(number)));
            write_model(disk, draft, index.files(), blocks)?;
            self.install(release, |exists| {
                if !exists {
                    return disk.rename(draft, &folder);
                }
                match twice(|| self.flaws(release, &index)) {
                    Err(error) if is_shortage(&error) => return Err(error),
                    Ok(flaws) if !flaws.diverted && flaws.correct(disk).is_ok() => {}
                    _ => return self.replace_folder(&folder, draft),
                }
                fill_folder(disk, &folder, index.files(), |file, to| {
                    disk.rename(&draft.join(&file.path), to)
                })?;
                disk.remove(draft)
            })
        })
    }

    /// For a folder that holds something that cannot be looked at or removed. It could not have been run as it was.
    fn replace_folder(&self, folder: &Path, draft: &Path) -> io::Result<()> {
        let disk = &*self.disk;
        self.drafts.with(disk, folder, |aside| {
            disk.rename(folder, aside)?;
            disk.rename(draft, folder)?;
            or_later(disk.sync(Path::new(VERSIONS)).and_then(|()| disk.remove(aside)));
            Ok(())
        })
    }

    /// Has `name` put the folder in place, telling it whether one is there. Then makes it ready for a swap.
    fn install(&self, release: &Release, name: impl FnOnce(bool) -> io::Result<()>) -> Result<(), JobError> {
        let (folder, link) = (version_folder(release), spare_link(release));
        let mut built = self.built();
        let names = self.disk.list(Path::new(VERSIONS))?;
        let exists = |path: &Path| names.iter().any(|name| path.ends_with(name));
        if !exists(&link) {
            self.disk.symlink(&folder, &link)?;
        }
        name(exists(&folder))?;
        self.disk.sync(Path::new(VERSIONS))?;
        if !built.contains(release) {
            built.push(release.clone());
        }
        Ok(())
    }

    pub(crate) fn open_delta<'a>(
        &'a self,
        release: &'a Release,
        base: &Release,
    ) -> Option<(Patch<'a>, Box<dyn ModelSource>)> {
        let hashes = &release.delta.as_ref()?.chunks;
        let (base_index, base_model) = self.open_base(base)?;
        let fetch = move |number| self.loose(release, Part::Delta, number, hashes[usize::from(number)]).ok();
        Some((Patch::open(release, &base_index, fetch, &*self.math)?, base_model))
    }

    fn open_base(&self, base: &Release) -> Option<(Index, Box<dyn ModelSource>)> {
        if base.is_blank() {
            let model = MemoryModel::blank();
            return Some((Index::of(&model, &*self.math).ok()?, Box::new(model)));
        }
        let index = self.index_or_rescan(base).ok()?;
        let files = self.files(base, &index);
        Some((index, Box::new(files)))
    }

    /// Those of these chunks of the delta that are missing or cannot be read back. Only corrupt ones are removed.
    pub(crate) fn drop_unusable_chunks(&self, release: &Release, chunks: &BitSet) -> BitSet {
        let mut gaps = BitSet::default();
        for (number, hash) in (0..).zip(release.delta.iter().flat_map(|delta| &delta.chunks)) {
            if chunks.contains(number) && twice(|| self.loose(release, Part::Delta, number, *hash)).is_err() {
                gaps.insert(number);
            }
        }
        gaps
    }
}
