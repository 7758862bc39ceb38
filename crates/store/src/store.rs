//! Opening a data folder, and running jobs on it.

use std::{
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

use driftnet_release::{Content, Math, ModelError, Part, Record, Release, Trust, Verified};

use crate::{
    Contents, Disk, Done, Job, Mark,
    chunks::numbers,
    durable::{Drafts, file_len, or_later, tidy},
    paths::{self, CHARTERS, CHUNKS, VERSIONS},
    records::Records,
};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("this folder holds no readable charter; enrol the boat first")]
    NotProvisioned,
    #[error("this folder is already provisioned; choose an empty one")]
    AlreadyProvisioned,
    #[error("this is not the factory model that the fleet was created with")]
    WrongFactory,
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// One data folder. Only one process may have it open. Jobs of different lanes may run at the same time.
pub struct Store {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) math: Arc<dyn Math>,
    pub(crate) factory: Release,
    pub(crate) drafts: Drafts,
    records: Mutex<Records>,
    /// Held while a version's folder gains or loses its name, and never while one is read or written.
    built: Mutex<Vec<Release>>,
}

impl Store {
    /// Clears up after any crash. Needs no new space, and works on a disk that cannot be written.
    pub fn open(disk: Arc<dyn Disk>, math: Arc<dyn Math>) -> Result<(Self, Contents), StoreError> {
        let drafts = Drafts::default();
        let mut trust = open_charter(&*disk, &drafts)?;
        tidy(&*disk, Path::new(""))?;
        let (chunks, folders) = (tidy(&*disk, Path::new(CHUNKS))?, tidy(&*disk, Path::new(VERSIONS))?);
        let (mut log, records, notes) = Records::open(disk.clone(), &mut trust)?;

        let factory = trust.factory().clone();
        let mut contents = Contents {
            trust,
            deltas: Vec::new(),
            built: vec![factory.clone()],
            marks: vec![(factory.clone(), Mark::Loaded)],
            records,
            notes,
        };
        for release in releases(&contents.records) {
            let held = numbers(&chunks, &release, Part::Delta);
            contents.deltas.extend((!held.is_empty()).then(|| (release.clone(), held)));
            if folders.contains(&paths::name(&release)) {
                contents.built.push(release.clone());
            } else if log.mark(release.id()) == Some(Mark::Loaded) {
                or_later(log.set_mark(release.id(), None));
            }
            contents.marks.extend(log.mark(release.id()).map(|mark| (release, mark)));
        }
        let (records, built) = (Mutex::new(log), Mutex::new(contents.built.clone()));
        Ok((Self { disk, math, factory, drafts, records, built }, contents))
    }

    /// Blocks until the job has ended.
    pub fn run(&self, job: Job) -> Done {
        match job {
            Job::SaveRecords(records) => {
                let result = self.records().save(&records);
                Done::SaveRecords(records, result.map_err(Into::into))
            }
            Job::SaveNote(note) => Done::SaveNote(self.records().save_note(note).map_err(Into::into)),
            Job::SaveDelta(release, chunks) => {
                Done::SaveDelta(release.clone(), self.save_delta(&release, &chunks))
            }
            Job::Assemble(chunk, symbols) => Done::Assemble(chunk.clone(), self.assemble(&chunk, symbols)),
            Job::Encode(chunk, blend, wanted) => {
                Done::Encode(chunk.clone(), self.encode(&chunk, blend, wanted))
            }
            Job::Build { release, base } => Done::Build(release.clone(), self.build(&release, base.as_ref())),
            Job::Verify(release) => Done::Verify(release.clone(), self.verify(&release)),
            Job::Swap(release) => Done::Swap(release.clone(), self.swap(&release)),
            Job::Mark(release, mark) => {
                let result = self.records().set_mark(release.id(), Some(mark));
                Done::Mark(release, mark, result.map_err(Into::into))
            }
            Job::RemoveVersion(release) => {
                Done::RemoveVersion(release.clone(), self.remove_version(&release))
            }
            Job::RemoveDelta(release) => {
                let result = self.remove_chunks(&release, &[Part::Delta]);
                Done::RemoveDelta(release, result.map_err(Into::into))
            }
        }
    }

    pub(crate) fn records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().expect("no job panics")
    }

    pub(crate) fn built(&self) -> MutexGuard<'_, Vec<Release>> {
        self.built.lock().expect("no job panics")
    }
}

/// The charter from either copy. The other is mended from it.
fn open_charter(disk: &dyn Disk, drafts: &Drafts) -> Result<Trust, StoreError> {
    let read = |path: &Path| match file_len(disk, path)? {
        Some(len) => Trust::from_bytes(disk.read(path, 0..len)?).map_err(|_| StoreError::NotProvisioned),
        None => Err(StoreError::NotProvisioned),
    };
    let paths = CHARTERS.map(Path::new);
    let (trust, damaged) = match paths.map(read) {
        [Ok(trust), Ok(_)] => return Ok(trust),
        [Err(error), Err(_)] => return Err(error),
        [Ok(trust), Err(_)] => (trust, paths[1]),
        [Err(_), Ok(trust)] => (trust, paths[0]),
    };
    or_later(drafts.save(disk, damaged, trust.bytes()));
    Ok(trust)
}

/// Oldest first.
fn releases(records: &[Verified<Record>]) -> Vec<Release> {
    let releases = records.iter().filter_map(|record| match &record.content {
        Content::Release(release) => Some(release.clone()),
        _ => None,
    });
    let mut releases: Vec<_> = releases.collect();
    releases.sort_by_key(|release| release.version);
    releases
}
