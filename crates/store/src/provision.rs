//! What a data folder holds before the boat goes to sea: the charter and the factory version.
//!
//! The charter is written last, so a folder that was cut short is not provisioned, and can be done again.

use std::{io, path::Path};

use driftnet_release::{Chunk, Direct, Index, ModelSource, Part, Trust};

use crate::{
    Disk, Store, StoreError,
    durable::{Drafts, file_len, tidy},
    files::{fill_folder, write_model},
    parity,
    paths::{self, CHARTERS, CHUNKS, CURRENT, FACTORY_INDEX, FACTORY_PARITY, VERSIONS, version_folder},
};

impl Store {
    pub fn provision(disk: &dyn Disk, trust: &Trust, factory: &dyn ModelSource) -> Result<(), StoreError> {
        let index = Index::of(factory, &Direct)?;
        if index.model() != trust.factory().model {
            return Err(StoreError::WrongFactory);
        }
        begin(disk, trust)?;
        let blocks = index.numbered().map(|(number, hash)| {
            let block = Chunk::verify(factory.block(number)?, hash, &Direct);
            block.map(|block| block.bytes.clone()).map_err(|_| StoreError::WrongFactory)
        });
        write_model(disk, &version_folder(trust.factory()), index.files(), blocks)?;
        Drafts::default().place(disk, Path::new(FACTORY_PARITY), &parity::make(factory)?)?;
        Ok(finish(disk, trust, &index)?)
    }

    /// Shares the factory model and its parity with `original`, a provisioned data folder on the same file
    /// system, by hard link. The store writes to neither, except to put the true bytes back.
    pub fn provision_linked(disk: &dyn Disk, trust: &Trust, original: &Path) -> Result<(), StoreError> {
        let (model, folder) = (trust.factory().model, version_folder(trust.factory()));
        let bytes = disk.read(&original.join(FACTORY_INDEX), 0..model.index_len.into())?;
        let chunk = Chunk::verify(bytes, model.index, &Direct).ok();
        let index = chunk.and_then(|chunk| Index::parse(&chunk, &model)).ok_or(StoreError::WrongFactory)?;
        begin(disk, trust)?;
        let shared = original.join(&folder);
        fill_folder(disk, &folder, index.files(), |file, link| {
            disk.hard_link(&shared.join(&file.path), link)
        })?;
        disk.hard_link(&original.join(FACTORY_PARITY), Path::new(FACTORY_PARITY))?;
        Ok(finish(disk, trust, &index)?)
    }
}

/// Makes the folders, and clears away any earlier attempt.
fn begin(disk: &dyn Disk, trust: &Trust) -> Result<(), StoreError> {
    for charter in CHARTERS {
        if file_len(disk, Path::new(charter))?.is_some() {
            return Err(StoreError::AlreadyProvisioned);
        }
    }
    for folder in ["", CHUNKS, VERSIONS].map(Path::new) {
        disk.create_folder(folder)?;
        tidy(disk, folder)?;
    }
    let (folder, link) = (version_folder(trust.factory()), paths::spare_link(trust.factory()));
    let earlier = [&folder, &link, Path::new(CURRENT), Path::new(FACTORY_PARITY)];
    Ok(earlier.into_iter().try_for_each(|path| disk.remove(path))?)
}

fn finish(disk: &dyn Disk, trust: &Trust, index: &Index) -> io::Result<()> {
    let (factory, drafts) = (trust.factory(), Drafts::default());
    disk.symlink(&version_folder(factory), &paths::spare_link(factory))?;
    disk.symlink(&version_folder(factory), Path::new(CURRENT))?;
    disk.sync(Path::new(VERSIONS))?;
    drafts.save(disk, &paths::chunk_file(factory, Part::Index, 0), index.bytes())?;
    drafts.save(disk, Path::new(FACTORY_INDEX), index.bytes())?;
    CHARTERS.iter().try_for_each(|charter| drafts.save(disk, Path::new(charter), trust.bytes()))
}
