//! The two places where a station keeps what it must not forget: its data folder, and its second place.
//!
//! Either place can be lost, be put back from an old copy, refuse writes or hang. Each is a [`Replica`], and the rule is
//! the same for all that they hold: write to both, never let one wait for the other, and at a start take the union.
//!
//! | What | Kept by | Where the two differ |
//! |---|---|---|
//! | Signed records, shore's hold, and the audit log | The store, on [`Replica::disk`] | Every entry of either counts. |
//! | The crew's hold, and other small state | A [memo](driftnet_store::Memo) | The later sound copy counts. |
//! | The deadline for `stop` | A [`Mirror`] | The earliest counts. |
//! | The config | [`Replica::keep`] | The operator's file counts, unless it cannot be used. |

pub mod bookmark;
pub mod boot_clock;
mod id;
pub mod last_second;
mod mirror;
pub mod whereabouts;

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Result;
use driftnet_store::{Reading, RealDisk, Remembered, SECOND_CHARTER, check_format};

pub use self::{
    id::ReplicaId,
    mirror::{Mirror, Queue},
};
use crate::{config::Config, files};

/// How soon to try again if a kept file cannot be written, and how often to look that it is still there.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// One place. A medium may be mounted there at any time, so nothing of it is cached. Any call may hang.
#[derive(Clone)]
pub struct Replica {
    folder: PathBuf,
}

#[derive(Clone)]
pub struct Replicas {
    pub data: Replica,
    pub second: Replica,
}

impl Replicas {
    pub fn of(config: &Config) -> Self {
        Self { data: Replica::at(&config.data), second: Replica::at(&config.second) }
    }

    /// The data folder and the second place, as [memos](driftnet_store::Memo) take them.
    pub fn folders(&self) -> [&Path; 2] {
        [&self.data.folder, &self.second.folder]
    }
}

impl Replica {
    pub fn at(folder: &Path) -> Self {
        Self { folder: folder.to_owned() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn disk(&self) -> RealDisk {
        RealDisk::new(&self.folder)
    }

    /// The records and audit entries of a second place. Reading them changes nothing, and needs no lock.
    pub fn records(&self) -> io::Result<Remembered> {
        Remembered::read(&self.disk())
    }

    /// Whether this second place belongs to the fleet with that charter. `None` until the store has given it one.
    pub fn has_charter(&self, charter: &[u8]) -> Option<bool> {
        Some(self.read(SECOND_CHARTER).ok()?? == charter)
    }

    /// `None` if there is no such file.
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Reading::of(|| fs::read(self.path(name))).known()
    }

    /// Replaces the file whole, and syncs it.
    pub fn save(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.check_format()?;
        files::replace(&self.path(name), bytes)
    }

    /// Writes the file without waiting for the disk. It outlasts the daemon, but perhaps not a power cut.
    pub fn write_unsynced(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.check_format()?;
        Ok(fs::write(self.path(name), bytes)?)
    }

    /// Does nothing if there is no such file.
    pub fn remove(&self, name: &str) -> Result<()> {
        if self.path(name).exists() {
            self.check_format()?;
            fs::remove_file(self.path(name))?;
        }
        Ok(())
    }

    /// From now on, puts this file back whenever the place lacks it and `is_ours` holds. Only its owner can read it.
    pub fn keep(
        &self,
        name: String,
        text: String,
        is_ours: impl Fn(&Self) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let replica = self.clone();
        let is_kept = move || {
            let is_there =
                || replica.read(&name).is_ok_and(|found| found.as_deref() == Some(text.as_bytes()));
            let put = || files::replace_secret(&replica.path(&name), text.as_bytes());
            is_ours(&replica) && (is_there() || replica.check_format().is_ok() && put().is_ok())
        };
        let keep = move || {
            loop {
                thread::sleep(if is_kept() { CHECK_INTERVAL } else { RETRY_INTERVAL });
            }
        };
        thread::Builder::new().name("keep".into()).spawn(keep).map(drop)
    }

    /// Keeps a file as [`keep`](Self::keep) does, in a second place to which the store has given this `charter`. The
    /// store also tells of its troubles.
    pub fn keep_once_founded(&self, name: String, text: String, charter: Vec<u8>) -> io::Result<()> {
        self.keep(name, text, move |second| second.has_charter(&charter) == Some(true))
    }

    fn check_format(&self) -> io::Result<()> {
        check_format(&self.disk())
    }
}
