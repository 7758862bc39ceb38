//! How a boat is fed by a schedule that keeps another cap, or none. Caps differ while a config release is staged, and
//! until shore's own file is changed.
//!
//! The members of a schedule answer no ask for what it carries, so the boat must join. It joins as a *visitor*, which says what
//! it lacks, but sends no symbol and tells nobody of the schedule. So no beacon can make a boat outrun its cap.
//!
//! A visitor serves nobody, and the schedule may be false. So a visit lasts only while chunks come. A schedule
//! that is slower than the boat's own would be is a last resort: the boat leaves no other for it, and leaves it for any other.

use std::time::Duration;

use driftnet_base::{Fraction, LEAST_SHARE, MAX_DATAGRAM, Radio, Time};

use crate::Context;

/// A boat waits for a chunk as long as this many symbols take at its cap's pace, which is a few rounds of any schedule.
const PATIENCE_IN_SYMBOLS: u32 = 1000;
/// After a visit that has run dry, the boat makes none for this many times as long.
const ABSENCE: u32 = 2;

#[derive(Default)]
pub(super) struct Visits {
    /// How many chunks this boat wants.
    lacking: usize,
    /// When that last changed, or this boat last joined a schedule.
    waiting_since: Time,
    none_before: Time,
}

impl Visits {
    /// Call whenever what is held or wanted may have changed. Returns whether a visit must end.
    pub fn review(&mut self, cx: &Context, is_visiting: bool) -> bool {
        let streams = cx.chunks.wanted().iter().filter_map(|&id| cx.chunks.stream(id));
        let lacking = streams.map(|stream| stream.want.len()).sum();
        if std::mem::replace(&mut self.lacking, lacking) != lacking {
            self.waiting_since = cx.now;
        }
        let has_run_dry = is_visiting && self.is_hungry(cx);
        if has_run_dry {
            self.none_before = cx.now + patience(cx) * ABSENCE;
        }
        has_run_dry || is_visiting && lacking == 0
    }

    /// Call as this boat joins any schedule.
    pub fn joined(&mut self, now: Time) {
        self.waiting_since = now;
    }

    /// A boat that `has_a_schedule` leaves it for one with this `duty` only if it has long brought nothing.
    pub fn may_begin(&self, cx: &Context, has_a_schedule: bool, duty: Fraction) -> bool {
        let is_free = !has_a_schedule || self.is_hungry(cx) && !is_slower(cx, duty);
        self.lacking > 0 && cx.now >= self.none_before && is_free
    }

    fn is_hungry(&self, cx: &Context) -> bool {
        cx.now >= self.waiting_since + patience(cx)
    }
}

/// Whether a schedule with this duty rests for longer than this boat's own would.
pub(super) fn is_slower(cx: &Context, duty: Fraction) -> bool {
    duty < cx.radio.duty()
}

/// A boat with no cap may be visiting a schedule that has the least.
fn patience(cx: &Context) -> Duration {
    let share = if cx.radio.is_capped() { cx.radio.share } else { LEAST_SHARE };
    Radio { share, ..cx.radio }.airtime(MAX_DATAGRAM) * PATIENCE_IN_SYMBOLS
}
