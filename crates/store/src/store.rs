//! Opening a data folder, and running jobs on it.

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use driftnet_release::{Math, ModelError, Part, Record, Release, TrackName, Trust, Verified};

use crate::{
    Contents, Disk, Done, Identity, Job, JobError, Kept, Noted, Reading, Remembered, Spared, check_format,
    checkpoint_file,
    chunks::Served,
    durable::{Drafts, file_len, or_later, tidy, tidy_leaving},
    forget::sweep_unclaimed,
    packs::Packs,
    paths::{self, CHARTERS, CHUNKS, VERSIONS, of_track},
    records::{Found, Offers, Records},
    second::Second,
    stock::Stock,
    versions::twice,
    watched::Watched,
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
    pub(crate) charter: Bytes,
    pub(crate) drafts: Arc<Drafts>,
    pub(crate) packs: Arc<Packs>,
    pub(crate) served: Arc<Served>,
    records: Arc<Mutex<Records>>,
    pub(crate) offers: Offers,
    /// Held while a version's folder gains or loses its name, and never while one is read or written.
    built: Arc<Mutex<Vec<Release>>>,
    /// The tracks whose `current` this process has moved, and not yet synced.
    unsynced_links: Arc<Mutex<BTreeSet<TrackName>>>,
    pub(crate) second: Option<Arc<Second>>,
}

impl Store {
    /// Clears up after any crash. Needs no new space, and works on a disk that cannot be written.
    pub fn open(disk: Arc<dyn Disk>, math: Arc<dyn Math>) -> Result<(Self, Contents), StoreError> {
        Self::open_with(disk, math, None, Remembered::default())
    }

