//! A set of entries, kept in two files.
//!
//! Invariants:
//! - An append never touches a sector that holds an earlier entry, and one copy is synced before the other
//!   is touched. So a torn append loses nothing that was confirmed.
//! - Each entry has its own checksum and starts a sector, so corruption costs only the entries that it hits.
//! - Each copy is sent whatever it lacks, whether from corruption or a failed write, and nothing twice.
//! - A copy is read from the disk itself. After a failed write, the page cache holds bytes that the disk never will.
//!   One that a start could only read from the cache is read again before anything is confirmed.
//! - An entry is taken back only if no copy can hold it. Otherwise every later append writes it too.
//! - Entries are dropped only by renaming a whole new copy into place, one copy after the other. If that is cut
//!   short, the other copy brings them back.
//! - Zeros are written ahead of the last entry, so an append needs no new space.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use bytes::Bytes;
use driftnet_release::Hash;

use crate::{
    Disk, Entry, Fate,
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
/// A copy that this many scrubs in a row cannot read is written anew. They are at least a minute apart.
const LASTING: u32 = 3;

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
    /// This copy could not be read at the start, so it may hold entries that nothing else does.
    unread: bool,
    /// No part of this copy has been read, at the start or since.
    is_opaque: bool,
    /// This copy was read from the page cache, so the disk may lack any of it.
    cached: bool,
    /// How many scrubs in a row could not read all of it.
    bad_scrubs: u32,
    /// The last write succeeded, and does not count as synced.
    unsynced: bool,
    /// A new copy has taken the name, and the folder is not yet synced.
    renamed: bool,
}

