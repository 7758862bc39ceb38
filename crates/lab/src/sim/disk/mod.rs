//! A boat's disk in memory, in virtual time. The shipped store runs on it unchanged.
//!
//! A job runs all at once, at the moment it starts, and each change that it makes is noted with the time at
//! which it would have happened. A kill goes back and replays only the changes that were reached.

mod file;
mod inspect;
mod tree;

use std::{
    collections::VecDeque,
    ffi::OsString,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use driftnet_release::Math;
use driftnet_store::{CHUNKS, Disk, Entry, Kind, VERSIONS};

use self::tree::{Change, Tree};
use super::math::SharedMath;
use crate::{
    scenario::{DiskFault, SharedDisk},
    seed::dice,
};

/// What each sync costs, as `docs/internals/scenarios.md` says.
const SYNC_TIME: Duration = Duration::from_millis(10);

/// Smaller writes are mostly records and marks, which are not worth sharing between boats.
const MIN_SHARED_WRITE: usize = 4096;

/// What a job cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub took: Duration,
    pub read: u64,
    pub written: u64,
    pub syncs: u64,
}

pub struct MemoryDisk {
    math: Arc<SharedMath>,
    bytes_per_second: u64,
    /// The speeds of a disk that jobs share. They replace `bytes_per_second`.
    shared: Option<SharedDisk>,
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    /// The tree with every change so far, which is what jobs see.
    live: Tree,
    /// The tree without the changes in `journal`.
    past: Tree,
    /// Changes that may not have happened yet, in the order that they were made.
    journal: VecDeque<Dated>,
    job: Option<Timing>,
    /// The number of the last job that was timed, and where in its own time it could be paused.
    last_job: (u64, Vec<Duration>),
    full: bool,
    read_only: bool,
    fault: Option<(DiskFault, Range<Duration>)>,
}

#[derive(Clone)]
struct Dated {
    at: Duration,
    /// The job that made the change, and how far that job had got.
    job: Option<(u64, Duration)>,
    path: PathBuf,
    change: Change,
}

/// When the running job began, and what it has cost.
#[derive(Clone)]
struct Timing {
    start: Duration,
    usage: Usage,
    /// How many of the job's written bytes have been synced.
    flushed: u64,
    /// The job's time on the processor.
    computed: Duration,
}

impl MemoryDisk {
    pub fn new(math: Arc<SharedMath>, bytes_per_second: u64) -> Self {
        Self { math, bytes_per_second, shared: None, state: Mutex::new(State::new(Tree::new())) }
    }

    /// On a shared disk a write costs nothing until the next sync, which then pays for it, as with a page cache.
    pub(super) fn with_sharing(self, shared: Option<SharedDisk>) -> Self {
        Self { shared, ..self }
    }

    /// Whether jobs that run side by side slow each other.
    pub(super) fn is_shared(&self) -> bool {
        self.shared.is_some()
    }

    /// A separate disk that is as fast, and holds nothing.
    pub fn blank(&self) -> Self {
        self.with_state(State::new(Tree::new()))
    }

    /// A separate disk with the same contents. The bytes themselves are not copied.
    pub fn fork(&self) -> Self {
        self.with_state(self.state().clone())
    }

    /// Runs a job that starts at `now`. What is done outside of this takes no time, and no kill undoes it.
    pub fn timed<T>(&self, now: Duration, job: impl FnOnce() -> T) -> (T, Usage) {
        let mut state = self.state();
        state.settle(now);
        state.job =
            Some(Timing { start: now, usage: Usage::default(), flushed: 0, computed: Duration::ZERO });
        state.last_job = (state.last_job.0 + 1, Vec::new());
        drop(state);
        let outcome = job();
        (outcome, self.state().job.take().expect("a disk times one job at a time").usage)
    }

    /// The running job spends this long on the processor, which puts off all that it does from here on.
    pub(super) fn compute(&self, time: Duration) {
        if let Some(job) = &mut self.state().job {
            job.computed += time;
            job.usage.took += time;
        }
    }

    /// The running job could be paused here.
    pub(super) fn note_pause(&self) -> io::Result<()> {
        let state = &mut *self.state();
        state.last_job.1.extend(state.job.as_ref().map(|job| job.usage.took));
        Ok(())
    }

    /// The last job's number, and where in its own time it could be paused.
    pub(super) fn last_job(&self) -> (u64, Vec<Duration>) {
        self.state().last_job.clone()
    }

