//! Copies shore's folders. Root does this, and another user can change them, even meanwhile.
//!
//! Invariant: no link in a copy leads out of it, and nothing is read through a link but what proves to be a key.

use std::{
    ffi::OsString,
    fs::{self, File, OpenOptions, Permissions},
    io::{self, ErrorKind, Read},
    os::{
        fd::AsRawFd,
        unix::fs::{OpenOptionsExt, PermissionsExt, symlink},
    },
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_host::{config, files, history, identity};
use driftnet_store::{AUDIT, CHUNKS, RECORDS, VERSIONS, current_link};

/// The limit on a file that is read through a link, which is above the roster of the largest fleet.
const LARGEST_LINKED: u64 = 16 << 20;

/// A key may be a link, as to a volume of secrets. The copy has the key itself.
pub fn identity(from: &Path, to: &Path) -> Result<()> {
    Walk { from, to, holds_keys: true, takes_history: true }.run()
}

pub fn data(from: &Path, to: &Path, takes_history: bool) -> Result<()> {
    Walk { from, to, holds_keys: false, takes_history }.run()
}

/// Copies a file that the config names, if it lies in the config's folder itself or below it, behind no link.
pub fn beside_config(folder: &Path, file: &Path, to: &Path) -> Result<()> {
    let (from, to) = (folder.join(file), to.join(file));
    let Ok(original) = open(&from, 0) else { return Ok(()) };
    let is_there = fs::read_link(format!("/proc/self/fd/{}", original.as_raw_fd()))? == from;
    if !is_there || file.is_absolute() || to.exists() {
        return Ok(());
    }
    let mut bytes = Vec::new();
    original.take(LARGEST_LINKED).read_to_end(&mut bytes)?;
    to.parent().map(fs::create_dir_all).transpose()?;
    files::create(&to, &bytes, files::SECRET)
}

struct Walk<'a> {
    from: &'a Path,
    to: &'a Path,
    holds_keys: bool,
    takes_history: bool,
}

impl Walk<'_> {
    fn run(&self) -> Result<()> {
        let copy = || self.folder(&File::open(self.from)?, Path::new(""));
        copy().with_context(|| format!("cannot copy {}", self.from.display()))
    }

    /// `place` is relative to both roots.
    fn folder(&self, folder: &File, place: &Path) -> Result<()> {
        // The path leads through the open folder, so that no folder above it can be exchanged for a link.
        let opened = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        let names = fs::read_dir(&opened)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        let is_history = |name: &OsString| place.join(name).to_string_lossy().starts_with(history::FILE);
        names.retain(|name| self.takes_history || !is_history(name));
        names.sort_by_key(|name| !RECORDS.iter().any(|log| name == log));
        let to = self.to.join(place);
        fs::create_dir(&to)?;
        for name in names.iter().filter(|name| !is_temporary(&place.join(name))) {
            let (from, place) = (opened.join(name), place.join(name));
            let copied = self.entry(&from, &place).with_context(|| format!("{}", name.display()));
            // Shore may have cleared it away meanwhile. It renames a version first, so one that is still there is whole.
            match fs::symlink_metadata(&from) {
                Err(error) if error.kind() == ErrorKind::NotFound => remove(&self.to.join(&place))?,
                _ => copied?,
            }
        }
        fs::set_permissions(&to, plain(folder.metadata()?.permissions()))?;
        Ok(File::open(&to)?.sync_all()?)
    }

    /// Leaves out the control socket.
    fn entry(&self, from: &Path, place: &Path) -> Result<()> {
        let kind = fs::symlink_metadata(from)?.file_type();
        if kind.is_symlink() {
            return if self.holds_keys { self.linked_key(from, place) } else { self.link(from, place) };
        }
        if !kind.is_dir() && !kind.is_file() {
            return Ok(());
        }
        let mut original = open(from, libc::O_NOFOLLOW)?;
        let about = original.metadata()?;
        if about.is_dir() {
            return self.folder(&original, place);
        }
        ensure!(about.is_file(), "it is no longer a file");
        let mut copy = File::create_new(self.to.join(place))?;
        io::copy(&mut original, &mut copy)?;
        copy.set_permissions(plain(about.permissions()))?;
        Ok(copy.sync_all()?)
    }

    /// The only links in a data folder are `current` and the spare ones, and each names a version's folder.
    fn link(&self, from: &Path, place: &Path) -> Result<()> {
        let target = fs::read_link(from)?;
        let is_in_versions = |path: &Path| matches!(path.components().collect::<Vec<_>>()[..], [folder, Component::Normal(_)] if folder.as_os_str() == VERSIONS);
        let is_link = |path: &Path| path.extension().is_some_and(|ending| ending == "link");
        let track = place.to_str().and_then(|name| name.split_once('@')?.1.parse().ok()).unwrap_or_default();
        let is_in_place = place == current_link(track) || is_in_versions(place) && is_link(place);
        if !is_in_place || !is_in_versions(&target) || is_link(&target) {
            bail!(
                "it is a link to {}, which Driftnet did not make; see who did, and remove it",
                target.display()
            );
        }
        Ok(symlink(target, self.to.join(place))?)
    }

    fn linked_key(&self, from: &Path, place: &Path) -> Result<()> {
        let mut bytes = Vec::new();
        open(from, 0)?.take(LARGEST_LINKED).read_to_end(&mut bytes)?;
        let is_checked = place.to_str().is_some_and(identity::is_checked_at_shore);
        ensure!(
            is_checked,
            "it is a link, and none of shore's keys; put the file itself there, or remove it"
        );
        files::create(&self.to.join(place), &bytes, files::SECRET)?;
        // Shore passes over a rollout key that it cannot read, so the check of the whole copy would too.
        identity::ensure_sound_if_rollout_key(&self.to.join(place)).context("it is a link, and not to a key")
    }
}

/// Whether this is unfinished work, the dashboard's token, or the file system's own folder.
/// Inside a version, such names are the model's own.
fn is_temporary(place: &Path) -> bool {
    let is_the_stores =
        ["", CHUNKS, VERSIONS, AUDIT].iter().any(|folder| place.parent() == Some(folder.as_ref()));
    [config::LINK_FILE, "lost+found"].map(Path::new).contains(&place)
        || is_the_stores && place.extension().is_some_and(|ending| ending == "draft")
}

/// Opening a pipe would otherwise wait for ever.
fn open(path: &Path, flags: i32) -> io::Result<File> {
    OpenOptions::new().read(true).custom_flags(flags | libc::O_NONBLOCK).open(path)
}

/// The copy is root's, so it must not take its owner's rights to whoever runs it.
fn plain(permissions: Permissions) -> Permissions {
    Permissions::from_mode(permissions.mode() & 0o777)
}

pub fn remove(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(about) if about.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}
