//! What a route keeps in the data folder. No trouble with that disk may keep anyone from being woken.

use std::{
    fs, io,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{queue::Queue, timers, triggers::Triggers};
use crate::{files, timed};

const READS: usize = 5;

/// Both parts are saved in one file, so that nothing is marked as seen without being queued.
#[derive(Serialize, Deserialize)]
pub struct Memory {
    pub triggers: Triggers,
    pub queue: Queue,
}

/// Writes on a thread of its own, since the disk may hang.
pub struct Keeper {
    file: PathBuf,
    latest: Arc<Mutex<Vec<u8>>>,
    writer: thread::Thread,
}

impl Keeper {
    pub fn start(file: PathBuf) -> io::Result<Self> {
        let (latest, mut saved) = (Arc::<Mutex<Vec<u8>>>::default(), Vec::new());
        let (path, to_save) = (file.clone(), latest.clone());
        let write = move || {
            loop {
                thread::park();
                let bytes = to_save.lock().expect("a panic ends the daemon").clone();
                if bytes != saved && files::replace(&path, &bytes).is_ok() {
                    saved = bytes;
                }
            }
        };
        let writer = thread::Builder::new().name("notify".into()).spawn(write)?.thread().clone();
        Ok(Self { file, latest, writer })
    }

    /// With no file, all before `since_s` is history. A route whose file cannot be read does not know what it has told, so
    /// it tells all of the recent audit log again.
    pub fn read(&self, since_s: u64) -> Memory {
        let since = |unix_s| Memory { triggers: Triggers::since(unix_s), queue: Queue::default() };
        for _ in 0..READS {
            match self.read_once() {
                Ok(memory) => return memory.unwrap_or_else(|| since(since_s)),
                Err(error) => tracing::warn!(%error, "cannot read {}", self.file.display()),
            }
            thread::sleep(timers::READ_RETRY_INTERVAL);
        }
        since(0)
    }

    fn read_once(&self) -> Result<Option<Memory>> {
        let file = self.file.clone();
        timed::briefly(move || match fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        })
    }

    /// Each call also tries a save that has failed again.
    pub fn save(&self, memory: &Memory) {
        *self.latest.lock().expect("a panic ends the daemon") =
            serde_json::to_vec(memory).expect("it is plain data");
        self.writer.unpark();
    }
}
