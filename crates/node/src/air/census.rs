//! A station that has just started does not know its crowd, and hundreds may have started with it. So on a channel under a
//! cap, first hellos are spread over the time that so many need, and reports wait until those have been counted.
//!
//! Records are compared and fetched meanwhile, since a boat must know of its rollbacks within 20 s.

use std::time::Duration;

use driftnet_base::{Radio, Rng, Time};

use super::egress::SMALL_FRAME;

/// First hellos are spread over the time that this many take at a cap's pace. The headroom has room for those of 900,
/// and for the first reports.
const CROWD: u32 = 700;

#[derive(Clone, Copy)]
pub(crate) struct Census {
    pub hellos_take: Duration,
    /// When this station stops counting. The moment is random, or all would go for a pool before any could overhear
    /// that it is spent.
    pub(super) ends_at: Time,
    /// This station's place in its crowd, from 0 to 1.
    place: f64,
}

impl Census {
    pub(super) fn new(now: Time, radio: &Radio, rng: &mut Rng) -> Self {
        let hellos_take = radio.airtime(SMALL_FRAME) * CROWD;
        let place = rng.f64();
        Self { hellos_take, ends_at: now + hellos_take.mul_f64(1.0 + place / 2.0), place }
    }

    /// When this station's equal part of a share first comes round, if that takes `period`.
    pub(super) fn first_part_at(self, period: Duration) -> Time {
        self.ends_at + period.mul_f64(self.place)
    }
}
