//! Rounds that were fitted to an operator's cap stay long for a while after it, since a change is announced some rounds
//! ahead. Meanwhile a slow pace is no sign of a liar, and no guide to the next schedule.

use std::time::Duration;

use driftnet_base::Time;

use super::timing::Timing;
use crate::Context;

#[derive(Default)]
pub(super) struct Aftermath {
    /// By when an honest coordinator has put the rounds right.
    until: Time,
    /// A chunk's airtime under the order.
    airtime: Duration,
}

impl Aftermath {
    /// Call about once a second, with this boat's schedule.
    pub fn review(&mut self, cx: &Context, Timing { limits, .. }: &Timing) {
        if cx.restraint.is_some() {
            // One change may be under way as the order ends, and each takes at most a third of a lease.
            let until = cx.now + Duration::from_micros(limits.kept_for());
            if until >= self.until {
                *self = Self { until, airtime: limits.chunk_airtime() };
            }
        }
    }

    /// Whether an order is in force, or the rounds may still show one.
    pub fn lasts(&self, now: Time) -> bool {
        now < self.until
    }

    /// The airtime of a chunk to judge the schedule's pace by. Whatever the rounds, it is never longer than the order made it.
    pub fn chunk_airtime(&self, now: Time, timing: &Timing) -> Duration {
        let excused = self.airtime.min(Duration::from_micros(timing.round.length()));
        timing.limits.chunk_airtime().max(if self.lasts(now) { excused } else { Duration::ZERO })
    }

    /// The share of its own pace that this boat can expect, while the aftermath lasts.
    pub fn pace(&self, now: Time, timing: &Timing) -> Option<f64> {
        let own = timing.limits.chunk_airtime();
        self.lasts(now).then(|| own.div_duration_f64(self.chunk_airtime(now, timing)))
    }
}
