//! Every timer of the web server.

use std::time::Duration;

/// How often the dashboard's and the metrics' snapshot is taken.
pub(super) const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);
/// Snapshots go on for this long after a page's request, so that an open page never waits for one.
pub(super) const SNAPSHOT_LINGER: Duration = Duration::from_secs(3);
/// A station that takes longer than this to give its status counts as not answering.
pub(super) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for a handshake, and for each request's head.
pub(super) const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection is drained before it is closed. Unread bytes would reset it, and the client could then miss why
/// its upload was refused.
pub(super) const LINGER: Duration = Duration::from_secs(2);
/// The wait after a failure to accept a connection, so that a lasting error takes no processor.
pub(super) const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a request's JSON body may take to arrive.
pub(super) const JSON_BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an upload or a download may stall.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request waits for its turn, if its caller has too many under way.
pub(super) const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// After any request but a poll, the next step of a command is on its way, or the reply still is. So the connection counts as
/// idle only after this long.
pub(super) const NEXT_STEP: Duration = Duration::from_secs(5);
