//! Every timer of the API's client.

use std::time::Duration;

/// The time that a shore has to connect and say how it is.
pub(super) const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// The next shore is tried as well once this one has been silent for so long.
pub(super) const NEXT_SHORE_DELAY: Duration = Duration::from_millis(300);
/// Once a shore has answered that can only roll back, a better one has this long to answer.
pub(super) const FIT_SHORE_TIMEOUT: Duration = Duration::from_secs(1);
/// The kernel gives a connection up when the other computer has acknowledged nothing for this long.
pub(super) const TCP_TIMEOUT: Duration = Duration::from_secs(30);
/// How often the kernel probes an idle connection, so that a shore which has lost its power is noticed.
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The wait before a shore that has hung up is greeted again.
pub(super) const GREETING_RETRY_DELAY: Duration = Duration::from_millis(50);
