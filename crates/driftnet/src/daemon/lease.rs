//! A hold's lease, noted in both places so that it outlasts a restart of the daemon, and a data folder that is put back.
//!
//! It is timed on the kernel's boot clock, which nobody can set. A reboot ends it: the detector has been
//! interrupted already, and no monotonic clock says for how long.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::boot_clock::{since_boot, this_boot};
use crate::{config::Config, files, timed};

/// Longer than any survey line, and short enough that a forgotten hold costs less than a day.
pub const LONGEST: Duration = Duration::from_secs(12 * 3600);

const FILE: &str = "hold";
const READS: usize = 3;
/// No hold or start waits longer for the second place.
const SECOND_ANSWERS: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Lease {
    boot: String,
    until: Duration,
    /// Of two notes, the later counts.
    #[serde(default)]
    taken: Duration,
}

impl Lease {
    fn left(self) -> Duration {
        self.until.saturating_sub(since_boot()).min(LONGEST)
    }
}

/// Notes leases on a thread for each place, since either may hang.
pub struct Keeper([mpsc::Sender<(Duration, Duration, mpsc::Sender<Saved>)>; 2]);

type Saved = Result<(), String>;

/// The answers of the data folder and of the second place.
pub struct Saving([mpsc::Receiver<Saved>; 2]);

impl Keeper {
    pub fn start(config: &Config) -> io::Result<Self> {
        let keep = |folder: PathBuf, is_data: bool| {
            let (keeper, leases) = mpsc::channel::<(_, _, mpsc::Sender<_>)>();
            let keep = move || {
                if is_data && read(&folder).is_err() {
                    // Or each start would begin the 12 hours again. If this fails, the next one tries.
                    let _ = save(&folder, since_boot(), LONGEST);
                }
                for (taken, length, caller) in leases {
                    // Its command may have left.
                    let _ = caller.send(save(&folder, taken, length).map_err(|error| format!("{error:#}")));
                }
            };
            thread::Builder::new().name("lease".into()).spawn(keep).map(|_| keeper)
        };
        Ok(Self([keep(config.data.clone(), true)?, keep(config.second.clone(), false)?]))
    }

    pub fn save(&self, length: Duration) -> Saving {
        let taken = since_boot();
        Saving(self.0.each_ref().map(|place| {
            let (caller, saved) = mpsc::channel();
            place.send((taken, length, caller)).expect("a panic ends the daemon");
            saved
        }))
    }
}

impl Saving {
    /// It is the data folder's answer that counts, since a start may not wait for the second place.
    pub fn wait(self, patience: Duration) -> Saved {
        let [data, second] = self.0;
        let _ = second.recv_timeout(SECOND_ANSWERS);
        data.recv_timeout(patience).unwrap_or_else(|_| Err("the disk does not answer".into()))
    }
}

fn save(folder: &Path, taken: Duration, length: Duration) -> Result<()> {
    let lease = Lease { boot: this_boot()?, until: taken + length, taken };
    files::replace(&folder.join(FILE), &serde_json::to_vec(&lease)?)
}

/// For a boat that changes data folders.
pub fn carry(from: &Path, to: &Path) -> Result<()> {
    let left = remaining(from, None);
    if left > remaining(to, None) { save(to, since_boot(), left) } else { Ok(()) }
}

/// A note in `data` that cannot be read may be of any hold, and so counts as the longest.
pub fn remaining(data: &Path, second: Option<PathBuf>) -> Duration {
    let spare = second.and_then(|second| timed::within(SECOND_ANSWERS, move || read(&second)).ok()?);
    match read(data) {
        Ok(own) => spare.into_iter().chain(own).max_by_key(|it| it.taken).map_or(Duration::ZERO, Lease::left),
        Err(error) => {
            let what = "the note of a hold cannot be read, so this boat is held for 12 hours; `driftnet hold 0s` ends that";
            tracing::warn!(error = format!("{error:#}"), "{what}");
            LONGEST
        }
    }
}

/// Only a lease of this boot.
fn read(folder: &Path) -> Result<Option<Lease>> {
    let read_once = || fs::read(folder.join(FILE));
    let bytes = match (1..READS).fold(read_once(), |read, _| read.or_else(|_| read_once())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let lease: Lease = serde_json::from_slice(&bytes)?;
    Ok((this_boot()? == lease.boot).then_some(lease))
}
