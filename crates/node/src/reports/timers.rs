//! Every timer of a boat's measurements and reports.

use std::time::Duration;

use driftnet_base::{millis, seconds};

// When to report.

/// The time between reports when there is no news. A round of 1,000 reports holds the air near shore for about two
/// seconds.
pub const HEARTBEAT: Duration = seconds(600);
/// A boat that has just started waits this long for one of shore's lists, and then reports without one.
pub(super) const FIRST_LIST_TIMEOUT: Duration = seconds(20);
/// A report may be lost with a relay, so one that a verdict rests on is repeated after this long. The interval then
/// doubles, except at a canary, whose scores the operator watches.
pub(super) const FIRST_REPEAT: Duration = seconds(60);
/// A boat that asks shore for an answer repeats sooner, since it has only a minute or two to get one.
pub(super) const FIRST_REQUEST_REPEAT: Duration = seconds(15);
/// A change in the diagnosis alone brings a report forward at most this often, since a command may fail by turns.
pub(super) const DIAGNOSIS_INTERVAL: Duration = seconds(300);
/// The least time between two progress reports, unless the download passes a mark.
pub(super) const MIN_PROGRESS_INTERVAL: Duration = seconds(20);
/// The longest wait before a boat says again that it has never run a track.
pub(super) const LONGEST_RELAYED_REPEAT: Duration = seconds(6 * 3600);

// Each boat's turn for routine news.

/// News waits at least this long, which leaves the air to a rollback.
pub(super) const MIN_NEWS_DELAY: Duration = seconds(5);
/// The period has this long for each boat. A shore takes in about 26 reports a second, so this leaves six to the canaries.
pub(super) const PERIOD_PER_BOAT: Duration = millis(50);
pub(super) const MIN_PERIOD: Duration = seconds(15);
pub(super) const MAX_PERIOD: Duration = seconds(300);

// When a boat that shore has not heard floods its report. The first four are the longest that such a report has taken with
// no attacker, plus the time for shore's next list to come back. "Busy" means that a release is moving nearby.

pub(super) const URGENT_TIMEOUT: Duration = seconds(20);
pub(super) const URGENT_TIMEOUT_WHILE_BUSY: Duration = seconds(45);
pub(super) const ROUTINE_TIMEOUT: Duration = seconds(75);
/// Routine reports wait for a release to pass, but a greedy neighbour can keep one moving for ever.
pub(super) const ROUTINE_TIMEOUT_WHILE_BUSY: Duration = seconds(180);
/// A report lingers at each hop, so in a deep fleet the timeout is at least this long for each.
pub(super) const TIMEOUT_PER_HOP: Duration = seconds(3);
/// A routine report may queue for shore's intake behind those of all other awaited boats. Floods would only jam the air there.
pub(super) const TIMEOUT_PER_AWAITED_BOAT: Duration = millis(75);
/// Shore signs the pages of its list in turn, this far apart, so a receipt may wait behind each of the other pages.
pub(super) const TIMEOUT_PER_EXTRA_PAGE: Duration = seconds(10);

// Measuring and saving.

/// A score is shown for this long after its last sample, or for three sampling periods if they are longer.
pub(super) const SCORE_LIFETIME: Duration = seconds(30);
/// The pause after the disk has refused to save the measurements.
pub(super) const SAVE_RETRY_DELAY: Duration = seconds(60);
/// The time waited for a turn to switch is saved whenever the daemon's uptime has doubled, within these bounds. So a
/// restart costs at most half of the run that it ends.
pub(super) const MIN_SAVE_INTERVAL: Duration = seconds(1);
pub(super) const MAX_SAVE_INTERVAL: Duration = seconds(30);
/// The time waited for a safe moment is saved this often: at first, and once it is long.
pub(super) const MIN_WAIT_SAVE_INTERVAL: Duration = seconds(60);
pub(super) const MAX_WAIT_SAVE_INTERVAL: Duration = seconds(600);
/// A boat whose turn has come waits this long at most for a baseline, over all its starts. The version that keeps it from
/// measuring may be just what the release mends.
pub(super) const MAX_BASELINE_WAIT: Duration = seconds(400);
/// No honest turn to switch comes this long after a boat is ready. An unstaged boat stops counting here, and so stops saving.
pub(super) const MAX_TURN_WAIT: Duration = seconds(900);
/// A boat says once more what it has in hand this long after that has changed, when a fade may have passed.
pub(super) const ANNOUNCEMENT_REPEAT: Duration = seconds(1);
