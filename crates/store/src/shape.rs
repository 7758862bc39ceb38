//! Keeps a version's folder to what its index names: those files, with those modes, and nothing else.
//!
//! The hashes cover the bytes of the files. The detector is given the whole folder, so the rest is checked here.
//! What can be put right without a byte of the model is put right at once, since a revert may be waiting.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
};

use driftnet_release::{Index, ModelFile, Release};

use crate::{
    Disk, Entry, JobError, Store,
    durable::{or_later, parent},
    files::fill_folder,
    paths::{VERSIONS, version_folder},
    versions::damage_if_absent,
};

/// What is wrong with a folder.
#[derive(Default)]
pub(crate) struct Flaws {
    /// Whatever the index does not name.
    strays: Vec<PathBuf>,
    /// Files with the wrong mode, and whether each should be executable.
    unsealed: Vec<(PathBuf, bool)>,
    /// Empty folders that are missing.
    absent: Vec<PathBuf>,
    /// A file is missing, has the wrong length, or is a symlink.
    pub incomplete: bool,
    /// A symlink stands for one of its folders. The bytes behind it may be the only sound ones, so it is not
    /// removed, and nothing is written through it.
    pub diverted: bool,
}

impl Store {
    /// Fails unless the folder is then as it was built. Returns how many things had been added or had changed mode.
    pub(crate) fn restore_shape(&self, release: &Release, index: &Index) -> Result<usize, JobError> {
        let flaws = self.flaws(release, index).map_err(damage_if_absent)?;
        let corrected = flaws.correct(&*self.disk);
        if flaws.incomplete || flaws.diverted {
            return Err(JobError::Damaged);
        }
        let leave_strays = |error| {
            if flaws.strays.is_empty() {
                return Err(error);
            }
            self.move_out(release, index)?;
            Ok(flaws.strays.len() + self.flaws(release, index)?.correct(&*self.disk)?)
        };
        corrected.or_else(leave_strays).map_err(|_| JobError::Damaged)
    }

    /// For strays that cannot be removed, such as a folder of root's. The signed files get second names in a new folder,
    /// which takes the old one's place. So the version is whole at every moment, and none of its bytes is written.
    fn move_out(&self, release: &Release, index: &Index) -> io::Result<()> {
        let (disk, folder) = (&*self.disk, version_folder(release));
        self.drafts.with(disk, &folder, |draft| {
            fill_folder(disk, draft, index.files(), |file, link| {
                disk.hard_link(&folder.join(&file.path), link)
            })?;
            let built = self.built();
            disk.exchange(draft, &folder)?;
            drop(built);
            disk.sync(Path::new(VERSIONS))?;
            or_later(disk.remove(draft));
            Ok(())
        })
    }

    pub(crate) fn flaws(&self, release: &Release, index: &Index) -> io::Result<Flaws> {
        let root = version_folder(release);
        let mut files: BTreeMap<_, _> = index
            .files()
            .iter()
            .filter(|file| !file.is_folder())
            .map(|file| (root.join(&file.path), file))
            .collect();
        let inner = index.files().iter().flat_map(ModelFile::folders);
        let mut folders: BTreeSet<_> = inner.map(|inner| root.join(inner)).chain([root.clone()]).collect();

        let mut flaws = Flaws::default();
        let mut unseen = Vec::from_iter(self.disk.entry(&root)?.map(|entry| (root, entry)));
        while let Some((path, entry)) = unseen.pop() {
            match (entry, files.get(&path)) {
                (Entry::File { len, executable, sealed }, Some(file)) => {
                    if !sealed || executable != file.executable {
                        flaws.unsealed.push((path.clone(), file.executable));
                    }
                    if len == file.len {
                        files.remove(&path);
                    }
                }
                (Entry::Symlink(_), Some(_)) => {}
                (Entry::Folder { usable }, None) if folders.contains(&path) => {
                    folders.remove(&path);
                    if !usable {
                        self.disk.create_folder(&path)?;
                    }
                    unseen.extend(within(&*self.disk, &path)?);
                }
                (Entry::Symlink(_), None) if folders.contains(&path) => flaws.diverted = true,
                _ => flaws.strays.push(path),
            }
        }
        let incomplete = !files.is_empty();
        if !incomplete && !flaws.diverted {
            flaws.absent.extend(folders);
        }
        Ok(Flaws { incomplete, ..flaws })
    }
}

impl Flaws {
    /// Nothing is synced: whatever a power cut brings back is found again before the version is used.
    pub fn correct(&self, disk: &dyn Disk) -> io::Result<usize> {
        for stray in &self.strays {
            disk.create_folder(parent(stray))?;
            disk.remove(stray)?;
        }
        self.absent.iter().try_for_each(|folder| disk.create_folder(folder))?;
        self.unsealed.iter().try_for_each(|(file, executable)| disk.seal(file, *executable))?;
        Ok(self.strays.len() + self.absent.len() + self.unsealed.len())
    }
}

fn within(disk: &dyn Disk, folder: &Path) -> io::Result<Vec<(PathBuf, Entry)>> {
    Ok(disk.entries(folder)?.into_iter().map(|(name, entry)| (folder.join(name), entry)).collect())
}
