//! A model that is to go to every boat. It is read many times, a block at a time, so it must keep still meanwhile.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_release::{Direct, Index, Model, ModelFile, ModelSource};
use driftnet_store::ModelFiles;

use super::{open_model, terminal::busy};
use crate::secrets;

pub struct NewModel {
    pub files: ModelFiles,
    path: PathBuf,
    stamps: Vec<Stamp>,
}

/// What changes when a file is written or replaced.
#[derive(PartialEq)]
struct Stamp {
    file: (u64, u64),
    len: u64,
    /// Unlike the time of the last write, nobody can set this back.
    changed: (i64, i64),
}

impl NewModel {
    pub fn open(path: &Path) -> Result<Self> {
        let (files, cannot_read) = (open_model(path)?, || format!("cannot read {}", path.display()));
        // Python replaces these at the first import, and the version would no longer be what was signed.
        if let Some(file) =
            files.files().iter().find(|file| file.path.split('/').any(|name| name == "__pycache__"))
        {
            bail!(
                "{} is a cache of Python's, which would change on each boat; take it out of {}",
                file.path,
                path.display()
            );
        }
        let stamps = stamps(path, files.files()).with_context(cannot_read)?;
        let found = busy("Looking for keys", || secrets::find(&files));
        if let Some((file, secret)) = found.with_context(cannot_read)? {
            bail!("{file} holds {secret}, which every boat would get; take it out of {}", path.display());
        }
        Ok(Self { files, path: path.to_owned(), stamps })
    }

    /// Call once the last byte has been read. `read` is what those bytes came to.
    pub fn ensure_unchanged(&self, read: Model) -> Result<()> {
        // A write through a memory map may leave no stamp, and a bad reading leaves none.
        let is_same = || {
            let now = ModelFiles::open(&self.path)?;
            anyhow::Ok(
                Index::of(&now, &Direct)?.model() == read && stamps(&self.path, now.files())? == self.stamps,
            )
        };
        let (is_same, path) = (busy("Reading it again", is_same), self.path.display());
        ensure!(
            is_same.with_context(|| format!("cannot read {path} again"))?,
            "{path} changed while it was being read, so nothing was made of it; use a copy that nothing writes to"
        );
        Ok(())
    }
}

fn stamps(model: &Path, files: &[ModelFile]) -> io::Result<Vec<Stamp>> {
    let is_folder = fs::metadata(model)?.is_dir();
    let stamp = |file: &ModelFile| {
        let about = fs::metadata(if is_folder { model.join(&file.path) } else { model.to_owned() })?;
        let changed = (about.ctime(), about.ctime_nsec());
        Ok(Stamp { file: (about.dev(), about.ino()), len: about.len(), changed })
    };
    files.iter().map(stamp).collect()
}
