//! Which second place shore last used, noted in the data folder.
//!
//! While a medium is not mounted, shore fills the folder underneath. The next time, that folder is not blank, and yet lacks
//! what only the medium has. The two are told apart by when each was given its charter.

use std::{
    fs, io,
    path::Path,
    sync::mpsc::{self, Sender},
    thread,
    time::{Duration, SystemTime},
};

use driftnet_store::SECOND_CHARTER;

use crate::{config::Config, files};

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

/// On a thread of its own, since either disk may hang. It begins when it is told to: until shore has saved the pause
/// that another place calls for, only the old note can tell the next start of it.
pub fn follow(config: &Config) -> io::Result<Sender<()>> {
    let (data, second) = (config.data.clone(), config.second.clone());
    let (begin, told) = mpsc::channel();
    let follow = move || {
        let Ok(()) = told.recv() else { return };
        let mut noted = Last::noted_in(&data);
        loop {
            if let Some(at) = founded(&second).ok().filter(|&at| noted != Last::Founded(at))
                && let Ok(note) = serde_json::to_vec(&at)
                && files::replace(&data.join(FILE), &note).is_ok()
            {
                noted = Last::Founded(at);
            }
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("last-second".into()).spawn(follow)?;
    Ok(begin)
}
