//! Moves old notes out of the log, which is kept in memory, and into numbered files, which are not.
//!
//! Invariant: a note leaves the log only once its volume is synced, and an old volume goes only after that.

use std::{io, path::Path};

use bytes::Bytes;
use driftnet_release::Hash;

use crate::{Store, durable::tidy, paths::AUDIT};

#[derive(Clone, Debug)]
pub struct Volume {
    pub number: u32,
    pub notes: Vec<Bytes>,
    /// The same notes, as people are to read them.
    pub text: Bytes,
    /// Volumes before this one are removed.
    pub oldest_kept: u32,
}

impl Store {
    /// Whatever fails or is cut short here, the same call does again.
    pub(crate) fn archive(&self, volume: &Volume) -> io::Result<()> {
        let folder = Path::new(AUDIT);
        let names = tidy(&*self.disk, folder)?;
        // The folder itself may be new.
        self.disk.sync(Path::new(""))?;
        // A log that was lost counts from one again, so a number alone could name two volumes.
        let name = format!("{:06}-{:016x}.jsonl", volume.number, Hash::of(&volume.text).short());
        self.drafts.save(&*self.disk, &folder.join(name), &volume.text)?;
        self.records().drop_notes(&volume.notes, &self.drafts)?;
        let number = |name: &str| name.split_once('-')?.0.parse::<u32>().ok();
        let is_spent = |name: &&String| number(name).is_some_and(|number| number < volume.oldest_kept);
        names.iter().filter(is_spent).try_for_each(|name| self.disk.remove(&folder.join(name)))
    }
}
