//! The timers of the station as a whole: its reviews, its saves and shore's instructions. Each larger part, such as
//! `install`, has a table of its own.

use std::time::Duration;

use driftnet_base::seconds;

/// Everything that is slower than the radio, such as retries and timeouts, is looked at this often.
pub const REVIEW_INTERVAL: Duration = seconds(1);

// The data folder.

/// How long a rollback or an amendment waits for a disk that hangs, before it takes effect.
pub const URGENT_SAVE_TIMEOUT: Duration = seconds(2);
/// How long any other save waits for such a disk, before it takes effect or is refused.
pub const SAVE_TIMEOUT: Duration = seconds(15);
/// How much longer the caller of a save that has taken effect waits for it to be synced.
pub const SYNC_TIMEOUT: Duration = seconds(8);
/// The wait after the disk fails a save.
pub const SAVE_RETRY: Duration = seconds(10);
/// The wait after the disk refuses a removal.
pub const REMOVAL_RETRY: Duration = seconds(10);
/// A revert gives its own rollback this long to be synced, so that a power cut does not bring the version back.
pub const ROLLBACK_HEAD_START: Duration = seconds(1);
/// A few megabytes of a delta that are not saved by then are refused, so that no release goes out after its command has
/// given up.
pub const DELTA_SAVE_TIMEOUT: Duration = seconds(120);
/// The chunks of an upload that has sent nothing for this long are cleared away.
pub const UPLOAD_EXPIRY: Duration = seconds(30);

// The second place.

/// The time between two checks of a second place that works, since it may be emptied at any moment.
pub const SECOND_PLACE_INTERVAL: Duration = seconds(60);
/// The wait after the second place fails a save.
pub const SECOND_PLACE_RETRY: Duration = seconds(5);
/// A save in the second place that takes this long is reported as a failure, though it may yet end.
pub const SECOND_PLACE_TIMEOUT: Duration = seconds(30);
/// How long after a start a place or a file may stay unread, before it counts as lost. Until then the boat does not move
/// forward, since it may be missing a rollback or a hold.
pub const UNREAD_TIMEOUT: Duration = seconds(60);

// Shore's spare copies in its second place.

/// The time between two checks of what is cheap to check, or shows first that the place was emptied: the newest delta, a
/// delta that the data folder lacks, and the audit log's files.
pub const SPARE_CHECK_INTERVAL: Duration = seconds(60);
/// The time between two checks of any other delta.
pub const OLD_SPARE_CHECK_INTERVAL: Duration = seconds(6 * 3600);
/// The first wait after a copy fails. The wait doubles, since each try may fill the place before it fails.
pub const SPARE_RETRY: Duration = seconds(10);
/// How long a publisher waits for the copy of a small delta, and how much longer for a large one.
pub const SPARE_TIMEOUT: Duration = seconds(15);
pub const SPARE_TIME_PER_MEGABYTE: Duration = Duration::from_millis(200);
/// How long after a start shore waits for what the second place may give back.
pub const SPARE_RESTORE_TIMEOUT: Duration = seconds(30);

// Shore's instructions.

/// The bounds of the backoff before a boat answers an instruction again. An earlier list may have crossed its answer.
pub const MIN_ANSWER_RETRY: Duration = seconds(60);
pub const MAX_ANSWER_RETRY: Duration = seconds(240);
/// The time that is left of a hold is saved whenever a tenth of it has run, within these bounds.
pub const MIN_HOLD_SAVE_INTERVAL: Duration = seconds(2);
pub const MAX_HOLD_SAVE_INTERVAL: Duration = seconds(600);
/// The wait after the disk fails to save a hold.
pub const HOLD_SAVE_RETRY: Duration = seconds(30);
/// How long a boat holds itself if no copy of shore's hold is sound. That is two of the slowest routine reports.
pub const UNREADABLE_HOLD: Duration = seconds(600);

// The order about the air.

/// The bounds of Trickle's interval. The longest is about how long a boat that has just come into range goes without the order.
pub(crate) const MIN_ORDER_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const MAX_ORDER_INTERVAL: Duration = seconds(16);
/// A station tells a new order at the shortest interval for this long, unless a neighbour tells it too.
pub(crate) const ORDER_AWAITS_AN_ECHO: Duration = seconds(20);
/// A station tells an edition for this long after it has heard it, even if that ends the order.
pub(crate) const ORDER_IS_NEWS: Duration = seconds(60);
/// While an order binds a station, it tells that at least this often, however many of its neighbours do.
pub(crate) const LONGEST_ORDER_SILENCE: Duration = seconds(300);
/// The first such silence after a new order. A boat that misses a pause suspects a liar after about a minute.
pub(crate) const FIRST_ORDER_SILENCE: Duration = seconds(10);

// The pause of a rollout.

/// A boat tells shore of a pause that a rotation has voided only after this long. As a rule shore's new signature comes first.
pub(crate) const VOIDED_PAUSE_DELAY: Duration = seconds(10);
/// No share of the air limits a burst, so a station sends those of pauses at least this far apart.
pub(crate) const PAUSE_BURST_GAP: Duration = seconds(10);
/// Neighbours whose records differ bring the telling of a pause forward at most this often.
pub(crate) const PAUSE_REMINDER_GAP: Duration = seconds(8);
/// A boat repeats its receipt after this long, and then after twice as long each time, up to the second figure.
pub(crate) const MIN_RECEIPT_RETRY: Duration = seconds(30);
pub(crate) const MAX_RECEIPT_RETRY: Duration = seconds(900);
