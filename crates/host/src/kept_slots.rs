//! The second place's copies of the programs and configs that a boat has kept. Without them a boat may not reach the
//! fleet, and so could never fetch them again.
//!
//! `kept/NAME/` is the release's folder, and `kept/NAME.records` has its manifest and the boat's stage. All of that is
//! signed, and is verified before it is used.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use driftnet_release::{Direct, Index, ModelSource, Release};
use driftnet_store::{ModelFiles, Reading, VERSIONS, check_format, version_folder};

use crate::{config::Config, files, replica::Replica};

const FOLDER: &str = "kept";
const RECORDS: &str = "records";
/// A copy is made only with this many times its size free, so that it never takes the room for rollbacks.
const ROOM: u64 = 4;
/// What each failure to make a copy adds to the wait for the next try, and how often to look that it is still there.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// A kept release, with its manifest and a stage that includes the boat.
pub type KeptSlot = (Release, Vec<Bytes>);

pub fn folder_of(second: &Path, release: &Release) -> PathBuf {
    second.join(FOLDER).join(version_folder(release).file_name().expect("a release has a name"))
}

/// Fails unless the folder holds just what was signed.
pub fn open_intact(folder: &Path, release: &Release) -> Result<ModelFiles> {
    let files = ModelFiles::open(folder)?.expecting(release.model);
    ensure!(Index::of(&files, &Direct)?.model() == release.model, "the files are not those that were signed");
    Ok(files)
}

/// The records of every copy, unverified. One that cannot be read only costs its copy.
pub fn records(second: &Path) -> Vec<Bytes> {
    let read =
        |file: PathBuf| match Reading::of(|| fs::read(&file)).parse(|it| postcard::from_bytes(&it).ok()) {
            Reading::Found(records) => records,
            Reading::Absent | Reading::Unknown(_) => Vec::new(),
        };
    listing(second).filter(|path| path.extension().is_some_and(|it| it == RECORDS)).flat_map(read).collect()
}

/// Gives the data folder the copies that it lacks. The store verifies them as it does any version.
pub fn restore(second: &Path, data: &Path) -> Result<()> {
    for copy in listing(second).filter(|path| path.extension().is_none()) {
        let own = data.join(VERSIONS).join(copy.file_name().expect("it was listed"));
        if data.is_dir() && !own.try_exists()? {
            check_format(&Replica::at(data).disk())?;
            replace_with_copy(&own, &copy)?;
        }
    }
    Ok(())
}

/// A release's bytes count in whichever place they verify, and the launcher starts the second place's copy if the data
/// folder's is damaged. This mends the latter, which is the one that the node verifies and scrubs.
pub fn mend(second: &Path, data: &Path, release: &Release) -> Result<()> {
    let (own, copy) = (data.join(version_folder(release)), folder_of(second, release));
    if copy.is_dir() && open_intact(&own, release).is_err() {
        open_intact(&copy, release)?;
        replace_with_copy(&own, &copy)?;
    }
    Ok(())
}

/// Keeps the second place to the last list that is sent, on a thread of its own since either disk may hang.
pub fn keep(config: &Config, charter: Bytes) -> io::Result<Sender<Vec<KeptSlot>>> {
    let ((lists, next), config) = (mpsc::channel::<Vec<_>>(), config.clone());
    let keep = move || {
        let Ok(mut kept) = next.recv() else { return };
        let mut failures = 0;
        loop {
            failures = if update(&config, &charter, &kept).is_ok() { 0 } else { failures + 1 };
            let wait =
                if failures == 0 { CHECK_INTERVAL } else { CHECK_INTERVAL.min(RETRY_INTERVAL * failures) };
            match next.recv_timeout(wait) {
                Ok(list) => kept = list,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    };
    thread::Builder::new().name("kept-slots".into()).spawn(keep)?;
    Ok(lists)
}

fn update(Config { data, second, .. }: &Config, charter: &[u8], kept: &[KeptSlot]) -> Result<()> {
    let place = Replica::at(second);
    ensure!(place.has_charter(charter) == Some(true), "the store has yet to found it");
    check_format(&place.disk())?;
    let is_kept =
        |path: &PathBuf| kept.iter().any(|(it, _)| folder_of(second, it) == path.with_extension(""));
    for spent in listing(second).filter(|path| !is_kept(path)) {
        // What stays only takes room.
        let _ = fs::remove_file(&spent).or_else(|_| fs::remove_dir_all(&spent));
    }
    let copy_out = |(release, records): &KeptSlot| {
        let (own, copy) = (data.join(version_folder(release)), folder_of(second, release));
        if open_intact(&copy, release).is_err() {
            let disk = rustix::fs::statvfs(second)?;
            let free = disk.f_bavail.saturating_mul(disk.f_frsize);
            ensure!(free / ROOM >= release.model.len, "the second place is too small");
            open_intact(&own, release)?;
            replace_with_copy(&copy, &own)?;
        }
        // With only its manifest left, a rotation has voided its stage, which still shows that the boat may keep it.
        if records.len() == 1 && copy.with_extension(RECORDS).try_exists()? {
            return Ok(());
        }
        let (file, records) = (copy.with_extension(RECORDS), postcard::to_stdvec(records)?);
        if fs::read(&file).is_ok_and(|it| it == records) { Ok(()) } else { files::replace(&file, &records) }
    };
    Vec::from_iter(kept.iter().map(copy_out)).into_iter().collect()
}

fn listing(second: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let list = || fs::read_dir(second.join(FOLDER))?.map(|entry| Ok(entry?.path())).collect();
    match Reading::of(list) {
        Reading::Found(paths) => paths,
        Reading::Absent | Reading::Unknown(_) => Vec::new(),
    }
    .into_iter()
}

fn replace_with_copy(folder: &Path, original: &Path) -> Result<()> {
    let draft = folder.with_extension(files::DRAFT);
    for old in [&draft, folder].into_iter().filter(|old| old.exists()) {
        fs::remove_dir_all(old)?;
    }
    for file in ModelFiles::open(original)?.files() {
        let copy = draft.join(&file.path);
        fs::create_dir_all(copy.parent().unwrap_or(&draft))?;
        fs::copy(original.join(&file.path), &copy)?;
        // The folders up to the place itself may be new.
        let depth = Path::new(&file.path).iter().count() + 3;
        copy.ancestors().take(depth).try_for_each(|path| File::open(path)?.sync_all())?;
    }
    files::finish_draft(&draft, folder)
}
