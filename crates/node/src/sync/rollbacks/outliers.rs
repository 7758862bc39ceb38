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
/// Each outlier may get frames of its own, so made-up ones can cost no more than this many.
const MOST_OUTLIERS: usize = 4;

#[derive(Default)]
pub(super) struct Outliers {
    /// Who said hello and when, and after how many short gaps in a row.
    hellos: Recent<(BoatId, Time, u8), KEPT>,
    /// The outliers that were last heard, and until when each counts as in range.
    found: Recent<(BoatId, Time), MOST_OUTLIERS>,
}

impl Outliers {
    /// Call for regular hellos only.
    pub fn hear_hello(&mut self, cx: &Context, interface: &Interface, sender: BoatId) {
        let own = interface.hellos_apart(cx);
        let last = self.hellos.take(|it| it.0 == sender).filter(|&(_, at, _)| cx.now - at < own / QUICKER);
        let gaps = last.map_or(0, |(.., gaps)| GAPS.min(gaps + 1));
        self.hellos.push((sender, cx.now, gaps));
        if gaps == GAPS {
            self.found.take(|it| it.0 == sender);
            self.found.push((sender, cx.now + own));
        }
    }

    pub fn in_range(&self, now: Time) -> impl Iterator<Item = BoatId> {
        self.found.iter().filter(move |&&(_, until)| now < until).map(|&(boat, _)| boat)
    }
}
