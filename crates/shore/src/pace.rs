//! How fast a release is arriving, by the boats' own clocks.
//!
//! Chunks flow through the fleet as through a pipe. Most boats gain at about the same rate, and those further out
//! begin later. So the rate is a mean over all boats, and the end is that of the boat that lags most.
//!
//! On links, boats behind a busy relay gain at half the rate or less until the quick boats are done, and then at
//! nearly the full rate. On a channel, a boat that has been slow tends to stay so.
//!
//! Shore's neighbours are quicker than the rest, and are heard sooner and more often. So a boat counts for no more
//! because it has gained more, and one that has been heard only once counts too.

use std::collections::BTreeMap;

use driftnet_node::RadioKind;
use driftnet_release::BoatId;
use serde::{Deserialize, Serialize};

/// A boat that would end this many times later than the median is left out. It may be half out of range, or lying.
const TOO_LATE: f64 = 2.5;
/// For the same reason, a boat that is this many times slower than the median does not count towards the rate.
const OUTLIER: f64 = 4.0;
/// No boat is believed to be more than this many times quicker than the mean.
const TOO_QUICK: f64 = 2.5;
/// With only one reading, a late start passes for a slow rate. Such a boat counts in full once it holds this share.
const WELL_BEGUN: f64 = 1.0 / 3.0;
/// With two, it counts in full once they are this far apart.
const WELL_TIMED: f64 = 0.1;
/// On links, once the quickest boat is done, the others need this many times as long as it did for each chunk.
/// Like the next, it is fitted: see journal/61.
const CATCHING_UP: f64 = 1.15;
/// On a channel, this much of the gap between a boat's own rate and the mean is taken to last.
const OWN_PART: f64 = 1.0 / 3.0;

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

/// A boat's first reading and its latest.
struct Readings {
    first: Reading,
    last: Reading,
}

impl Readings {
    fn gain(&self) -> f64 {
        self.last.held - self.first.held
    }

    /// The time for the whole delta at this boat's rate, and how far that can be trusted, from 0 to 1.
    fn flow(&self) -> (f64, f64) {
        let (Self { first, last }, gain) = (self, self.gain());
        if gain > 0.0 {
            ((last.took_s - first.took_s) / gain, (gain / WELL_TIMED).min(1.0))
        } else {
            (last.took_s / last.held, (last.held / WELL_BEGUN).min(1.0))
        }
    }
}

#[derive(Default)]
pub(crate) struct Pace(BTreeMap<BoatId, Readings>);

impl Pace {
    pub fn note(&mut self, boat: BoatId, reading: Reading) {
        let Readings { first, last } =
            self.0.entry(boat).or_insert(Readings { first: reading, last: reading });
        // It has restarted, and its clock with it.
        if reading.took_s < last.took_s || reading.held < last.held {
            *first = reading;
        }
        *last = reading;
    }

    pub fn most_held(&self) -> f64 {
        self.0.values().map(|boat| boat.last.held).fold(0.0, f64::max)
    }

    /// `None` until some boat has begun.
    pub fn timing(&self, radio: RadioKind) -> Option<Timing> {
        let quickest = |test: fn(&&Readings) -> bool| {
            self.0.values().filter(test).map(|boat| boat.flow().0).reduce(f64::min)
        };
        let (quick_s, mean_s) = match quickest(|boat| boat.gain() > 0.0) {
            Some(quick_s) => self.mean_flow_s().map(|mean_s| (quick_s.max(mean_s / TOO_QUICK), mean_s))?,
            // One reading cannot tell the delay from the flow, but the quickest boat has had least delay.
            None => quickest(|_| true).map(|flow_s| (flow_s, flow_s))?,
        };
        let ends = self.0.values().map(|boat| {
            let ((own_s, weight), Reading { held, took_s }) = (boat.flow(), boat.last);
            let slower_s = weight * (own_s - mean_s);
            match radio {
                // A late start is common here, and one reading would pass it off as a slow rate.
                RadioKind::Channel if boat.gain() == 0.0 => took_s + (1.0 - held) * mean_s,
                RadioKind::Channel => took_s + (1.0 - held) * (mean_s + OWN_PART * slower_s),
                RadioKind::Links => {
                    // The share that it gains until the quickest boat is done.
                    let meanwhile = ((quick_s - took_s) / (mean_s + slower_s)).max(0.0).min(1.0 - held);
                    took_s
                        + meanwhile * (mean_s + slower_s)
                        + (1.0 - held - meanwhile) * CATCHING_UP * quick_s
                }
            }
        });
        let median = quantile(ends.clone(), 0.5)?;
        let total_s = ends.filter(|&end| end <= TOO_LATE * median).fold(0.0, f64::max);
        Some(Timing { delay_s: (total_s - mean_s).max(0.0), flow_s: mean_s.min(total_s) })
    }

    fn mean_flow_s(&self) -> Option<f64> {
        let flows = self.0.values().map(Readings::flow);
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
        assert_eq!(pace.timing(RadioKind::Channel).unwrap().total_s().round(), 140.0);
    }

    #[test]
    fn a_few_boats_behind_a_strait_are_waited_for_when_the_rest_are_done() {
        let mut pace = Pace::default();
        (1..=50).for_each(|boat| pace.note(BoatId(boat), Reading { held: 1.0, took_s: 300.0 }));
        pace.note(BoatId(51), Reading { held: 0.5, took_s: 310.0 });
        assert!(pace.timing(RadioKind::Channel).unwrap().total_s() >= 460.0);
    }

    #[test]
    fn on_links_a_slow_boat_stays_slow_until_the_quick_ones_are_done() {
        // These are a convoy's readings, early in a delivery that took 492 s.
        let mut pace = Pace::default();
        for boat in (1..=10).map(BoatId) {
            pace.note(boat, Reading { held: 0.05, took_s: 25.0 });
            pace.note(boat, Reading { held: 0.25, took_s: 83.0 });
        }
        pace.note(BoatId(11), Reading { held: 0.05, took_s: 50.0 });
        pace.note(BoatId(11), Reading { held: 0.15, took_s: 101.0 });
        assert!((pace.timing(RadioKind::Links).unwrap().total_s() / 492.0 - 1.0).abs() < 0.2);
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
        assert!((pace.timing(RadioKind::Channel).unwrap().total_s() / 188.0 - 1.0).abs() < 0.2);
    }
}
