//! A time that is known only to lie in a range.

use serde::{Deserialize, Serialize};

/// A boat's uptime may gain or lose one part in this many. A crystal does a tenth of that, and NTP slews by half of it.
const DRIFT: u64 = 1000;

/// In milliseconds since 1970, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct When {
    /// Zero if nothing bounds it.
    pub earliest: u64,
    /// `u64::MAX` if nothing bounds it.
    pub latest: u64,
}

impl When {
    pub const fn exactly(unix_ms: u64) -> Self {
        Self { earliest: unix_ms, latest: unix_ms }
    }

    pub const fn by(latest: u64) -> Self {
        Self { earliest: 0, latest }
    }

    pub const fn from(earliest: u64) -> Self {
        Self { earliest, latest: u64::MAX }
    }

    /// Whether shore had no means to measure how early it may be.
    pub fn is_open(self) -> bool {
        self.earliest == 0
    }

    pub fn contains(self, unix_ms: u64) -> bool {
        (self.earliest..=self.latest).contains(&unix_ms)
    }

    /// If this is when a computer had been up for `from_ms`: when it had been up for `to_ms`.
    pub fn moved(self, from_ms: u64, to_ms: u64) -> Self {
        let (by, slack) = (to_ms as i64 - from_ms as i64, from_ms.abs_diff(to_ms).div_ceil(DRIFT) as i64);
        Self {
            earliest: if self.earliest == 0 { 0 } else { self.earliest.saturating_add_signed(by - slack) },
            latest: self.latest.saturating_add_signed(by + slack),
        }
    }

    /// The range that is in both. There is none only if a clock has been set, or has stood still.
    pub fn meet(self, other: Self) -> Option<Self> {
        let both =
            Self { earliest: self.earliest.max(other.earliest), latest: self.latest.min(other.latest) };
        (both.earliest <= both.latest).then_some(both)
    }

    /// Leaves the range as it is if the other contradicts it.
    pub fn narrow(&mut self, other: Self) {
        *self = self.meet(other).unwrap_or(*self);
    }

    /// Narrows only an open range. One that was measured stands, since the other may come from a clock that was wrong.
    pub fn close(&mut self, other: Self) {
        if self.is_open() {
            self.narrow(other);
        }
    }

    /// The smallest range that covers both.
    pub fn join(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }
}
