//! The log of records on a disk that loses writes, refuses them, or has a bad sector.

use std::{
    ffi::OsString,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use crate::common::*;
use bytes::Bytes;
use driftnet_lab::rig::{Volume, isolate};
use driftnet_release::{Direct, Record, TrackName, Verified};
use driftnet_store::*;

fn open(disk: impl Disk + 'static) -> (Store, Contents) {
    Store::open(Arc::new(disk), Arc::new(Direct)).unwrap()
}

fn save(record: &Verified<Record>) -> Job {
    Job::SaveRecords(vec![record.clone()])
}

/// Linux is left like this by a write that failed: the cache has the bytes, takes them for written, and the disk has zeros.
fn lose_under_the_cache(image: &Path, record: &Record) {
    let (held, image) = (fs::read(image).unwrap(), File::options().write(true).open(image).unwrap());
    let is_entry = |sector: &[u8]| {
        sector.starts_with(b"DNL1") && sector.windows(record.bytes.len()).any(|bytes| bytes == record.bytes)
    };
    let places: Vec<_> = (0..).step_by(512).zip(held.chunks(512)).filter(|(_, it)| is_entry(it)).collect();
    assert_eq!(places.len(), 2);
    places.into_iter().for_each(|(at, _)| image.write_all_at(&[0; 512], at).unwrap());
}

#[test]
fn nothing_is_taken_for_saved_that_is_only_in_the_page_cache() {
    if let Err(error) = isolate() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "it needs root: {error:#}");
        return eprintln!("skipped, since it needs root: {error:#}");
    }
    for restarts in [true, false] {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, rollback) = (scratch.path().join("data"), FLEET.rollback(&SECOND.release));
        let (volume, disk) = (Volume::new(&folder, 32 << 20).unwrap(), || RealDisk::new(&folder));
        Store::provision(&disk(), &FLEET.trust, &FLEET.factory.model).unwrap();
        let (store, _) = open(disk());
        run_all(&store, [save(&rollback)]);
        lose_under_the_cache(&folder.with_extension("ext4"), &rollback);
        if restarts {
            // A station does not write again what its log has.
            let (store, contents) = open(disk());
            run_all(&store, contents.records.is_empty().then(|| save(&rollback)));
        } else {
            run_all(&store, [Job::Scrub(Scrub::Records)]);
        }
        volume.cut_power().unwrap();
        assert_eq!(open(disk()).1.records, [rollback], "restarts: {restarts}");
    }
}

#[test]
fn while_one_copy_fails_the_other_gets_each_record_once() {
    let boat = Boat::new();
    fs::remove_file(boat.path(RECORDS[0])).unwrap();
    (0..5).for_each(|_| assert!(boat.run(save(&SECOND.records[0])).is_err()));
    let log = fs::read(boat.path(RECORDS[1])).unwrap();
    assert_eq!(log.chunks(512).filter(|sector| sector.starts_with(b"DNL1")).count(), 1);
}

/// A real folder, in which the file that is now `records.a` has a fault. A new file of that name has none.
#[derive(Clone)]
struct Worn {
    folder: PathBuf,
    /// Held open, so that no other file gets its number.
    file: Arc<File>,
    fault: Arc<Mutex<Option<Fault>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    PageAt(u64),
    Unreadable,
    Unmeasurable,
    /// The log's pages cannot be dropped, as when syncs hang.
    Cached,
    /// No file grows beyond this.
    FullAt(u64),
}

impl Worn {
    fn new(boat: &Boat, fault: Fault) -> Self {
        let file = File::open(boat.path(RECORDS[0])).unwrap().into();
        Self { folder: boat.path(""), file, fault: Mutex::new(Some(fault)).into() }
    }

    fn real(&self) -> RealDisk {
        RealDisk::new(&self.folder)
    }

    fn fail_if(&self, path: &Path, strikes: impl Fn(Fault) -> bool) -> io::Result<()> {
        let number = self.file.metadata()?.ino();
        let is_worn = fs::metadata(self.folder.join(path)).is_ok_and(|about| about.ino() == number);
        let fails = is_worn && self.fault.lock().unwrap().is_some_and(strikes);
        if fails { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }
}

macro_rules! forward {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $answer:ty;)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> io::Result<$answer> {
            self.real().$name($($argument),*)
        }
    )*};
}

impl Disk for Worn {
    fn kind(&self, path: &Path) -> io::Result<Kind> {
        self.fail_if(path, |fault| fault == Fault::Unmeasurable)?;
        self.real().kind(path)
    }

