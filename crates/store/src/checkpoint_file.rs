//! The file in each place that holds shore's newest checkpoint, as it was signed. The signature shows any damage.

use std::{io, path::Path};

use bytes::Bytes;

use crate::{Disk, Store, store::read_all, versions::twice};

pub const CHECKPOINT: &str = "checkpoint";

/// One of a station's two places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Data,
    Second,
}

/// A file that cannot be read counts as missing. The other place and the neighbours have it too.
pub(crate) fn read(disk: &dyn Disk) -> Option<Bytes> {
    twice(|| read_all(disk, CHECKPOINT)).ok().flatten()
}

impl Store {
    pub(crate) fn save_checkpoint(&self, place: Place, signed: &Bytes) -> io::Result<()> {
        let disk = match place {
            Place::Data => &*self.disk,
            Place::Second => self.second.as_ref().expect("the store has one").disk_if_of(&self.charter)?,
        };
        self.drafts.save(disk, Path::new(CHECKPOINT), signed)
    }
}
