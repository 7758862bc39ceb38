//! A thread for each of shore's places, which files the history there and mends it, and a third that reads it for other shores.
//!
//! - Nothing waits for any of them. What a slow place has no room for is dropped, and made up for later.
//! - The file is opened anew for each batch, since a place may be emptied, replaced or mounted at any time.
//! - Each clerk looks after its own file. Only the second place's gives each file what only the other has, and it never holds
//!   one while it waits for the other.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use driftnet_history::{Dossier, Filed, Filing, Lookup};
use driftnet_release::BoatId;
use driftnet_store::{Place, check_format};

use super::{Database, Files, Reader, sums::is_damage};

/// A quarter of an hour's filings, in a fleet of 1,000.
const QUEUE: usize = 4096;
/// A chore is done at a start, as soon as there is cause but no sooner than this after the last time, and otherwise once a day.
const LEAST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(86_400);
/// A commit that another program's read is holding up lets other readers in for this long, and then tries again.
const BUSY_REST: Duration = Duration::from_secs(1);
const READ_PATIENCE: Duration = Duration::from_secs(30);
/// The store clears a file with this ending away at a start.
const DRAFT: &str = "history.db.draft";
const BOTH: [Place; 2] = [Place::Data, Place::Second];

pub struct Clerks {
    places: [SyncSender<Filing>; 2],
    lookups: SyncSender<(BoatId, Lookup)>,
    may_differ: Arc<AtomicBool>,
}

struct Clerk<A> {
    place: Place,
    files: Files,
    may_differ: Arc<AtomicBool>,
    answer: A,
    /// Whether the log has told of a failure, and nothing has succeeded since.
    has_warned: bool,
    /// The rest after a repair. It doubles, so that a disk that spoils every file is not filled with them.
    rest_after_damage: Duration,
}

/// When a chore was last done, and how long it is to rest.
#[derive(Default)]
struct Chore(Option<(Instant, Duration)>);

impl Chore {
    fn is_due(&self, has_cause: &AtomicBool) -> bool {
        let has_rested = self.0.is_none_or(|(at, rest)| at.elapsed() >= rest);
        let is_overdue = self.0.is_none_or(|(at, _)| at.elapsed() >= LONGEST_REST);
        has_rested && (has_cause.swap(false, Ordering::Relaxed) || is_overdue)
    }

    fn rest(&mut self, length: Duration) {
        self.0 = Some((Instant::now(), length.max(LEAST_REST)));
    }
}

impl Clerks {
    /// `answer` is called on the threads.
    pub fn start(files: &Files, answer: impl Fn(Place, Filed) + Clone + Send + 'static) -> io::Result<Self> {
        let may_differ = Arc::new(AtomicBool::new(true));
        let thread = || thread::Builder::new().name("history".into());
        let start = |place| {
            let (queue, filings) = mpsc::sync_channel(QUEUE);
            let (files, may_differ, answer) = (files.clone(), may_differ.clone(), answer.clone());
            let clerk =
                Clerk { place, files, may_differ, answer, has_warned: false, rest_after_damage: LEAST_REST };
            thread().spawn(move || clerk.serve(&filings)).map(|_| queue)
        };
        let places = [start(Place::Data)?, start(Place::Second)?];
        let ((lookups, asked), files) = (mpsc::sync_channel(QUEUE), files.clone());
        thread().spawn(move || {
            let answers = asked.into_iter().filter_map(|(boat, lookup)| look_up(&files, boat, &lookup));
            answers.for_each(|filed| answer(Place::Data, filed));
        })?;
        Ok(Self { places, lookups, may_differ })
    }

    pub fn file(&self, filing: Filing) {
        if let Filing::Read(boat, lookup) = filing {
            // Shore asks again.
            let _ = self.lookups.try_send((boat, lookup));
            return;
        }
        for queue in &self.places {
            self.may_differ.fetch_or(queue.try_send(filing.clone()).is_err(), Ordering::Relaxed);
        }
    }
}

fn look_up(files: &Files, boat: BoatId, lookup: &Lookup) -> Option<Filed> {
    let mut reader = Reader::new(files, READ_PATIENCE);
    let own = if lookup.needs_readings() {
        reader.dossier(boat)
    } else {
        Dossier::of(reader.chronicle(boat), Vec::new())
    };
    reader.ensure_any().ok().map(|()| lookup.answer(boat, own))
}

