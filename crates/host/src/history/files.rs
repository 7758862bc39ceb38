//! The history's two files, and what the threads that use them have found out about each.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use driftnet_store::Place;

use super::{Database, FILE};
use crate::replica::{Replica, Replicas};

#[derive(Clone)]
pub struct Files(Arc<[File]>);

pub(super) struct File {
    pub place: Place,
    pub replica: Replica,
    /// The charter that the place must have, if it is a second place.
    charter: Option<Bytes>,
    /// Somebody has met damage, and the clerk has yet to look.
    pub is_suspect: AtomicBool,
    /// The clerk's last batch was not saved.
    pub is_failing: AtomicBool,
    /// How many readers have been given up on, and still wait for the disk.
    pub stuck_readers: AtomicUsize,
    /// The clerks take turns. If the file were replaced under one, its journal would be taken for the new file's.
    pub in_use: Mutex<()>,
}

impl Files {
    pub fn new(replicas: &Replicas, charter: &Bytes) -> Self {
        let second = File::new(Place::Second, &replicas.second, Some(charter.clone()));
        Self([File::new(Place::Data, &replicas.data, None), second].into())
    }

    /// The file of one folder, with no second place.
    pub fn only_in(folder: &Path) -> Self {
        Self([File::new(Place::Data, &Replica::at(folder), None)].into())
    }

    pub(super) fn all(&self) -> &[File] {
        &self.0
    }

    pub(super) fn of(&self, place: Place) -> &File {
        self.0.iter().find(|it| it.place == place).expect("only its own places are named")
    }

    /// Whether no place has saved what came last.
    pub fn are_failing(&self) -> bool {
        self.0.iter().all(|it| it.is_failing.load(Ordering::Relaxed))
    }
}

impl File {
    fn new(place: Place, replica: &Replica, charter: Option<Bytes>) -> Self {
        let (is_suspect, is_failing, stuck_readers, in_use) = Default::default();
        Self { place, replica: replica.clone(), charter, is_suspect, is_failing, stuck_readers, in_use }
    }

    pub fn folder(&self) -> PathBuf {
        self.replica.path("")
    }

    pub fn path(&self) -> PathBuf {
        self.replica.path(FILE)
    }

    /// The store founds the second place, and tells of its troubles.
    pub fn is_ours(&self) -> bool {
        self.charter.as_ref().is_none_or(|charter| self.replica.has_charter(charter) == Some(true))
    }

    pub fn open_to_read(&self) -> Result<Option<Database>> {
        if !self.path().try_exists()? {
            return Ok(None);
        }
        ensure!(self.is_ours(), "the place lacks this fleet's charter");
        Database::open_to_read(&self.folder())
    }
}
