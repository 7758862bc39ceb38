//! Every timer of the launcher. The state machine counts in whole seconds.

use std::time::Duration;

// The state machine.

/// A daemon that is silent for this many seconds has hung. That leaves its successor time to hear of a model's rollback
/// and to revert, within the rollback's 30 seconds.
pub const SILENCE_S: u32 = 10;
/// A daemon that is not on trial may take longer to start. It gives a slow disk 20 seconds, and then runs `stop`.
pub const START_S: u32 = 30;
/// A daemon that has said that it will end may first spend 35 seconds on a revert.
pub const LEAVING_S: u32 = 45;
/// A run that lasts this long ends a series of crashes.
pub const STEADY_S: u32 = 60;

// Processes and the disk.

/// Time is counted in ticks, and never made up for. So a pause of the whole computer is not held against the daemon.
pub(crate) const TICK: Duration = Duration::from_secs(1);
/// A killed process that a hung disk holds up will never run again, so after this long the launcher goes on without it.
pub(crate) const KILL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often to look for the end of a daemon that has closed its socket.
pub(crate) const EXIT_POLL: Duration = Duration::from_millis(10);
/// Bounds a question to the packaged program. The slowest supported disk reads a release of the program in a tenth of this.
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// A `slots.json` that cannot be read in this time counts as empty.
pub(crate) const SLOTS_READ_TIMEOUT: Duration = Duration::from_secs(5);
