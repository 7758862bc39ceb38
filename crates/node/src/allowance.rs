//! Bounds what a neighbour's mere word can make this boat spend. It is kept for all neighbours together, since
//! one of them can use every name.

use std::time::Duration;

use crate::Time;

/// Savings that come back with time. They begin full. With none, it only spaces things out.
#[derive(Default)]
pub(crate) struct Allowance {
    savings: Duration,
    full_at: Time,
}

impl Allowance {
    pub fn new(savings: Duration) -> Self {
        Self { savings, full_at: Time::default() }
    }

    /// Spends `cost`, if anything is left.
    pub fn take(&mut self, now: Time, cost: Duration) -> bool {
        let allowed = self.full_at - now <= self.savings;
        if allowed {
            self.full_at = self.full_at.max(now) + cost;
        }
        allowed
    }

    /// Spends `cost` whatever is left, and returns when there will be something again.
    pub fn overdraw(&mut self, now: Time, cost: Duration) -> Time {
        self.full_at = self.full_at.max(now) + cost;
        now + (self.full_at - now).saturating_sub(self.savings)
    }

    pub fn refill(&mut self) {
        self.full_at = Time::default();
    }
}
