//! Which second place shore last used, noted in the data folder.
//!
//! While a medium is not mounted, shore fills the folder underneath. The next time, that folder is not blank, and yet lacks
//! what only the medium has. The two are told apart by when each was given its charter.

use std::{
    fs, io,
    path::Path,
    thread,
    time::{Duration, SystemTime},
};

use driftnet_store::SECOND_CHARTER;

use crate::{config::Config, files};

const FILE: &str = "last-second";
/// A medium may be mounted at any time.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub struct Founded(SystemTime);

impl Founded {
    pub fn of(second: &Path) -> Option<Self> {
        fs::metadata(second.join(SECOND_CHARTER)).and_then(|it| it.modified()).ok().map(Self)
    }

    pub fn noted_in(data: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(data.join(FILE)).ok()?).ok().map(Self)
    }
}

/// On a thread of its own, since either disk may hang.
pub fn follow(config: &Config) -> io::Result<()> {
    let (data, second) = (config.data.clone(), config.second.clone());
    let follow = move || {
        let mut noted = Founded::noted_in(&data);
        loop {
            if let Some(founded) = Founded::of(&second).filter(|&it| Some(it) != noted)
                && let Ok(note) = serde_json::to_vec(&founded.0)
                && files::replace(&data.join(FILE), &note).is_ok()
            {
                noted = Some(founded);
            }
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("last-second".into()).spawn(follow).map(drop)
}
