//! Time as the caller's monotonic clock gives it. Nothing in the protocol reads a wall clock.

use std::{
    ops::{Add, AddAssign, Sub},
    time::Duration,
};

use crate::Rng;

/// Microseconds since any fixed moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Self = Self(u64::MAX);

    /// The moment that is so much earlier, or else the first that there is.
    pub fn back_by(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros() as u64))
    }

    /// A random moment between `least` and `most` after this one.
    pub fn between(self, rng: &mut Rng, least: Duration, most: Duration) -> Self {
        Self(rng.u64((self + least).0..=(self + most).0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl AddAssign<Duration> for Time {
    #[inline]
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

/// The difference is zero if `earlier` is in fact later.
impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

#[inline]
pub const fn millis(n: u64) -> Duration {
    Duration::from_millis(n)
}

#[inline]
pub const fn seconds(n: u64) -> Duration {
    Duration::from_secs(n)
}

/// Exponential backoff: the `first` wait, doubled for each of the `failures` since, up to the `longest`.
pub fn backoff(first: Duration, failures: u32, longest: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(failures)).min(longest)
}
