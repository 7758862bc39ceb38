//! Every timer of the daemon's own threads. The protocol's timers are in the crate `driftnet-node`.

use std::time::Duration;

// The start.

/// A start that takes longer has hung, and stops the detector. Starting takes well under a second on any disk that works.
pub const START_TIMEOUT: Duration = Duration::from_secs(20);
/// A start that takes this long looks whether an earlier run has left it less than [`START_TIMEOUT`].
pub const SLOW_START: Duration = Duration::from_secs(2);
/// How often such a start looks whether a `stop` has fallen due.
pub const SLOW_START_POLL: Duration = Duration::from_millis(100);
/// How long a daemon that holds the data folder has to answer. Its own watchdog allows twice as long.
pub const OTHER_DAEMON_TIMEOUT: Duration = Duration::from_secs(5);
/// How often shore looks whether another folder has been mounted over its data folder.
pub const DATA_FOLDER_POLL: Duration = Duration::from_millis(100);

// The detector.

/// The longest wait for an aborted command to die. Killing takes milliseconds, unless a process is stuck on the disk.
pub const ABORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A place that has not taken the note of when `stop` is due by this time counts as hung.
pub const STOP_NOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a start in mid-revert waits for each place's note. Without them it runs `stop` at once.
pub const STOP_NOTE_READ_TIMEOUT: Duration = Duration::from_millis(100);
/// A deputy is replaced if it would run `stop` more than this late.
pub const DEPUTY_TOLERANCE: Duration = Duration::from_secs(1);
/// The longest that a start waits to read the record of the detectors, or a load to save it.
pub const DETECTOR_RECORD_TIMEOUT: Duration = Duration::from_millis(500);
/// How long after a start an `activate` that takes the boat down is put off. The wait doubles with each further try.
pub const FATAL_LOAD_DELAY: Duration = Duration::from_secs(120);
pub const MAX_FATAL_LOAD_DELAY: Duration = Duration::from_secs(86_400);
/// The wait after a place has failed to read the record of the detectors.
pub const DETECTOR_RECORD_REREAD: Duration = Duration::from_secs(1);
/// How often to look whether a command that could not be killed has ended: within its time limit, and after that.
pub const STRAGGLER_POLL: Duration = Duration::from_millis(500);
pub const OVERDUE_STRAGGLER_POLL: Duration = Duration::from_secs(5);

// The control socket.

/// The longest wait between the answers to two polls. An answer that seems to take longer was held up by a busy computer.
pub const LONGEST_REST_FROM_POLLS: Duration = Duration::from_millis(500);
/// A command whose request stalls for this long is dropped, and a hold whose save does is said to be unsynced.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// An upload or a download may stall for longer, since it crosses a network or goes to a slow disk.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(40);
/// How often the protocol loop is told that an upload goes on.
pub const UPLOAD_NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// How often a thread that waits for a reply looks whether its command is still there.
pub const REPLY_POLL: Duration = Duration::from_millis(500);
/// The wait after `accept` fails. It fails when descriptors run out, which takes time to pass.
pub const ACCEPT_RETRY: Duration = Duration::from_secs(1);
/// How long shore's disk has to read the logs that boats have sent.
pub const BOAT_LOGS_TIMEOUT: Duration = Duration::from_secs(30);

// The radio.

/// How often a socket that fails is opened again. That is soon enough for a rollback, and seldom enough for the log.
pub const RADIO_RETRY: Duration = Duration::from_secs(5);
/// How long the routes are used before they are read again. A radio that has come up waits this long at most.
pub const ROUTES_LIFETIME: Duration = Duration::from_secs(1);
/// An address keeps its claim to a boat's name for as long as a silent neighbour is remembered.
pub const ADDRESS_CLAIM_LIFETIME: Duration = Duration::from_secs(60);
/// An address is forgotten after three of the slowest hellos.
pub const ADDRESS_EXPIRY: Duration = Duration::from_secs(540);
/// For two hellos after a frame, a copy of it from elsewhere is surely a replay.
pub const REPLAY_WINDOW: Duration = Duration::from_secs(10);
/// Two addresses with an equal claim take turns of this length, in which several chunks fit.
pub const ADDRESS_TURN: Duration = Duration::from_secs(20);

// The position.

/// How often a fixed position is renewed, and gpsd is tried again.
pub const POSITION_INTERVAL: Duration = Duration::from_secs(1);
/// With a receiver, gpsd says something each second. A connection that is silent for this long is given up.
pub const GPSD_TIMEOUT: Duration = Duration::from_secs(10);
/// Fixes that come faster than this are dropped, so that no flood of them can crowd the loop.
pub const MIN_FIX_INTERVAL: Duration = Duration::from_millis(200);

// The log and the diagnosis.

/// The longest that a line of the log holds up the thread that writes it.
pub const LOG_WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// How long a daemon that is ending waits for its last lines to be written.
pub const LOG_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the end of the log is saved, and so how much of it a kill can lose.
pub const LOG_TAIL_INTERVAL: Duration = Duration::from_secs(2);
/// How often a boat looks whether its disk is full or read-only.
pub const DIAGNOSIS_INTERVAL: Duration = Duration::from_secs(10);
/// A run of the daemon that ends sooner counts as short. Shore counts restarts by the same limit.
pub const STEADY_RUN: Duration = Duration::from_secs(900);
/// How long a disk's error is reported. Whatever met the error is tried again well within this.
pub const DISK_ERROR_LIFETIME: Duration = Duration::from_secs(900);

// Upgrades of the program and the config.

/// A daemon on trial hears no rollback of a model until it has a way to shore. This limit leaves its fallback half of the
/// rollback's 30 seconds.
pub const TRIAL_CONTACT_TIMEOUT: Duration = Duration::from_secs(15);
/// A trial has time to ask shore six times, and for the detector to load and give a score.
pub const TRIAL_TIMEOUT: Duration = Duration::from_secs(90);
/// No trial begins for this long after a start or a rollback. A boat on a bad trial relays nothing, and the boats behind
/// it must have their chance to hear what it has heard.
pub const TRIAL_DELAY: Duration = Duration::from_secs(20);
/// A look back has time to compare records with the neighbours, and to ask shore three times.
pub const LOOK_BACK_TIMEOUT: Duration = Duration::from_secs(120);

// Sharing the channel.

/// How often the counts of other traffic are read.
pub const COUNTERS_INTERVAL: Duration = Duration::from_secs(1);
/// A file of counts that has not been read for this long is reported.
pub const COUNTERS_LIFETIME: Duration = Duration::from_secs(5);
