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
/// A slot that was left for its crashes is tried again after this long without shore, and four times as long each time.
pub const SET_ASIDE_S: u32 = 120;
pub const LONGEST_SET_ASIDE_S: u32 = 86_400;

// Processes and the disk.

/// Time is counted in ticks, and never made up for. So a pause of the whole computer is not held against the daemon.
pub(crate) const TICK: Duration = Duration::from_secs(1);
/// A killed process that a hung disk holds up will never run again, so after this long the launcher goes on without it.
pub(crate) const KILL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often to look for the end of a daemon that has closed its socket, or of a save.
pub(crate) const EXIT_POLL: Duration = Duration::from_millis(10);
/// Bounds all the questions of one start together. The slowest supported disk reads a release of the program in a tenth of this.
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest that the launcher waits for `slots.json` to be read or saved.
pub(crate) const SLOTS_TIMEOUT: Duration = Duration::from_secs(2);
/// The bounds of the wait before a question that failed is asked again. It doubles each time.
pub(crate) const FIRST_RETRY: Duration = Duration::from_secs(4);
pub(crate) const SLOWEST_RETRY: Duration = Duration::from_secs(60);
/// A daemon that has given up a config which was set aside has this long to save that, before it is started again.
pub const RESTART_S: u32 = 3;
