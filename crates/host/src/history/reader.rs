//! Reads the history's files as one. Either may be behind, damaged, missing or hung, so whatever is sound in any of them counts.
//!
//! No read fails. The reader notes what was wrong, which its caller must pass on, and has the clerks mend any damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::RangeInclusive,
    path::Path,
    sync::{
        atomic::Ordering,
        mpsc::{self, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Error, Result, anyhow, ensure};
use driftnet_history::{Chronicle, Dossier, Reading, When};
use driftnet_release::{BoatId, TrackName, Version};
use driftnet_store::Place;

use super::{
    Database, Files,
    sums::{Found, is_damage},
};

const HUNG: &str = "the disk does not answer";

/// It is given the file once that is open, or why it is not.
type Job = Box<dyn FnOnce(&mut Result<Option<Database>>) + Send>;

pub struct Reader {
    files: Files,
    patience: Duration,
    /// A thread for each file that is still worth asking.
    threads: Vec<(Place, Sender<Job>)>,
    /// The first thing that was wrong with each.
    faults: Vec<(Place, Error)>,
    has_met_a_file: bool,
    /// Whether it has given a file up for another reason than damage.
    is_interrupted: bool,
}

impl Reader {
    /// A file that takes longer than `patience` over one read is given up.
    pub fn new(files: &Files, patience: Duration) -> Self {
        let (threads, faults, has_met_a_file, is_interrupted) = Default::default();
        let mut reader =
            Self { files: files.clone(), patience, threads, faults, has_met_a_file, is_interrupted };
        for place in files.all().iter().map(|it| it.place) {
            match start(files.clone(), place) {
                Ok(jobs) => reader.threads.push((place, jobs)),
                Err(error) => reader.note(place, error),
            }
        }
        reader
    }

    /// Why what was read may not be all that shore has, as a clause for each file.
    pub fn faults(&self) -> Vec<String> {
        let clause = |(place, error): &(Place, Error)| {
            let what = if is_damage(error) { "is damaged" } else { "cannot be read" };
            format!("{} {what} ({error:#})", self.files.of(*place).path().display())
        };
        self.faults.iter().map(clause).collect()
    }

    /// Fails if there is a history, and no file of it could even be opened.
    pub fn ensure_any(&self) -> Result<()> {
        ensure!(self.has_met_a_file || self.faults.is_empty(), self.faults().join(", and "));
        Ok(())
    }

    pub(super) fn is_interrupted(&self) -> bool {
        self.is_interrupted
    }

    fn note(&mut self, place: Place, error: Error) {
        if is_damage(&error) {
            self.files.of(place).is_suspect.store(true, Ordering::Relaxed);
        } else {
            self.is_interrupted = true;
            self.threads.retain(|it| it.0 != place);
        }
        if self.faults.iter().all(|it| it.0 != place) {
            self.faults.push((place, error));
        }
    }

    /// What each file has.
    fn ask<T: Send + 'static>(
        &mut self,
        read: impl Fn(&Database) -> Found<T> + Clone + Send + 'static,
    ) -> Vec<T> {
        let begin = |(place, jobs): &(Place, Sender<Job>)| {
            let ((done, answer), read) = (mpsc::channel(), read.clone());
            let _ = jobs.send(Box::new(move |opened| {
                let _ = done.send(match opened {
                    Ok(database) => Ok(database.as_ref().map(read)),
                    Err(_) => std::mem::replace(opened, Ok(None)).map(|_| None),
                });
            }));
            (*place, jobs.clone(), answer)
        };
        let (mut all, deadline) = (Vec::new(), Instant::now() + self.patience);
        for (place, jobs, answer) in Vec::from_iter(self.threads.iter().map(begin)) {
            match answer.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Ok(None)) => {}
                Ok(Ok(Some(Found { sound, fault }))) => {
                    self.has_met_a_file = true;
                    all.push(sound);
                    fault.into_iter().for_each(|error| self.note(place, error));
                }
                Ok(Err(error)) => self.note(place, error),
                Err(_) => {
                    let stuck = Stuck::at(self.files.clone(), place);
                    let _ = jobs.send(Box::new(move |_| drop(stuck)));
                    self.note(place, anyhow!(HUNG));
                }
            }
        }
        all
    }

    /// The name of every boat that has sent anything, including those that have since been revoked.
    pub fn names(&mut self) -> BTreeMap<BoatId, String> {
        self.ask(Database::names).into_iter().rev().flatten().collect()
    }

    pub fn chronicle(&mut self, boat: BoatId) -> Chronicle {
        let merged = self.ask(move |it| it.chronicle(boat)).into_iter().reduce(|mut all, more| {
            all.merge(&more);
            all
        });
        merged.unwrap_or_default()
    }

    pub fn has_reports(&mut self, boat: BoatId, track: TrackName) -> bool {
        self.ask(move |it| it.tracks_reported(boat)).concat().contains(&track)
    }

    /// The boat's readings in that time, oldest first.
    pub fn readings(&mut self, boat: BoatId, track: TrackName, unix_s: RangeInclusive<u64>) -> Vec<Reading> {
        undisputed(self.ask(move |it| it.readings(boat, track, &unix_s)), |it| it.unix_s)
    }

    /// From the boat's first reading that names the version to its last.
    pub fn reported(&mut self, boat: BoatId, track: TrackName, version: Version) -> Option<When> {
        self.ask(move |it| it.reported(boat, track, version)).into_iter().flatten().reduce(When::join)
    }

    pub fn dossier(&mut self, boat: BoatId) -> Dossier {
        let readings = undisputed(self.ask(move |it| it.all_readings(boat)), |it| (it.0, it.1.unix_s));
        Dossier::of(self.chronicle(boat), readings)
    }

    /// Whether any place has a file that can be opened.
    pub fn finds_a_file(&mut self) -> bool {
        !self.ask(|_| Found { sound: (), fault: None }).is_empty()
    }

    /// Writes all that is sound into a new file, and syncs that. Shore may be writing meanwhile.
    pub fn copy_to(&mut self, folder: &Path, name: &str) -> Result<()> {
        let names = self.names();
        let boats = BTreeSet::from_iter(self.ask(Database::boats).into_iter().flatten());
        let copy = || {
            let mut copy = Database::draft(folder, name)?;
            boats
                .into_iter()
                .try_for_each(|boat| copy.take_in(boat, names.get(&boat), &self.dossier(boat)))?;
            copy.finish(folder, name)
        };
        copy().inspect_err(|_| _ = fs::remove_file(folder.join(name)))
    }
}

