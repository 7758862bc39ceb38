//! A thread for each of shore's places, which files the history there.
//!
//! - Nothing waits for either thread. What a slow place has no room for is dropped, and made up for later.
//! - The file is opened anew for each batch, since a place may be emptied, replaced or mounted at any time.
//! - Only the second place's thread uses both files, and it never holds one while it waits for the other.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use driftnet_history::{Filed, Filing};
use driftnet_store::{Place, check_format};

use super::{Database, FILE};
use crate::replica::{Replica, Replicas};

/// A quarter of an hour's filings, in a fleet of 1,000.
const QUEUE: usize = 4096;
/// The two files are compared at a start, this long after one may have missed something, and otherwise once a day.
const MEND_INTERVAL: Duration = Duration::from_secs(5);
const MAX_MEND_INTERVAL: Duration = Duration::from_secs(86_400);

pub struct Clerks {
    data: SyncSender<Filing>,
    second: SyncSender<Filing>,
    may_differ: Arc<AtomicBool>,
}

#[derive(Clone)]
struct Clerk {
    place: Place,
    replicas: Replicas,
    charter: Bytes,
    may_differ: Arc<AtomicBool>,
    /// Whether the log has told of a failure, and nothing has succeeded since.
    is_failing: bool,
}

impl Clerks {
    /// `answer` is called on the threads.
    pub fn start(
        replicas: &Replicas,
        charter: &Bytes,
        answer: impl Fn(Place, Filed) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let may_differ = Arc::new(AtomicBool::new(true));
        let start = |place| {
            let ((queue, filings), answer) = (mpsc::sync_channel(QUEUE), answer.clone());
            let (replicas, charter, may_differ) = (replicas.clone(), charter.clone(), may_differ.clone());
            let clerk = Clerk { place, replicas, charter, may_differ, is_failing: false };
            thread::Builder::new().name("history".into()).spawn(move || clerk.serve(&filings, answer))?;
            io::Result::Ok(queue)
        };
        Ok(Self { data: start(Place::Data)?, second: start(Place::Second)?, may_differ })
    }

    pub fn file(&self, filing: Filing) {
        let second = (!matches!(filing, Filing::Read(_))).then(|| self.second.try_send(filing.clone()));
        if self.data.try_send(filing).is_err() || matches!(second, Some(Err(_))) {
            self.may_differ.store(true, Ordering::Relaxed);
        }
    }
}

impl Clerk {
    fn serve(mut self, filings: &Receiver<Filing>, answer: impl Fn(Place, Filed)) {
        let mut mended: Option<(Instant, Duration)> = None;
        loop {
            let is_due = mended.is_none_or(|(at, rest)| at.elapsed() >= rest);
            let is_overdue = mended.is_some_and(|(at, _)| at.elapsed() >= MAX_MEND_INTERVAL);
            if self.place == Place::Second
                && is_due
                && (self.may_differ.swap(false, Ordering::Relaxed) || is_overdue)
            {
                let (began, result) = (Instant::now(), self.mend());
                self.note(result);
                // A place that keeps failing must not keep the other's disk busy.
                mended = Some((Instant::now(), MEND_INTERVAL.max(began.elapsed() * 20)));
            }
            let batch = match filings.recv_timeout(MEND_INTERVAL) {
                Ok(first) => Vec::from_iter([first].into_iter().chain(filings.try_iter().take(QUEUE))),
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let filed = self.is_ours(self.place).then(|| self.with(self.place, |it| it.file(&batch)));
            self.note(filed.transpose()).into_iter().flatten().for_each(|filed| answer(self.place, filed));
        }
    }

    /// `Ok(None)` means that the work was not tried.
    fn note<T>(&mut self, result: Result<Option<T>>) -> Option<T> {
        if let Some(error) = result.as_ref().err().filter(|_| !self.is_failing) {
            tracing::warn!(error = format!("{error:#}"), "the history cannot be saved in both places");
        }
        self.is_failing = result.is_err();
        let done = result.ok().flatten();
        self.may_differ.fetch_or(done.is_none(), Ordering::Relaxed);
        done
    }

    fn replica(&self, place: Place) -> &Replica {
        if place == Place::Data { &self.replicas.data } else { &self.replicas.second }
    }

    /// The store founds the second place, and tells of its troubles.
    fn is_ours(&self, place: Place) -> bool {
        place == Place::Data || self.replicas.second.has_charter(&self.charter) == Some(true)
    }

    fn with<T>(&self, place: Place, work: impl FnOnce(&mut Database) -> Result<T>) -> Result<T> {
        let (replica, folder) = (self.replica(place), self.replica(place).path(""));
        check_format(&replica.disk())?;
        let result = Database::open(&folder).and_then(|(mut database, is_new)| {
            self.may_differ.fetch_or(is_new, Ordering::Relaxed);
            work(&mut database)
        });
        result.map_err(|error| explain(&folder, error))
    }

    /// Gives each file whatever only the other has.
    fn mend(&self) -> Result<Option<()>> {
        const BOTH: [Place; 2] = [Place::Data, Place::Second];
        if !self.is_ours(Place::Second) {
            return Ok(None);
        }
        if !BOTH.iter().any(|&place| self.replica(place).path(FILE).exists()) {
            return Ok(Some(()));
        }
        let [in_data, in_second] = BOTH.map(|place| self.with(place, |it| it.boats()));
        for (boat, name) in BTreeMap::from_iter(in_data?.into_iter().chain(in_second?)) {
            let [in_data, in_second] = BOTH.map(|place| self.with(place, |it| it.summary(boat)));
            if in_data? != in_second? {
                for [from, to] in [[Place::Second, Place::Data], BOTH] {
                    let filings = self.with(from, |it| it.all_of(boat, &name))?;
                    self.with(to, |it| it.file(&filings))?;
                }
            }
        }
        Ok(Some(()))
    }
}

/// A file that is damaged makes way for a new one, which the other place and the boats then fill.
fn explain(folder: &Path, error: anyhow::Error) -> anyhow::Error {
    match Database::is_damage(&error).then(|| Database::set_aside(folder)) {
        Some(Ok(aside)) => error.context(format!("it was damaged, and is now {}", aside.display())),
        _ => error.context(format!("cannot use {}", folder.join(FILE).display())),
    }
}