    fn read(&self, file: &Path, range: Range<u64>) -> io::Result<Bytes> {
        self.fail_if(file, |fault| fault == Fault::Unreadable)?;
        self.fail_if(file, |fault| matches!(fault, Fault::PageAt(at) if range.contains(&at)))?;
        self.real().read(file, range)
    }

    fn drop_cached(&self, _: &Path) -> io::Result<()> {
        self.fail_if(Path::new(RECORDS[0]), |fault| fault == Fault::Cached)
    }

    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        let Some(Fault::FullAt(most)) = *self.fault.lock().unwrap() else {
            return self.real().write(file, offset, bytes);
        };
        let fits = bytes.len().min(most.saturating_sub(offset) as usize);
        self.real().write(file, offset, &bytes.slice(..fits))?;
        if fits == bytes.len() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    forward! {
        list(folder: &Path) -> Vec<String>;
        entries(folder: &Path) -> Vec<(OsString, Entry)>;
        create(file: &Path) -> ();
        create_folder(folder: &Path) -> ();
        seal(file: &Path, executable: bool) -> ();
        overwrite(file: &Path, offset: u64, bytes: &Bytes) -> ();
        sync(path: &Path) -> ();
        symlink(target: &Path, link: &Path) -> ();
        hard_link(original: &Path, link: &Path) -> ();
        rename(from: &Path, to: &Path) -> ();
        remove(path: &Path) -> ();
    }
}

#[test]
fn a_bad_sector_costs_no_room_at_each_start_and_is_left_behind_once_it_has_lasted() {
    for page in [0, 409_600] {
        let boat = Boat::new();
        boat.run_all([save(&SECOND.records[0])]);
        let (disk, len) =
            (Worn::new(&boat, Fault::PageAt(page)), || boat.path(RECORDS[0]).metadata().unwrap().len());
        let before = len();
        (0..4).for_each(|_| drop(open(disk.clone())));
        let (store, _) = open(disk.clone());
        assert_eq!(len(), before);
        let scrubs = [(); 4].map(|()| outcome(store.run(Job::Scrub(Scrub::Records))).is_ok());
        assert_eq!(scrubs, [false, false, true, true]);
        fs::remove_file(boat.path(RECORDS[1])).unwrap();
        assert_eq!(open(disk).1.records, SECOND.records[..1]);
    }
}

#[test]
fn nor_does_a_copy_that_cannot_be_read_at_all() {
    let (boat, rollback) = (Boat::new(), FLEET.rollback(&SECOND.release));
    boat.run_all([save(&SECOND.records[0])]);
    let (disk, len) =
        (Worn::new(&boat, Fault::Unreadable), || boat.path(RECORDS[0]).metadata().unwrap().len());
    let before = len();
    (0..4).for_each(|_| drop(open(disk.clone())));
    assert_eq!(len(), before);
    run_all(&open(disk.clone()).0, [save(&rollback)]);
    *disk.fault.lock().unwrap() = None;
    fs::remove_file(boat.path(RECORDS[1])).unwrap();
    assert_eq!(open(disk).1.records.len(), 2);
}

#[test]
fn the_scrub_gives_a_copy_that_was_cut_short_its_reserve_again() {
    let boat = Boat::new();
    boat.run_all([save(&SECOND.records[0])]);
    File::create(boat.path(RECORDS[0])).unwrap();
    boat.run_all([Job::Scrub(Scrub::Records)]);
    assert!(boat.path(RECORDS[0]).metadata().unwrap().len() > 512 << 10);
}

#[test]
fn what_only_an_unreadable_copy_holds_is_kept_until_it_can_be_read() {
    for fault in [Fault::Unmeasurable, Fault::PageAt(0)] {
        let (mut boat, rollback) = (Boat::new(), FLEET.rollback(&SECOND.release));
        let behind = fs::read(boat.path(RECORDS[1])).unwrap();
        boat.run_all([save(&rollback)]);
        fs::write(boat.path(RECORDS[1]), behind).unwrap();
        let disk = Worn::new(&boat, fault);
        let (store, _) = open(disk.clone());
        *disk.fault.lock().unwrap() = None;
        let past = Past {
            track: TrackName::DEFAULT,
            records: Vec::new(),
            before: FLEET.factory.release.version,
            kept: Vec::new(),
        };
        run_all(&store, [Job::Scrub(Scrub::Records), Job::Forget(past)]);
        assert_eq!(boat.restart().records, [rollback]);
    }
}

