//! A token bucket whose tokens are time. It bounds what a neighbour's word can make a boat spend. One bucket serves
//! all neighbours together, since any of them can use every name.

use std::time::Duration;

use crate::Time;

/// A bucket begins full. With a capacity of zero, it only spaces things out.
#[derive(Default)]
pub struct TokenBucket {
    capacity: Duration,
    full_at: Time,
}

impl TokenBucket {
    pub fn new(capacity: Duration) -> Self {
        Self { capacity, full_at: Time::default() }
    }

    /// Spends `cost`, if anything is left.
    pub fn take(&mut self, now: Time, cost: Duration) -> bool {
        let allowed = now >= self.ready_at();
        if allowed {
            self.overdraw(now, cost);
        }
        allowed
    }

    /// Spends `cost` whatever is left.
    pub fn overdraw(&mut self, now: Time, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// When something will next be left.
    #[inline]
    pub fn ready_at(&self) -> Time {
        Time(self.full_at.0.saturating_sub(self.capacity.as_micros() as u64))
    }

    pub fn refill(&mut self) {
        self.full_at = Time::default();
    }
}
