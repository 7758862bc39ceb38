//! The second place: the little that a station must still know if its data folder is lost, old or read-only.
//!
//! Invariants:
//! - It has a disk and a lane of its own, so it and the data folder never wait for each other.
//! - Every save reads it again first, so it may be emptied, replaced or mounted at any time.
//! - An entry counts as synced only if this process wrote and synced it. A read may come from the page cache.
//! - Another fleet's is never written to, nor is one of a later format.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    path::Path,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use driftnet_release::{BoatId, Content, Record, TrackName, Trust, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Disk, JobError, ServiceRecord, check_format, checkpoint_file,
    durable::{Drafts, file_len, tidy},
    log::{frame, scan, try_a_write},
    versions::twice,
    watched::is_shortage,
};

pub const SECOND_CHARTER: &str = "charter";
pub const SECOND_RECORDS: &str = "records";

/// Zeros kept ahead of the last entry, so that some sixty rollbacks need no new space.
const RESERVE: u64 = 32 << 10;
/// The same at shore, where the audit entry of one recall can take many kilobytes. Half of it is for rollbacks alone.
const SHORES_RESERVE: u64 = 256 << 10;
/// After this many saves in a row could not read the records, the fault is taken for a bad sector.
const MOST_FAILED_READS: u32 = 3;
const PAGE: u64 = 4096;

/// An entry of the second place. New kinds go at the end; one that this program does not know is kept.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kept {
    /// An amendment, a declaration or a rollback, or at shore any record. It is not verified.
    Record(Bytes),
    /// An entry of shore's audit log.
    Note(Bytes),
    /// A summary that was a boat's only proof of some rollback. It is not verified.
    Summary(Bytes),
    /// A copy of [`Contents::hold`](crate::Contents::hold). It names its boat, since the place may be moved to another.
    Hold(TrackName, Bytes, BoatId),
    /// The version that a hold, shore's or the crew's, is keeping the boat on.
    HeldOn(TrackName, Version, BoatId),
    /// A boat's [`ServiceRecord`].
    Service(Bytes),
}

impl Kept {
    /// Whether the entry tells of the boat itself. Such an entry is replaced by a later one, and is not signed.
    pub fn is_about_the_boat(&self) -> bool {
        matches!(self, Self::Hold(..) | Self::HeldOn(..) | Self::Service(_))
    }

    pub fn service_record(&self) -> Option<ServiceRecord> {
        let Self::Service(bytes) = self else { return None };
        ServiceRecord::decode(bytes)
    }

    /// A boat keeps only what takes a version away, and what is needed to verify that.
    /// If a manifest or a stage is lost, a boat merely stays where it is.
    pub fn of(record: &Record) -> Option<Self> {
        matches!(record.content, Content::Rollback(_) | Content::Amendment(_) | Content::Declaration(_))
            .then(|| Self::Record(record.bytes.clone()))
    }
}

/// What [`Job::SaveSecond`](crate::Job::SaveSecond) changes. Even with neither, it restores what the place has lost.
#[derive(Clone, Debug, Default)]
pub struct SecondChange {
    pub add: Vec<Kept>,
    pub remove: Vec<Kept>,
}

/// What a second place held when it was read.
#[derive(Clone, Debug, Default)]
pub struct Remembered {
    /// `None` if it is missing or corrupt.
    pub charter: Option<Trust>,
    pub entries: Vec<Kept>,
    pub is_unread: bool,
    /// This is not the second place that the station last used. Only the driver can tell.
    pub is_another: bool,
    /// Shore's newest checkpoint. It is not verified.
    pub checkpoint: Option<checkpoint_file::KeptCheckpoint>,
}

impl Remembered {
    /// For a place that failed, or did not answer in time.
    pub fn unread() -> Self {
        Self { is_unread: true, ..Self::default() }
    }

    /// Writes nothing. A place that does not exist is empty. One with a bad sector gives what it can, and counts as unread.
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let whole = twice(|| read_all(disk, SECOND_RECORDS));
        let (is_unread, bytes) = (whole.is_err(), whole.or_else(|_| salvage(disk))?);
        let entries = scan(&bytes).0.iter().filter_map(|entry| postcard::from_bytes(entry).ok()).collect();
        let charter = Trust::from_bytes(read_charter(disk)).ok();
        Ok(Self { charter, entries, is_unread, checkpoint: checkpoint_file::read(disk), ..Self::default() })
    }

    /// Whether it has nothing of the station's last run. So does a place look whose medium is not mounted.
    pub fn is_blank(&self) -> bool {
        self.is_another || !self.is_unread && self.charter.is_none() && self.entries.is_empty()
    }

    pub fn is_foreign(&self, trust: &Trust) -> bool {
        self.charter.as_ref().is_some_and(|charter| charter.bytes() != trust.bytes())
    }
}

