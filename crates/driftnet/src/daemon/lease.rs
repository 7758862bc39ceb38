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

/// A note that cannot be read holds nothing up.
pub fn remaining(data: &Path) -> Duration {
    let lease = fs::read(data.join(FILE)).ok().and_then(|bytes| serde_json::from_slice::<Lease>(&bytes).ok());
    let lease = lease.filter(|lease| fs::read_to_string(BOOT_ID).is_ok_and(|boot| boot == lease.boot));
    lease.map_or(Duration::ZERO, |lease| lease.until.saturating_sub(since_boot()).min(LONGEST))
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the boot is in the past")
}