impl<A: Fn(Place, Filed)> Clerk<A> {
    fn serve(mut self, filings: &Receiver<Filing>) {
        let (mut inspection, mut comparison) = (Chore::default(), Chore::default());
        loop {
            if inspection.is_due(&self.files.of(self.place).is_suspect) {
                inspection.rest(self.inspect());
            }
            if self.place == Place::Second && comparison.is_due(&self.may_differ) {
                let (began, result) = (Instant::now(), self.compare());
                self.note(result);
                // A place that keeps failing must not keep the other's disk busy.
                comparison.rest(began.elapsed() * 20);
            }
            match filings.recv_timeout(LEAST_REST) {
                Ok(first) => {
                    self.file(&Vec::from_iter([first].into_iter().chain(filings.try_iter().take(QUEUE))))
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn file(&mut self, batch: &[Filing]) {
        loop {
            let filed =
                self.files.of(self.place).is_ours().then(|| self.with(self.place, |it| it.file(batch)));
            let is_busy = filed.as_ref().is_some_and(|it| it.as_ref().is_err_and(Database::is_busy));
            let answers = self.note(filed.transpose());
            self.files.of(self.place).is_failing.store(answers.is_none(), Ordering::Relaxed);
            if !is_busy {
                return answers.into_iter().flatten().for_each(|filed| (self.answer)(self.place, filed));
            }
            thread::sleep(BUSY_REST);
        }
    }

    /// `Ok(None)` means that the work was not tried.
    fn note<T>(&mut self, result: Result<Option<T>>) -> Option<T> {
        if let Some(error) = result.as_ref().err().filter(|_| !self.has_warned) {
            tracing::warn!(error = format!("{error:#}"), "the history cannot be saved in both places");
        }
        self.has_warned = result.is_err();
        let done = result.ok().flatten();
        self.may_differ.fetch_or(done.is_none(), Ordering::Relaxed);
        done
    }

    fn with<T>(&self, place: Place, work: impl FnOnce(&mut Database) -> Result<T>) -> Result<T> {
        let file = self.files.of(place);
        check_format(&file.replica.disk())?;
        let in_use = file.in_use.lock().expect("a panic ends the daemon");
        let (mut is_new, mut is_damaged) = (false, false);
        let result = Database::open(&file.folder()).and_then(|(mut database, was_made)| {
            let result = work(&mut database);
            (is_new, is_damaged) = (was_made, database.is_damaged);
            result
        });
        drop(in_use);
        file.is_suspect.fetch_or(is_damaged || result.as_ref().is_err_and(is_damage), Ordering::Relaxed);
        if is_new || is_damaged {
            self.begin_again(place);
        }
        result.with_context(|| format!("cannot use {}", file.path().display()))
    }

    /// The file may lack some of what it had.
    fn begin_again(&self, place: Place) {
        self.may_differ.store(true, Ordering::Relaxed);
        (self.answer)(place, Filed::BegunAgain);
    }

    /// Checks the whole file, and repairs it if need be. Returns how long to rest.
    fn inspect(&mut self) -> Duration {
        let (began, files) = (Instant::now(), self.files.clone());
        let file = files.of(self.place);
        if !file.path().exists() || !file.is_ours() {
            return LEAST_REST;
        }
        let Err(error) = self.with(self.place, Database::inspect) else { return began.elapsed() };
        let result = if is_damage(&error) { self.repair(&error) } else { Err(error) };
        file.is_suspect.store(result.is_err(), Ordering::Relaxed);
        if self.note(result.map(Some)).is_none() {
            return began.elapsed() * 20;
        }
        let rest = self.rest_after_damage;
        self.rest_after_damage = LONGEST_REST.min(rest * 2);
        rest
    }

    /// Replaces the file by one with all that is sound in it. The other place, the other shores and the boats bring the rest.
    fn repair(&self, damage: &anyhow::Error) -> Result<()> {
        let file = self.files.of(self.place);
        let (folder, draft) = (file.folder(), file.replica.path(DRAFT));
        let mut reader = Reader::new(&Files::only_in(&folder), READ_PATIENCE);
        let mut replace = || {
            let _ = fs::remove_file(&draft);
            reader.copy_to(&folder, DRAFT)?;
            ensure!(!reader.is_interrupted(), reader.faults().concat());
            let _alone = file.in_use.lock().expect("a panic ends the daemon");
            Database::replace(&folder, DRAFT)
        };
        let aside = replace().inspect_err(|_| _ = fs::remove_file(&draft));
        let aside = aside.with_context(|| format!("{damage:#}, and it cannot be repaired"))?;
        tracing::warn!(error = format!("{damage:#}"), aside = %aside.display(), "the history's file was damaged, and is replaced");
        self.begin_again(self.place);
        Ok(())
    }

    /// Gives each file whatever only the other has.
    fn compare(&self) -> Result<Option<()>> {
        if !self.files.of(Place::Second).is_ours() {
            return Ok(None);
        }
        if !self.files.all().iter().any(|it| it.path().exists()) {
            return Ok(Some(()));
        }
        let [in_data, in_second] =
            BOTH.map(|place| self.with(place, |it| it.boats().and(it.names()).whole()));
        let ((data_boats, data_names), (second_boats, second_names)) = (in_data?, in_second?);
        for &boat in data_boats.union(&second_boats) {
            let [in_data, in_second] = BOTH.map(|place| self.with(place, |it| it.dossier(boat).whole()));
            let (in_data, in_second) =
                ((data_names.get(&boat), in_data?), (second_names.get(&boat), in_second?));
            if in_data != in_second {
                let name = in_data.0.or(in_second.0);
                let [to_data, to_second] = [(Place::Data, in_second.1), (Place::Second, in_data.1)]
                    .map(|(to, dossier)| self.with(to, |it| it.take_in(boat, name, &dossier)));
                to_data.and(to_second)?;
            }
        }
        Ok(Some(()))
    }
}
