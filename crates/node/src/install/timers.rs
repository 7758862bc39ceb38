//! Every timer of building, activating and scrubbing versions. The search for a model has a table of its own.
//!
//! Promise 2 gives a revert 30 seconds from the rollback, and they are spent as follows:
//!
//! ```text
//! 0 s    the fallback is verified, and then loaded
//! 20 s   `stop` runs, unless a fallback is loading      STOP_AFTER
//! 26 s   `stop` interrupts that load                    LOADED_BY
//! 30 s   `stop` has ended                               LOADED_BY + STOP_TIMEOUT
//! ```

use std::{ops::RangeInclusive, time::Duration};

use driftnet_base::{backoff, seconds};

/// A wait that doubles with each repeat, up to a limit.
#[derive(Clone, Copy)]
pub(super) struct Backoff {
    first: Duration,
    longest: Duration,
}

impl Backoff {
    const fn seconds(first: u64, longest: u64) -> Self {
        Self { first: seconds(first), longest: seconds(longest) }
    }

    pub fn after(self, repeats: u32) -> Duration {
        backoff(self.first, repeats, self.longest)
    }
}

const HOUR: u64 = 3600;
const DAY: u64 = 24 * HOUR;

// The watchdog.

/// The time from a rollback to `stop`.
pub const STOP_AFTER: Duration = seconds(20);
/// A fallback that is loading when `stop` falls due gets this much longer.
pub(super) const LAST_CHANCE: Duration = seconds(6);
/// The time from a rollback that a revert has, to verify its fallback and load it.
pub const LOADED_BY: Duration = STOP_AFTER.saturating_add(LAST_CHANCE);
/// How long `stop` may take.
pub const STOP_LIMIT: Duration = seconds(4);
/// That limit doubles from the third try on, in case the command is only slow.
pub(super) const STOP_TIMEOUT: Backoff = Backoff::seconds(STOP_LIMIT.as_secs(), 60);
/// The wait after `stop` fails.
pub(super) const STOP_RETRY: Backoff = Backoff::seconds(5, 60);
/// A `stop` that has failed runs again by these times after the rollback, even if it must interrupt a load.
pub(super) const STOP_RETRY_BY: [Duration; 2] = [seconds(26), seconds(28)];

// A revert.

/// A revert may wait for a repair, or for a newer version that is loading, if its fallback can still have loaded by this time.
pub(super) const FALL_BACK_BY: Duration = seconds(27);
/// The bounds of that wait. The slowest disk that keeps the promise can spare the least. The most leaves room for a disk
/// that is slower than last time, as when the model has left the page cache.
pub(super) const REVERT_SLACK: RangeInclusive<Duration> = seconds(3)..=seconds(15);
/// A revert gives up on a swap or a mark that takes this long. Each is only a small write and a sync.
pub(super) const WRITE_TIMEOUT: Duration = seconds(3);
/// A revert's wait after its `activate` could not be started.
pub(super) const ACTIVATE_RETRY: Duration = seconds(1);
/// While `current` leads to a forbidden model, the fallback is loaded this often. Each load then begins before `stop` is due.
pub(super) const RELOAD_PERIOD: Duration = seconds(15);
/// The wait after the disk would not remove `current`.
pub(super) const UNLINK_RETRY: Duration = seconds(20);

// Any change of version.

/// The wait after the disk fails, a command cannot be started, or the detector refuses a version that it once ran.
pub(super) const CHANGE_RETRY: Backoff = Backoff::seconds(5, 120);
/// The wait before a verification is repeated.
pub(super) const VERIFY_RETRY: Duration = seconds(1);
/// A build verifies every block, so a version that was built this recently goes straight to `check`.
pub(super) const BUILD_IS_FRESH: Duration = seconds(1);
/// A version is verified again if its swap hung for this long. No revert that is still in time can have waited so long.
pub(super) const VERIFICATION_EXPIRES: Duration = seconds(30);
/// The longest wait for a fallback's repair. It covers three builds on the slowest disk: one under way, the base, and the model.
pub(super) const REPAIR_TIMEOUT: Duration = seconds(180);

// A move forward.

