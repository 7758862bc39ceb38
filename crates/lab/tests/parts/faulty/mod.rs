//! A disk whose operations fail on cue.

use std::{
    ffi::OsString,
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use driftnet_lab::sim::disk::MemoryDisk;
use driftnet_store::{Disk, Entry, Kind};

pub struct Faulty<D = MemoryDisk> {
    pub inner: Arc<D>,
    /// Operations are numbered from zero, reads included.
    failing: Range<usize>,
    error: ErrorKind,
    count: AtomicUsize,
}

impl Faulty {
    pub fn new(disk: &MemoryDisk, failing: Range<usize>, error: ErrorKind) -> Arc<Self> {
        Self::over(disk.fork(), failing, error)
    }
}

impl<D> Faulty<D> {
    pub fn over(disk: D, failing: Range<usize>, error: ErrorKind) -> Arc<Self> {
        Arc::new(Self { inner: Arc::new(disk), failing, error, count: AtomicUsize::new(0) })
    }

    pub fn has_failed(&self) -> bool {
        self.count.load(Ordering::Relaxed) > self.failing.start
    }

    fn next(&self) -> io::Result<&D> {
        let fails = self.failing.contains(&self.count.fetch_add(1, Ordering::Relaxed));
        if fails { Err(self.error.into()) } else { Ok(&self.inner) }
    }
}

macro_rules! forward {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $answer:ty;)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> io::Result<$answer> {
            self.next()?.$name($($argument),*)
        }
    )*};
}

impl<D: Disk> Disk for Faulty<D> {
    forward! {
        kind(path: &Path) -> Kind;
        list(folder: &Path) -> Vec<String>;
        entries(folder: &Path) -> Vec<(OsString, Entry)>;
        read(file: &Path, range: Range<u64>) -> Bytes;
        create(file: &Path) -> ();
        create_folder(folder: &Path) -> ();
        write(file: &Path, offset: u64, bytes: &Bytes) -> ();
        seal(file: &Path, executable: bool) -> ();
        overwrite(file: &Path, offset: u64, bytes: &Bytes) -> ();
        sync(path: &Path) -> ();
        symlink(target: &Path, link: &Path) -> ();
        hard_link(original: &Path, link: &Path) -> ();
        rename(from: &Path, to: &Path) -> ();
        remove(path: &Path) -> ();
    }
}
