//! Every timer of a command's calls to a station.

use std::time::Duration;

/// How long a station may be silent, which is enough to sync the largest delta on a slow disk.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(300);
/// A shore that has not answered a question or a rollback in this time is left for another.
pub(super) const FAILOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long to wait for a neighbour to confirm a rollback. If its answer is lost, its next hello comes within five seconds.
pub(super) const IN_STEP_TIMEOUT: Duration = Duration::from_secs(6);
/// How often to ask the station whether a neighbour has confirmed.
pub(super) const IN_STEP_POLL_INTERVAL: Duration = Duration::from_millis(100);
