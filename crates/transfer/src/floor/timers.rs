//! Every fixed time of the floor. These suit a radio of 2 Mbps with no cap, and a cap stretches most of them.

use std::time::Duration;

use driftnet_base::{millis, seconds};

// When a boat starves.

/// The least time that the strategy has to bring a stream's first chunk.
pub(super) const FIRST_CHUNK_TIMEOUT: Duration = seconds(40);
/// The least time by which a chunk from the strategy puts off starvation.
pub(super) const MIN_FED: Duration = seconds(10);
/// How far chunks can put off starvation, which lets a boat that gets ahead wait for the rest.
pub(super) const MAX_FED: Duration = seconds(180);
/// How far other streams' symbols can put off starvation in all, since a liar can ask for those.
pub(super) const MAX_QUEUED: Duration = seconds(1200);

// Pleas and offers.

/// The mean time between a starving boat's pleas.
pub(super) const PLEA_INTERVAL: Duration = seconds(2);
/// How long a neighbour's plea can stand in for this boat's.
pub(super) const SPEAKER_TIMEOUT: Duration = seconds(10);
/// A boat that others speak for still pleads once in this long for each boat of the crowd, since they may be out of
/// every holder's range.
pub(super) const SILENCE_PER_BOAT: Duration = seconds(1);
/// The longest that made-up names can make that silence.
pub(super) const MAX_SILENCE: Duration = seconds(120);
/// How long a holder remembers a plea. Few pleas get through to one that is among busy senders.
pub(super) const PLEA_LIFETIME: Duration = seconds(60);
/// An offer waits at random for up to this long, or holders that are hidden from each other would always collide.
pub(super) const OFFER_JITTER: Duration = millis(300);

// Turns.

/// The strategy has at least this long to meet a plea, once it has found a holder.
pub(super) const STRATEGY_GRACE: Duration = seconds(15);
/// The most time that a turn which was held up may make good, by skipping a cap's pauses.
pub(super) const MAX_CATCH_UP: Duration = seconds(1);
/// Timers fire late, so a frame is queued this long before the one ahead of it ends.
pub(super) const QUEUE_LEAD: Duration = millis(2);
