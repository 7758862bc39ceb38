//! Every interval, timeout and tolerance of the rig. All are in real time.

use std::time::Duration;

use crate::units::{MILLISECOND, MINUTE, Micros, SECOND};

// The run and its daemons.

/// How often the daemons' logs are read. Their lines carry their own times, so this only delays a `when` event.
pub const LOG_READ_INTERVAL: Micros = 20 * MILLISECOND;
/// How often `--progress` prints a line.
pub const PROGRESS_INTERVAL: Micros = 5 * SECOND;
/// How long a daemon may take to open its sockets. That takes milliseconds, unless a thousand others are starting too.
pub const DAEMON_START_TIMEOUT: Micros = MINUTE;
/// How often the rig checks whether a daemon has started or died. The scenario's next event waits for that.
pub const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How often any other waiting thread checks its condition. This is short beside every timeout below.
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a volume may stay busy. A killed daemon's detector command can take a moment to close its files.
pub const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(10);

// The radio.

/// How often the antennas are read: a twentieth of the default latency, which is the slack that the radio has.
/// Sleeping between sweeps, instead of waiting on the sockets, spares every daemon's `send` the cost of waking a thread.
pub const SWEEP_INTERVAL: Duration = Duration::from_millis(1);
/// The lag that is allowed even to a radio with no jitter, since a sweep alone takes a millisecond or two.
pub const MIN_ALLOWED_LAG: Micros = 5 * MILLISECOND;
/// The most by which a timestamp may be out when it is converted to the run's time. This is one backoff slot.
pub const MAX_CLOCK_ERROR: Micros = 20;
/// The shortest read timeout of an attacker's socket, which refuses a timeout of zero.
pub const MIN_READ_TIMEOUT: Duration = Duration::from_micros(100);

// etcd.

/// How long a new etcd cluster may take to serve, even on a busy machine.
pub const ETCD_START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the operator waits for a shore to become current, which may take a new etcd cluster and then the boats.
pub const RECOVERY_TIMEOUT: Micros = 240 * SECOND;
/// How often etcd's members are checked, and a failed repair is tried again.
pub const ETCD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

// Many hosts.

/// How long the hub waits for every host to start, and later for its last results. Each takes seconds when all is well.
pub const HOST_TIMEOUT: Duration = Duration::from_secs(300);
/// A host that joins later than this, with an empty disk, has replaced another. Waiting hosts ask ten times a second.
pub const JOIN_WINDOW: Micros = 5 * SECOND;
/// How long a host waits for one packet. Results that have no ack by then are sent again.
pub const RECEIVE_TIMEOUT: Duration = Duration::from_millis(100);
/// How often a host sends its results. Their lines carry their own times, so this only delays a `when` event.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A host whose sleeping thread wakes this late was paused. Such a thread never waits so long for a core.
pub const PAUSE_THRESHOLD: Micros = SECOND;
/// How often stamps go to the hub, and fates come back. Fifty hosts then cost the hub 25,000 packets a second.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// How far the hub's radio model runs behind the clock: a batch, and as long again for the network. With the batch of
/// fates, that leaves 8 ms of the default latency for the fate and then the frame to cross the network.
pub const MODEL_DELAY: Micros = 8 * MILLISECOND;
/// How long a host keeps a frame for its fate. A full queue takes 12 s to drain on a 2 Mbps channel that thirty stations share.
pub const FRAME_LIFETIME: Micros = 20 * SECOND;