fn start(files: Files, place: Place) -> Result<Sender<Job>> {
    ensure!(files.of(place).stuck_readers.load(Ordering::Relaxed) == 0, HUNG);
    let (queue, jobs) = mpsc::channel::<Job>();
    thread::Builder::new().name("history-file".into()).spawn(move || {
        let mut opened = files.of(place).open_to_read();
        jobs.into_iter().for_each(|job| job(&mut opened));
    })?;
    Ok(queue)
}

/// While this lasts no reader tries the place, so that a disk that hangs does not collect threads.
struct Stuck(Files, Place);

impl Stuck {
    fn at(files: Files, place: Place) -> Self {
        files.of(place).stuck_readers.fetch_add(1, Ordering::Relaxed);
        Self(files, place)
    }
}

impl Drop for Stuck {
    fn drop(&mut self) {
        self.0.of(self.1).stuck_readers.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The union of the files' rows. One that they disagree on is left out, since it may have been damaged before it had a sum.
fn undisputed<T: Copy + PartialEq, K: Ord>(lists: Vec<Vec<T>>, key: impl Fn(&T) -> K) -> Vec<T> {
    let mut all = lists.concat();
    all.sort_by_key(&key);
    let copies = all.chunk_by(|a, b| key(a) == key(b));
    copies.filter(|copies| copies.iter().all(|it| *it == copies[0])).map(|copies| copies[0]).collect()
}
