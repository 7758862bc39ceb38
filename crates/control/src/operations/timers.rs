//! Every timer of the operations.

use std::time::Duration;

/// How long a command waits for a restored shore to meet a boat. An order to stage waits as long.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a command asks whether a restored shore has met a boat.
pub(super) const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long `backup` and `restore` wait for a second place, which may hang.
pub const BACKUP_SECOND_PLACE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a backup through the API may be silent. Shore sends nothing until it has copied and verified every model.
pub const REMOTE_BACKUP_TIMEOUT: Duration = Duration::from_secs(3600);
/// A place that takes longer over one read of the history is left out of a backup. The first may copy the whole file.
pub const BACKUP_HISTORY_TIMEOUT: Duration = Duration::from_secs(120);
