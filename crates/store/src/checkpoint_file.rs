//! The files in each place that hold shore's newest checkpoint and postscript, as they were signed. The signatures show any damage.

use std::{io, path::Path};

use bytes::Bytes;

use crate::{Disk, Store, store::read_all, versions::twice};

pub const CHECKPOINT: &str = "checkpoint";
const POSTSCRIPT: &str = "postscript";

/// Neither is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeptCheckpoint {
    pub checkpoint: Bytes,
    pub postscript: Option<Bytes>,
}

/// One of a station's two places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Data,
    Second,
}

/// A checkpoint that cannot be read counts as damaged, and not as missing. A shore that never had one waits for no boat.
pub(crate) fn read(disk: &dyn Disk) -> Option<KeptCheckpoint> {
    let checkpoint = twice(|| read_all(disk, CHECKPOINT)).unwrap_or(Some(Bytes::new()))?;
    Some(KeptCheckpoint { checkpoint, postscript: twice(|| read_all(disk, POSTSCRIPT)).ok().flatten() })
}

impl Store {
    pub(crate) fn save_checkpoint(&self, place: Place, kept: &KeptCheckpoint) -> io::Result<()> {
        let disk = match place {
            Place::Data => &*self.disk,
            Place::Second => self.second.as_ref().expect("the store has one").disk_if_of(&self.charter)?,
        };
        self.drafts.save(disk, Path::new(CHECKPOINT), &kept.checkpoint)?;
        kept.postscript.iter().try_for_each(|it| self.drafts.save(disk, Path::new(POSTSCRIPT), it))
    }
}
