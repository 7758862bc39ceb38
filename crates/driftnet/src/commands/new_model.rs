//! A model that is to go to every boat. It is read many times, a block at a time, so it must keep still meanwhile.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_release::{Index, Model, ModelFile, ModelSource, TrackName};
use driftnet_store::ModelFiles;

use super::{
    clutter::is_clutter,
    list, open_model, own_release, review,
    terminal::{busy, shown},
};
use crate::{own_tracks, secrets, warn};

pub struct NewModel {
    pub files: ModelFiles,
    /// The files and folders that were passed over as clutter.
    pub left_out: Vec<String>,
    path: PathBuf,
    stamps: Vec<FileStamp>,
}

/// What changes when a file is written or replaced.
#[derive(PartialEq)]
struct FileStamp {
    file: (u64, u64),
    len: u64,
    /// Unlike the time of the last write, nobody can set this back.
    changed: (i64, i64),
}

impl NewModel {
    /// Refuses what no `--yes` could make right: a model past the limits, or one that holds a key.
    pub fn open(path: &Path) -> Result<Self> {
        let cannot_read = || format!("cannot read {}", path.display());
        let (files, left_out) = open_without_clutter(path)?;
        if !left_out.is_empty() {
            let names = list(left_out.iter().map(|name| shown(name)));
            warn(format_args!("Left out, as no part of the model: {names}."));
        }
        Index::len_for(files.files()).with_context(|| format!("cannot use {}", path.display()))?;
        // Python replaces these at the first import, and the version would no longer be what was signed.
        if let Some(file) =
            files.files().iter().find(|file| file.path.split('/').any(|name| name == "__pycache__"))
        {
            bail!(
                "{} is a cache of Python's, which would change on each boat; take it out of {}",
                shown(&file.path),
                path.display()
            );
        }
        let stamps = stamps(path, files.files()).with_context(cannot_read)?;
        let found = busy("Looking for keys", || secrets::find(&files));
        if let Some((file, secret)) = found.with_context(cannot_read)? {
            bail!(
                "{} holds {secret}, which every boat would get; take it out of {}",
                shown(file),
                path.display()
            );
        }
        Ok(Self { files, left_out, path: path.to_owned(), stamps })
    }

    /// Warns of each file that is visibly broken. If there is one and `must_ask`, a person must agree to go on.
    pub fn inspect(&self, must_ask: bool) -> Result<()> {
        let defects = busy("Inspecting", || driftnet_tensors::inspect(&self.files));
        review::raise(defects.iter().map(|defect| format!("{defect}.")), must_ask)
    }

    /// Inspects a release on any track, which may be a release of Driftnet's own program or config.
    pub fn inspect_for(&self, track: TrackName, must_ask: bool) -> Result<()> {
        match own_tracks::kind_of(track) {
            Some(kind) => review::raise(own_release::concerns(kind, &self.files)?, must_ask),
            None => self.inspect(must_ask),
        }
    }

    /// Whether this is that very model.
    pub fn is(&self, model: Model) -> Result<bool> {
        Ok(self.files.resembles(model) && Index::in_parallel(&self.files)?.model() == model)
    }

    /// Call once the last byte has been read. `read` is the digest of the bytes that were read.
    pub fn ensure_unchanged(&self, read: Model) -> Result<()> {
        // A write through a memory map may leave no stamp, and a bad reading leaves none.
        let is_same = || {
            let now = ModelFiles::open_only(&self.path, |path| !is_clutter(path))?;
            anyhow::Ok(
                Index::in_parallel(&now)?.model() == read && stamps(&self.path, now.files())? == self.stamps,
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

/// The user's own copy of a released model. Clutter is passed over, unless the release has it too.
pub fn open_copy(path: &Path, released: Model) -> Result<ModelFiles> {
    let tidy = open_without_clutter(path)?.0.expecting(released);
    if tidy.resembles(released) { Ok(tidy) } else { Ok(open_model(path)?.expecting(released)) }
}

pub fn open_without_clutter(path: &Path) -> Result<(ModelFiles, Vec<String>)> {
    let mut left_out = Vec::new();
    let keep = |path: &str| {
        left_out.extend(is_clutter(path).then(|| path.to_owned()));
        !is_clutter(path)
    };
    let files = ModelFiles::open_only(path, keep).with_context(|| format!("cannot read {}", path.display()));
    let files = if path.exists() { files } else { files.context("name the model's file or folder") }?;
    left_out.sort();
    Ok((files, left_out))
}

fn stamps(model: &Path, files: &[ModelFile]) -> io::Result<Vec<FileStamp>> {
    let is_folder = fs::metadata(model)?.is_dir();
    let stamp = |file: &ModelFile| {
        let about = fs::metadata(if is_folder { model.join(&file.path) } else { model.to_owned() })?;
        let changed = (about.ctime(), about.ctime_nsec());
        Ok(FileStamp { file: (about.dev(), about.ino()), len: about.len(), changed })
    };
    files.iter().map(stamp).collect()
}
