//! Files and folders that the commands make: whole or not at all, synced, and never in place of a key.

use std::{
    ffi::OsString,
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftnet_node::Unconfirmed;
use rustix::process::geteuid;
use tempfile::{Builder, NamedTempFile, TempDir};

use crate::Unfinished;

pub const SECRET: u32 = 0o600;
pub const SECRET_FOLDER: u32 = 0o700;
pub const PUBLIC: u32 = 0o644;
pub const DRAFT: &str = "draft";
/// Begins the name of a folder that is being made. It is not hidden, since it may hold keys.
const UNFINISHED: &str = "driftnet-unfinished-";

#[derive(Debug, thiserror::Error)]
#[error("it is there, but its folder is not synced")]
pub struct NameUnsynced;

/// Classifies an error in writing a command's output. If the output has its name already, the command was not refused.
pub fn in_last_step(error: anyhow::Error) -> anyhow::Error {
    if error.is::<NameUnsynced>() { Unconfirmed::Unsynced(format!("{error:#}")).into() } else { error }
}

pub fn create(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    create_with(path, mode, |mut file| Ok(file.write_all(bytes)?))
}

pub fn create_with(path: &Path, mode: u32, fill: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    ensure_free(path)?;
    let create = || {
        draft(path, mode, fill)?.persist_noclobber(path)?;
        sync_parent(path).context(NameUnsynced)
    };
    create().with_context(|| format!("cannot write {}", path.display()))
}

/// Leaves either the old file or the new one.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    replace_with(path, PUBLIC, |mut file| Ok(file.write_all(bytes)?))
}

pub fn replace_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    replace_with(path, SECRET, |mut file| Ok(file.write_all(bytes)?))
}

pub fn replace_with(path: &Path, mode: u32, fill: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    let replace = || {
        draft(path, mode, fill)?.persist(path)?;
        sync_parent(path).context(NameUnsynced)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// An empty folder is free too.
fn ensure_free(path: &Path) -> Result<()> {
    let free = !path.exists() || fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
    ensure!(free, "{} exists and will not be overwritten; choose another name", path.display());
    Ok(())
}

fn draft(path: &Path, mode: u32, fill: impl FnOnce(&File) -> Result<()>) -> Result<NamedTempFile> {
    let file = Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(parent(path))?;
    fill(file.as_file())?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// A folder that is filled under a temporary name, and vanishes unless it is finished.
pub struct DraftFolder {
    draft: TempDir,
    target: PathBuf,
    /// The target exists, so the draft's contents are moved into it.
    joins: bool,
    /// Shows that its command still runs.
    _lock: Option<File>,
}

impl DraftFolder {
    pub fn new(target: &Path) -> Result<Self> {
        ensure_free(target)?;
        Self::unfinished(parent(target), target)
    }

    /// A draft named `TARGET.draft`, so that it can be found again. It replaces any earlier draft of that name.
    pub fn findable(target: &Path) -> Result<Self> {
        let name = target.file_name().context("a folder needs a name")?;
        let left = PathBuf::from(format!("{}.{DRAFT}", target.display()));
        if left.is_dir() {
            fs::remove_dir_all(&left).with_context(|| format!("cannot remove {}", left.display()))?;
        }
        ensure_free(target)?;
        Self::made_in(
            parent(target),
            target,
            Builder::new().prefix(name).suffix(&format!(".{DRAFT}")).rand_bytes(0),
        )
    }

    /// A draft for a target that may already hold an entry named `kept`, which stays. A target that this user owns
    /// may be a mount point.
    pub fn beside(target: &Path, kept: &str) -> Result<Self> {
        let names = fs::read_dir(target).and_then(|names| names.map(|name| Ok(name?.file_name())).collect());
        let may_stay = |name: &OsString| {
            name == kept || name == "lost+found" || name.to_string_lossy().starts_with(UNFINISHED)
        };
        if !names.is_ok_and(|names: Vec<_>| names.iter().all(may_stay)) {
            return Self::new(target);
        }
        let target = &fs::canonicalize(target)?;
        // In another's folder, that user could exchange the draft for a link.
        let is_own = fs::metadata(target)?.uid() == geteuid().as_raw();
        Ok(Self { joins: true, ..Self::unfinished(if is_own { target } else { parent(target) }, target)? })
    }

    fn unfinished(folder: &Path, target: &Path) -> Result<Self> {
        remove_abandoned(folder);
        let made = Self::made_in(folder, target, Builder::new().prefix(UNFINISHED))?;
        let lock = File::open(made.path()).ok().filter(|draft| draft.lock().is_ok());
        Ok(Self { _lock: lock, ..made })
    }

    fn made_in(folder: &Path, target: &Path, builder: &Builder) -> Result<Self> {
        let draft = create_folders(folder).and_then(|()| builder.tempdir_in(folder));
        let draft = draft.with_context(|| format!("cannot make {}", target.display()))?;
        Ok(Self { draft, target: target.to_owned(), joins: false, _lock: None })
    }

    pub fn path(&self) -> &Path {
        self.draft.path()
    }

    /// From now on the draft stays, even if it is never finished.
    pub fn keep(&mut self) {
        self.draft.disable_cleanup(true);
    }

    pub fn finish(self) -> Result<()> {
        let draft = self.draft.keep();
        if !self.joins {
            return finish_draft(&draft, &self.target).map_err(in_last_step);
        }
        let mut inside = fs::read_dir(&draft)?.collect::<io::Result<Vec<_>>>()?;
        // Files go last, since the config is what makes a folder a station.
        inside.sort_by_key(|entry| entry.path().is_file());
        let advice = format!("it is not finished; move all that is left in {} by hand", draft.display());
        inside
            .iter()
            .try_for_each(|entry| finish_draft(&entry.path(), &self.target.join(entry.file_name())))
            .context(Unfinished(advice))?;
        // The draft is empty now, and does no harm if it stays.
        let _ = fs::remove_dir(draft);
        Ok(())
    }
}

/// Removes the drafts that killed commands left in `folder`. An empty one may be about to be locked.
fn remove_abandoned(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let draft = entry.path();
        let is_abandoned = entry.file_name().to_string_lossy().starts_with(UNFINISHED)
            && entry.file_type().is_ok_and(|kind| kind.is_dir())
            && fs::read_dir(&draft).is_ok_and(|mut inside| inside.next().is_some())
            && File::open(&draft).is_ok_and(|draft| draft.try_lock().is_ok());
        if is_abandoned {
            // The draft may be another user's.
            let _ = fs::remove_dir_all(&draft);
        }
    }
}

pub fn finish_draft(draft: &Path, target: &Path) -> Result<()> {
    fs::rename(draft, target)
        .with_context(|| format!("cannot move {} to {}; do it by hand", draft.display(), target.display()))?;
    sync_parent(target).context(NameUnsynced).with_context(|| format!("cannot make {}", target.display()))
}

pub fn sync_folder(folder: &Path) -> Result<()> {
    File::open(folder)
        .and_then(|folder| folder.sync_all())
        .with_context(|| format!("cannot sync {}", folder.display()))
}

/// Each new folder's name is synced too, or a power cut could take it with all that it holds.
fn create_folders(path: &Path) -> io::Result<()> {
    let is_new = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let new: Vec<_> = path.ancestors().take_while(is_new).collect();
    fs::create_dir_all(path)?;
    new.into_iter().try_for_each(sync_parent)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
