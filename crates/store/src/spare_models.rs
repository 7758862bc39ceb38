//! Shore's spare copies, in its second place, of the models whose deltas it has cleared away.
//!
//! Invariants:
//! - Either place gives the other only what matches its hash.
//! - A job copies only a few blocks, so that no new delta waits long for the lane.
//! - A new copy stays only if it leaves room for one more model, since the data folder may share the disk.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use driftnet_release::{Index, Part, Release, Version};

use crate::{
    Disk, JobError, Store,
    durable::{or_later, parent, tidy},
    packs::{ChunkFiles, Packs},
    paths::name,
    spares::{is_full, remove_all_but},
};

/// In the second place: a folder for each model, with its index and its blocks.
pub(crate) const SECOND_MODELS: &str = "models";
const INDEX: &str = "index";
const BLOCKS_IN_A_JOB: u16 = 32;

/// What [`Job::SpareModel`](crate::Job::SpareModel) is to copy to the second place, or check there.
#[derive(Clone, Debug)]
pub struct SpareModel {
    pub release: Release,
    pub first_block: u16,
    /// The copy of any other release of its track is spent, unless it is above `newest`.
    pub kept: Vec<Release>,
    pub newest: Version,
    /// Whether every other copy is whole. Spent copies go once this one is too, or sooner if there is no room.
    pub is_last: bool,
}

impl Store {
    /// Returns the block with which the next job begins, unless the copy is whole.
    pub(crate) fn spare_model(&self, job: &SpareModel) -> Result<Option<u16>, JobError> {
        let (second, release) = (self.own_second()?, &job.release);
        let clear = || remove_all_but(second, SECOND_MODELS, release.track(), &job.kept, job.newest);
        let next = job.first_block.checked_add(BLOCKS_IN_A_JOB);
        let next = next.filter(|&next| next < release.layout(Part::Model).chunks());
        let index = self.index_or_rescan(release)?;
        let copy = || {
            self.copy_blocks_out(second, release, &index, job.first_block)?;
            if next.is_none() { self.complete_copy(second, release, &index) } else { Ok(()) }
        };
        let mut result = copy();
        if result.as_ref().is_err_and(is_full) && clear().is_ok() {
            result = copy();
        }
        if result.as_ref().is_err_and(is_full) {
            or_later(second.remove(&folder_of(release)));
        } else if result.is_ok() && next.is_none() && job.is_last {
            clear()?;
        }
        result.map(|()| next)
    }

    fn copy_blocks_out(
        &self,
        second: &dyn Disk,
        release: &Release,
        index: &Index,
        first: u16,
    ) -> Result<(), JobError> {
        let folder = folder_of(release);
        [parent(&folder), &folder].into_iter().try_for_each(|it| second.create_folder(it))?;
        let (packs, files) = (Packs::among(&folder, &tidy(second, &folder)?), self.files(release, index));
        let spare = blocks_in(second, &packs, release);
        let blocks = index.numbered().skip(first.into()).take(BLOCKS_IN_A_JOB.into());
        let lacking = blocks.filter(|&(number, hash)| spare.read(number, hash, &*self.math).is_err());
        let read = |(number, _)| Ok((number, self.block(index, &files, number)?));
        let lacking = lacking.map(read).collect::<Result<Vec<_>, JobError>>()?;
        Ok(spare.save(&self.drafts, lacking.into_iter())?)
    }

    /// The index is written last, so a copy that has it has passed the check for room.
    fn complete_copy(&self, second: &dyn Disk, release: &Release, index: &Index) -> Result<(), JobError> {
        let folder = folder_of(release);
        if self.index_in(second, release).is_err() {
            self.check_room(second, &folder, release.model.len)?;
            self.drafts.save(second, &folder.join(INDEX), index.bytes())?;
        }
        Ok([parent(&folder), Path::new("")].into_iter().try_for_each(|it| second.sync(it))?)
    }

    /// Builds or repairs the version from the second place's blocks, and from whatever the data folder still has.
    pub(crate) fn restore_model(&self, release: &Release) -> Result<(), JobError> {
        let (second, folder) = (self.own_second()?, folder_of(release));
        let names = second.list(&folder)?;
        if names.is_empty() {
            return Err(io::Error::from(ErrorKind::NotFound).into());
        }
        let index = self.index_in(second, release).or_else(|_| self.index_or_rescan(release))?;
        let (packs, files) = (Packs::among(&folder, &names), self.files(release, &index));
        let spare = blocks_in(second, &packs, release);
        let lacking = index.numbered().filter(|&(number, hash)| {
            self.block(&index, &files, number).is_err()
                && self.loose(release, Part::Model, number, hash).is_err()
        });
        let read = |(number, hash)| Some((number, spare.read(number, hash, &*self.math).ok()?));
        self.save_index(release, &index)?;
        self.chunk_files(release, Part::Model).save(&self.drafts, lacking.filter_map(read))?;
        self.build(release, None)
    }

    fn index_in(&self, second: &dyn Disk, release: &Release) -> Result<Index, JobError> {
        let model = release.model;
        let read = second.read(&folder_of(release).join(INDEX), 0..model.index_len.into());
        Index::parse(&self.check(read, model.index)?, &model).ok_or(JobError::Damaged)
    }
}

fn folder_of(release: &Release) -> PathBuf {
    Path::new(SECOND_MODELS).join(name(release))
}

fn blocks_in<'a>(second: &'a dyn Disk, packs: &'a Packs, release: &Release) -> ChunkFiles<'a> {
    ChunkFiles::new(second, packs, &folder_of(release).join("0"), release.layout(Part::Model))
}