impl Log {
    /// Returns every entry that either copy holds, and repairs each copy from the other. Fails rather than
    /// take a log that it could not read for an empty one.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Vec<Bytes>)> {
        let paths = RECORDS.map(Path::new);
        let measured = paths.map(|path| measure(&*disk, path).or_else(|_| measure(&*disk, path)));
        let lens = measured.each_ref().map(|len| *len.as_ref().unwrap_or(&None));
        let cached = paths.map(|path| disk.drop_cached(path).is_err());
        let read = [0, 1].map(|at| lens[at].map(|len| read_copy(&*disk, paths[at], len)));
        // A copy that cannot be measured or read is left as it is. The other must then be whole, or at least readable.
        let readings = || read.iter().flatten().flatten();
        let unmeasured = measured.iter().filter_map(|len| len.as_ref().err());
        let unread = read.iter().flatten().filter_map(|read| read.as_ref().err());
        let fatal = (unmeasured
            .filter(|error| is_shortage(error) || !readings().any(|read| read.error.is_none())))
        .chain(unread.filter(|error| is_shortage(error) || readings().next().is_none()))
        .next();
        if let Some(error) = fatal {
            return Err(io::Error::new(error.kind(), error.to_string()));
        }
        let [first, second] = read;
        let (mut first, in_first) = LogFile::open(paths[0], &measured[0], first);
        let (mut second, in_second) = LogFile::open(paths[1], &measured[1], second);
        [first.cached, second.cached] = cached;
        first.lacks = missing(&in_second, &in_first);
        second.lacks = missing(&in_first, &in_second);
        let entries = [in_first, first.lacks.clone()].concat();
        let mut log = Self { disk, copies: [first, second], entries: entries.iter().cloned().collect() };
        // To send such a copy every entry at every start would fill the disk. The scrub finds what it lacks.
        log.copies.iter_mut().filter(|copy| copy.is_opaque).for_each(|copy| copy.lacks.clear());
        or_later(log.append(&[]));
        Ok((log, entries))
    }

    /// `Ok` once both copies are synced.
    pub fn append(&mut self, entries: &[Bytes]) -> io::Result<()> {
        let [first, second] = self.append_to_each(entries);
        first.and(second)
    }

    /// As [`append`](Self::append), and says what has become of the entries if that fails.
    pub fn offer(&mut self, sure: &[Bytes], refusable: &[Bytes]) -> Result<(), (Fate, io::Error)> {
        let is_new = |entry: &&Bytes| !self.entries.contains(*entry) && !sure.contains(entry);
        let new: BTreeSet<_> = refusable.iter().filter(is_new).cloned().collect();
        self.copies.iter_mut().for_each(|copy| copy.unsynced = false);
        let errors = match self.append_to_each(&[sure, refusable].concat()) {
            [Ok(()), Ok(())] => return Ok(()),
            [Ok(()), Err(error)] | [Err(error), Ok(())] => return Err((Fate::InOneCopy, error)),
            [Err(first), Err(second)] => [first, second],
        };
        let may_hold = |(copy, error): (&LogFile, _)| copy.may_hold(&*self.disk, &new, error);
        let is_unsure = refusable.is_empty() || self.copies.iter().zip(&errors).any(may_hold);
        if !is_unsure {
            self.entries.retain(|entry| !new.contains(entry));
            self.copies.iter_mut().for_each(|copy| copy.lacks.retain(|entry| !new.contains(entry)));
        }
        let [error, _] = errors;
        Err((if is_unsure { Fate::Unsure } else { Fate::TakenBack }, error))
    }

    /// Each copy is tried even if the other fails. One that cannot be read does not count alone.
    pub fn append_to_each(&mut self, entries: &[Bytes]) -> [io::Result<()>; 2] {
        let new: Vec<_> = entries.iter().filter(|&entry| self.entries.insert(entry.clone())).collect();
        let mut results = self.copies.each_mut().map(|copy| {
            copy.lacks.extend(new.iter().copied().cloned());
            if copy.cached {
                copy.lacks = missing(&self.entries, &scan(&copy.read_back(&*self.disk)?.bytes).0);
                copy.cached = false;
            }
            copy.catch_up(&*self.disk)?;
            or_later(copy.reserve(&*self.disk));
            Ok(())
        });
        if let Some(at) = (0..2).find(|&at| results[at].is_ok() && results[1 - at].is_err()) {
            let copy = &mut self.copies[at];
            (results[at], copy.unsynced) = (copy.refuse_if(copy.is_opaque), copy.is_opaque);
        }
        results
    }

    /// Whether either copy would take another entry.
    pub fn takes_a_write(&self) -> bool {
        self.copies.iter().any(|copy| !copy.unread && try_a_write(&*self.disk, copy.path, copy.end).is_ok())
    }

    /// Keeps of each entry what `keep` returns. A copy that cannot be rewritten now sheds them the next time.
    pub fn retain(&mut self, drafts: &Drafts, keep: impl Fn(&Bytes) -> Bytes) -> io::Result<()> {
        self.entries = self.entries.iter().map(keep).filter(|entry| !entry.is_empty()).collect();
        let [first, second] =
            self.copies.each_mut().map(|copy| copy.rewrite(&*self.disk, drafts, &self.entries));
        first.and(second)
    }

    /// Reads both copies back, and appends to each whatever it has lost. One that stays unreadable is written anew.
    pub fn scrub(&mut self, drafts: &Drafts) -> io::Result<()> {
        let read = self.copies.each_mut().map(|copy| copy.read_back(&*self.disk));
        // With nothing read of either, it is the disk that fails, and that says nothing against a file.
        let disk_answers = read.iter().any(Result::is_ok);
        let [first, second] = read;
        let [first, second] = [(0, first), (1, second)].map(|(at, read)| {
            let copy = &mut self.copies[at];
            if let Ok(reading) = &read {
                let found = scan(&reading.bytes).0;
                copy.is_opaque = false;
                if copy.unread {
                    self.entries.extend(found.iter().cloned());
                }
                copy.lacks = missing(&self.entries, &found);
            }
            match read.and_then(|reading| reading.error.map_or(Ok(()), Err)) {
                Ok(()) => {
                    (copy.unread, copy.bad_scrubs) = (false, 0);
                    if !copy.lacks.is_empty() {
                        copy.catch_up(&*self.disk)?;
                    }
                    or_later(copy.reserve(&*self.disk));
                    Ok(())
                }
                Err(error) if is_shortage(&error) || !disk_answers => Err(error),
                Err(error) if copy.bad_scrubs + 1 < LASTING => {
                    copy.bad_scrubs += 1;
                    Err(error)
                }
                Err(_) => {
                    copy.unread = false;
                    copy.rewrite(&*self.disk, drafts, &self.entries)
                }
            }
        });
        first.and(second)
    }
}

impl LogFile {
    fn open(
        path: &'static Path,
        measured: &io::Result<Option<u64>>,
        read: Option<io::Result<Reading>>,
    ) -> (Self, Vec<Bytes>) {
        let len = *measured.as_ref().unwrap_or(&None);
        let is_opaque = matches!(read, Some(Err(_)));
        // What cannot be read today may be readable tomorrow, so new entries go after it.
        let (entries, end, unread) = match read {
            None => (Vec::new(), 0, measured.is_err()),
            Some(Err(_)) => (Vec::new(), len.unwrap_or(0), true),
            Some(Ok(reading)) => {
                let (entries, end) = scan(&reading.bytes);
                (entries, end.max(reading.bad_until), reading.error.is_some())
            }
        };
        let end = end.next_multiple_of(SECTOR as u64);
        (
            Self {
                path,
                len,
                end,
                lacks: Vec::new(),
                unread,
                cached: false,
                is_opaque,
                bad_scrubs: 0,
                unsynced: false,
                renamed: false,
            },
            entries,
        )
    }

    /// The file may have been cut short or removed.
    fn read_back(&mut self, disk: &dyn Disk) -> io::Result<Reading> {
        disk.drop_cached(self.path)?;
        let found = measure(disk, self.path)?;
        if self.is_unmeasured() {
            (self.len, self.end) = (found, u64::MAX);
        }
        self.len = self.len.and(found);
        self.end = self.end.min(self.len.unwrap_or(0).next_multiple_of(SECTOR as u64));
        let Some(len) = self.len else { return Ok(Reading::default()) };
        read_copy(disk, self.path, if self.unread { len } else { self.end.min(len) })
    }

