//! A boat's recent runs of `health`.

use std::{collections::VecDeque, ops::Range, time::Duration};

use driftnet_base::Time;

use crate::{constants::SLOTS, measurements::Tag};

/// A stage may name any metric that `health` prints, so a boat keeps more than a report can carry.
const MOST_KEPT: usize = 32;

#[derive(Clone, Debug, Default)]
pub(super) struct Samples {
    metrics: Vec<(Tag, VecDeque<(Time, f32)>)>,
}

impl Samples {
    /// Adds a value, and forgets those that are older than `keep`.
    pub fn push(&mut self, now: Time, metric: Tag, value: f32, keep: Duration) {
        if self.metrics.len() < MOST_KEPT && self.metrics.iter().all(|(tag, _)| *tag != metric) {
            self.metrics.push((metric, VecDeque::new()));
        }
        if let Some((_, values)) = self.metrics.iter_mut().find(|(tag, _)| *tag == metric) {
            values.push_back((now, value));
            while values.front().is_some_and(|&(at, _)| now - at >= keep) {
                values.pop_front();
            }
        }
    }

    /// The values from `from` on, newest first.
    pub fn since(&self, metric: Tag, from: Time) -> impl Iterator<Item = (Time, f64)> {
        let values = self.metrics.iter().find(|(tag, _)| *tag == metric).map(|(_, values)| values);
        let newest_first = values.into_iter().flat_map(|values| values.iter().rev());
        newest_first.take_while(move |(at, _)| *at >= from).map(|&(at, value)| (at, value.into()))
    }

    pub fn mean(&self, metric: Tag, from: Time) -> Option<f64> {
        let (sum, count) =
            self.since(metric, from).fold((0.0, 0.0), |(sum, count), (_, it)| (sum + it, count + 1.0));
        (count > 0.0).then(|| sum / count)
    }

    /// Forgets the values from this span, in which a version that has since been left was still settling.
    pub fn forget(&mut self, span: Range<Time>) {
        self.metrics.iter_mut().for_each(|(_, values)| values.retain(|(at, _)| !span.contains(at)));
    }

    /// How many of the slots before `end` it takes to hold every value from `from` on.
    pub fn slots_since(&self, from: Time, end: Time, slot_s: u32) -> usize {
        let oldest = self
            .metrics
            .iter()
            .filter_map(|(_, values)| values.get(values.partition_point(|(at, _)| *at < from)));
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
