//! Keeps a boat quiet between hearing of a large delta and joining its schedule.
//!
//! The first chunk goes out in the [probe](super::probe), before there are control slots. Each small frame that a boat
//! at the second hop sends then destroys a symbol at the very relay that is to feed it, and a crowd's hellos and reports
//! destroy a quarter of them. A relay that falls short passes the chunk on three rounds late, and never catches up.
//!
//! A gateway may have the whole delta by the backhaul within a second, and holds it back for as long. Otherwise every gateway
//! would probe and start a schedule, and each schedule's symbols would drown the control slots in which they could merge.

use driftnet_base::{StreamId, Time};

use super::{Config, limits::Limits, timers};
use crate::Context;

/// Once the manifest has spread, a schedule should arrive within the time of this many chunks' source symbols.
const CHUNKS_AWAITED: u32 = 3;

#[derive(Default)]
pub(super) struct QuietStart {
    /// The delta for which the boat last kept quiet. A boat does so only once, in case no schedule comes.
    delta: Option<StreamId>,
    until: Time,
}

impl QuietStart {
    /// Call while the boat keeps no schedule, whenever what it wants may have changed.
    pub fn review(&mut self, cx: &mut Context, config: &Config) {
        let Some(&id) = cx.chunks.wanted().first().filter(|&&id| self.delta != Some(id)) else { return };
        if cx.chunks.stream(id).is_some_and(|delta| delta.is_large_delta() && delta.have.is_empty())
            && let Some(limits) = Limits::of_stream(cx, config, id)
        {
            let lasts = (limits.chunk_airtime() * CHUNKS_AWAITED + timers::MANIFEST_SPREAD_TIME)
                .min(timers::MAX_QUIET_START);
            *self = Self { delta: Some(id), until: cx.now + lasts };
            cx.air.hush(self.until);
        }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now < self.until
    }

    /// Whether this boat must offer no chunks yet, although it may have them.
    pub fn holds_back(&self, cx: &Context) -> bool {
        cx.neighbours.has_uplink() && self.is_quiet(cx.now)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftnet_base::BitSet;

    use super::*;
    use crate::tdma::testing::World;

    /// Whether a boat that has some of a delta's chunks is quiet at first, and whether it still is after the longest wait.
    fn is_quiet(chunks: u16, held: u16) -> [bool; 2] {
        let (mut start, mut world) = (QuietStart::default(), World::new(1));
        (world.delta.layout.chunks, world.delta.have) = (chunks, BitSet::full(held));
        [Duration::ZERO, timers::MAX_QUIET_START].map(|wait| {
            world.now += wait;
            start.review(&mut world.cx(), &Config::default());
            start.is_quiet(world.now)
        })
    }

    #[test]
    fn a_boat_keeps_quiet_only_once_and_only_for_a_large_delta_that_it_has_not_begun() {
        assert_eq!(is_quiet(42, 0), [true, false]);
        assert_eq!([is_quiet(42, 1), is_quiet(10, 0)], [[false; 2]; 2]);
    }
}
