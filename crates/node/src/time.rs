//! Time as the caller's monotonic clock gives it. Nothing in the protocol reads a wall clock.

use std::{
    ops::{Add, AddAssign, Sub},
    time::Duration,
};

/// Microseconds since any fixed moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl AddAssign<Duration> for Time {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

/// Zero if `earlier` is not.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

pub(crate) const fn millis(n: u64) -> Duration {
    Duration::from_millis(n)
}

pub(crate) const fn seconds(n: u64) -> Duration {
    Duration::from_secs(n)
}

/// A wait that has been doubled so many times.
pub(crate) fn doubled(span: Duration, times: u32, most: Duration) -> Duration {
    span.saturating_mul(2u32.saturating_pow(times)).min(most)
}
