//! A supervisor that keeps the deadline for `stop` in the place of a daemon that has died.
//!
//! The next daemon may be long in coming, since the launcher and a start both need the disk. Once that daemon is about
//! to load or stop the detector, it kills the deputy with all else that earlier runs have left.

use std::{
    io::{BufRead, BufReader, Read},
    os::unix::net::UnixStream,
    thread,
    time::Duration,
};

use anyhow::Result;
use driftnet_host::replica::boot_clock::since_boot;
use driftnet_node::{LOADED_BY, STOP_AFTER};

use super::{Outcome, processes::is_living_parent};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long each try has. The second is the last that can be in time, and the third allows for a slow command.
const LIMITS: [Duration; 3] =
    [LOADED_BY.saturating_sub(STOP_AFTER), Duration::from_secs(20), Duration::from_secs(60)];

/// Any byte on the `socket` dismisses the deputy, and so does a load that makes it needless. `run` supervises the command, as for a daemon on the socket that it is given.
pub fn serve(
    mut socket: &UnixStream,
    daemon: u32,
    mut due: Duration,
    is_needless: impl Fn() -> bool,
    run: impl Fn(UnixStream) -> Result<()>,
) -> Result<()> {
    socket.set_nonblocking(true)?;
    for limit in LIMITS {
        loop {
            // In this order, so that the daemon's last word is heard.
            let is_due = since_boot() >= due && !is_living_parent(daemon);
            if socket.read(&mut [0]).is_ok_and(|read| read > 0) {
                return Ok(());
            }
            if is_due {
                break;
            }
            thread::sleep(POLL_INTERVAL);
        }
        if is_needless() {
            break;
        }
        due = since_boot() + limit;
        let (near, far) = UnixStream::pair()?;
        let waiting = thread::Builder::new().spawn(move || succeeds_within(limit, near))?;
        // The outcome is what counts, and not whether all that the command started could be killed.
        let _ = run(far);
        if waiting.join().is_ok_and(|has_succeeded| has_succeeded) {
            break;
        }
    }
    Ok(())
}

/// Hangs up as it returns, which ends the command.
fn succeeds_within(limit: Duration, socket: UnixStream) -> bool {
    let mut line = String::new();
    socket.set_read_timeout(Some(limit)).and_then(|()| BufReader::new(socket).read_line(&mut line)).is_ok()
        && serde_json::from_str(&line).is_ok_and(|outcome: Outcome| outcome.result.is_ok())
}
