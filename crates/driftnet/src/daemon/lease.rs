//! A hold's lease, noted in the data folder so that it outlasts a restart of the daemon.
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
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::files;

/// Longer than any survey line, and short enough that a forgotten hold costs less than a day.
pub const LONGEST: Duration = Duration::from_secs(12 * 3600);

const FILE: &str = "hold";
const READS: usize = 3;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Serialize, Deserialize)]
struct Lease {
    boot: String,
    until: Duration,
}

/// Notes leases on a thread of its own, since the disk may hang.
pub struct Keeper(mpsc::Sender<(Duration, mpsc::Sender<Saved>)>);

type Saved = Result<(), String>;

impl Keeper {
    pub fn start(data: PathBuf) -> io::Result<Self> {
        let (keeper, leases) = mpsc::channel::<(_, mpsc::Sender<_>)>();
        let keep = move || {
            if read(&data).is_err() {
                // Or each start would begin the 12 hours again. If this fails, the next one tries.
                let _ = save(&data, since_boot() + LONGEST);
            }
            for (until, caller) in leases {
                // Its command may have left.
                let _ = caller.send(save(&data, until).map_err(|error| format!("{error:#}")));
            }
        };
        thread::Builder::new().name("lease".into()).spawn(keep)?;
        Ok(Self(keeper))
    }

    pub fn save(&self, length: Duration) -> mpsc::Receiver<Saved> {
        let (caller, saved) = mpsc::channel();
        self.0.send((since_boot() + length, caller)).expect("a panic ends the daemon");
        saved
    }
}

fn save(data: &Path, until: Duration) -> Result<()> {
    let lease = Lease { boot: fs::read_to_string(BOOT_ID)?, until };
    files::replace(&data.join(FILE), &serde_json::to_vec(&lease)?)
}

/// For a boat that changes data folders.
pub fn carry(from: &Path, to: &Path) -> Result<()> {
    let left = remaining(from);
    if left > remaining(to) { save(to, since_boot() + left) } else { Ok(()) }
}

/// A note that cannot be read may be of any hold, and so counts as the longest.
pub fn remaining(data: &Path) -> Duration {
    read(data).unwrap_or_else(|error| {
        let what = "the note of a hold cannot be read, so this boat is held for 12 hours; `driftnet hold 0s` ends that";
        tracing::warn!(error = format!("{error:#}"), "{what}");
        LONGEST
    })
}

fn read(data: &Path) -> Result<Duration> {
    let read_once = || fs::read(data.join(FILE));
    let bytes = match (1..READS).fold(read_once(), |read, _| read.or_else(|_| read_once())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Duration::ZERO),
        bytes => bytes?,
    };
    let lease: Lease = serde_json::from_slice(&bytes)?;
    let is_of_this_boot = fs::read_to_string(BOOT_ID)? == lease.boot;
    Ok(if is_of_this_boot { lease.until.saturating_sub(since_boot()).min(LONGEST) } else { Duration::ZERO })
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the boot is in the past")
}
