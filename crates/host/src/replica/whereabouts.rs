//! Where shore's two places were when it last ran, noted beside the config.
//!
//! What is in the places cannot show that both are wrong at once. The folders under two mount points look like disks, and
//! an old copy of both looks like the original.

use std::{
    fs,
    os::unix::fs::{DirEntryExt, MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::{config::Config, files};

const FILE: &str = "places.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Spot {
    folder: PathBuf,
    /// The nearest mount point of a disk, at or above the folder.
    disk: PathBuf,
    /// When the folder was made, which no copy keeps. `None` if it is missing, or its filesystem does not say.
    born: Option<SystemTime>,
}

/// The data folder comes first in each pair.
#[derive(Clone)]
pub struct Whereabouts {
    file: PathBuf,
    noted: Option<[Spot; 2]>,
    found: [Spot; 2],
}

impl Spot {
    fn of(folder: &Path) -> Self {
        let is_mount = |path: &&Path| {
            statx(CWD, *path, AtFlags::empty(), StatxFlags::empty())
                .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        };
        Self {
            folder: folder.into(),
            disk: folder
                .ancestors()
                .filter(is_mount)
                .find(|it| !covers_itself(it))
                .unwrap_or("/".as_ref())
                .into(),
            born: fs::metadata(folder).and_then(|it| it.created()).ok(),
        }
    }
}

impl Whereabouts {
    /// Either disk may make this hang.
    pub fn find(config: &Config) -> Self {
        let file = config.folder.join(FILE);
        let noted = fs::read(&file).ok().and_then(|note| serde_json::from_slice(&note).ok());
        Self { file, noted, found: [&config.data, &config.second].map(|it| Spot::of(&resolve(it))) }
    }

    /// Fails if neither disk is mounted. Once they were, they would hide every order that shore had confirmed.
    pub fn check(&self) -> Result<()> {
        let [data, second] = self.found.each_ref().map(|it| it.folder.display());
        ensure!(
            self.unmounted().contains(&None),
            "the disks of {data} and {second} are not mounted; if they are gone for good, delete {}",
            self.file.display()
        );
        Ok(())
    }

    pub fn are_known_to_be_mounted(&self) -> bool {
        (0..2).all(|at| self.noted(at).is_some()) && self.unmounted() == [None, None]
    }

    /// Whether neither place is the folder that shore last used.
    pub fn are_copies(&self) -> bool {
        let is_same = |at: usize| Some(self.noted(at)?.born? == self.found[at].born?);
        is_same(0) == Some(false) && is_same(1) != Some(true)
    }

    /// A place whose disk is not mounted stays noted as it was.
    pub fn note(&mut self) -> Result<()> {
        let spots = [0, 1].map(|at| self.unmounted()[at].unwrap_or(&self.found[at]).clone());
        if self.noted.as_ref() != Some(&spots) {
            files::replace(&self.file, &serde_json::to_vec(&spots)?)?;
            self.noted = Some(spots);
        }
        Ok(())
    }

    /// A medium may be mounted there at any time.
    pub fn follow_second(&mut self) -> Result<()> {
        self.found[1] = Spot::of(&self.found[1].folder);
        self.note()
    }

    /// What was noted of each place whose disk is not mounted.
    fn unmounted(&self) -> [Option<&Spot>; 2] {
        [0, 1].map(|at| self.noted(at).filter(|noted| !self.found[at].disk.starts_with(&noted.disk)))
    }

    /// Nothing is known of a place that the config has since moved.
    fn noted(&self, at: usize) -> Option<&Spot> {
        Some(&self.noted.as_ref()?[at]).filter(|noted| noted.folder == self.found[at].folder)
    }
}

/// Whether the folder is mounted on itself, as a sandbox does to make it writable. A listing shows what lies underneath.
fn covers_itself(mount: &Path) -> bool {
    let check = || {
        let (parent, top) = (mount.parent()?, fs::metadata(mount).ok()?);
        let below = fs::read_dir(parent).ok()?.flatten().find(|it| it.path() == mount)?;
        Some((fs::metadata(parent).ok()?.dev(), below.ino()) == (top.dev(), top.ino()))
    };
    check() == Some(true)
}

/// Where the path leads, even if that is on a disk which is not there.
fn resolve(path: &Path) -> PathBuf {
    match (fs::canonicalize(path), path.parent().zip(path.file_name())) {
        (Ok(whole), _) => whole,
        (Err(error), Some((parent, name))) if error.kind() == std::io::ErrorKind::NotFound => {
            let parent = resolve(&Path::new(".").join(parent));
            fs::read_link(path).map_or_else(|_| parent.join(name), |target| resolve(&parent.join(target)))
        }
        _ => path.into(),
    }
}
