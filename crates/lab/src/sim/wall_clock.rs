//! A simulated station's wall clock. Only shore goes by one, and a boat quotes its own in its journal.

use crate::units::{Micros, SECOND, Shift};

/// What a clock that keeps time reads when the run begins. This leaves room to set it back.
pub(super) const FIRST_READING_S: u64 = 20_000 * 86_400;

#[derive(Default)]
pub(super) struct WallClock {
    /// When the station last started. A clock that keeps no time begins at zero then.
    pub started: Micros,
    lead_s: i64,
}

impl WallClock {
    pub fn jump(&mut self, by: Shift) {
        self.lead_s += (by.span.0 / SECOND) as i64 * if by.back { -1 } else { 1 };
    }

    pub fn unix_s(&self, now: Micros, keeps_time: bool) -> u64 {
        let counted = if keeps_time { FIRST_READING_S + now / SECOND } else { (now - self.started) / SECOND };
        counted.saturating_add_signed(self.lead_s)
    }
}
