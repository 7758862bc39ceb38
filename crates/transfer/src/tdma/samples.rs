//! Measurements that neighbours report. Many make a steady estimate, but any may be false. So an old one is kept
//! only while the recent ones bear it out.

use std::time::Duration;

use driftnet_base::{BoatId, Recent, Time};

pub(super) const KEPT: usize = 128;

#[derive(Default)]
pub(super) struct Samples(Recent<Sample, KEPT>);

struct Sample {
    /// When the round began in which it was taken.
    round: Time,
    from: Option<BoatId>,
    value: f64,
}

impl Samples {
    /// A sample `from` a boat replaces that boat's earlier one of the same round.
    pub fn add(&mut self, round: Time, from: Option<BoatId>, value: f64) {
        self.0.retain(|old| from.is_none() || (old.round, old.from) != (round, from));
        self.0.push(Sample { round, from, value });
    }

    pub fn forget(&mut self, boat: BoatId) {
        self.0.retain(|old| old.from != Some(boat));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn values(&self) -> impl Iterator<Item = f64> {
        self.0.iter().map(|sample| sample.value)
    }

    /// Whether samples over this value were taken in more than one round.
    pub fn were_twice_over(&self, value: f64) -> bool {
        let mut rounds = self.0.iter().filter(|sample| sample.value > value).map(|sample| sample.round);
        rounds.next().is_some_and(|first| rounds.any(|round| round != first))
    }

    pub fn keep_newest(&mut self, count: usize) {
        self.0.keep_newest(count);
    }

    /// Drops the samples older than `age` that differ from the median of the recent ones by more than the share
    /// `tolerance`. Nothing is dropped unless `fewest` recent samples are that near to their median.
    pub fn review(&mut self, now: Time, age: Duration, tolerance: f64, fewest: usize) {
        let is_recent = |sample: &Sample| now - sample.round < age;
        let recent = self.0.iter().filter(|sample| is_recent(sample)).map(|sample| sample.value);
        let Some(median) = quantile(recent.clone(), 0.5) else { return };
        let is_near = |value: f64| (value / median - 1.0).abs() <= tolerance;
        if fewest <= 1 || recent.filter(|&value| is_near(value)).count() >= fewest {
            self.0.retain(|sample| is_recent(sample) || is_near(sample.value));
        }
    }
}

pub(super) fn quantile(samples: impl Iterator<Item = f64>, share: f64) -> Option<f64> {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by(f64::total_cmp);
    let at = share * samples.len().checked_sub(1)? as f64;
    Some(samples[at as usize] + at.fract() * (samples[at.ceil() as usize] - samples[at as usize]))
}
