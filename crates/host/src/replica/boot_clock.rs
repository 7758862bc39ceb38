//! The kernel's boot clock, which nobody can set, and which runs on while no daemon does.

use std::{fs, io, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// A time means something only within the boot that has this name.
pub fn this_boot() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

pub fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the boot is in the past")
}