/// The longest that neighbours who claim to have more records can delay a move forward.
pub(super) const CLAIM_TIMEOUT: Duration = seconds(20);
/// How long after a start a version is put off, if it may be what keeps ending the daemon.
pub(super) const CRASH_LOOP_DELAY: Backoff = Backoff::seconds(30, DAY);
/// How long the return to a version is put off, if it keeps being damaged while it runs.
pub(super) const RELAPSE_DELAY: Backoff = Backoff::seconds(30, DAY);
/// A version that ran for this long has its earlier damage forgotten. The scrub reads the largest model in half that time.
pub(super) const RELAPSE_WINDOW: Duration = seconds(HOUR);
/// The rest after `may_switch` has said no. A turn between two survey lines may last only five seconds.
pub(super) const ASK_AGAIN: Duration = seconds(2);
/// A yes is old this long after the question. A frozen daemon cannot tell when the answer came.
pub(super) const YES_LASTS: Duration = seconds(5);
/// The rest after it has failed or hung.
pub(super) const ASK_AGAIN_AFTER_FAILURE: Duration = seconds(10);
/// Shore is told once the command has done nothing else for this long. A guess at the restart of a service that it asks.
pub(super) const ASKING_FAILS_AFTER: Duration = seconds(120);

// A detector that gives no score.

/// After this long, status no longer says that the version runs. One `health` that fails may be chance.
pub(super) const SILENCE_IS_REPORTED: Duration = seconds(15);
/// After this long, the version is loaded again. Shore must have had time to judge the silence, which a reload could hide.
pub(super) const SILENCE_RELOAD: Backoff = Backoff::seconds(180, HOUR);

// The daemon's start and end.

/// A boat with honest neighbours has compared records with them this soon after a start.
pub(super) const USUAL_WAKING: Duration = seconds(3);
/// The longest that a fallback usually waits for that comparison.
pub(super) const WAKING_TIMEOUT: Duration = seconds(8);
/// The most that passes between two verifications of a fallback that waits so.
pub(super) const VERIFICATION_GAP: Duration = seconds(2);
/// The time to verify and load 600 MB on a slow disk.
pub(super) const FIRST_LOAD: Duration = seconds(20);
/// The longest that a daemon which is told to end stays for a revert. By then `stop` has failed three times.
pub(super) const STAY_FOR_A_REVERT: Duration = seconds(35);
/// The longest that such a daemon stays for a write.
pub(super) const STAY_FOR_THE_DISK: Duration = seconds(2);

// A version that failed while the detector was down.

/// How soon after the failure the detector must be seen to be down. That covers an `activate` that hangs.
pub(super) const DETECTOR_DOWN_WINDOW: Duration = seconds(60);
/// How long the detector must have been back before the version is tried again. The wait doubles with each try.
pub(super) const VERSION_RETRY: Duration = seconds(10);

// Builds.

/// A boat is starving once nothing that it needs has arrived for this long. Perhaps no neighbour has the delta, so the
/// boat then also asks for the blocks of a whole model, and will settle for an older version.
pub(super) const STARVATION_TIMEOUT: Duration = seconds(180);
/// A build that lacked blocks may only have failed to read them. It is tried again if none arrives for this long.
pub(super) const MISSING_BLOCKS_RECHECK: Duration = seconds(180);
/// A start keeps a half-fetched model for this long beyond [`STARVATION_TIMEOUT`], so that a search can show its use again.
pub(super) const RESUME_GRACE: Duration = seconds(600);
/// Proxy fetches wait this long after each chunk of a delta that is due, so that they cannot slow a release that is moving.
pub(super) const PROXY_FETCH_DELAY: Duration = seconds(30);
/// The wait after the disk fails a build.
pub(super) const BUILD_RETRY: Duration = seconds(30);

// The search for corruption.

/// The least time between two rounds of the scrub, so that a small disk is not read all the time. The first round waits
/// as long, since a start has just verified the model.
pub(super) const SCRUB_ROUND_INTERVAL: Duration = seconds(60);
/// For this long after each symbol, the scrub leaves most of the disk to the transfer.
pub(crate) const SCRUB_YIELD: Duration = seconds(10);
/// The wait after the scrub could not read a piece.
pub(super) const SCRUB_READ_RETRY: Duration = seconds(10);
/// Shore checks a model's parity at a start, and once the model is built or repaired. Then its models take turns, this
/// far apart.
pub(super) const PARITY_INTERVAL: Duration = seconds(60);
/// How long something must stay unreadable to count as corrupt. This is a guess, well above the time that a disk's
/// controller takes to reset.
pub(crate) const READ_ERROR_TIMEOUT: Duration = seconds(120);
/// A revert waits only this long for a fallback that is unreadable. The boat returns to it once it can be read.
pub(crate) const REVERT_READ_ERROR_TIMEOUT: Duration = seconds(5);
/// No job waits this long for its next try, so an older read error belongs to a job that has been given up.
pub(super) const READ_ERROR_EXPIRY: Duration = seconds(600);
