//! What a data folder holds before the boat goes to sea: the charter and the factory version.
//!
//! The charter is written last, so a folder that was cut short is not provisioned, and can be done again.

use std::{io, path::Path};

use driftnet_release::{Chunk, Direct, Index, ModelSource, Part, Release, Trust};

use crate::{
    Disk, Store, StoreError,
    durable::{Drafts, file_len, tidy},
    files::{fill_folder, write_model},
    parity,
    paths::{self, CHARTERS, CHUNKS, VERSIONS, current_link, parity_file, spare_index, version_folder},
};

impl Store {
    pub fn provision(disk: &dyn Disk, trust: &Trust, factory: &dyn ModelSource) -> Result<(), StoreError> {
        check_unprovisioned(disk)?;
        Self::provision_track(disk, trust.factory(), factory)?;
        Ok(write_charter(disk, trust)?)
    }

    /// Shares the factory model and its parity with `original`, a provisioned data folder on the same file
    /// system, by hard link. The store writes to neither, except to put the true bytes back.
    pub fn provision_linked(disk: &dyn Disk, trust: &Trust, original: &Path) -> Result<(), StoreError> {
        check_unprovisioned(disk)?;
        Self::provision_track_linked(disk, trust.factory(), original)?;
        Ok(write_charter(disk, trust)?)
    }

    /// Adds a track's factory version, and makes that the track's `current`.
    pub fn provision_track(
        disk: &dyn Disk,
        factory: &Release,
        model: &dyn ModelSource,
    ) -> Result<(), StoreError> {
        let index = Index::of(model, &Direct)?;
        if index.model() != factory.model {
            return Err(StoreError::WrongFactory);
        }
        begin(disk, factory)?;
        let blocks = index.numbered().map(|(number, hash)| {
            let block = Chunk::verify(model.block(number)?, hash, &Direct);
            block.map(|block| block.bytes.clone()).map_err(|_| StoreError::WrongFactory)
        });
        write_model(disk, &version_folder(factory), index.files(), blocks)?;
        Drafts::default().place(disk, &parity_file(factory), &parity::make(model)?)?;
        Ok(finish(disk, factory, &index)?)
    }

    /// Installs a track's factory version by hard links to the files in `original`.
    pub fn provision_track_linked(
        disk: &dyn Disk,
        factory: &Release,
        original: &Path,
    ) -> Result<(), StoreError> {
        let (model, folder) = (factory.model, version_folder(factory));
        let bytes = disk.read(&original.join(spare_index(factory)), 0..model.index_len.into())?;
        let chunk = Chunk::verify(bytes, model.index, &Direct).ok();
        let index = chunk.and_then(|chunk| Index::parse(&chunk, &model)).ok_or(StoreError::WrongFactory)?;
        begin(disk, factory)?;
        let shared = original.join(&folder);
        fill_folder(disk, &folder, index.files(), |file, link| {
            disk.hard_link(&shared.join(&file.path), link)
        })?;
        disk.hard_link(&original.join(parity_file(factory)), &parity_file(factory))?;
        Ok(finish(disk, factory, &index)?)
    }
}

fn check_unprovisioned(disk: &dyn Disk) -> Result<(), StoreError> {
    for charter in CHARTERS {
        if file_len(disk, Path::new(charter))?.is_some() {
            return Err(StoreError::AlreadyProvisioned);
        }
    }
    Ok(())
}

/// Makes the folders, and clears away any earlier attempt.
fn begin(disk: &dyn Disk, factory: &Release) -> io::Result<()> {
    for folder in ["", CHUNKS, VERSIONS].map(Path::new) {
        disk.create_folder(folder)?;
        tidy(disk, folder)?;
    }
    let earlier = [
        version_folder(factory),
        paths::spare_link(factory),
        current_link(factory.track()),
        parity_file(factory),
    ];
    earlier.iter().try_for_each(|path| disk.remove(path))
}

fn finish(disk: &dyn Disk, factory: &Release, index: &Index) -> io::Result<()> {
    let drafts = Drafts::default();
    disk.symlink(&version_folder(factory), &paths::spare_link(factory))?;
    disk.symlink(&version_folder(factory), &current_link(factory.track()))?;
    disk.sync(Path::new(VERSIONS))?;
    drafts.save(disk, &paths::chunk_file(factory, Part::Index, 0), index.bytes())?;
    drafts.save(disk, &spare_index(factory), index.bytes())
}

fn write_charter(disk: &dyn Disk, trust: &Trust) -> io::Result<()> {
    let drafts = Drafts::default();
    CHARTERS.iter().try_for_each(|charter| drafts.save(disk, Path::new(charter), trust.bytes()))
}
