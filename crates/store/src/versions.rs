//! Built versions: checking them, pointing `current` at one, and removing them.
//!
//! Invariants: `current` changes only by one rename. Swapping and removing need no new space. The factory
//! version is never removed.

use std::{io, path::Path};

use bytes::Bytes;
use driftnet_release::{Chunk, Hash, Index, ModelSource, Part, Release, Verified};

use crate::{
    Contents, Done, Entry, Job, JobError, Lacks, ModelFiles, Repairs, Store,
    durable::{or_later, parent},
    paths::{VERSIONS, current_link, spare_index, spare_link, version_folder},
    watched::is_absence,
};

impl Store {
    /// A built version's files, as they are now. [`pack`](driftnet_release::pack) checks them as it reads.
    pub fn model(&self, release: &Release) -> Result<ModelFiles, JobError> {
        Ok(self.files(release, &self.index_or_rescan(release)?))
    }

    /// Points `current` at the newest version that loaded here, is neither rolled back nor barred by a hold, and verifies
    /// or can be repaired from this disk. If that fails, `current` is removed, since the detector is about to load it.
    ///
    /// A version that cannot be read is tried again for as long as `try_again` says, and passed over only then.
    pub fn recover(
        &self,
        contents: &Contents,
        mut try_again: impl FnMut() -> bool,
    ) -> Result<Release, JobError> {
        let mut make_sound = |release: &Release| self.make_sound(release, contents, &mut try_again);
        let mut newer = contents.fallbacks().filter(|&release| !release.is_factory());
        let sound = match newer.find(|release| make_sound(release).is_ok()) {
            Some(release) => Ok(release),
            None => make_sound(&contents.factory).map(|()| &contents.factory),
        };
        let kept = sound.as_ref().ok().copied();
        sound.and_then(|release| self.swap(release).map(|()| release.clone())).inspect_err(|_| {
            let others = contents.built.iter().filter(|&other| Some(other) != kept);
            others.for_each(|other| _ = self.unlink(other));
        })
    }

    /// Verifies it, or else repairs it, and first its base if that is what the repair lacks.
    fn make_sound(
        &self,
        release: &Release,
        contents: &Contents,
        try_again: &mut impl FnMut() -> bool,
    ) -> Result<(), JobError> {
        loop {
            match self.run(Job::Verify(release.clone())) {
                Done::Verify(_, Ok(_)) => return Ok(()),
                Done::Verify(_, Err(JobError::Disk(_) | JobError::Unreadable { .. })) if try_again() => {}
                _ => break,
            }
        }
        let known = contents.records.iter().filter_map(|record| record.content.release());
        let is_base = |base: &&Release| release.base() == Some(base.id()) && base.version < release.version;
        let base = contents.built.iter().chain(known).chain([Release::blank()]).find(is_base);
        self.build(release, base).or_else(|error| match base {
            // One that was cleared away is worth building only for a delta that is whole.
            Some(base)
                if !contents.built.contains(base) && matches!(error, JobError::Lacks(Lacks::Delta(_))) =>
            {
                Err(error)
            }
            Some(base) if self.make_sound(base, contents, try_again).is_ok() => {
                self.build(release, Some(base))
            }
            _ => Err(error),
        })
    }