    /// Opens the store of a station with a `second` place. That place is not touched here, since it may hang: `remembered` is
    /// what the caller could read of it in time.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        math: Arc<dyn Math>,
        second: Option<Arc<dyn Disk>>,
        remembered: Remembered,
    ) -> Result<(Self, Contents), StoreError> {
        Self::open_as(None, disk, math, second, remembered)
    }

    /// As [`open_with`](Self::open_with). A boat gives its `identity`, and then believes of the folder only what its
    /// [`ServiceRecord`](crate::ServiceRecord) allows.
    pub fn open_as(
        identity: Option<Identity>,
        disk: Arc<dyn Disk>,
        math: Arc<dyn Math>,
        second: Option<Arc<dyn Disk>>,
        remembered: Remembered,
    ) -> Result<(Self, Contents), StoreError> {
        let drafts = Arc::<Drafts>::default();
        let mut trust = open_charter(&*disk)?;
        let charter = trust.bytes().clone();
        or_later(repair_charter(&*disk, &drafts, &charter));
        tidy(&*disk, Path::new(""))?;
        let chunks = tidy(&*disk, Path::new(CHUNKS))?;
        let (folders, left) = tidy_leaving(&*disk, Path::new(VERSIONS))?;
        drafts.avoid(&left);
        let second_is_unread = remembered.is_unread;
        let second_is_blank = second.is_some() && remembered.is_blank();
        let in_second = remembered.checkpoint.clone().filter(|_| !remembered.is_foreign(&trust));
        let shores_checkpoint = [checkpoint_file::read(&*disk), in_second];
        let remembered = if remembered.is_foreign(&trust) { Vec::new() } else { remembered.entries };
        let (holds_in_second, remembered): (Vec<_>, _) =
            remembered.into_iter().partition(Kept::is_about_the_boat);
        let (log, Found { records, withdrawn, notes, checkpoints, from_second, summaries }) =
            Records::open(disk.clone(), &mut trust, remembered)?;

        let releases = releases(&records, withdrawn);
        // A release that was confirmed may have its manifest nowhere else.
        if !second_is_unread {
            sweep_unclaimed(&*disk, releases.iter().chain([trust.factory()]), &chunks, &folders);
        }
        let store = Self {
            disk,
            math,
            charter,
            drafts,
            packs: Arc::new(Packs::among(Path::new(CHUNKS), &chunks)),
            served: Arc::default(),
            offers: log.offers.clone(),
            records: Mutex::new(log).into(),
            built: Arc::default(),
            unsynced_links: Arc::default(),
            second: second.map(|disk| Arc::new(Second::new(disk))),
        };
        let (holds, from_second) = (holds_in_second.clone(), &from_second);
        let boat = identity.map(|it| (it.boat, store.settle(it, &trust, &holds)));
        let mut stock =
            Stock { store: &store, releases, chunks, folders, from_second, holds, boat, is_corrected: true };
        let of_track = |factory: &Release| {
            let own = records.iter().filter(|it| it.content.track() == Some(factory.track()));
            stock.take(Contents {
                records: own.cloned().collect(),
                summaries: summaries.clone(),
                ..Contents::empty(trust.clone(), factory.clone())
            })
        };
        let factories = trust.tracks().into_iter().skip(1).filter_map(|track| trust.factory_of(track));
        let (tracks, factory) = (factories.map(of_track).collect(), trust.factory().clone());
        let mut contents = stock.take(Contents {
            tracks,
            checkpoints,
            summaries,
            records,
            notes,
            from_second: store.second.is_some().then(|| from_second.clone()),
            holds_in_second,
            second_is_unread,
            second_is_blank,
            shores_checkpoint,
            ..Contents::empty(trust, factory)
        });
        contents.service = stock.finish();
        Ok((store, contents))
    }

    /// The charter in a data folder. It changes nothing there.
    pub fn charter(disk: &dyn Disk) -> Result<Trust, StoreError> {
        open_charter(disk)
    }

    /// Makes a data folder that has lost its charter one that can be opened. Its models are then repaired as any that
    /// are corrupt.
    pub fn found_again(disk: &dyn Disk, trust: &Trust) -> io::Result<()> {
        tidy(disk, Path::new(""))?;
        repair_charter(disk, &Drafts::default(), trust.bytes())
    }

    /// Adds notes to the log of a folder that has no charter yet. `write` is given those of both places.
    pub fn note_before_founding(
        disk: Arc<dyn Disk>,
        mut trust: Trust,
        remembered: Remembered,
        write: impl FnOnce(&[Bytes]) -> Vec<Bytes>,
    ) -> Result<(), JobError> {
        let (mut log, found) = Records::open(disk, &mut trust, remembered.entries)?;
        let notes = write(&found.notes).into_iter().map(|note| Noted { record: None, note: Some(note) });
        log.save(&notes.collect::<Vec<_>>(), &[])
    }

    /// Blocks until the job has ended.
    pub fn run(&self, job: Job) -> Done {
        self.run_paced(job, || Ok(()))
    }

    /// Runs a job, and calls `pace` before each read or write. `pace` may make the job wait, or end it by failing with
    /// [`io::ErrorKind::Interrupted`] from then on.
    pub fn run_paced(&self, job: Job, pace: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Done {
        let disk = Arc::new(Watched::new(self.disk.clone(), pace));
        match self.on(disk.clone()).carry_out(job) {
            Done::Encode(chunk, result) => Done::Encode(chunk, disk.explain(result)),
            Done::Build(release, result) => Done::Build(release, disk.explain(result)),
            Done::Verify(release, result) => Done::Verify(release, disk.explain(result)),
            Done::VerifyFactory(factory, result) => Done::VerifyFactory(factory, disk.explain(result)),
            Done::Scrub(scrub, result) => Done::Scrub(scrub, disk.explain(result)),
            other => other,
        }
    }

    /// Runs a job together with those that [commit with it](Job::commits_with), and answers each in order.
    pub fn run_group(
        &self,
        mut jobs: Vec<Job>,
        pace: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> Vec<Done> {
        assert!(jobs[1..].iter().all(|job| job.commits_with(&jobs[0])));
        if jobs.len() == 1 {
            return vec![self.run_paced(jobs.remove(0), pace)];
        }
        let chunks = jobs.into_iter().map(|job| match job {
            Job::Assemble(chunk, symbols) => (chunk, symbols),
            _ => unreachable!("no other job shares a commit"),
        });
        self.on(Arc::new(Watched::new(self.disk.clone(), pace))).assemble(chunks.collect())
    }

    /// Returns a handle on this store that reaches its disk through `disk`.
    pub(crate) fn on(&self, disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            math: self.math.clone(),
            charter: self.charter.clone(),
            drafts: self.drafts.clone(),
            packs: self.packs.clone(),
            served: self.served.clone(),
            records: self.records.clone(),
            offers: self.offers.clone(),
            built: self.built.clone(),
            unsynced_links: self.unsynced_links.clone(),
            second: self.second.clone(),
        }
    }

    fn carry_out(&self, job: Job) -> Done {
        match job {
            Job::SaveRecords(records) => {
                let entries: Vec<_> = records.iter().cloned().map(Into::into).collect();
                Done::SaveRecords(records, self.records().save(&entries, &[]))
            }
            Job::SaveOrders { sure, refusable } => Done::SaveOrders(self.records().save(&sure, &refusable)),
            Job::SaveSummary { track, signed, forbids } => {
                let result = if forbids.is_empty() {
                    self.drafts.save(&*self.disk, of_track(paths::SUMMARY, track).as_ref(), &signed)
                } else {
                    self.records().save_proof(signed)
                };
                Done::SaveSummary(track, forbids, result.map_err(Into::into))
            }
            Job::Archive(volume) => Done::Archive(self.archive(&volume).map_err(Into::into)),
            Job::ListVolumes => Done::ListVolumes(crate::archive::volumes(&*self.disk).map_err(Into::into)),
            Job::ReadVolume(known) => Done::ReadVolume(self.volume_not_among(&known)),
            Job::SaveDelta(release, chunks) => {
                Done::SaveDelta(release.clone(), self.save_delta(&release, &chunks))
            }
            Job::Assemble(chunk, symbols) => self.assemble(vec![(chunk, symbols)]).remove(0),
            Job::Encode(chunk, xor, wanted) => Done::Encode(chunk.clone(), self.encode(&chunk, xor, wanted)),
            Job::ReadChunk(chunk) => Done::ReadChunk(chunk.clone(), self.read_chunk(&chunk)),
            Job::SaveChunk(chunk, bytes) => Done::SaveChunk(chunk.clone(), self.save_chunk(&chunk, bytes)),
            Job::Build { release, base } => Done::Build(release.clone(), self.build(&release, base.as_ref())),
            Job::Verify(release) => Done::Verify(release.clone(), self.verify(&release)),
            Job::KeepParity(release) => Done::KeepParity(release.clone(), self.keep_parity(&release)),
            Job::VerifyFactory(factory) => Done::VerifyFactory(factory.clone(), self.repair(&factory, None)),
            Job::Offer(release) => Done::Offer(release.clone(), self.offer(&release).map_err(Into::into)),
            Job::Swap(release) => Done::Swap(release.clone(), self.swap(&release)),
            Job::Unlink(release) => Done::Unlink(release.clone(), self.unlink(&release)),
            Job::Mark(release, mark) => {
                let result = self.records().save_mark(&release, mark);
                Done::Mark(release, mark, result.map_err(Into::into))
            }
            Job::SaveMeasurements(track, bytes) => {
                let result =
                    self.drafts.save(&*self.disk, of_track(paths::MEASUREMENTS, track).as_ref(), &bytes);
                Done::SaveMeasurements(track, result.map_err(Into::into))
            }
            Job::SaveHold(track, bytes) => {
                let result =
                    self.drafts.save(&*self.disk, of_track(paths::SHORE_HOLD, track).as_ref(), &bytes);
                Done::SaveHold(track, result.map_err(Into::into))
            }
            Job::SaveServiceRecord(bytes) => {
                let result = self.drafts.save(&*self.disk, paths::SERVICE_RECORD.as_ref(), &bytes);
                Done::SaveServiceRecord(result.map_err(Into::into))
            }
            Job::SaveJournal(bytes) => {
                let result = self.drafts.save(&*self.disk, paths::JOURNAL.as_ref(), &bytes);
                Done::SaveJournal(result.map_err(Into::into))
            }
            Job::SaveStarts(track, count) => {
                Done::SaveStarts(track, self.save_number(&of_track(paths::STARTS, track), count))
            }
            Job::SaveSlowestLoad(track, seconds) => {
                Done::SaveSlowestLoad(track, self.save_number(&of_track(paths::SLOWEST_LOAD, track), seconds))
            }
            Job::SaveCountdowns(bytes) => {
                let result = self.drafts.save(&*self.disk, paths::COUNTDOWNS.as_ref(), &bytes);
                Done::SaveCountdowns(result.map_err(Into::into))
            }
            Job::RemoveVersion(release) => {
                Done::RemoveVersion(release.clone(), self.remove_version(&release))
            }
            Job::RemoveDelta(release) => {
                let result = self.remove_chunks(&release, &[Part::Delta]);
                Done::RemoveDelta(release, result.map_err(Into::into))
            }
            Job::Forget(past) => Done::Forget(self.forget(&past).map_err(Into::into)),
            Job::Scrub(scrub) => Done::Scrub(scrub.clone(), self.scrub(&scrub)),
            Job::SpareDelta(job) => {
                let mut spared = Spared::default();
                let result = self.spare_delta(&job, &mut spared);
                Done::SpareDelta(job.release, spared, result)
            }
            Job::SpareModel(job) => Done::SpareModel(job.release.clone(), self.spare_model(&job)),
            Job::RestoreModel(release) => Done::RestoreModel(release.clone(), self.restore_model(&release)),
            Job::SpareAudit(kept) => Done::SpareAudit(self.spare_audit(kept).map_err(Into::into)),
            Job::SaveCheckpoint(place, signed) => {
                Done::SaveCheckpoint(place, self.save_checkpoint(place, &signed).map_err(Into::into))
            }
            Job::SaveSecond(change) => {
                let (second, mut found) = (self.second.as_ref().expect("the store has one"), None);
                let result = second.save(&self.charter, &change, &mut found);
                Done::SaveSecond(found, result)
            }
        }
    }

    fn save_number(&self, path: &str, number: u32) -> Result<(), JobError> {
        Ok(self.drafts.save(&*self.disk, Path::new(path), &Bytes::copy_from_slice(&number.to_le_bytes()))?)
    }

    pub(crate) fn records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().expect("no job panics")
    }

    pub(crate) fn unsynced_links(&self) -> MutexGuard<'_, BTreeSet<TrackName>> {
        self.unsynced_links.lock().expect("no job panics")
    }

    pub(crate) fn built(&self) -> MutexGuard<'_, Vec<Release>> {
        self.built.lock().expect("no job panics")
    }
}

