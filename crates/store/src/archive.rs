//! Moves old notes out of the log, which is kept in memory, and into numbered files, which are not.
//!
//! Invariant: a note leaves the log only once its volume is synced, and an old volume goes only after that.

use std::{collections::BTreeSet, io, path::Path};

use bytes::Bytes;
use driftnet_release::Hash;

use crate::{
    Disk, Store,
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

/// One of the numbered files.
#[derive(Clone, Debug)]
pub struct VolumeFile {
    pub name: String,
    pub number: u32,
    pub text: Bytes,
}

impl VolumeFile {
    /// Returns `None` if the text does not match the hash in the name.
    pub fn checked(name: String, text: Bytes) -> Option<Self> {
        let number = number(&name).filter(|&number| file_name(number, &text) == name)?;
        Some(Self { name, number, text })
    }
}

impl Store {
    /// The oldest file whose name is not among `known`. A file that is damaged must not keep the later ones from being read.
    pub(crate) fn volume_not_among(&self, known: &BTreeSet<String>) -> Option<VolumeFile> {
        let names = BTreeSet::from_iter(volumes(&*self.disk).ok()?);
        names.difference(known).find_map(|name| read_volume(&*self.disk, name).ok()?)
    }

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

/// The names of the numbered files.
pub(crate) fn volumes(disk: &dyn Disk) -> io::Result<Vec<String>> {
    match disk.list(Path::new(AUDIT)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        names => Ok(names?.into_iter().filter(|name| name.ends_with(".jsonl")).collect()),
    }
}

/// Returns `None` if the file is damaged.
pub(crate) fn read_volume(disk: &dyn Disk, name: &str) -> io::Result<Option<VolumeFile>> {
    let file = Path::new(AUDIT).join(name);
    Ok(VolumeFile::checked(name.into(), disk.read(&file, 0..file_len(disk, &file)?.unwrap_or(0))?))
}

/// A log that was lost counts from one again, so a number alone could name two volumes.
fn file_name(number: u32, text: &[u8]) -> String {
    format!("{number:06}-{:016x}.jsonl", Hash::of(text).short())
}

pub(crate) fn number(name: &str) -> Option<u32> {
    name.split_once('-')?.0.parse().ok()
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}