    /// The version that `current` leads to, if that is neither rolled back nor barred by a hold, and still verifies.
    pub fn verify_current<'a>(&self, contents: &'a Contents) -> Option<&'a Release> {
        self.allowed_current(contents).filter(|current| self.is_sound(current))
    }

    /// Reads the whole version.
    pub fn is_sound(&self, release: &Release) -> bool {
        self.verify(release).is_ok()
    }

    /// As [`Self::is_sound`], but overlooks what a store that may write would put right, such as an added file.
    pub fn has_sound_signed_files(&self, release: &Release) -> bool {
        let Ok(index) = twice(|| self.index_or_rescan(release)) else { return false };
        self.read_blocks(release, &index).is_ok()
            && twice(|| self.flaws(release, &index)).is_ok_and(|flaws| !flaws.incomplete && !flaws.diverted)
    }

    /// The version that `current` leads to, if that is neither rolled back nor barred by a hold. It is not read.
    pub fn allowed_current<'a>(&self, contents: &'a Contents) -> Option<&'a Release> {
        let current = contents.built.iter().find(|release| self.is_current(release).unwrap_or(false));
        let is_own =
            |current: &Release| !contents.is_inherited || contents.fallbacks().any(|it| it == current);
        current.filter(|current| contents.may_start_on(current) && is_own(current) && !contents.only_relays)
    }

    /// The shape is looked at last, so that nothing can be added to the folder during the long reading.
    pub(crate) fn verify(&self, release: &Release) -> Result<Repairs, JobError> {
        let (index, before) = match twice(|| self.index(release)) {
            Ok(_) => self.verify_blocks(release)?,
            // Making the index again reads the whole version, and a revert has no time to do that twice.
            Err(error) => (self.rescan(release).ok_or(error)?, Repairs::default()),
        };
        let unsigned = before.unsigned + twice(|| self.restore_shape(release, &index))?;
        Ok(Repairs { unsigned, ..before })
    }

    fn verify_blocks(&self, release: &Release) -> Result<(Index, Repairs), JobError> {
        let (index, repairs) = self.open_version(release)?;
        self.read_blocks(release, &index)?;
        Ok((index, repairs))
    }

    fn read_blocks(&self, release: &Release, index: &Index) -> Result<(), JobError> {
        let files = self.files(release, index);
        index.numbered().try_for_each(|(number, _)| self.block(index, &files, number).map(drop))
    }

    /// Fails unless every file is there, with its length, and nothing else is.
    pub(crate) fn open_version(&self, release: &Release) -> Result<(Index, Repairs), JobError> {
        twice(|| {
            let index = self.index_or_rescan(release)?;
            let unsigned = self.restore_shape(release, &index)?;
            Ok((index, Repairs { blocks: 0, unsigned }))
        })
    }

    pub(crate) fn block(
        &self,
        index: &Index,
        files: &ModelFiles,
        number: u16,
    ) -> Result<Verified<Chunk>, JobError> {
        twice(|| self.check(files.block(number), index.blocks()[usize::from(number)]))
    }

    pub(crate) fn offer(&self, release: &Release) -> io::Result<()> {
        if release.is_factory() || self.offers.contains(release.id()) {
            return Ok(());
        }
        self.records().offer(release)
    }

    /// A new symlink would need an inode, so `current` becomes a second name for the version's spare one.
    pub(crate) fn swap(&self, release: &Release) -> Result<(), JobError> {
        let (disk, current, folder) = (&*self.disk, &current_link(release.track()), version_folder(release));
        disk.kind(&folder).map_err(damage_if_absent)?;
        self.offer(release)?;
        // A boat whose disk fails or hangs on every write must still be able to load what `current` has.
        if self.is_current(release).unwrap_or(false) {
            return if self.unsynced_links().contains(&release.track()) {
                self.sync_link(release)
            } else {
                Ok(())
            };
        }
        self.drafts.with(disk, current, |draft| {
            if !self.has_spare_link(release) || disk.hard_link(&spare_link(release), draft).is_err() {
                disk.symlink(&folder, draft)?;
            }
            match disk.rename(draft, current) {
                // A copy that followed the link has made a folder of it. The exchange leaves that as the draft.
                Err(_) if self.is_current_a_copy(current)? => disk
                    .exchange(draft, current)
                    .or_else(|_| disk.remove(current).and_then(|()| disk.rename(draft, current)))?,
                renamed => renamed?,
            }
            self.unsynced_links().insert(release.track());
            // Renaming one name of a file onto another of its names leaves both.
            disk.remove(draft)
        })?;
        self.sync_link(release)
    }

    fn sync_link(&self, release: &Release) -> Result<(), JobError> {
        self.disk.sync(Path::new(""))?;
        self.unsynced_links().remove(&release.track());
        Ok(())
    }

    /// A copy in the link's place may hold any version, so that goes too.
    pub(crate) fn unlink(&self, release: &Release) -> Result<(), JobError> {
        let current = &current_link(release.track());
        if self.is_current(release)? || self.is_current_a_copy(current)? {
            self.disk.remove(current)?;
            self.disk.sync(parent(current))?;
        }
        Ok(())
    }

    pub(crate) fn is_current(&self, release: &Release) -> io::Result<bool> {
        Ok(twice(|| self.disk.entry(&current_link(release.track())))?
            == Some(Entry::Symlink(version_folder(release))))
    }

    /// Whether `current` is a plain folder with a model's files. A folder of anything else is not the store's to remove.
    fn is_current_a_copy(&self, current: &Path) -> io::Result<bool> {
        if !matches!(self.disk.entry(current)?, Some(Entry::Folder { .. })) {
            return Ok(false);
        }
        let (names, built) = (self.disk.list(current)?, self.built().clone());
        let mut of_models =
            built.iter().flat_map(|it| self.disk.list(&version_folder(it)).unwrap_or_default());
        Ok(names.is_empty() || of_models.any(|name| names.contains(&name)))
    }

    /// Makes the spare symlink again if a copy has left it out, or has put something else in its place.
    pub(crate) fn restore_spare_link(&self, release: &Release) -> io::Result<()> {
        if self.has_spare_link(release) {
            return Ok(());
        }
        self.disk.remove(&spare_link(release))?;
        self.disk.symlink(&version_folder(release), &spare_link(release))
    }

    /// Whether the spare symlink is there, and still leads to the version's folder.
    fn has_spare_link(&self, release: &Release) -> bool {
        self.disk
            .entry(&spare_link(release))
            .is_ok_and(|it| it == Some(Entry::Symlink(version_folder(release))))
    }

    /// Every step is tried whatever became of the others, since this may be all that keeps a restart from
    /// finding a version that is rolled back.
    pub(crate) fn remove_version(&self, release: &Release) -> Result<(), JobError> {
        assert!(!release.is_factory(), "the factory version is always kept");
        let (disk, folder) = (&*self.disk, version_folder(release));
        let unmarked = self.records().take_back(release);
        let removed = self.drafts.with(disk, &folder, |draft| {
            let mut built = self.built();
            built.retain(|other| other != release);
            // Renaming first means that a crash cannot leave half a folder under the version's name.
            disk.rename(&folder, draft).or_else(|_| disk.remove(&folder))?;
            // A link that cannot be removed must not keep a whole model on the disk.
            or_later(disk.remove(&spare_link(release)));
            disk.sync(Path::new(VERSIONS))?;
            drop(built);
            disk.remove(draft)
        });
        let swept = self.remove_chunks(release, &[Part::Index, Part::Model]);
        Ok(removed.and(unmarked).and(swept)?)
    }

    pub(crate) fn files(&self, release: &Release, index: &Index) -> ModelFiles {
        ModelFiles::new(self.disk.clone(), self.math.clone(), version_folder(release), index.files().to_vec())
    }

    pub(crate) fn index(&self, release: &Release) -> Result<Index, JobError> {
        Index::parse(&self.index_chunk(release)?, &release.model).ok_or(JobError::Damaged)
    }

    fn index_chunk(&self, release: &Release) -> Result<Verified<Chunk>, JobError> {
        let model = release.model;
        match self.loose(release, Part::Index, 0, model.index) {
            Err(_) if release.is_factory() => {
                self.check(self.disk.read(&spare_index(release), 0..model.index_len.into()), model.index)
            }
            found => found,
        }
    }

    /// A corrupt index is no reason to give up a sound folder, which can make it again.
    pub(crate) fn index_or_rescan(&self, release: &Release) -> Result<Index, JobError> {
        self.index(release)
            .or_else(|error| self.rescan(release).or_else(|| self.take_spare(release)).ok_or(error))
    }

    /// Only shore has any. The factory version's is read as its index.
    fn take_spare(&self, release: &Release) -> Option<Index> {
        let model = release.model;
        let chunk = self.check(self.disk.read(&spare_index(release), 0..model.index_len.into()), model.index);
        let index = Index::parse(&chunk.ok()?, &model)?;
        or_later(self.save_index(release, &index));
        Some(index)
    }

    fn rescan(&self, release: &Release) -> Option<Index> {
        let files = ModelFiles::scan(self.disk.clone(), self.math.clone(), &version_folder(release)).ok()?;
        let index = Index::of(&files.expecting(release.model), &*self.math)
            .ok()
            .filter(|index| index.model() == release.model)?;
        or_later(self.save_index(release, &index));
        Some(index)
    }

    pub(crate) fn check(&self, read: io::Result<Bytes>, hash: Hash) -> Result<Verified<Chunk>, JobError> {
        Ok(Chunk::verify(read.map_err(damage_if_absent)?, hash, &*self.math)?)
    }
}

/// One failed read is not worth beginning a long job again.
pub(crate) fn twice<T, E>(read: impl Fn() -> Result<T, E>) -> Result<T, E> {
    read().or_else(|_| read())
}

/// A file that is gone or cut short is damage. Any other error may pass.
pub(crate) fn damage_if_absent(error: io::Error) -> JobError {
    if is_absence(&error) { JobError::Damaged } else { JobError::Disk(error) }
}
