//! A hold's lease, noted in the data folder so that it outlasts a restart of the daemon.
//!
//! It is timed on the kernel's boot clock, which nobody can set. A reboot ends it: the detector has been
//! interrupted already, and no monotonic clock says for how long.

use std::{fs, path::Path, time::Duration};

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

pub fn save(data: &Path, length: Duration) -> Result<()> {
    let lease = Lease { boot: fs::read_to_string(BOOT_ID)?, until: since_boot() + length };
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
