//! Makes a version's folder whole, from whatever on this disk verifies.
//!
//! Every block is found once before anything is written, so a build that cannot finish costs only reads.
//! Invariants: a new folder gets its name only once it is whole and synced. An old one is mended by
//! replacing whole files, so it never vanishes, and a file that other folders share is never written to.

use std::{collections::BTreeMap, io, path::Path};

use bytes::Bytes;
use driftnet_release::{BitSet, Hash, Index, ModelSource, Part, Patch, Release};

use crate::{
    JobError, Lacks, ModelFiles, Store,
    durable::or_later,
    files::{fill_folder, write_model},
    parity,
    paths::{VERSIONS, chunk_file, spare_link, version_folder},
};

impl Store {
    pub(crate) fn build(&self, release: &Release, base: Option<&Release>) -> Result<(), JobError> {
        let whole = self.verify(release).is_ok();
        let built = if whole { self.adopt(release) } else { self.write_version(release, base) };
        match built {
            Ok(()) => {
                or_later(self.remove_chunks(release, &[Part::Model]));
                Ok(())
            }
            // The delta is the cheaper thing to fetch again, so its gaps are reported first.
            Err(JobError::Lacks(lacks)) if base.is_some() => {
                let gaps =
                    self.drop_unusable_chunks(release, &BitSet::full(release.layout(Part::Delta).chunks()));
                Err(JobError::Lacks(if gaps.is_empty() { lacks } else { Lacks::Delta(gaps) }))
            }
            Err(error) => Err(error),
        }
    }

    /// The folder is whole, but a job that failed or was killed may have left its names unsynced.
    fn adopt(&self, release: &Release) -> Result<(), JobError> {
        let index = self.index_or_rescan(release)?;
        self.install(release, |exists| {
            if !exists {
                return Err(io::ErrorKind::NotFound.into());
            }
            fill_folder(&*self.disk, &version_folder(release), index.files(), |_, _| Ok(()))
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
        let mut lacking = sources.lacking(&BitSet::full(release.layout(Part::Model).chunks()));
        if !lacking.is_empty() && *release == self.factory {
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
                fill_folder(disk, &folder, index.files(), |file, to| {
                    disk.rename(&draft.join(&file.path), to)
                })?;
                disk.remove(draft)
            })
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

    fn open_delta<'a>(&'a self, release: &'a Release, base: &Release) -> Option<(Patch<'a>, ModelFiles)> {
        let (hashes, base_index) = (&release.delta.as_ref()?.chunks, self.index_or_rescan(base).ok()?);
        let fetch = move |number| self.loose(release, Part::Delta, number, hashes[usize::from(number)]).ok();
        Some((Patch::open(release, &base_index, fetch, &*self.math)?, self.files(base, &base_index)))
    }

    /// Those of these chunks of the delta that are missing or cannot be read back.
    pub(crate) fn drop_unusable_chunks(&self, release: &Release, chunks: &BitSet) -> BitSet {
        let mut gaps = BitSet::default();
        for (number, hash) in (0..).zip(release.delta.iter().flat_map(|delta| &delta.chunks)) {
            if chunks.contains(number) && self.loose(release, Part::Delta, number, *hash).is_err() {
                or_later(self.disk.remove(&chunk_file(release, Part::Delta, number)));
                gaps.insert(number);
            }
        }
        gaps
    }
}

/// Everywhere that a version's blocks may be. None of it is trusted, and a failed read is just a miss.
struct Sources<'a> {
    store: &'a Store,
    release: &'a Release,
    index: &'a Index,
    folder: ModelFiles,
    delta: Option<(Patch<'a>, ModelFiles)>,
    /// Read only if some block is nowhere else.
    others: Option<Vec<(Index, ModelFiles)>>,
    /// The blocks that have been looked for in the folder, and were not sound.
    rotten: BitSet,
    restored: BTreeMap<u16, Bytes>,
}

impl<'a> Sources<'a> {
    fn new(
        store: &'a Store,
        release: &'a Release,
        index: &'a Index,
        delta: Option<(Patch<'a>, ModelFiles)>,
    ) -> Self {
        let folder = store.files(release, index);
        Self {
            store,
            release,
            index,
            folder,
            delta,
            others: None,
            rotten: BitSet::default(),
            restored: BTreeMap::new(),
        }
    }

    fn lacking(&mut self, among: &BitSet) -> BitSet {
        let blocks = self.index.numbered();
        blocks
            .filter(|(number, hash)| among.contains(*number) && self.block(*number, *hash).is_none())
            .map(|(number, _)| number)
            .collect()
    }

    fn block(&mut self, number: u16, hash: Hash) -> Option<Bytes> {
        let store = self.store;
        let found = (store.check(self.folder.block(number), hash).ok())
            .or_else(|| {
                self.rotten.insert(number);
                let (patch, base) = self.delta.as_mut()?;
                patch.block(number, |range| base.read(range).ok())
            })
            .or_else(|| store.loose(self.release, Part::Model, number, hash).ok())
            .or_else(|| store.check(Ok(self.restored.get(&number)?.clone()), hash).ok())
            .or_else(|| {
                self.others().iter().find_map(|(index, files)| {
                    let (there, _) = index.numbered().find(|(_, theirs)| *theirs == hash)?;
                    store.check(files.block(there), hash).ok()
                })
            });
        found.map(|block| block.bytes.clone())
    }

    fn others(&mut self) -> &[(Index, ModelFiles)] {
        self.others.get_or_insert_with(|| {
            let built = self.store.built().clone();
            let open = |other| {
                self.store.index(other).ok().map(|index| (index.clone(), self.store.files(other, &index)))
            };
            built.iter().filter_map(open).collect()
        })
    }

    fn restore_from_parity(&mut self) {
        self.restored = parity::restore(&*self.store.disk, &*self.store.math, &self.folder, &self.rotten)
            .unwrap_or_default();
    }
}
