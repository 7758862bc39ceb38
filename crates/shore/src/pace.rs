//! How fast a release is arriving, by the boats' own clocks.
//!
//! Chunks flow through the fleet as through a pipe. Most boats gain at about the same rate, and those further out
//! begin later. So the rate is a mean over all boats, and the end is that of the boat that lags most.
//!
//! Shore's neighbours are quicker than the rest, and are heard sooner and more often. So a boat counts for no more
//! because it has gained more, and one that has been heard only once counts too.

use std::collections::BTreeMap;

use driftnet_release::BoatId;
use serde::{Deserialize, Serialize};

/// A boat that would end this many times later than the median is left out. It may be half out of range, or lying.
const TOO_LATE: f64 = 2.5;
/// For the same reason, a boat that is this many times slower than the median does not count towards the rate.
const OUTLIER: f64 = 4.0;
/// With only one reading, a late start passes for a slow rate. Such a boat counts in full once it holds this share.
const WELL_BEGUN: f64 = 1.0 / 3.0;

/// How long a delivery takes: a delay before the furthest boats begin, and then a time in proportion to its size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub delay_s: f64,
    pub flow_s: f64,
}

impl Timing {
    pub fn total_s(self) -> f64 {
        self.delay_s + self.flow_s
    }
}

/// A boat held this share of the delta, so long after it had heard of the release.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub held: f64,
    pub took_s: f64,
}

/// Each boat's first reading and its latest.
#[derive(Default)]
pub(crate) struct Pace(BTreeMap<BoatId, (Reading, Reading)>);

impl Pace {
    pub fn note(&mut self, boat: BoatId, reading: Reading) {
        let (first, last) = self.0.entry(boat).or_insert((reading, reading));
        // It has restarted, and its clock with it.
        if reading.took_s < last.took_s || reading.held < last.held {
            *first = reading;
        }
        *last = reading;
    }

    pub fn most_held(&self) -> f64 {
        self.0.values().map(|(_, last)| last.held).fold(0.0, f64::max)
    }

    /// `None` until some boat has begun.
    pub fn timing(&self) -> Option<Timing> {
        let latest = || self.0.values().map(|(_, last)| last);
        // One reading cannot tell the delay from the flow, but the quickest boat has had least delay.
        let flow_s = self.flow_s().or_else(|| quantile(latest().map(|it| it.took_s / it.held), 0.0))?;
        let ends = latest().map(|it| it.took_s + (1.0 - it.held) * flow_s);
        let median = quantile(ends.clone(), 0.5)?;
        let total_s = ends.filter(|&end| end <= TOO_LATE * median).fold(0.0, f64::max);
        Some(Timing { delay_s: (total_s - flow_s).max(0.0), flow_s: flow_s.min(total_s) })
    }

    /// The boats' mean time for the whole delta, each at its own rate. `None` until some boat has two readings.
    fn flow_s(&self) -> Option<f64> {
        self.0.values().find(|(first, last)| last.held > first.held)?;
        let flows = self.0.values().map(|(first, last)| {
            if last.held > first.held {
                ((last.took_s - first.took_s) / (last.held - first.held), 1.0)
            } else {
                (last.took_s / last.held, (last.held / WELL_BEGUN).min(1.0))
            }
        });
        let median = quantile(flows.clone().map(|(flow_s, _)| flow_s), 0.5)?;
        let usual = flows.filter(|&(flow_s, _)| flow_s <= OUTLIER * median);
        let (sum_s, weights) =
            usual.fold((0.0, 0.0), |sum, (flow_s, weight)| (sum.0 + weight * flow_s, sum.1 + weight));
        Some(sum_s / weights)
    }
}

pub(crate) fn quantile(values: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((share * values.len().checked_sub(1)? as f64).round() as usize).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_start_is_not_taken_for_a_slow_pace_and_one_liar_moves_nothing() {
        let mut pace = Pace::default();
        for (boat, held) in (1..=20).flat_map(|boat| [(boat, 0.05), (boat, 0.15)]) {
            let delay_s = if boat > 10 { 40.0 } else { 0.0 };
            pace.note(BoatId(boat), Reading { held, took_s: delay_s + 100.0 * held });
        }
        pace.note(BoatId(1), Reading { held: 0.2, took_s: 1e6 });
        assert_eq!(pace.timing().unwrap().total_s().round(), 140.0);
    }

    #[test]
    fn a_few_boats_behind_a_strait_are_waited_for_when_the_rest_are_done() {
        let mut pace = Pace::default();
        (1..=50).for_each(|boat| pace.note(BoatId(boat), Reading { held: 1.0, took_s: 300.0 }));
        pace.note(BoatId(51), Reading { held: 0.5, took_s: 310.0 });
        assert_eq!(pace.timing().unwrap().total_s().round(), 460.0);
    }

    #[test]
    fn shores_quick_neighbours_do_not_set_the_pace_alone() {
        // These are the readings a fifth of the way through a delivery that took 188 s.
        let near = [1, 2].into_iter().flat_map(|boat| [(boat, 0.05, 4.0), (boat, 0.26, 22.0)]);
        let far = (3..).zip([10.0, 16.0, 19.0, 22.0, 22.0]).map(|(boat, took_s)| (boat, 0.05, took_s));
        let mut pace = Pace::default();
        for (boat, held, took_s) in near.chain(far) {
            pace.note(BoatId(boat), Reading { held, took_s });
        }
        assert!((pace.timing().unwrap().total_s() / 188.0 - 1.0).abs() < 0.2);
    }
}
