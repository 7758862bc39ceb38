//! A set of entries, kept in two files.
//!
//! Invariants:
//! - An append never touches a sector that holds an earlier entry, and one copy is synced before the other
//!   is touched. So a torn append loses nothing that was confirmed.
//! - Each entry has its own checksum and starts a sector, so corruption costs only the entries that it hits.
//! - Each copy is sent whatever it lacks, whether from corruption or a failed write.
//! - Entries are dropped only by renaming a whole new copy into place, one copy after the other. If that is cut
//!   short, the other copy brings them back.
//! - Zeros are written ahead of the last entry, so an append needs no new space.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use bytes::Bytes;
use driftnet_release::Hash;

use crate::{
    Disk,
    durable::{Drafts, file_len, or_later, parent},
    paths::RECORDS,
    watched::is_shortage,
};

const SECTOR: usize = 512;

/// An entry is `MAGIC ‖ length ‖ checksum ‖ bytes`, padded with zeros to whole sectors.
const MAGIC: &[u8; 4] = b"DNL1";
const HEADER_SIZE: usize = 16;

/// The least room kept ahead, and the step by which it grows. It holds the largest record, or a thousand
/// rollbacks and marks.
const RESERVE: u64 = 512 << 10;

/// A copy that cannot be read whole is read in pages, of which this many may be bad. More is no longer a few bad
/// sectors, but a disk that is not answering.
const PAGE: u64 = 4096;
const MOST_BAD_PAGES: usize = 8;

pub(crate) struct Log {
    disk: Arc<dyn Disk>,
    copies: [LogFile; 2],
    /// A third copy, which can repair an entry that is corrupt in both files.
    entries: BTreeSet<Bytes>,
}

struct LogFile {
    path: &'static Path,
    /// `None` until the file is known to exist under a synced name.
    len: Option<u64>,
    /// Where the next entry goes.
    end: u64,
    lacks: Vec<Bytes>,
    /// It could not be read at the start, so it may hold entries that nothing else does.
    unread: bool,
    /// A new copy has taken the name, and the folder is not yet synced.
    renamed: bool,
}

impl Log {
    /// Returns every entry that either copy holds, and repairs each copy from the other. Fails rather than
    /// take a log that it could not read for an empty one.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Vec<Bytes>)> {
        let paths = RECORDS.map(Path::new);
        let measured = paths.map(|path| file_len(&*disk, path).or_else(|_| file_len(&*disk, path)));
        let lens = measured.each_ref().map(|len| *len.as_ref().unwrap_or(&None));
        let read = [0, 1].map(|at| lens[at].map(|len| read_copy(&*disk, paths[at], len)));
        // A copy that cannot be measured is made again from the other, which must then be whole. One that cannot be
        // read is left as it is, and any reading of the other will do.
        let readings = || read.iter().flatten().flatten();
        let unmeasured = measured.iter().filter_map(|len| len.as_ref().err());
        let unread = read.iter().flatten().filter_map(|read| read.as_ref().err());
        let fatal = (unmeasured.filter(|error| is_shortage(error) || !readings().any(|read| read.whole)))
            .chain(unread.filter(|error| is_shortage(error) || readings().next().is_none()))
            .next();
        if let Some(error) = fatal {
            return Err(io::Error::new(error.kind(), error.to_string()));
        }
        let [first, second] = read;
        let (mut first, in_first) = LogFile::open(paths[0], lens[0], first);
        let (mut second, in_second) = LogFile::open(paths[1], lens[1], second);
        first.lacks = missing(&in_second, &in_first);
        second.lacks = missing(&in_first, &in_second);
        let entries = [in_first, first.lacks.clone()].concat();
        let mut log = Self { disk, copies: [first, second], entries: entries.iter().cloned().collect() };
        or_later(log.append(&[]));
        Ok((log, entries))
    }

    /// `Ok` once both copies are synced.
    pub fn append(&mut self, entries: &[Bytes]) -> io::Result<()> {
        let [first, second] = self.append_to_each(entries);
        first.and(second)
    }

    /// Each copy is tried even if the other fails.
    pub fn append_to_each(&mut self, entries: &[Bytes]) -> [io::Result<()>; 2] {
        self.entries.extend(entries.iter().cloned());
        self.copies.each_mut().map(|copy| {
            copy.lacks.extend(missing(entries, &copy.lacks));
            copy.catch_up(&*self.disk)?;
            or_later(copy.reserve(&*self.disk));
            Ok(())
        })
    }

    /// Drops the other entries. A copy that cannot be rewritten now sheds them the next time.
    pub fn retain(&mut self, drafts: &Drafts, keep: impl FnMut(&Bytes) -> bool) -> io::Result<()> {
        self.entries.retain(keep);
        let [first, second] =
            self.copies.each_mut().map(|copy| copy.rewrite(&*self.disk, drafts, &self.entries));
        first.and(second)
    }

    /// Reads both copies back, and appends to each whatever it has lost.
    pub fn scrub(&mut self) -> io::Result<()> {
        let [first, second] = self.copies.each_mut().map(|copy| -> io::Result<()> {
            copy.lacks = missing(&self.entries, &copy.read_back(&*self.disk)?);
            if copy.lacks.is_empty() { Ok(()) } else { copy.catch_up(&*self.disk) }
        });
        first.and(second)
    }
}

