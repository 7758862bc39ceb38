//! Every timer of notifications.

use std::time::Duration;

/// How often each route reads shore's status.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The wait between two tries to read a route's file.
pub(super) const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The wait after a notification's first failure, which doubles with each further one.
pub(super) const FIRST_BACKOFF: Duration = Duration::from_secs(2);
/// The longest wait between two tries of a notification.
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(120);
/// Boats often fail together. After one notification of a kind, the rest wait this long and go as one.
pub(super) const BATCH_INTERVAL: Duration = Duration::from_secs(60);
/// How long a boat has to report that it has reverted. A boat that is in contact reports at least every ten minutes.
pub(super) const REVERT_REPORT_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// How long one of several shores waits for the entry of a boat's stop, from which they all take the notification's ID.
pub(super) const STOP_ENTRY_TIMEOUT: Duration = Duration::from_secs(15);
