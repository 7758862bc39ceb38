//! A boat's latest runs of `health`, and their means in units of a metric's drop.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use driftnet_base::{Time, seconds};

use crate::{Better, Metric};

/// The longest time after a load for which samples are left out, since a detector is often cold at first.
const SETTLE: Duration = seconds(30);
/// A window has this many samples, unless they would take longer than `LONGEST_WINDOW`.
const USUAL_WINDOW: u32 = 6;
const LONGEST_WINDOW: Duration = seconds(60);
/// A fall of this much in the share of runs that give every metric counts as one drop.
const FAILURE_DROP: f64 = 0.25;
/// The longest span that is ever looked at, in windows.
pub(super) const WINDOWS_KEPT: usize = 5;

/// One thing that a boat watches: a metric of the plan by its place, or else the share of runs that gave them all.
pub(super) type Gauge = usize;

pub(super) struct Samples {
    every: Duration,
    /// Newest first.
    runs: VecDeque<(Time, BTreeMap<String, f64>)>,
    loaded_at: Time,
}

/// The samples as one stage's plan sees them. Times shrink with a soak of under five minutes.
pub(super) struct View<'a> {
    samples: &'a Samples,
    metrics: &'a [Metric],
    /// The number of samples in a window.
    pub window: usize,
    /// How many of the newest samples are of the loaded version, once it had settled.
    pub settled: usize,
}

/// Higher is better, and the unit is the drop.
#[derive(Clone, Copy)]
pub(super) struct Mean {
    pub level: f64,
    /// The standard deviation of one sample.
    pub noise: f64,
}

impl Samples {
    pub fn new(now: Time, every: Option<Duration>) -> Self {
        Self { every: every.unwrap_or(LONGEST_WINDOW), runs: VecDeque::new(), loaded_at: now }
    }

    pub fn note_load(&mut self, now: Time) {
        self.loaded_at = now;
    }

    pub fn push(&mut self, now: Time, values: &[(&str, f64)]) {
        self.runs.push_front((now, values.iter().map(|&(name, value)| (name.to_owned(), value)).collect()));
        self.runs.truncate(WINDOWS_KEPT * self.window(SETTLE));
    }

    pub fn view<'a>(&'a self, metrics: &'a [Metric], soak_s: u32) -> View<'a> {
        let settle = SETTLE.min(seconds(soak_s.into()) / 10);
        let settled = self.runs.iter().take_while(|(at, _)| *at >= self.loaded_at + settle).count();
        View { samples: self, metrics, window: self.window(settle), settled }
    }

    fn window(&self, settle: Duration) -> usize {
        let length = (self.every * USUAL_WINDOW).min(LONGEST_WINDOW).max(settle * 2);
        (length.div_duration_f64(self.every).round() as usize).max(2)
    }
}

impl View<'_> {
    pub fn gauges(&self) -> Range<Gauge> {
        0..self.metrics.len() + 1
    }

    /// How many samples there are, of whatever version.
    pub fn count(&self) -> usize {
        self.samples.runs.len()
    }

    /// Over these samples, counted from the newest. `None` if none of them has a value.
    pub fn mean(&self, gauge: Gauge, among: Range<usize>) -> Option<Mean> {
        let runs = self.samples.runs.iter().take(among.end).skip(among.start);
        let values: Vec<_> = runs.filter_map(|(_, run)| self.read(gauge, run)).collect();
        let count = values.len() as f64;
        let level = values.iter().sum::<f64>() / count;
        let squares: f64 = values.iter().map(|value| (value - level).powi(2)).sum();
        level.is_finite().then(|| Mean { level, noise: (squares / (count - 1.0).max(1.0)).sqrt() })
    }

    /// The mean of the newest samples.
    pub fn latest(&self, gauge: Gauge, samples: usize) -> Option<f64> {
        Some(self.mean(gauge, 0..samples)?.level)
    }

    fn read(&self, gauge: Gauge, run: &BTreeMap<String, f64>) -> Option<f64> {
        let Some(Metric { name, better, drop }) = self.metrics.get(gauge) else {
            let is_given = |name: &String| self.samples.runs.iter().any(|(_, run)| run.contains_key(name));
            let mut due =
                self.metrics.iter().filter(|it| !it.is_optional_among(self.metrics) || is_given(&it.name));
            let is_whole = due.all(|metric| run.contains_key(&metric.name));
            return Some(f64::from(is_whole) / FAILURE_DROP);
        };
        let sign = if *better == Better::Higher { 1.0 } else { -1.0 };
        Some(sign * run.get(name)? / drop)
    }
}
