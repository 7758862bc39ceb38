//! Whether the radio kept up with real time.
//!
//! Airtime, collisions and loss are worked out from the kernel's stamps, so a slow machine cannot change them.
//! All it can do is hand a frame over late, which to the daemons is more latency than the scenario says, or
//! let an antenna overflow, which is more loss. A run counts if neither happened to a degree that matters.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::{
    rig::timers::MIN_ALLOWED_LAG,
    scenario::RadioSettings,
    units::{MILLISECOND, Micros},
};

/// How long after it was due each frame reached its daemon.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Lateness(Histogram<u64>);

/// Each lateness, and how many frames had it.
type Counts = Vec<(Micros, u64)>;

impl From<Lateness> for Counts {
    fn from(Lateness(lateness): Lateness) -> Self {
        lateness.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl From<Counts> for Lateness {
    fn from(counts: Counts) -> Self {
        let mut lateness = Self::default();
        for (late, frames) in counts {
            lateness.0.record_n(late, frames).expect("the histogram grows");
        }
        lateness
    }
}

impl Default for Lateness {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two significant figures are allowed"))
    }
}

impl Lateness {
    pub fn record(&mut self, late: Micros) {
        self.0.record(late).expect("the histogram grows");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    pub deliveries: u64,
    pub median_ms: f64,
    pub p99_ms: f64,
    pub worst_ms: f64,
    /// The most that `p99_ms` may be.
    pub allowed_ms: f64,
    /// Frames that the rig lost before the radio saw them. None is allowed.
    pub overflowed: u64,
}

impl Lag {
    pub fn new(Lateness(lateness): &Lateness, overflowed: u64, radio: &RadioSettings) -> Self {
        let ms = |time: Micros| time as f64 / MILLISECOND as f64;
        Self {
            deliveries: lateness.len(),
            median_ms: ms(lateness.value_at_quantile(0.5)),
            p99_ms: ms(lateness.value_at_quantile(0.99)),
            worst_ms: ms(lateness.max()),
            // The scenario itself lets any frame be this much later than another, so no protocol may count on
            // better. The one frame in a hundred that is later still is small beside the radio's loss.
            allowed_ms: ms(radio.jitter.0.max(MIN_ALLOWED_LAG)),
            overflowed,
        }
    }

    /// Why the run does not count, if it does not.
    pub fn complaint(&self) -> Option<String> {
        let Self { p99_ms, allowed_ms, overflowed, .. } = self;
        (p99_ms > allowed_ms || *overflowed > 0).then(|| {
            format!(
                "the radio fell behind real time: 1% of frames were {p99_ms:.1} ms late or more \
                 ({allowed_ms} ms is allowed) and {overflowed} were lost; use a quieter machine or fewer boats"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lag(on_time: usize, late: usize, overflowed: u64) -> Lag {
        let mut lateness = Lateness::default();
        (0..on_time).for_each(|_| lateness.record(100));
        (0..late).for_each(|_| lateness.record(50 * MILLISECOND));
        Lag::new(&lateness, overflowed, &RadioSettings::default())
    }

    #[test]
    fn a_hiccup_passes_but_a_backlog_or_a_lost_frame_fails() {
        assert!(lag(995, 5, 0).complaint().is_none());
        assert!(lag(980, 20, 0).complaint().is_some());
        assert!(lag(1000, 0, 1).complaint().is_some());
    }
}
