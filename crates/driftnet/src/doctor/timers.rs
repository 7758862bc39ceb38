//! Every timer of `doctor`.

use std::time::Duration;

/// How long to wait for a daemon that does not answer. It may be starting, and opening its data folder would lock it out.
pub(super) const DAEMON_START_DELAY: Duration = Duration::from_secs(1);
/// How long a daemon that has its data folder may take to answer.
pub(super) const DAEMON_START_TIMEOUT: Duration = Duration::from_secs(60);
/// A shell finds out at once that it cannot run something, so the doctor does not wait for a long `check` to end.
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest time for which the disk's speed is measured.
pub(super) const DISK_SAMPLE_TIME: Duration = Duration::from_secs(3);
/// How long each group of stations has to answer a question on the radio.
pub(super) const QUESTION_INTERVAL: Duration = Duration::from_millis(130);
/// How long to wait for the first answer, which is enough for a radio a hundred times slower than a 2 Mbps one to
/// empty its queue.
pub(super) const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause before one station is asked again. A daemon answers once a second at most.
pub(super) const ANSWER_INTERVAL: Duration = Duration::from_secs(1);
