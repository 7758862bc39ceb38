//! How long something has been so.

use std::time::Duration;

use driftnet_base::Time;

#[derive(Clone, Copy, Default)]
pub(crate) struct Since(Option<Time>);

impl Since {
    /// How long something has held at every look.
    pub fn lasted(&mut self, holds: bool, now: Time) -> Duration {
        self.0 = holds.then(|| self.0.unwrap_or(now));
        self.0.map_or(Duration::ZERO, |since| now - since)
    }
}
