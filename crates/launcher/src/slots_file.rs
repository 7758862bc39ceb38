//! The file `slots.json` in the data folder. A thread of its own reads and writes it, because the launcher must go on
//! watching the daemon while the disk hangs.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, Sender},
    thread,
};

use crate::{Slots, timers};

const NAME: &str = "slots.json";
const DRAFT: &str = "slots.json.new";

pub struct SlotsFile(Sender<(Slots, Sender<io::Result<()>>)>);

impl SlotsFile {
    /// A file that is missing or unreadable counts as empty. The packaged program then runs, and tries the newest
    /// releases again.
    pub fn open(data: PathBuf) -> (Self, Slots) {
        let (found, reading) = mpsc::channel();
        let (writes, queue) = mpsc::channel::<(Slots, Sender<_>)>();
        thread::spawn(move || {
            let bytes = fs::read(data.join(NAME)).unwrap_or_default();
            let _ = found.send(serde_json::from_slice(&bytes).unwrap_or_default());
            queue.into_iter().for_each(|(slots, done)| _ = done.send(write(&data, &slots)));
        });
        (Self(writes), reading.recv_timeout(timers::SLOTS_READ_TIMEOUT).unwrap_or_default())
    }

    /// Returns where the result will come, once the file is synced.
    pub fn save(&self, slots: &Slots) -> Receiver<io::Result<()>> {
        let (done, result) = mpsc::channel();
        self.0.send((slots.clone(), done)).expect("the thread lasts as long as its queue");
        result
    }
}

/// A power cut leaves either the old file or the new one.
fn write(data: &Path, slots: &Slots) -> io::Result<()> {
    let mut draft = File::create(data.join(DRAFT))?;
    draft.write_all(&serde_json::to_vec_pretty(slots)?)?;
    draft.sync_all()?;
    fs::rename(data.join(DRAFT), data.join(NAME))?;
    File::open(data)?.sync_all()
}
