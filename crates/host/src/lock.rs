//! Holds a data folder against other Driftnet processes.
//!
//! Whoever can open a file can lock it, and the detector's user can open the folder. So the lock is on a file in it
//! that only the station's own user can open.

use std::{
    fs::{self, File, OpenOptions, Permissions, TryLockError},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use crate::{files::SECRET, timed};

const FILE: &str = "lock";
/// A child shares its parent's lock until it has started its own program. So a daemon that ends while it starts a
/// command holds the folder for a moment longer, and its successor must wait that out.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// How often a daemon looks whether its file is still the folder's.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Lasts until it is dropped, or this process dies.
pub struct Lock {
    file: File,
    folder: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error("another driftnet is already running on {0}; stop it first")]
pub struct Taken(String);

impl Lock {
    /// Makes the file while there is sure to be room for it.
    pub fn provide(folder: &Path) -> io::Result<File> {
        OpenOptions::new().append(true).create(true).mode(SECRET).open(folder.join(FILE))
    }

    /// Holds the folder until this process dies, and takes it again if it is emptied or replaced.
    pub fn keep_for_good(mut self) -> io::Result<()> {
        let keep = move || {
            loop {
                thread::sleep(CHECK_INTERVAL);
                let inode = |about: io::Result<fs::Metadata>| about.ok().map(|it| (it.dev(), it.ino()));
                if inode(fs::metadata(self.folder.join(FILE))) != inode(self.file.metadata())
                    && let Some(file) = Self::provide(&self.folder).ok().filter(|it| it.try_lock().is_ok())
                {
                    self.file = file;
                }
            }
        };
        thread::Builder::new().name("lock".into()).spawn(keep).map(drop)
    }

    pub fn take(folder: &Path) -> Result<Self> {
        let name = folder.display();
        let file = match File::open(folder.join(FILE)) {
            // A boat must start on a disk that is full or read-only, even if the file is gone.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Self::provide(folder).or_else(|_| File::open(folder))
            }
            found => found.inspect(|_| keep_secret(folder.join(FILE))),
        };
        let file = file.with_context(|| format!("cannot lock {name}; run this as the station's user"))?;
        let began = Instant::now();
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { file, folder: folder.to_owned() }),
                Err(TryLockError::WouldBlock) if began.elapsed() < HANDOVER_TIMEOUT => {
                    thread::sleep(RETRY_INTERVAL)
                }
                Err(TryLockError::WouldBlock) => return Err(Taken(name.to_string()).into()),
                Err(TryLockError::Error(error)) => return Err(error).context(format!("cannot lock {name}")),
            }
        }
    }
}

/// A `chmod -R` for the detector's sake may have opened it up. On a read-only or frozen disk that cannot be undone.
fn keep_secret(file: PathBuf) {
    if fs::metadata(&file).is_ok_and(|it| it.permissions().mode() & 0o777 != SECRET) {
        let _ = timed::briefly(move || Ok(fs::set_permissions(file, Permissions::from_mode(SECRET))?));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_that_outlives_its_daemon_by_a_moment_is_waited_for() {
        let folder = tempfile::tempdir().unwrap();
        let daemon = Lock::take(folder.path()).unwrap();
        assert!(Lock::take(folder.path()).is_err_and(|error| error.is::<Taken>()));
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(HANDOVER_TIMEOUT / 20);
                drop(daemon);
            });
            Lock::take(folder.path()).unwrap();
        });
    }
}
