//! Notes that last until the next boot, in the computer's shared memory. No disk can hang, refuse or restore them.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

use rustix::process::geteuid;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{config::Config, sockets::Sockets};

/// This is the one folder in memory that the packaged unit shares with `guard`, and may write.
pub const FOLDER: &str = "/dev/shm";

/// A station's notes of one kind.
#[derive(Clone, Serialize, Deserialize)]
pub struct BootNotes {
    station: String,
    kind: String,
    /// Anyone can take a name in the folder, so each file has a random ending, and counts only if its owner does.
    owners: [u32; 2],
}

impl BootNotes {
    /// These have no kind in their names, and are the [unsaved rollbacks](crate::unsaved).
    pub fn of(config: &Config) -> Self {
        let Sockets { name, user, .. } = Sockets::of(config);
        Self { station: name, kind: "-".into(), owners: [user, geteuid().as_raw()] }
    }

    pub fn about(&self, kind: &str) -> Self {
        Self { kind: format!(".{kind}."), ..self.clone() }
    }

    /// A file that does not parse was still being written, and the one before it is then still there.
    pub fn read<T: DeserializeOwned>(&self) -> impl Iterator<Item = T> + use<T> {
        self.files().into_iter().filter_map(|file| rmp_serde::from_slice(&fs::read(file).ok()?).ok())
    }

    pub fn replace(&self, note: &(impl Serialize + ?Sized)) -> io::Result<()> {
        let older = self.files();
        let mut file = tempfile::Builder::new().prefix(&self.prefix()).tempfile_in(FOLDER)?;
        file.write_all(&rmp_serde::to_vec(note).expect("plain data"))?;
        if geteuid().is_root() {
            // The station's user must be able to read and replace what root has noted for it.
            std::os::unix::fs::fchown(&file, Some(self.owners[0]), None)?;
        }
        file.keep()?;
        older.into_iter().try_for_each(fs::remove_file)
    }

    pub fn remove(&self) -> io::Result<()> {
        self.files().into_iter().try_for_each(fs::remove_file)
    }

    fn prefix(&self) -> String {
        format!("{}{}", self.station, self.kind)
    }

    fn files(&self) -> Vec<PathBuf> {
        let prefix = self.prefix();
        let is_ours = |entry: &fs::DirEntry| {
            entry.file_name().to_string_lossy().starts_with(&prefix)
                && entry.metadata().is_ok_and(|file| file.is_file() && self.owners.contains(&file.uid()))
        };
        fs::read_dir(FOLDER)
            .into_iter()
            .flatten()
            .flatten()
            .filter(is_ours)
            .map(|entry| entry.path())
            .collect()
    }
}