impl LogFile {
    fn open(path: &'static Path, len: Option<u64>, read: Option<io::Result<Reading>>) -> (Self, Vec<Bytes>) {
        let unread = read.as_ref().is_some_and(|read| !read.as_ref().is_ok_and(|read| read.whole));
        let (entries, end) = read.and_then(Result::ok).map(|read| scan(&read.bytes)).unwrap_or_default();
        // A copy that cannot be read today may be readable tomorrow, so new entries go after all of it.
        let end = if unread { len.unwrap_or(0).next_multiple_of(SECTOR as u64) } else { end };
        (Self { path, len, end, lacks: Vec::new(), unread, renamed: false }, entries)
    }

    /// The file may have been cut short or removed.
    fn read_back(&mut self, disk: &dyn Disk) -> io::Result<Vec<Bytes>> {
        self.len = self.len.and(file_len(disk, self.path)?);
        self.end = self.end.min(self.len.unwrap_or(0).next_multiple_of(SECTOR as u64));
        let Some(len) = self.len else { return Ok(Vec::new()) };
        Ok(scan(&disk.read(self.path, 0..self.end.min(len))?).0)
    }

    /// Syncs even with nothing to write: a killed process may have left entries unsynced.
    fn catch_up(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.len.is_none() {
            disk.remove(self.path)?;
            disk.create(self.path)?;
            disk.sync(parent(self.path))?;
            self.len = Some(0);
        }
        if self.renamed {
            disk.sync(parent(self.path))?;
            self.renamed = false;
        }
        let framed: Bytes = self.lacks.iter().flat_map(|entry| frame(entry)).collect();
        disk.write(self.path, self.end, &framed)?;
        disk.sync(self.path)?;
        self.end += framed.len() as u64;
        self.lacks.clear();
        Ok(())
    }

    fn rewrite(&mut self, disk: &dyn Disk, drafts: &Drafts, entries: &BTreeSet<Bytes>) -> io::Result<()> {
        if self.unread {
            return Err(io::Error::other(format!("{} could not be read at the start", self.path.display())));
        }
        let framed: Bytes = entries.iter().flat_map(|entry| frame(entry)).collect();
        let end = framed.len() as u64;
        drafts.with(disk, self.path, |draft| {
            disk.create(draft)?;
            disk.write(draft, 0, &framed)?;
            disk.write(draft, end, &vec![0; 2 * RESERVE as usize].into())?;
            disk.sync(draft)?;
            disk.rename(draft, self.path)
        })?;
        *self = Self { len: Some(end + 2 * RESERVE), end, lacks: Vec::new(), renamed: true, ..*self };
        self.catch_up(disk)
    }

    fn reserve(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let len = self.len.unwrap_or(0).max(self.end);
        if len < self.end + RESERVE {
            let wanted = self.end + 2 * RESERVE;
            disk.write(self.path, len, &vec![0; (wanted - len) as usize].into())?;
            disk.sync(self.path)?;
            self.len = Some(wanted);
        }
        Ok(())
    }
}

struct Reading {
    /// With zeros for the pages that could not be read.
    bytes: Bytes,
    whole: bool,
}

fn read_copy(disk: &dyn Disk, path: &Path, len: u64) -> io::Result<Reading> {
    if let Ok(bytes) = disk.read(path, 0..len) {
        return Ok(Reading { bytes, whole: true });
    }
    let mut bytes = vec![0; len as usize];
    let mut unread: Vec<_> =
        (0..len).step_by(PAGE as usize).map(|start| start..len.min(start + PAGE)).collect();
    // A page is bad only if it still fails after the others have been read.
    for _pass in 0..2 {
        for page in std::mem::take(&mut unread) {
            match disk.read(path, page.clone()) {
                Ok(read) => bytes[page.start as usize..page.end as usize].copy_from_slice(&read),
                Err(error) if is_shortage(&error) || unread.len() == MOST_BAD_PAGES => return Err(error),
                Err(_) => unread.push(page),
            }
        }
    }
    Ok(Reading { bytes: bytes.into(), whole: unread.is_empty() })
}

fn missing<'a>(entries: impl IntoIterator<Item = &'a Bytes>, from: &[Bytes]) -> Vec<Bytes> {
    let held: BTreeSet<_> = from.iter().collect();
    entries.into_iter().filter(|entry| !held.contains(entry)).cloned().collect()
}

pub(crate) fn frame(entry: &[u8]) -> Vec<u8> {
    let mut framed = [MAGIC, &(entry.len() as u32).to_le_bytes()[..], &checksum(entry), entry].concat();
    framed.resize(framed.len().next_multiple_of(SECTOR), 0);
    framed
}

fn unframe(bytes: &[u8]) -> Option<&[u8]> {
    let (len, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*len) as usize).filter(|entry| checksum(entry) == *sum)
}

fn checksum(entry: &[u8]) -> [u8; 8] {
    Hash::of(entry).short().to_be_bytes()
}

/// The entries that are whole, and where the last of them ends.
pub(crate) fn scan(bytes: &[u8]) -> (Vec<Bytes>, u64) {
    let (mut entries, mut at, mut end) = (Vec::new(), 0, 0);
    while at < bytes.len() {
        if let Some(entry) = unframe(&bytes[at..]) {
            entries.push(Bytes::copy_from_slice(entry));
            at += (HEADER_SIZE + entry.len()).next_multiple_of(SECTOR);
            end = at;
        } else {
            at += SECTOR;
        }
    }
    (entries, end as u64)
}