    /// Gives a new time to a job's changes, from how far the job had got at each. `None` leaves one as it is.
    pub(super) fn redate(&self, job: u64, when: impl Fn(Duration) -> Option<Duration>) {
        for dated in &mut self.state().journal {
            let own = dated.job.filter(|(number, _)| *number == job);
            dated.at = own.and_then(|(_, own)| when(own)).unwrap_or(dated.at);
        }
    }

    /// The jobs that begin from now on meet errors in that time. What the lab does to the disk never fails.
    pub fn fail(&self, fault: DiskFault, during: Range<Duration>) {
        self.state().fault = Some((fault, during));
    }

    /// Undoes whatever jobs had not reached by `now`.
    pub fn kill(&self, now: Duration) {
        let mut state = self.state();
        *state = state.becomes(State::new(state.at(now)));
    }

    /// As [`Self::kill`], and what was not synced is lost, kept, torn or reordered.
    pub fn power_cut(&self, now: Duration, seed: u64) {
        let mut state = self.state();
        let mut tree = state.at(now);
        tree.cut_power(Some(&mut dice(seed, "power cut", 0)));
        *state = state.becomes(State::new(tree));
    }

    /// A separate disk with only what is synced by `now`.
    pub fn synced(&self, now: Duration) -> Self {
        let mut tree = self.state().at(now);
        tree.cut_power(None);
        self.with_state(State::new(tree))
    }

    /// A separate disk with what a reader would find at `now`.
    pub fn snapshot(&self, now: Duration) -> Self {
        self.with_state(State::new(self.state().at(now)))
    }

    /// Puts a copy of `other` in place of everything here. A full disk stays full.
    pub fn restore(&self, other: &Self) {
        let mut state = self.state();
        *state = state.becomes(other.state().clone());
    }

    /// Whether the disk is neither full nor read-only.
    pub fn takes_writes(&self) -> bool {
        let state = self.state();
        !state.full && !state.read_only
    }

    /// Whether the lab keeps this log from taking an entry. A full disk does so only if there is no log yet.
    pub fn bars_writes_to(&self, log: &str, now: Duration) -> bool {
        let is_absent = self.kind(Path::new(log)).is_err();
        let state = self.state();
        let is_failing =
            |(fault, during): &(_, Range<_>)| !matches!(fault, DiskFault::Reads) && during.contains(&now);
        state.read_only || state.full && is_absent || state.fault.as_ref().is_some_and(is_failing)
    }

    /// While the disk is full, whatever needs an inode or makes a file longer fails.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// While the disk is read-only, every change fails, though the lab can still corrupt it.
    pub fn set_read_only(&self, read_only: bool) {
        self.state().read_only = read_only;
    }

    /// Corrupts one byte of a file.
    pub fn flip(&self, file: &Path, offset: u64) -> io::Result<()> {
        self.change(file, Change::Flip(offset))
    }

    fn change(&self, path: &Path, change: Change) -> io::Result<()> {
        let mut state = self.state();
        if state.read_only && !matches!(change, Change::Flip(_)) {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        state.meet_fault(None)?;
        if state.full && state.needs_space(path, &change) {
            return Err(ErrorKind::StorageFull.into());
        }
        state.live.apply(path, &change)?;
        let (at, job) = self.spend(&mut state, |usage| match &change {
            Change::Write(_, bytes) | Change::Overwrite(_, bytes) => usage.written += bytes.len() as u64,
            Change::Sync => usage.syncs += 1,
            _ => {}
        });
        state.journal.push_back(Dated { at, job, path: path.to_owned(), change });
        state.settle(Duration::ZERO);
        Ok(())
    }

    /// Charges the running job, if there is one. Returns the time that it has reached, with its number and own time.
    fn spend(
        &self,
        state: &mut State,
        charge: impl FnOnce(&mut Usage),
    ) -> (Duration, Option<(u64, Duration)>) {
        let Some(Timing { start, usage, flushed, computed }) = &mut state.job else {
            return (Duration::ZERO, None);
        };
        let syncs = usage.syncs;
        charge(usage);
        if usage.syncs > syncs {
            *flushed = usage.written;
        }
        let moving = match self.shared {
            Some(SharedDisk { read, write }) => {
                usage.read as f64 / read.0 as f64 + *flushed as f64 / write.0 as f64
            }
            None => (usage.read + usage.written) as f64 / self.bytes_per_second as f64,
        };
        usage.took =
            *computed + Duration::from_micros((moving * 1e6) as u64) + SYNC_TIME * usage.syncs as u32;
        (*start + usage.took, Some((state.last_job.0, usage.took)))
    }

    fn with_state(&self, state: State) -> Self {
        Self { math: self.math.clone(), state: Mutex::new(state), ..*self }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no disk operation panics")
    }
}

impl State {
    fn new(tree: Tree) -> Self {
        Self {
            past: tree.clone(),
            live: tree,
            journal: VecDeque::new(),
            job: None,
            last_job: (0, Vec::new()),
            full: false,
            read_only: false,
            fault: None,
        }
    }

