//! The disk as one job sees it: the job can be made to wait or give up, and its failed reads are remembered.
//!
//! Within a job, a read that fails is a miss like any other, and the job looks elsewhere. If it then ends in
//! damage or a lack, that failure may be the only cause, so the answer says so and claims nothing more.

use std::{
    ffi::OsString,
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
};

use bytes::Bytes;

use crate::{Disk, Entry, JobError, Kind, durable::file_len, paths::CHARTERS};

pub(crate) struct Watched<P> {
    disk: Arc<dyn Disk>,
    pace: P,
    failure: Mutex<Option<io::Error>>,
}

impl<P> Watched<P> {
    pub fn new(disk: Arc<dyn Disk>, pace: P) -> Self {
        Self { disk, pace, failure: Mutex::default() }
    }

    /// Turns a job's error into what is really known.
    pub fn explain<T>(&self, result: Result<T, JobError>) -> Result<T, JobError> {
        let failure = self.failure.lock().expect("no job panics").take();
        result.map_err(|found| match failure {
            None => found,
            Some(error) if is_shortage(&error) || !self.disk_works() => JobError::Disk(error),
            Some(error) => {
                let lasting = if let JobError::Disk(_) = found { JobError::Damaged } else { found };
                JobError::Unreadable { error, if_lasting: Box::new(lasting) }
            }
        })
    }

    fn disk_works(&self) -> bool {
        let can_read =
            |charter| file_len(&*self.disk, charter).is_ok() && self.disk.read(charter, 0..1).is_ok();
        CHARTERS.map(Path::new).into_iter().any(can_read)
    }

    /// A shortage outranks other failures, since the job has then not seen all that it might have.
    fn note<T>(&self, read: io::Result<T>) -> io::Result<T> {
        read.inspect_err(|error| {
            let mut failure = self.failure.lock().expect("no job panics");
            if !is_absence(error) && (failure.is_none() || is_shortage(error)) {
                *failure = Some(io::Error::new(error.kind(), error.to_string()));
            }
        })
    }
}

/// The disk answered, and the answer is that the bytes are not there.
pub(crate) fn is_absence(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind(), NotFound | UnexpectedEof | NotADirectory | IsADirectory)
}

/// The computer lacked memory, descriptors or time. However long that lasts, it says nothing about a file.
pub(crate) fn is_shortage(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind(), OutOfMemory | ResourceBusy | Interrupted | WouldBlock)
}

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $kind:ty),*);)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> io::Result<()> {
            self.disk.$name($($argument),*)
        }
    )*};
}

/// Only reads and writes are paced. No lock that a revert needs is held across either.
impl<P: Fn() -> io::Result<()> + Send + Sync> Disk for Watched<P> {
    fn kind(&self, path: &Path) -> io::Result<Kind> {
        self.note(self.disk.kind(path))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        self.note(self.disk.list(folder))
    }

    fn entries(&self, folder: &Path) -> io::Result<Vec<(OsString, Entry)>> {
        self.note(self.disk.entries(folder))
    }

    fn entry(&self, path: &Path) -> io::Result<Option<Entry>> {
        self.note(self.disk.entry(path))
    }

    fn read(&self, file: &Path, range: Range<u64>) -> io::Result<Bytes> {
        self.note((self.pace)().and_then(|()| self.disk.read(file, range)))
    }

    fn evict_part(&self, file: &Path, range: Range<u64>) {
        self.disk.evict_part(file, range);
    }

    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        (self.pace)().and_then(|()| self.disk.write(file, offset, bytes))
    }

    pass_on! {
        drop_cached(file: &Path);
        create(file: &Path);
        create_folder(folder: &Path);
        seal(file: &Path, executable: bool);
        overwrite(file: &Path, offset: u64, bytes: &Bytes);
        sync(path: &Path);
        symlink(target: &Path, link: &Path);
        hard_link(original: &Path, link: &Path);
        rename(from: &Path, to: &Path);
        exchange(one: &Path, other: &Path);
        remove(path: &Path);
    }
}
