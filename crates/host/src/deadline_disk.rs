//! A data disk that cannot hold up a start by hanging on a write or a sync.
//!
//! A change that is late is left to end by itself. Until it has, the disk counts as read-only, which the store is made
//! for. So no later change can overtake it.

use std::{
    ffi::OsString,
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use driftnet_store::{Disk, Entry, Kind};

use crate::timed;

pub struct DeadlineDisk {
    disk: Arc<dyn Disk>,
    /// Set until the start is over.
    deadline: Mutex<Option<Instant>>,
    /// A change that has a thread of its own holds a copy until it ends.
    under_way: Arc<()>,
}

impl DeadlineDisk {
    /// All changes together have this long. They must come one at a time.
    pub fn new(disk: impl Disk + 'static, timeout: Duration) -> Self {
        Self {
            disk: Arc::new(disk),
            deadline: Some(Instant::now() + timeout).into(),
            under_way: Arc::default(),
        }
    }

    /// From now on a change may take as long as it does.
    pub fn clear_deadline(&self) {
        *self.deadline.lock().expect("nothing panics with it") = None;
    }

    fn change(&self, work: impl FnOnce(&dyn Disk) -> io::Result<()> + Send + 'static) -> io::Result<()> {
        let silent = || io::Error::new(ErrorKind::ReadOnlyFilesystem, "the disk does not answer");
        if Arc::strong_count(&self.under_way) > 1 {
            return Err(silent());
        }
        let Some(deadline) = *self.deadline.lock().expect("nothing panics with it") else {
            return work(&*self.disk);
        };
        let (disk, under_way) = (self.disk.clone(), self.under_way.clone());
        let answer = timed::begin(move || {
            let _under_way = under_way;
            work(&*disk)
        })?;
        answer.recv_timeout(deadline.saturating_duration_since(Instant::now())).map_err(|_| silent())?
    }
}

macro_rules! changes {
    ($($name:ident($($path:ident),*);)*) => {$(
        fn $name(&self, $($path: &Path),*) -> io::Result<()> {
            $(let $path = $path.to_owned();)*
            self.change(move |disk| disk.$name($(&$path),*))
        }
    )*};
}

impl Disk for DeadlineDisk {
    fn kind(&self, path: &Path) -> io::Result<Kind> {
        self.disk.kind(path)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        self.disk.list(folder)
    }

    fn entries(&self, folder: &Path) -> io::Result<Vec<(OsString, Entry)>> {
        self.disk.entries(folder)
    }

    fn entry(&self, path: &Path) -> io::Result<Option<Entry>> {
        self.disk.entry(path)
    }

    fn read(&self, file: &Path, range: Range<u64>) -> io::Result<Bytes> {
        self.disk.read(file, range)
    }

    fn evict_part(&self, file: &Path, range: Range<u64>) {
        self.disk.evict_part(file, range);
    }

    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        let (file, bytes) = (file.to_owned(), bytes.clone());
        self.change(move |disk| disk.write(&file, offset, &bytes))
    }

    fn overwrite(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        let (file, bytes) = (file.to_owned(), bytes.clone());
        self.change(move |disk| disk.overwrite(&file, offset, &bytes))
    }

    fn seal(&self, file: &Path, executable: bool) -> io::Result<()> {
        let file = file.to_owned();
        self.change(move |disk| disk.seal(&file, executable))
    }

    changes! {
        drop_cached(file);
        create(file);
        create_folder(folder);
        sync(path);
        symlink(target, link);
        hard_link(original, link);
        rename(from, to);
        exchange(one, other);
        remove(path);
    }
}
