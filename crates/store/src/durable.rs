//! The one way that anything gets its final name: write a draft, sync it, rename it, sync the folder.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;

use crate::{Disk, Kind, versions::twice};

const DRAFT: &str = ".draft";
/// An empty file that each daemon makes, to show that it saves what is left of the crew's holds. Version 0.2.0 does
/// not save that, and removes the file as a draft.
pub const HOLDS_ARE_TIMED: &str = "hold.timed.draft";

/// Names drafts, so that jobs in different lanes never share one.
#[derive(Default)]
pub(crate) struct Drafts(AtomicU64);

impl Drafts {
    /// Lends `work` an unused name beside `path`, and removes whatever it leaves there by failing.
    pub fn with<T, E>(
        &self,
        disk: &dyn Disk,
        path: &Path,
        work: impl FnOnce(&Path) -> Result<T, E>,
    ) -> Result<T, E> {
        let draft =
            PathBuf::from(format!("{}.{}{DRAFT}", path.display(), self.0.fetch_add(1, Ordering::Relaxed)));
        work(&draft).inspect_err(|_| or_later(disk.remove(&draft)))
    }

    /// Keeps clear of the names of drafts that could not be removed, as when they hold a folder of root's.
    pub fn avoid(&self, left: &[String]) {
        let number = |name: &String| name.strip_suffix(DRAFT)?.rsplit('.').next()?.parse::<u32>().ok();
        let next = left.iter().filter_map(number).max().map_or(0, |last| u64::from(last) + 1);
        self.0.fetch_max(next, Ordering::Relaxed);
    }

    /// Puts a read-only file at `path`, whole or not at all. The caller then syncs the folder.
    pub fn place(&self, disk: &dyn Disk, path: &Path, bytes: &Bytes) -> io::Result<()> {
        self.with(disk, path, |draft| {
            disk.create(draft)?;
            disk.write(draft, 0, bytes)?;
            disk.seal(draft, false)?;
            disk.sync(draft)?;
            disk.rename(draft, path)
        })
    }

    pub fn save(&self, disk: &dyn Disk, path: &Path, bytes: &Bytes) -> io::Result<()> {
        self.place(disk, path, bytes)?;
        disk.sync(parent(path))
    }
}

/// Removes the drafts that a crash left in `folder`, and returns the other names. A killed process may have
/// left those unsynced, so they are synced before anything is built on them.
pub(crate) fn tidy(disk: &dyn Disk, folder: &Path) -> io::Result<Vec<String>> {
    Ok(tidy_leaving(disk, folder)?.0)
}

/// Does what [`tidy`] does, and also returns the drafts that could not be removed.
pub(crate) fn tidy_leaving(disk: &dyn Disk, folder: &Path) -> io::Result<(Vec<String>, Vec<String>)> {
    let names = match twice(|| disk.list(folder)) {
        // What it held is lost, but the boat can fetch that again.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            or_later(disk.create_folder(folder).and_then(|()| disk.sync(parent(folder))));
            Vec::new()
        }
        names => names?,
    };
    let (mut drafts, names): (Vec<_>, _) =
        names.into_iter().partition(|name| name.ends_with(DRAFT) && name != HOLDS_ARE_TIMED);
    drafts.retain(|draft| disk.remove(&folder.join(draft)).is_err());
    or_later(disk.sync(folder));
    Ok((names, drafts))
}

/// For housekeeping that is tried again the next time round. A full or failing disk must not turn it into
/// a reason to refuse a start or a rollback.
pub(crate) fn or_later(_outcome: io::Result<()>) {}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().expect("the store's paths are inside the data folder")
}

/// `None` if there is no such file.
pub(crate) fn file_len(disk: &dyn Disk, path: &Path) -> io::Result<Option<u64>> {
    match disk.kind(path) {
        Ok(Kind::File { len, .. }) => Ok(Some(len)),
        Ok(Kind::Folder) => Err(ErrorKind::IsADirectory.into()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}
