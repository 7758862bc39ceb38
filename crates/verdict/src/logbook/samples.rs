//! A boat's recent runs of `health`.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use driftnet_base::Time;

use super::usual::Usual;
use crate::{constants::SLOTS, measurements::Tag};

/// A stage may name any metric that `health` prints, so a boat keeps this many besides those that are watched.
const MOST_KEPT: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Samples {
    metrics: BTreeMap<Tag, Kept>,
}

#[derive(Clone, Debug, Default)]
struct Kept {
    recent: VecDeque<(Time, f32)>,
    /// On the version that the boat runs.
    usual: Usual,
}

impl Samples {
    /// Adds one run's values. Forgets those that are older than `keep`, and the metrics that have none left.
    pub fn push(
        &mut self,
        now: Time,
        values: &[(&str, f64)],
        keep: Duration,
        is_watched: impl Fn(Tag) -> bool,
    ) {
        for &(name, value) in values.iter().filter(|(_, value)| (*value as f32).is_finite()) {
            let metric = Tag::of_metric(name);
            if self.metrics.len() < MOST_KEPT || self.metrics.contains_key(&metric) || is_watched(metric) {
                let kept = self.metrics.entry(metric).or_default();
                kept.recent.push_back((now, value as f32));
                kept.usual.push(now, value as f32);
            }
        }
        self.metrics.retain(|_, Kept { recent, .. }| {
            recent.drain(..recent.partition_point(|&(at, _)| now - at >= keep));
            !recent.is_empty()
        });
    }

    pub fn usual(&self, metric: Tag) -> Option<f64> {
        self.metrics.get(&metric)?.usual.level()
    }

    /// Another version has other levels.
    pub fn forget_usual(&mut self) {
        self.metrics.values_mut().for_each(|kept| kept.usual = Usual::default());
    }

    /// The values from `from` on, newest first.
    pub fn since(&self, metric: Tag, from: Time) -> impl Iterator<Item = (Time, f64)> {
        let values = self.metrics.get(&metric).map(|kept| &kept.recent);
        let newest_first = values.into_iter().flat_map(|values| values.iter().rev());
        newest_first.take_while(move |(at, _)| *at >= from).map(|&(at, value)| (at, value.into()))
    }

    pub fn mean(&self, metric: Tag, from: Time) -> Option<f64> {
        let (sum, count) =
            self.since(metric, from).fold((0.0, 0.0), |(sum, count), (_, it)| (sum + it, count + 1.0));
        (count > 0.0).then(|| sum / count)
    }

    pub fn means(&self, from: Time) -> Vec<(Tag, f32)> {
        self.metrics.keys().filter_map(|&metric| Some((metric, self.mean(metric, from)? as f32))).collect()
    }

    pub fn remove(&mut self, metric: Tag) {
        self.metrics.remove(&metric);
    }

    /// Forgets the values from this span, in which a version that has since been left was still settling.
    pub fn forget(&mut self, span: Range<Time>) {
        self.metrics.values_mut().for_each(|kept| kept.recent.retain(|(at, _)| !span.contains(at)));
    }

    /// How many of the slots before `end` it takes to hold every value from `from` on.
    pub fn slots_since(&self, from: Time, end: Time, slot_s: u32) -> usize {
        let oldest = self
            .metrics
            .values()
            .filter_map(|Kept { recent, .. }| recent.get(recent.partition_point(|(at, _)| *at < from)));
        oldest
            .filter(|(at, _)| *at <= end)
            .map(|&(at, _)| slot_of(end - at, slot_s) + 1)
            .max()
            .unwrap_or(0)
            .min(SLOTS)
    }

    /// The mean of each slot before `end`, newest first, without the values from while the running version was `settling`.
    /// No slot mixes two versions.
    pub fn slots(&self, metric: Tag, settling: Range<Time>, end: Time, slot_s: u32) -> [Option<f64>; SLOTS] {
        let current = self.slots_since(settling.end, end, slot_s);
        let mut slots = [(0.0, 0.0); SLOTS];
        for (at, value) in self.since(metric, Time::default()).filter(|(at, _)| *at <= end) {
            let slot = slot_of(end - at, slot_s);
            if let Some((sum, count)) = slots.get_mut(slot)
                && (at >= settling.end || at < settling.start && slot >= current)
            {
                *sum += value;
                *count += 1.0;
            }
        }
        slots.map(|(sum, count)| (count > 0.0).then(|| sum / count))
    }
}

/// The index of the slot that holds something of this age.
pub(super) fn slot_of(age: Duration, slot_s: u32) -> usize {
    (age.as_secs() / u64::from(slot_s)) as usize
}