    /// Other contents on the same device, which is as full and as faulty as it was.
    fn becomes(&self, other: Self) -> Self {
        Self { full: self.full, read_only: self.read_only, fault: self.fault.clone(), ..other }
    }

    /// `read` is the file whose bytes are wanted, if that is the operation.
    fn meet_fault(&self, read: Option<&Path>) -> io::Result<()> {
        let (Some((fault, during)), Some(job)) = (&self.fault, &self.job) else { return Ok(()) };
        let reads_bytes = read.is_some_and(|file| file.starts_with(VERSIONS) || file.starts_with(CHUNKS));
        match fault {
            _ if !during.contains(&(job.start + job.usage.took)) => Ok(()),
            DiskFault::Descriptors => Err(io::Error::new(ErrorKind::ResourceBusy, "too many open files")),
            DiskFault::Reads if !reads_bytes => Ok(()),
            DiskFault::Reads | DiskFault::Device => Err(io::Error::other("input/output error")),
        }
    }

    fn settle(&mut self, now: Duration) {
        while self.journal.front().is_some_and(|dated| dated.at <= now) {
            let Dated { path, change, .. } = self.journal.pop_front().expect("it has a front");
            self.past.apply(&path, &change).expect("the same changes in the same order worked before");
        }
    }

    fn at(&self, now: Duration) -> Tree {
        let mut tree = self.past.clone();
        for Dated { path, change, .. } in self.journal.iter().filter(|dated| dated.at <= now) {
            // A change that leaned on a slower job's has not happened either.
            tree.apply(path, change).ok();
        }
        tree
    }

    fn needs_space(&self, path: &Path, change: &Change) -> bool {
        match change {
            Change::Create | Change::Symlink { .. } => true,
            Change::CreateFolder => self.live.kind(path).is_err(),
            Change::Write(offset, bytes) => {
                self.live.file(path).is_ok_and(|file| offset + bytes.len() as u64 > file.len())
            }
            _ => false,
        }
    }
}

impl Disk for MemoryDisk {
    fn kind(&self, path: &Path) -> io::Result<Kind> {
        let state = self.state();
        state.meet_fault(None).and_then(|()| state.live.kind(path))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        let state = self.state();
        state.meet_fault(None).and_then(|()| state.live.list(folder))
    }

    fn entries(&self, folder: &Path) -> io::Result<Vec<(OsString, Entry)>> {
        let state = self.state();
        state.meet_fault(None).and_then(|()| state.live.entries(folder))
    }

    fn read(&self, file: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let mut state = self.state();
        state.meet_fault(Some(file))?;
        let file = state.live.file(file)?;
        if range.end > file.len() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let bytes = self.math.join(&file.read(range));
        self.spend(&mut state, |usage| usage.read += bytes.len() as u64);
        Ok(bytes)
    }

    fn create(&self, file: &Path) -> io::Result<()> {
        self.change(file, Change::Create)
    }

    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        self.change(folder, Change::CreateFolder)
    }

    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        // A chunk is shared however small it is, or nothing made from it could be remembered.
        let shared = bytes.len() >= MIN_SHARED_WRITE || offset == 0;
        self.change(file, Change::Write(offset, if shared { self.math.keep(bytes) } else { bytes.clone() }))
    }

    fn seal(&self, file: &Path, executable: bool) -> io::Result<()> {
        self.change(file, Change::Seal { executable })
    }

    fn overwrite(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        self.change(file, Change::Overwrite(offset, self.math.keep(bytes)))
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        self.change(path, Change::Sync)
    }

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()> {
        self.change(link, Change::Symlink { target: target.to_owned() })
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        self.change(link, Change::HardLink { original: original.to_owned() })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change(to, Change::Rename { from: from.to_owned() })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.change(path, Change::Remove)
    }
}
