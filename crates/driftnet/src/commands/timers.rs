//! Every timer of the commands.

use std::time::Duration;

// Waiting for a station.

/// How often `hold` and `logs` ask shore whether the boats have answered.
pub(super) const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long `hold` waits by default, which lets a boat that is in contact confirm.
pub(super) const HOLD_CONFIRM_TIMEOUT: Duration = Duration::from_secs(30);
/// However short `--timeout` is, shore has this long to confirm the order of `rollout`.
pub(super) const MIN_ORDER_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for `hold` and `logs`, where a short `--timeout` only means that the boats are not waited for.
pub(super) const MIN_BOAT_ORDER_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a rollback waits to learn how many boats it will change.
pub(super) const REVERT_COUNT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long `guard` waits for the daemon, and for the second place.
pub(super) const GUARD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long `recover` waits for the second place, since the detector waits for `recover`.
pub(super) const RECOVER_SECOND_PLACE_TIMEOUT: Duration = Duration::from_secs(2);

// Publishing and importing.

/// How long shore may take to build a release's base. That takes seconds, or minutes on a slow disk.
pub(super) const BASE_BUILD_TIMEOUT: Duration = Duration::from_secs(600);
/// How long to wait for more bytes of a base that must come from the boats.
pub(super) const BASE_FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a command asks whether the base is built.
pub(super) const BASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

// Showing progress.

/// How often `rollout --wait` asks shore.
pub(super) const ROLLOUT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A log gets a line when the stage or the verdict changes, and otherwise no more often than this.
pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// A line is repeated this often even with no change, since some pipelines end a job that prints nothing.
pub(super) const UNCHANGED_PROGRESS_INTERVAL: Duration = Duration::from_secs(60);
/// How often `status --watch` asks the station.
pub(super) const WATCH_INTERVAL: Duration = Duration::from_secs(2);
/// How often a spinner is drawn.
pub(super) const SPINNER_INTERVAL: Duration = Duration::from_millis(100);
