//! Which second place shore last used, noted in the data folder.
//!
//! While a medium is not mounted, shore fills the folder underneath. The next time, that folder is not blank, and yet lacks
//! what only the medium has. The two are told apart by when each was given its charter.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Sender},
    },
    thread,
    time::{Duration, SystemTime},
};

use driftnet_store::SECOND_CHARTER;

use crate::{config::Config, files, timed};

const FILE: &str = "last-second";
const TRIES: usize = 3;
/// A medium may be mounted at any time.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum Last {
    /// No place has been noted.
    None,
    Founded(SystemTime),
    /// The note cannot be read, and so may be of any place.
    Unknown,
}

impl Last {
    pub fn noted_in(data: &Path) -> Self {
        match insist(|| fs::read(data.join(FILE))) {
            Ok(note) => serde_json::from_slice(&note).map_or(Self::Unknown, Self::Founded),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::None,
            Err(_) => Self::Unknown,
        }
    }

    /// A place whose charter cannot be looked at may be any.
    pub fn may_differ_from(self, second: &Path) -> bool {
        let is_there = |error: io::Error| error.kind() != io::ErrorKind::NotFound;
        self != Self::None && founded(second).map_or_else(is_there, |at| self != Self::Founded(at))
    }
}

fn founded(second: &Path) -> io::Result<SystemTime> {
    insist(|| fs::metadata(second.join(SECOND_CHARTER))?.modified())
}

fn insist<T>(look: impl Fn() -> io::Result<T>) -> io::Result<T> {
    (1..TRIES).fold(look(), |seen, _| seen.or_else(|_| look()))
}

/// What the note says now. It is kept in memory, since the data folder may die.
#[derive(Clone)]
pub struct Note {
    last: Arc<Mutex<Last>>,
    data: PathBuf,
    second: PathBuf,
}

impl Note {
    pub fn read(config: &Config) -> Self {
        let last = Arc::new(Mutex::new(Last::noted_in(&config.data)));
        Self { last, data: config.data.clone(), second: config.second.clone() }
    }

    /// Whether a place may be in use that it does not name, so that a start without that place would not miss it.
    pub fn may_be_of_another(&self) -> bool {
        let second = self.second.clone();
        match timed::briefly(move || Ok(founded(&second))) {
            Ok(Ok(at)) => *self.last() != Last::Founded(at),
            Ok(Err(error)) => error.kind() != io::ErrorKind::NotFound,
            Err(_) => true,
        }
    }

    /// On a thread of its own, since either disk may hang. It begins when it is told to: until shore has saved the pause
    /// that another place calls for, only the old note can tell the next start of it.
    pub fn follow(self) -> io::Result<Sender<()>> {
        let (begin, told) = mpsc::channel();
        let follow = move || {
            let Ok(()) = told.recv() else { return };
            loop {
                if let Some(at) = founded(&self.second).ok().filter(|&at| *self.last() != Last::Founded(at))
                    && let Ok(note) = serde_json::to_vec(&at)
                    && files::replace(&self.data.join(FILE), &note).is_ok()
                {
                    *self.last() = Last::Founded(at);
                }
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("last-second".into()).spawn(follow)?;
        Ok(begin)
    }

    fn last(&self) -> MutexGuard<'_, Last> {
        self.last.lock().expect("a panic ends the daemon")
    }
}
