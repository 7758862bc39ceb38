//! A model that is to go to every boat. It is read many times, a block at a time, so it must keep still meanwhile.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_control::status::words::{list, shown};
use driftnet_host::{own_tracks, warn};
use driftnet_release::{Index, MemoryModel, Model, ModelFile, ModelSource, TrackName};
use driftnet_store::ModelFiles;

use super::{
    clutter::Clutter,
    downloads,
    model_parts::{self, LeftOut, Parts},
    own_release,
    review::{self, Listing},
    terminal::busy,
};
use crate::secrets;

pub struct NewModel {
    pub files: ModelFiles,
    pub left_out: LeftOut,
    parts: Parts,
    path: PathBuf,
    stamps: Vec<FileStamp>,
    /// The archives that could not be searched to their end.
    gaps: Vec<(String, secrets::Gap)>,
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
    pub fn open(path: &Path, parts: &Parts) -> Result<Self> {
        let cannot_read = || format!("cannot read {}", path.display());
        let (files, left_out) = parts.open(path)?;
        if !left_out.is_empty() {
            let names = list(left_out.keys().map(|name| shown(name)));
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
        let found = busy("Looking for keys", || secrets::find(&files)).with_context(cannot_read)?;
        if let Some((file, secret)) = found.secret {
            bail!(
                "{} holds {secret}, which every boat would get; take it out of {}",
                shown(file),
                path.display()
            );
        }
        let gaps = found.gaps.into_iter().map(|(file, gap)| (file.to_owned(), gap)).collect();
        Ok(Self { files, left_out, parts: parts.clone(), path: path.to_owned(), stamps, gaps })
    }

    /// Warns of whatever looks wrong with a first model. If there is any and `must_ask`, a person must agree to go on.
    pub fn inspect(&self, must_ask: bool) -> Result<()> {
        let mut concerns = self.defects();
        if concerns.is_empty() {
            concerns = busy("Inspecting", || driftnet_tensors::doubts(&MemoryModel::blank(), &self.files))?;
        }
        review::raise(self.questions().chain(concerns), must_ask)
    }

    /// Inspects a release on any track, which may be a release of Driftnet's own program or config. What takes its base
    /// to see is left for later.
    pub fn inspect_for(&self, track: TrackName, must_ask: bool) -> Result<()> {
        let concerns = match own_tracks::kind_of(track) {
            Some(kind) => own_release::concerns(kind, &self.files)?,
            None => self.defects(),
        };
        review::raise(self.questions().chain(concerns), must_ask)
    }

    fn defects(&self) -> Vec<String> {
        let defects = busy("Inspecting", || driftnet_tensors::inspect(&self.files));
        let gaps = self.gaps.iter().filter(|(file, _)| defects.iter().all(|defect| defect.path != *file));
        let gaps = gaps.map(|(file, gap)| format!("{} is or holds an archive that {gap}.", shown(file)));
        let download = downloads::unfinished(&self.path, &self.left_out).map(|file| {
            format!(
                "A download has not finished, so files may be missing: {}.",
                shown(&file.to_string_lossy())
            )
        });
        defects.iter().map(|defect| format!("{defect}.")).chain(gaps).chain(download).collect()
    }

    /// About the files that were left out, and may be part of the model.
    pub fn questions(&self) -> impl Iterator<Item = String> {
        model_parts::questions(&self.left_out)
    }

    /// If nothing differs from the base, the change may lie in what was left out.
    pub fn lost_change(&self, listing: &Listing) -> Option<String> {
        let private = self.left_out.iter().filter(|(_, why)| **why == Some(Clutter::Private));
        let names = Vec::from_iter(private.map(|(path, _)| shown(path)));
        (listing.has_no_change() && !names.is_empty()).then(|| {
            format!(
                "No file differs from the base. If the change is in {}, name that with --include, or else with --exclude.",
                list(names)
            )
        })
    }

    /// Where a file really lies, if a link has brought it from outside the model's folder.
    pub fn origin_of(&self, file: &str) -> Option<PathBuf> {
        let (folder, origin) = (self.path.canonicalize().ok()?, self.path.join(file).canonicalize().ok()?);
        (!origin.starts_with(folder)).then_some(origin)
    }

    /// Whether this is that very model.
    pub fn is(&self, model: Model) -> Result<bool> {
        Ok(self.files.resembles(model) && Index::in_parallel(&self.files)?.model() == model)
    }

    /// Call once the last byte has been read. `read` is the digest of the bytes that were read.
    pub fn ensure_unchanged(&self, read: Model) -> Result<()> {
        // A write through a memory map may leave no stamp, and a bad reading leaves none.
        let is_same = || {
            let now = self.parts.files(&self.path)?;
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

fn stamps(model: &Path, files: &[ModelFile]) -> io::Result<Vec<FileStamp>> {
    let is_folder = fs::metadata(model)?.is_dir();
    let stamp = |file: &ModelFile| {
        let about = fs::metadata(if is_folder { model.join(&file.path) } else { model.to_owned() })?;
        let changed = (about.ctime(), about.ctime_nsec());
        Ok(FileStamp { file: (about.dev(), about.ino()), len: about.len(), changed })
    };
    files.iter().map(stamp).collect()
}
