//! Whether a neighbour lies outside this boat's crowd, so that this boat may be its only relay.
//!
//! A station's hellos slow down with the count of its neighbours. So one that says hello far more often than this boat is
//! heard by far fewer. That shows within seconds of a start, when nobody knows their hops yet.

use driftnet_base::{BoatId, Recent, Time};

use crate::{air::Interface, context::Context};

/// An outlier's hellos come this many times as often.
const QUICKER: u32 = 4;
/// An outlier must show this many short gaps in a row, since a station's first may be short by chance.
const GAPS: u8 = 2;
/// The largest crowd says so many hellos in about 25 s.
const KEPT: usize = 128;

#[derive(Default)]
pub(super) struct Outliers {
    /// Who said hello and when, and after how many short gaps in a row.
    hellos: Recent<(BoatId, Time, u8), KEPT>,
    in_range_until: Time,
}

impl Outliers {
    /// Call for regular hellos only.
    pub fn hear_hello(&mut self, cx: &Context, interface: &Interface, sender: BoatId) {
        let own = interface.hellos_apart(cx);
        let last = self.hellos.take(|it| it.0 == sender).filter(|&(_, at, _)| cx.now - at < own / QUICKER);
        let gaps = last.map_or(0, |(.., gaps)| GAPS.min(gaps + 1));
        self.hellos.push((sender, cx.now, gaps));
        if gaps == GAPS {
            self.in_range_until = cx.now + own;
        }
    }

    pub fn is_any_in_range(&self, now: Time) -> bool {
        now < self.in_range_until
    }
}