pub(crate) struct Second {
    disk: Arc<dyn Disk>,
    drafts: Drafts,
    state: Mutex<State>,
}

/// Entries are held as they are on the disk.
#[derive(Default)]
struct State {
    wanted: BTreeSet<Bytes>,
    spent: BTreeSet<Bytes>,
    synced: BTreeSet<Bytes>,
    failed_reads: u32,
    /// Only shore has notes.
    is_shores: bool,
}

impl State {
    fn reserve(&self) -> u64 {
        if self.is_shores { SHORES_RESERVE } else { RESERVE }
    }
}

impl Second {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, drafts: Drafts::default(), state: Mutex::default() }
    }

    /// For the spare copies, which must never wait for the records, nor they for them.
    pub fn disk_if_of(&self, charter: &Bytes) -> io::Result<&dyn Disk> {
        check_format(&*self.disk)?;
        let is_ours = read_all(&*self.disk, SECOND_CHARTER)? == charter;
        is_ours.then_some(&*self.disk).ok_or_else(|| io::Error::other("it lacks this fleet's charter"))
    }

    /// Puts in `found` what the place holds and this process has not met, even if it then cannot be written. `Ok`
    /// means that all that was ever added is synced.
    pub fn save(
        &self,
        charter: &Bytes,
        change: &SecondChange,
        found: &mut Option<Vec<Kept>>,
    ) -> Result<(), JobError> {
        let state = &mut *self.state.lock().expect("no job panics");
        // A hold's entry may be wanted again before its removal has succeeded.
        change
            .add
            .iter()
            .filter(|it| it.is_about_the_boat())
            .for_each(|it| _ = state.spent.remove(&encode(it)));
        state.is_shores |= change.add.iter().any(|it| matches!(it, Kept::Note(_)));
        state.wanted.extend(change.add.iter().map(encode));
        state.spent.extend(change.remove.iter().map(encode));
        check_format(&*self.disk)?;
        let theirs = ensure_own(&*self.disk, charter)?;
        let file = self.read(state)?;
        let (held, end) = scan(&file);
        let held: BTreeSet<_> = held.into_iter().collect();
        let new = held.difference(&state.spent).filter(|entry| state.wanted.insert((*entry).clone()));
        *found = Some(new.filter_map(|entry| postcard::from_bytes(entry).ok()).collect());
        state.wanted.retain(|entry| !state.spent.contains(entry));
        state.synced.retain(|entry| held.contains(entry));

        if theirs != charter {
            self.found(charter)?;
        }
        let is_sound = state.failed_reads == 0 && !file.is_empty();
        if is_sound && held.iter().all(|entry| state.synced.contains(entry) && state.wanted.contains(entry)) {
            return Ok(self.append(state, &held, end, file.len() as u64)?);
        }
        if let Err(error) = self.replace(state) {
            return if is_sound { self.save_in_place(state, &file, error) } else { Err(error.into()) };
        }
        // Until the folder is synced, a power cut may bring the old file back.
        state.synced.clear();
        self.disk.sync(Path::new(""))?;
        (state.synced, state.spent) = (state.wanted.clone(), BTreeSet::new());
        Ok(())
    }

    pub fn try_a_write(&self, charter: &Bytes) -> io::Result<()> {
        let _no_save_meanwhile = self.state.lock().expect("no job panics");
        check_format(&*self.disk)?;
        ensure_own(&*self.disk, charter)?;
        match read_all(&*self.disk, SECOND_RECORDS)? {
            file if file.is_empty() => self.found(charter),
            file => try_a_write(&*self.disk, Path::new(SECOND_RECORDS), scan(&file).1),
        }
    }

    /// For a file that `error` kept from being replaced. On a full disk, its reserve still takes what is new.
    fn save_in_place(&self, state: &mut State, file: &Bytes, error: io::Error) -> Result<(), JobError> {
        let (path, (held, end)) = (Path::new(SECOND_RECORDS), scan(file));
        // These would use up the rollbacks' room.
        let changes_often =
            |entry: &&Bytes| matches!(postcard::from_bytes(entry), Ok(Kept::Hold(..) | Kept::Service(_)));
        let left_out = state.wanted.iter().filter(changes_often).chain(&held).cloned().collect();
        let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if self.append(state, &left_out, end, file.len() as u64).is_err() || !is_full {
            return Err(error.into());
        }
        if held.iter().any(|entry| !state.synced.contains(entry)) {
            // These are the bytes that it has, so a write that is cut short changes nothing.
            self.disk.write(path, 0, &file.slice(..file.len().min(end as usize)))?;
            [path, Path::new("")].into_iter().try_for_each(|it| self.disk.sync(it))?;
            state.synced.extend(held);
        }
        if state.synced == state.wanted { Ok(()) } else { Err(JobError::OnlyAdded(error)) }
    }

    fn read(&self, state: &mut State) -> io::Result<Bytes> {
        let read = read_all(&*self.disk, SECOND_RECORDS);
        state.failed_reads = if read.is_ok() { 0 } else { state.failed_reads.saturating_add(1) };
        read.or_else(
            |error| if state.failed_reads < MOST_FAILED_READS { Err(error) } else { salvage(&*self.disk) },
        )
    }

    /// Makes the folder if need be, and puts the charter in it.
    fn found(&self, charter: &Bytes) -> io::Result<()> {
        let folder = Path::new("");
        if self.disk.kind(folder).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            self.disk.create_folder(folder)?;
            self.disk.sync(Path::new(".."))?;
        }
        tidy(&*self.disk, folder)?;
        self.drafts.save(&*self.disk, Path::new(SECOND_CHARTER), charter)
    }

    fn append(&self, state: &mut State, held: &BTreeSet<Bytes>, end: u64, len: u64) -> io::Result<()> {
        let (disk, path) = (&*self.disk, Path::new(SECOND_RECORDS));
        let mut lacking: Vec<_> = state.wanted.difference(held).cloned().collect();
        if lacking.is_empty() {
            return Ok(());
        }
        let framed = |entries: &[Bytes]| entries.iter().flat_map(|entry| frame(entry)).collect::<Bytes>();
        let (new_end, reserve) = (end + framed(&lacking).len() as u64, state.reserve());
        let mut result = Ok(());
        if len < new_end + reserve
            && let Err(error) = disk.write(path, len, &zeros(new_end.max(len) + reserve - len))
            && state.is_shores
            && len < new_end + reserve / 2
        {
            let all = lacking.len();
            lacking.retain(|entry| {
                matches!(postcard::from_bytes(entry), Ok(Kept::Record(it)) if Record::may_carry_a_rollback(&it))
            });
            result = if lacking.len() == all { Ok(()) } else { Err(error) };
        }
        disk.write(path, end, &framed(&lacking))?;
        disk.sync(path)?;
        state.synced.extend(lacking);
        result
    }

    fn replace(&self, state: &State) -> io::Result<()> {
        let (disk, path) = (&*self.disk, Path::new(SECOND_RECORDS));
        let framed = state.wanted.iter().flat_map(|entry| frame(entry));
        let bytes: Bytes = framed.chain(zeros(2 * state.reserve())).collect();
        tidy(disk, Path::new(""))?;
        self.drafts.with(disk, path, |draft| {
            disk.create(draft)?;
            disk.write(draft, 0, &bytes)?;
            disk.sync(draft)?;
            disk.rename(draft, path)
        })
    }
}