#[test]
fn an_order_that_a_full_disk_cuts_off_is_taken_back_only_if_no_start_can_find_it() {
    // As an entry of the audit log does, it ends in zeros.
    let note = Bytes::from_static(b"paused\0\0");
    for room in 0..32 {
        let mut boat = Boat::new();
        RECORDS.iter().for_each(|copy| drop(File::create(boat.path(copy)).unwrap()));
        let (store, _) = open(Worn::new(&boat, Fault::FullAt(room)));
        RECORDS.iter().for_each(|copy| drop(File::create(boat.path(copy)).unwrap()));
        let refusable = vec![Noted { record: None, note: Some(note.clone()) }];
        let result = outcome(store.run(Job::SaveOrders { sure: Vec::new(), refusable }));
        let is_taken_back = matches!(result, Err(JobError::Unsaved(Fate::TakenBack, _)));
        boat.restart();
        assert_eq!(boat.restart().notes.is_empty(), is_taken_back, "with room for {room} bytes");
    }
}

#[test]
fn what_a_start_could_read_only_from_the_cache_is_confirmed_only_once_the_disk_has_it() {
    let (mut boat, rollback) = (Boat::new(), FLEET.rollback(&SECOND.release));
    let on_the_disk = fs::read(boat.path(RECORDS[0])).unwrap();
    boat.run_all([save(&rollback)]);
    let disk = Worn::new(&boat, Fault::Cached);
    let (store, contents) = open(disk.clone());
    assert!(contents.records.contains(&rollback) && outcome(store.run(Job::SaveRecords(vec![]))).is_err());
    RECORDS.iter().for_each(|copy| fs::write(boat.path(copy), &on_the_disk).unwrap());
    *disk.fault.lock().unwrap() = None;
    run_all(&store, [Job::SaveRecords(vec![])]);
    assert_eq!(boat.restart().records, [rollback]);
}

#[test]
fn what_only_a_copy_that_cannot_be_read_has_taken_is_not_confirmed() {
    let (boat, rollback) = (Boat::new(), FLEET.rollback(&SECOND.release));
    boat.run_all([save(&SECOND.records[0])]);
    let (store, _) = open(Worn::new(&boat, Fault::Unreadable));
    fs::remove_file(boat.path(RECORDS[1])).unwrap();
    let saved = outcome(store.run(save(&rollback)));
    assert!(matches!(saved, Err(JobError::Unsaved(Fate::Unsure, _))), "O6: {saved:?}");
}

/// A real folder that holds 2 MB.
struct Card(tempfile::TempDir);

impl Card {
    fn real(&self) -> RealDisk {
        RealDisk::new(self.0.path())
    }
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| bytes_in(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().unwrap().len(),
    }
}

impl Disk for Card {
    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        let growth = (offset + bytes.len() as u64).saturating_sub(bytes_in(&self.0.path().join(file)));
        let fits = bytes_in(self.0.path()) + growth <= 2_000_000;
        if fits { self.real().write(file, offset, bytes) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    forward! {
        kind(path: &Path) -> Kind;
        read(file: &Path, range: Range<u64>) -> Bytes;
        list(folder: &Path) -> Vec<String>;
        entries(folder: &Path) -> Vec<(OsString, Entry)>;
        create(file: &Path) -> ();
        create_folder(folder: &Path) -> ();
        seal(file: &Path, executable: bool) -> ();
        overwrite(file: &Path, offset: u64, bytes: &Bytes) -> ();
        sync(path: &Path) -> ();
        symlink(target: &Path, link: &Path) -> ();
        hard_link(original: &Path, link: &Path) -> ();
        rename(from: &Path, to: &Path) -> ();
        remove(path: &Path) -> ();
    }
}

#[test]
fn the_audit_logs_files_leave_the_second_place_room_for_a_rollback() {
    let (boat, second) = (Boat::new(), Arc::new(Card(tempfile::tempdir().unwrap())));
    let start = || {
        let data = Arc::new(RealDisk::new(boat.path("")));
        Store::open_with(data, Arc::new(Direct), Some(second.clone()), Remembered::default()).unwrap().0
    };
    let keep = |store: &Store, record: &Record| {
        let change = SecondChange { add: vec![Kept::Record(record.bytes.clone())], remove: Vec::new() };
        matches!(store.run(Job::SaveSecond(change)), Done::SaveSecond(_, Ok(())))
    };
    let store = start();
    assert!(keep(&store, &SECOND.records[0]));
    for number in 1..=50 {
        let text = vec![number as u8; 50_000].into();
        let volume = driftnet_store::Volume { number, notes: Vec::new(), text, oldest_kept: 1 };
        run_all(&store, [Job::Archive(volume)]);
    }
    store.run(Job::SpareAudit(200));
    assert!(!second.list(Path::new(AUDIT)).unwrap().is_empty());
    assert!(keep(&start(), &FLEET.rollback(&SECOND.release)), "O5: the place is full");
}
