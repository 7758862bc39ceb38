//! How fast a release is arriving, by the boats' own clocks.
//!
//! Chunks flow through the fleet as through a pipe. A boat gains one in each *period*, and each hop before it costs a few
//! periods more. So one report of what a boat holds, and how long that took, gives the length of its period, and its end.
//! The delivery ends with the last boat.
//!
//! A period that is timed over few chunks is mostly chance. So a boat's is drawn towards the fleet's, and the fleet's
//! towards what shore expected, less and less as they gain.

use std::collections::BTreeMap;

use driftnet_node::RadioKind;
use serde::{Deserialize, Serialize};

/// A boat whose period is this many times longer or shorter than the median is left out. It may have restarted, or be
/// half out of range, or be lying.
const OUTLIER: f64 = 4.0;

/// Delays and weights are in periods. All but `turns` are fitted to runs recorded in `sim`.
struct Pipe {
    /// The delay before any boat gains, and for each hop.
    start: f64,
    hop: f64,
    /// So many hops in a row must take turns. A boat that is nearer than that can run ahead, and so counts for less.
    turns: f64,
    /// What shore expected counts as much as this many of the average boat's.
    expected: f64,
    /// The fleet's period counts as much as this many of a boat's own.
    fleet: f64,
    /// Once the quickest boat is done, the others make up this share of the gap between their period and its.
    catch_up: f64,
}

/// The first chunks are quick, since nobody further out needs the air yet.
const CHANNEL: Pipe = Pipe { start: -0.4, hop: 0.4, turns: 3.0, expected: 4.0, fleet: 10.0, catch_up: 0.0 };
/// Chunks are far smaller here, and none is whole until several have set out. A relay that is done sends faster.
const LINKS: Pipe = Pipe { start: 12.0, hop: 8.0, turns: 1.0, expected: 10.0, fleet: 80.0, catch_up: 0.75 };

/// How long a delivery takes: a delay before the last boat begins, and then a time in proportion to its size.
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

/// A boat that is `hops` from shore held so many chunks, so long after it had heard of the release.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub hops: f64,
    pub chunks: f64,
    pub took_s: f64,
    /// The chunks and the seconds in its first report of this delivery.
    pub first: Option<[f64; 2]>,
}

/// `expected` is what the last boat was expected to say at the end. `None` until some boat has begun.
pub(crate) fn timing(radio: RadioKind, expected: Reading, readings: &[Reading]) -> Option<Timing> {
    let pipe = if radio == RadioKind::Links { LINKS } else { CHANNEL };
    let periods = |it: &Reading| (pipe.start + pipe.hop * it.hops.min(expected.hops) + it.chunks).max(0.5);
    let period_s = |it: &Reading| it.took_s / periods(it);
    let median_s = quantile(readings.iter().map(period_s), 0.5)?;
    let usual = readings.iter().filter(|it| (1.0 / OUTLIER..=OUTLIER).contains(&(period_s(it) / median_s)));
    let weight = |it: &Reading| (it.hops.max(1.0) / expected.hops.clamp(1.0, pipe.turns)).min(1.0).powi(2);
    let mean = |of: &dyn Fn(&Reading) -> f64| {
        usual.clone().map(|it| weight(it) * of(it)).sum::<f64>() / usual.clone().count() as f64
    };

    // On links, a boat that speeds up is catching up, which is allowed for below.
    let late = late_starts(usual.clone().filter(|_| radio == RadioKind::Channel), periods);
    let flowed_s = |it: &Reading| {
        let late_s = late.range(..=it.hops as u8).next_back().map_or(0.0, |(_, &late_s)| late_s);
        it.took_s - late_s.clamp(0.0, it.took_s / 2.0)
    };

    let fleet_s = (mean(&flowed_s) + pipe.expected * period_s(&expected)) / (mean(&periods) + pipe.expected);
    let own_s = |it: &Reading| {
        (weight(it) * flowed_s(it) + pipe.fleet * fleet_s) / (weight(it) * periods(it) + pipe.fleet)
    };
    // The boats beyond it may not have been heard yet, so each speaks for the furthest.
    let end_s = |it: &Reading| it.took_s + (periods(&expected) - periods(it)) * own_s(it);
    let quick_s = usual.clone().map(own_s).reduce(f64::min)?;
    let first_end_s = usual.clone().map(end_s).reduce(f64::min)?;
    let timings = usual.clone().map(|it| {
        let late_s = end_s(it) - first_end_s.max(it.took_s);
        let total_s = end_s(it) - late_s * pipe.catch_up * (1.0 - quick_s / own_s(it));
        let flow_s = total_s.min(expected.chunks * own_s(it));
        Timing { delay_s: total_s - flow_s, flow_s }
    });
    timings.max_by(|a, b| a.total_s().total_cmp(&b.total_s()))
}

