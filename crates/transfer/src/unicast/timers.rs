//! Unicast's fixed times. Those that an operator can tune are in [`Config`](super::Config).

use std::time::Duration;

use driftnet_base::{millis, seconds};

// Telling needs.

/// The least time between two broadcasts of a boat's needs. They only have to get offers started.
pub(super) const CALL_INTERVAL: Duration = millis(200);
pub(super) const CALL_INTERVAL_WHILE_FED: Duration = seconds(3);
/// A neighbour's needs are forgotten after this long, which spans two of its broadcasts even among 256 boats.
pub(super) const NEEDS_LIFETIME: Duration = seconds(60);

// Round trips.

/// Every timeout has room for a round trip this long, and grows with a longer one.
pub(super) const ASSUMED_ROUND_TRIP: Duration = millis(500);
/// A slower answer counts as taking this long, which bounds how long a liar can hold a place.
pub(super) const MAX_ROUND_TRIP: Duration = seconds(10);
/// An idle link's usual round trip is at most this much longer than its shortest.
pub(super) const JITTER: Duration = millis(10);
/// Rates are averaged over at least this long.
pub(super) const MIN_RATE_WINDOW: Duration = millis(200);

// The deadline of a chunk.

/// The part of the deadline that does not depend on the chunk's size.
pub(super) const CHUNK_BASE_TIMEOUT: Duration = millis(1500);
/// A link may be far slower than the configured rate, so each symbol is allowed at least this long.
pub(super) const MIN_TIME_PER_SYMBOL: Duration = millis(150);

// Receiving.

/// However much a provider offers, a boat orders only as much as that provider has been delivering in this long.
pub(super) const ORDER_HORIZON: Duration = seconds(1);
/// The time between symbols that is assumed until some have come.
pub(super) const INITIAL_SYMBOL_GAP: Duration = millis(40);
/// A boat that is sent more than its limit delays its receipts. Anyone can overload it, so the delay is too short for
/// either end of a feed to give up.
pub(super) const MAX_RECEIPT_DELAY: Duration = millis(900);

// Providing.

/// Receipts that take this much longer than a round trip are being crowded out by data.
pub(super) const LATE_RECEIPT_MARGIN: Duration = millis(60);
/// Before it probes, a provider leaves the receiver this long to notice that symbols have paused.
pub(super) const PROBE_MARGIN: Duration = millis(20);
/// A burst of paced symbols may always last this long, since a timer could not keep up with shorter ones.
pub(super) const MIN_BURST: Duration = millis(2);
/// The radio's queue is reviewed at most this often, which is time for several receipts.
pub(super) const QUEUE_REVIEW_INTERVAL: Duration = millis(200);
/// A coasting provider wakes no more often than this.
pub(super) const MIN_COASTING_INTERVAL: Duration = millis(1);
/// No offer waits this long for the radio, so a beat that seems further behind comes from another clock.
pub(super) const MAX_BEAT_LAG: Duration = seconds(2);
/// The beat's clock drops back by a millisecond this often, in case the provider's clock runs slower.
pub(super) const BEAT_DRIFT_INTERVAL: Duration = seconds(10);

// The warning about a slow link.

/// Symbols are counted for at least this long before the link is judged.
pub(super) const MIN_SLOW_LINK_SAMPLE: Duration = seconds(5);
/// A count that has gone on for this long is begun again, since the boat may have been idle for most of it.
pub(super) const MAX_SLOW_LINK_SAMPLE: Duration = seconds(60);
/// Shore is told of links that have been slow for this long.
pub(super) const LASTING_SLOW_LINK: Duration = seconds(45);
pub(super) const SLOW_LINK_WARNING_INTERVAL: Duration = seconds(600);