    /// Whether the append that has just failed may have left one of these in the file. A write can fail half way.
    fn may_hold(&self, disk: &dyn Disk, entries: &BTreeSet<Bytes>, error: &io::Error) -> bool {
        use io::ErrorKind::*;
        let look = || -> io::Result<bool> {
            let len = file_len(disk, self.path)?.unwrap_or(0);
            let mut tail =
                if len > self.end { disk.read(self.path, self.end..len)?.to_vec() } else { Vec::new() };
            // The next reserve would complete an entry that lacks only its last zeros.
            tail.resize(tail.len() + entries.iter().map(Bytes::len).max().unwrap_or(0), 0);
            Ok(scan(&tail).0.iter().any(|entry| entries.contains(entry)))
        };
        let never_opened = matches!(error.kind(), PermissionDenied | ResourceBusy);
        self.unsynced || !never_opened && look().unwrap_or(true)
    }

    /// There may be a file, and nothing is known of it.
    fn is_unmeasured(&self) -> bool {
        self.unread && self.len.is_none()
    }

    fn refuse_if(&self, is_unread: bool) -> io::Result<()> {
        let error = || io::Error::other(format!("{} could not be read at the start", self.path.display()));
        if is_unread { Err(error()) } else { Ok(()) }
    }

    /// Syncs even with nothing to write: a killed process may have left entries unsynced.
    fn catch_up(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.refuse_if(self.is_unmeasured())?;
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
        self.unsynced = true;
        disk.sync(self.path)?;
        self.end += framed.len() as u64;
        self.unsynced = false;
        self.lacks.clear();
        Ok(())
    }

    fn rewrite(&mut self, disk: &dyn Disk, drafts: &Drafts, entries: &BTreeSet<Bytes>) -> io::Result<()> {
        self.refuse_if(self.unread)?;
        let framed: Bytes = entries.iter().flat_map(|entry| frame(entry)).collect();
        let end = framed.len() as u64;
        drafts.with(disk, self.path, |draft| {
            disk.create(draft)?;
            disk.write(draft, 0, &framed)?;
            disk.write(draft, end, &vec![0; 2 * RESERVE as usize].into())?;
            disk.sync(draft)?;
            disk.rename(draft, self.path)
        })?;
        let len = Some(end + 2 * RESERVE);
        *self = Self { len, end, lacks: Vec::new(), bad_scrubs: 0, unsynced: false, renamed: true, ..*self };
        self.is_opaque = false;
        self.catch_up(disk)
    }

    fn reserve(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let len = self.len.unwrap_or(0).max(self.end);
        // The next start could not tell new zeros from entries, and would add as many again.
        if len < self.end + RESERVE && !self.unread {
            let wanted = self.end + 2 * RESERVE;
            disk.write(self.path, len, &vec![0; (wanted - len) as usize].into())?;
            disk.sync(self.path)?;
            self.len = Some(wanted);
        }
        Ok(())
    }
}

#[derive(Default)]
struct Reading {
    /// With zeros for the pages that could not be read.
    bytes: Bytes,
    /// Why there are such pages, and where the last of them ends.
    error: Option<io::Error>,
    bad_until: u64,
}

/// `None` if there is no such file. Whatever else has taken the name holds no entries, and is replaced.
fn measure(disk: &dyn Disk, path: &Path) -> io::Result<Option<u64>> {
    let is_no_file = |(name, entry): &(_, Entry)| path == name && !matches!(entry, Entry::File { .. });
    file_len(disk, path).or_else(|error| match disk.entries(parent(path)) {
        Ok(entries) if entries.iter().any(is_no_file) => Ok(None),
        _ => Err(error),
    })
}

fn read_copy(disk: &dyn Disk, path: &Path, len: u64) -> io::Result<Reading> {
    let error = match disk.read(path, 0..len) {
        Ok(bytes) => return Ok(Reading { bytes, ..Reading::default() }),
        Err(error) => error,
    };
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
    let bad_until = unread.last().map_or(0, |page| page.end);
    Ok(Reading { bytes: bytes.into(), error: (!unread.is_empty()).then_some(error), bad_until })
}

fn missing<'a>(entries: impl IntoIterator<Item = &'a Bytes>, from: &[Bytes]) -> Vec<Bytes> {
    let held: BTreeSet<_> = from.iter().collect();
    entries.into_iter().filter(|entry| !held.contains(entry)).cloned().collect()
}

/// Writes and syncs a sector of zeros where the next entry would go.
pub(crate) fn try_a_write(disk: &dyn Disk, path: &Path, end: u64) -> io::Result<()> {
    disk.write(path, end, &vec![0; SECTOR].into())?;
    disk.sync(path)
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