/// How late the flow began at each hop, going by the boats' pace since their first reports. That costs them, and the
/// boats beyond, only once.
fn late_starts<'a>(
    readings: impl Iterator<Item = &'a Reading>,
    periods: impl Fn(&Reading) -> f64,
) -> BTreeMap<u8, f64> {
    let mut by_hops = BTreeMap::<u8, Vec<f64>>::new();
    for it in readings {
        if let Some([chunks, took_s]) = it.first.filter(|first| first[0] < it.chunks && first[1] < it.took_s)
        {
            let period_s = (it.took_s - took_s) / (it.chunks - chunks);
            by_hops.entry(it.hops as u8).or_default().push(it.took_s - periods(it) * period_s);
        }
    }
    by_hops.into_iter().filter_map(|(hops, late)| Some((hops, quantile(late.into_iter(), 0.5)?))).collect()
}

pub(crate) fn quantile(values: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((share * values.len().checked_sub(1)? as f64).round() as usize).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is hops, chunks and seconds.
    fn total_s(radio: RadioKind, expected: [f64; 3], readings: &[[f64; 3]]) -> f64 {
        let reading = |&[hops, chunks, took_s]: &[f64; 3]| Reading { hops, chunks, took_s, first: None };
        let readings: Vec<_> = readings.iter().map(reading).collect();
        timing(radio, reading(&expected), &readings).unwrap().total_s()
    }

    #[test]
    fn a_late_start_is_not_taken_for_a_slow_pace_and_one_liar_moves_nothing() {
        let honest = [[3.0, 4.0, 48.0], [6.0, 2.0, 40.0], [6.0, 1.0, 30.0]];
        for liar in [[2.0, 4.0, 1e6], [2.0, 20.0, 0.1]] {
            let readings = [&honest[..], &[liar]].concat();
            assert_eq!(total_s(RadioKind::Channel, [6.0, 20.0, 220.0], &readings).round(), 220.0);
        }
    }

    #[test]
    fn a_few_boats_behind_a_strait_are_waited_for_when_the_rest_are_done() {
        let readings = [&[[2.0, 40.0, 300.0]; 50][..], &[[4.0, 20.0, 310.0]]].concat();
        assert!(total_s(RadioKind::Channel, [4.0, 40.0, 300.0], &readings) >= 460.0);
    }

    #[test]
    fn on_links_a_slow_boat_sets_the_end() {
        // These are a convoy's chunks and times, early in a delivery that took 492 s.
        let readings = [&[[2.0, 170.0, 83.0]; 10][..], &[[7.0, 102.0, 101.0]]].concat();
        assert!((total_s(RadioKind::Links, [7.0, 682.0, 337.0], &readings) / 492.0 - 1.0).abs() < 0.2);
    }

    #[test]
    fn shores_quick_neighbours_do_not_set_the_pace_alone() {
        // These are the chunks and times a fifth of the way through a delivery that took 188 s.
        let far = [[2.0, 1.0, 10.0], [3.0, 1.0, 16.0], [3.0, 1.0, 19.0], [4.0, 1.0, 22.0], [4.0, 1.0, 22.0]];
        let readings = [&[[1.0, 5.0, 22.0]; 2][..], &far].concat();
        assert!((total_s(RadioKind::Channel, [7.0, 19.0, 190.0], &readings) / 188.0 - 1.0).abs() < 0.2);
    }
}
