//! Moves old notes out of the log, which is kept in memory, and into numbered files, which are not.
//!
//! Invariant: a note leaves the log only once its volume is synced, and an old volume goes only after that.

use std::{collections::BTreeSet, io, path::Path};

use bytes::Bytes;
use driftnet_release::Hash;

use crate::{
    Store,
    durable::{file_len, tidy},
    paths::AUDIT,
};

#[derive(Clone, Debug)]
pub struct Volume {
    pub number: u32,
    pub notes: Vec<Bytes>,
    /// The notes as text for people, one on each line.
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
        let text = self.unarchived(volume, &names);
        if !text.is_empty() {
            self.drafts.place(&*self.disk, &folder.join(file_name(volume.number, &text)), &text)?;
        }
        self.disk.sync(folder)?;
        self.records().drop_notes(&volume.notes, &self.drafts)?;
        let is_spent = |name: &&String| number(name).is_some_and(|number| number < volume.oldest_kept);
        names.iter().filter(is_spent).try_for_each(|name| self.disk.remove(&folder.join(name)))
    }

    /// The lines that are in none of these files. Archived notes come back from a second place that could not drop them,
    /// and then make a volume whose number has been reached before. Only that costs any reading.
    fn unarchived(&self, volume: &Volume, names: &[String]) -> Bytes {
        if names.iter().all(|name| number(name) < Some(volume.number)) {
            return volume.text.clone();
        }
        let mut new: BTreeSet<_> = lines(&volume.text).collect();
        for file in names.iter().map(|name| Path::new(AUDIT).join(name)) {
            // A line in two files is better than one in none that can be read.
            let text =
                file_len(&*self.disk, &file).and_then(|len| self.disk.read(&file, 0..len.unwrap_or(0)));
            let text = text.unwrap_or_default();
            let held: BTreeSet<_> = lines(&text).collect();
            new.retain(|line| !held.contains(line));
        }
        lines(&volume.text).filter(|line| new.contains(line)).flatten().copied().collect()
    }
}

/// A log that was lost counts from one again, so a number alone could name two volumes.
pub(crate) fn file_name(number: u32, text: &[u8]) -> String {
    format!("{number:06}-{:016x}.jsonl", Hash::of(text).short())
}

pub(crate) fn number(name: &str) -> Option<u32> {
    name.split_once('-')?.0.parse().ok()
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}
