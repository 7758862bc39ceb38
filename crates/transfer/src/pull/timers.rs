//! Every fixed time of pull. The times that a config can set are in [`Config`](super::Config).

use std::time::Duration;

use driftnet_base::{millis, seconds};

/// How long a stream is advertised after a neighbour wanted it: the gap between that neighbour's adverts, with a few
/// lost.
pub(super) const DEMAND_LIFETIME: Duration = seconds(20);
/// A new neighbour hastens the adverts only this often, since new names cost nothing to make up.
pub(super) const NEWCOMER_INTERVAL: Duration = seconds(30);
/// Timers fire late, so a frame is queued this long before the one ahead of it ends.
pub(super) const QUEUE_LEAD: Duration = millis(2);
/// A neighbourhood that has sent for this much longer than its share of the time pauses for as long.
pub(super) const BUSY_PAUSE: Duration = seconds(4);