/// The charter from either copy.
fn open_charter(disk: &dyn Disk) -> Result<Trust, StoreError> {
    check_format(disk)?;
    let open = |path| {
        let bytes = twice(|| read_all(disk, path))?.ok_or(StoreError::NotProvisioned)?;
        Trust::from_bytes(bytes).map_err(|_| StoreError::NotProvisioned)
    };
    open(CHARTERS[0]).or_else(|error: StoreError| open(CHARTERS[1]).map_err(|_| error))
}

pub(crate) fn repair_charter(disk: &dyn Disk, drafts: &Drafts, charter: &Bytes) -> io::Result<()> {
    let is_sound = |path| read_all(disk, path).is_ok_and(|found| found.as_ref() == Some(charter));
    CHARTERS
        .into_iter()
        .filter(|path| !is_sound(*path))
        .try_for_each(|path| drafts.save(disk, Path::new(path), charter))
}

pub(crate) fn read_whole(disk: &dyn Disk, path: &str) -> Reading<Bytes> {
    Reading::of(|| read_all(disk, path)?.ok_or(io::ErrorKind::NotFound.into()))
}

pub(crate) fn read_all(disk: &dyn Disk, path: &str) -> io::Result<Option<Bytes>> {
    file_len(disk, Path::new(path))?.map(|len| disk.read(Path::new(path), 0..len)).transpose()
}

/// Oldest first.
fn releases(records: &[Verified<Record>], withdrawn: Vec<Release>) -> Vec<Release> {
    let standing = records.iter().filter_map(|record| record.content.release()).cloned();
    let mut releases: Vec<_> = standing.chain(withdrawn).collect();
    releases.sort_by_key(|release| release.version);
    releases
}
