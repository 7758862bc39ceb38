//! A boat's recent runs of `health`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use driftnet_base::Time;

use super::usual::Usual;
use crate::{Metric, constants::SLOTS, measurements::Tag, plan::LONGEST_NAME};

/// A stage may name any metric that `health` prints, so a boat keeps this many besides those that are watched.
const MOST_KEPT: usize = 256;

/// Samples are kept by name. A tag is too short to tell a thousand names apart, and stands only for a watched one.
#[derive(Clone, Debug, Default)]
pub(super) struct Samples {
    metrics: BTreeMap<String, Kept>,
    watched: BTreeMap<Tag, String>,
    /// Whether the latest run gave more metrics than there was room for.
    has_overflowed: bool,
    /// The watched metrics that `health` has given in this start.
    given: BTreeSet<String>,
}

#[derive(Clone, Debug, Default)]
struct Kept {
    recent: VecDeque<(Time, f32)>,
    /// On the version that the boat runs.
    usual: Usual,
}

impl Samples {
    /// Takes the metrics to keep in any case, the most needed first. Returns whether `health` may have been giving one of
    /// them, for which there was no room.
    pub fn watch<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> bool {
        let before = std::mem::take(&mut self.watched);
        for name in std::iter::once(Metric::SCORE).chain(names) {
            self.watched.entry(Tag::of_metric(name)).or_insert_with(|| name.to_owned());
        }
        let is_given = |name: &&String| self.given.contains(*name) || self.metrics.contains_key(*name);
        self.given = self.watched.values().filter(is_given).cloned().collect();
        let mut new = self.watched.iter().filter(|(tag, name)| before.get(tag) != Some(name));
        self.has_overflowed && new.any(|(_, name)| !self.metrics.contains_key(name))
    }

    /// Notes which metrics a run gave, even if its values do not count.
    pub fn note_names(&mut self, values: &[(&str, f64)]) {
        for name in self.watched.values() {
            if !self.given.contains(name) && values.iter().any(|it| it.0 == name) {
                self.given.insert(name.clone());
            }
        }
    }

    pub fn was_given(&self, metric: Tag) -> bool {
        self.watched.get(&metric).is_some_and(|name| self.given.contains(name))
    }

    /// Adds one run's values. Forgets those that are older than `keep`, and the metrics that have none left.
    pub fn push(&mut self, now: Time, values: &[(&str, f64)], keep: Duration) {
        self.has_overflowed = false;
        let is_of_use =
            |(name, value): &&(&str, f64)| name.len() <= LONGEST_NAME && (*value as f32).is_finite();
        for &(name, value) in values.iter().filter(is_of_use) {
            if !self.metrics.contains_key(name)
                && (self.metrics.len() < MOST_KEPT || self.watched.values().any(|it| it == name))
            {
                self.metrics.insert(name.to_owned(), Kept::default());
            }
            match self.metrics.get_mut(name) {
                Some(kept) => {
                    kept.recent.push_back((now, value as f32));
                    kept.usual.push(now, value as f32);
                }
                None => self.has_overflowed = true,
            }
        }
        self.metrics.retain(|_, Kept { recent, .. }| {
            recent.drain(..recent.partition_point(|&(at, _)| now - at >= keep));
            !recent.is_empty()
        });
    }

    /// Forgets every value.
    pub fn clear(&mut self) {
        self.metrics.clear();
    }

    fn of(&self, metric: Tag) -> Option<&Kept> {
        self.metrics.get(self.watched.get(&metric)?)
    }

    pub fn usual(&self, metric: Tag) -> Option<f64> {
        self.of(metric)?.usual.level()
    }

    /// Another version has other levels.
    pub fn forget_usual(&mut self) {
        self.metrics.values_mut().for_each(|kept| kept.usual = Usual::default());
    }

    /// The values from `from` on, newest first.
    pub fn since(&self, metric: Tag, from: Time) -> impl Iterator<Item = (Time, f64)> {
        self.of(metric).into_iter().flat_map(move |kept| kept.since(from))
    }

    pub fn mean(&self, metric: Tag, from: Time) -> Option<f64> {
        self.of(metric)?.mean(from)
    }

    /// The mean of every metric that its tag names beyond doubt: a watched one, or one that shares it with no other.
    pub fn means(&self, from: Time) -> Vec<(Tag, f32)> {
        let mut by_tag = BTreeMap::new();
        for (name, kept) in &self.metrics {
            by_tag.entry(Tag::of_metric(name)).and_modify(|it| *it = None).or_insert(Some(kept));
        }
        by_tag.extend(self.watched.keys().map(|&tag| (tag, self.of(tag))));
        by_tag.into_iter().filter_map(|(tag, kept)| Some((tag, kept?.mean(from)? as f32))).collect()
    }

    /// As if `health` had never given this metric.
    pub fn remove(&mut self, name: &str) {
        self.metrics.remove(name);
        self.given.remove(name);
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

impl Kept {
    fn since(&self, from: Time) -> impl Iterator<Item = (Time, f64)> {
        self.recent.iter().rev().take_while(move |(at, _)| *at >= from).map(|&(at, value)| (at, value.into()))
    }

    fn mean(&self, from: Time) -> Option<f64> {
        let (sum, count) = self.since(from).fold((0.0, 0.0), |(sum, count), (_, it)| (sum + it, count + 1.0));
        (count > 0.0).then(|| sum / count)
    }
}

/// The index of the slot that holds something of this age.
pub(super) fn slot_of(age: Duration, slot_s: u32) -> usize {
    (age.as_secs() / u64::from(slot_s)) as usize
}
