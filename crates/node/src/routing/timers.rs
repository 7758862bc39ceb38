//! Every timer of the reports' way to shore.

use std::time::Duration;

use driftnet_base::{millis, seconds};

// Relaying.

/// How long news and heartbeats wait at each hop for others to share their frame. Alone, a report costs three times the air.
pub(super) const NEWS_LINGER: Duration = seconds(2);
pub(super) const HEARTBEAT_LINGER: Duration = seconds(40);
/// An envelope's priority is only a neighbour's word, so it lapses. By then a boat with urgent news has written again.
pub(super) const PRIORITY_LIFETIME: Duration = seconds(60);
/// The least wait for an ack, which is multiplied by the tries so far: two trips over a usual radio.
pub(super) const MIN_ACK_TIMEOUT: Duration = millis(80);
/// However long the rounds are said to be, a batch waits no longer than this for its ack.
pub(super) const MAX_ACK_TIMEOUT: Duration = seconds(30);
/// How long a batch's number is remembered. A liar can send batches under a boat's name and next numbers, and for this
/// long that boat's true batches are taken for repeats.
pub(super) const DUPLICATE_WINDOW: Duration = seconds(60);

// Sharing the air.

/// A download holds routine reports back for only this long after it last gained something. Symbols alone prove
/// nothing, because a neighbour that cannot save them, or lies, asks for ever.
pub(super) const DOWNLOAD_STALL_TIMEOUT: Duration = seconds(60);
/// A boat that has lost the draw for a slot looks for the next one after this long.
pub(super) const REDRAW_DELAY: Duration = millis(500);
/// A shore takes reports in at least this fast, since a fleet on a radio below 2 Mbps has no less to report.
pub(super) const MAX_INTAKE_PER_BYTE: Duration = Duration::from_micros(175);
/// A shore lets this much of its intake come at once, before it asks for a rest.
pub(super) const INTAKE_BURST: Duration = seconds(3);
/// The longest rest from routine reports. Batches and acks are unsigned, so this bounds what a false one can cost.
pub(super) const MAX_REST: Duration = seconds(20);
/// In the long run a download pauses for a recall's reports this often, which costs it 1%.
pub(super) const PAUSE_INTERVAL: Duration = seconds(300);
/// A station saves up twenty such pauses, which are a minute in all.
pub(super) const PAUSE_BURST: Duration = PAUSE_INTERVAL.saturating_mul(20);

// Flooding.

/// A hurried report waits no longer than this for the floods' share of the air. The largest crowd then takes a quarter of
/// the air, until shore's next list shows that it has heard, or the burst is spent.
pub(super) const HURRY_DEADLINE: Duration = seconds(10);
/// A cap on a slow channel stretches an alarm's deadline, but never beyond this.
pub(super) const MAX_ALARM_DEADLINE: Duration = seconds(120);
/// In the long run each lane hurries one frame this often, which takes under 2% of the largest crowd's air.
pub(super) const HURRY_INTERVAL: Duration = seconds(180);
/// A lane saves up seven such frames.
pub(super) const HURRY_BURST: Duration = HURRY_INTERVAL.saturating_mul(7);
/// One boat's reports are hurried at most this often, since a captured boat can flood a report under every list.
pub(super) const HURRY_INTERVAL_PER_BOAT: Duration = seconds(600);
/// A missing-report list that a neighbour lacks is sent within this long, even if the floods' share has no room.
pub(super) const LIST_DEADLINE: Duration = seconds(30);
/// The list's deadline starts no sooner than this after the last list. The largest crowd then uses half of the share.
pub(super) const LIST_INTERVAL: Duration = seconds(45);

// Questions.

/// A replayed question is answered at most this often, so that no neighbour can take the air from flooded reports.
pub(super) const REMINDER_INTERVAL: Duration = seconds(30);
/// The answers are spread over this long for each boat that is asked.
pub(super) const ANSWER_SPACING: Duration = millis(20);