fn encode(entry: &Kept) -> Bytes {
    postcard::to_stdvec(entry).expect("a Vec always has room").into()
}

fn zeros(len: u64) -> Bytes {
    vec![0; len as usize].into()
}

/// A file that does not exist is empty.
fn read_all(disk: &dyn Disk, name: &str) -> io::Result<Bytes> {
    let path = Path::new(name);
    file_len(disk, path)?.map_or(Ok(Bytes::new()), |len| disk.read(path, 0..len))
}

/// One that stays unreadable counts as missing, and is written anew. That must take more than one error.
/// Fails if the place has a sound charter that is not this one. Returns what it has.
pub(crate) fn ensure_own(disk: &dyn Disk, charter: &Bytes) -> io::Result<Bytes> {
    let theirs = read_charter(disk);
    if theirs != charter && Trust::from_bytes(theirs.clone()).is_ok() {
        return Err(io::Error::other("it belongs to another fleet, and is ignored; empty it"));
    }
    Ok(theirs)
}

fn read_charter(disk: &dyn Disk) -> Bytes {
    (0..MOST_FAILED_READS).find_map(|_| read_all(disk, SECOND_CHARTER).ok()).unwrap_or_default()
}

/// The records, with zeros for the pages that cannot be read. If none can, the disk is not answering.
fn salvage(disk: &dyn Disk) -> io::Result<Bytes> {
    let path = Path::new(SECOND_RECORDS);
    let len = file_len(disk, path)?.unwrap_or(0);
    let (mut bytes, mut failures) = (Vec::new(), Vec::new());
    for page in (0..len).step_by(PAGE as usize).map(|start| start..len.min(start + PAGE)) {
        match disk.read(path, page.clone()) {
            Ok(read) => bytes.extend(read),
            Err(error) if is_shortage(&error) => return Err(error),
            Err(error) => {
                bytes.resize(page.end as usize, 0);
                failures.push(error);
            }
        }
    }
    let is_dead = failures.len() as u64 == len.div_ceil(PAGE);
    failures.pop().filter(|_| is_dead).map_or(Ok(bytes.into()), Err)
}
