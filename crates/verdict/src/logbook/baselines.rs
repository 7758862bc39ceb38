//! What a boat compares each release with: its metrics on the version before, when it heard of the stage.

use std::collections::BTreeMap;

use driftnet_base::Time;

use super::{Logbook, role::Staging, saved::Baseline, voided::voided};
use crate::{
    Clock, Metric,
    constants::{FEWEST_IN_A_BASELINE, SLOTS, STEADY_GAIN, UNJUDGED_S, WINDOW_SLOTS},
    measurements::{MOST_BASELINES, SinceStage, Tag},
};

impl Logbook {
    pub(super) fn baseline_for(&self, staging: &Staging) -> Option<&Baseline> {
        let first = self.saved.baselines.iter().find(|it| it.stage == staging.stage())?;
        self.second_baseline(staging, first).or(Some(first))
    }

    /// Keeps just the baselines that the role asks for, and takes those that are new.
    pub(super) fn choose_baselines(&mut self, now: Time) {
        let seconds = self.second_baselines();
        let known = std::mem::take(&mut self.saved.baselines);
        let find = |stage| known.iter().find(|it| it.stage == stage).cloned();
        let open = |signed_at| Baseline::open(signed_at, self.clock.at(now), self.has_faults(now));
        let kept = |&signed_at: &Clock| {
            let old =
                find(Tag::of_stage(signed_at)).or_else(|| self.inherited_baseline(now, signed_at, &known));
            old.unwrap_or_else(|| open(signed_at))
        };
        let usual = self.role.uncompared.and_then(|signed_at| match find(Tag::of_stage(signed_at)) {
            Some(_) => find(Tag::of_usual(signed_at)),
            None => self.usual(now, signed_at),
        });
        let firsts =
            self.role.baselines.iter().take(MOST_BASELINES - seconds.len() - usize::from(usual.is_some()));
        self.saved.baselines =
            firsts.map(kept).chain(usual).chain(seconds).chain(voided(&known).cloned()).collect();
        self.has_changed |= known != self.saved.baselines;
        self.fill_baselines(now);
    }

    /// The boat has switched to this version, in either direction.
    pub(super) fn review_baselines(&mut self, version: u64, had_faults: bool) {
        for baseline in &mut self.saved.baselines {
            let own = self.role.stagings.iter().find(|it| it.stage() == baseline.stage);
            // Faults from while the boat waited for its turn are not the new version's either.
            baseline.had_faults |= had_faults;
            // A version that the boat has had to leave may have been sick, and would make the next look well.
            let is_spoilt = baseline.version > Some(version);
            // A switch that comes before the first sample must not leave the boat with nothing to compare a later release by.
            let is_ahead = self.role.version_of(baseline.stage) > Some(version);
            baseline.is_open = is_spoilt || baseline.is_open && baseline.means.is_empty() && is_ahead;
            if is_spoilt {
                baseline.replaced.append(&mut baseline.means);
                baseline.earlier = Default::default();
                baseline.had_faults = false;
                baseline.crashes = 0;
            } else if own.is_some_and(|next| next.version > version) && baseline.version < Some(version) {
                // That release answers only for what it changes after this one. The old means stay until there are new
                // ones, since the boat may already be switching on.
                baseline.is_open = true;
                baseline.earlier = Default::default();
            }
        }
    }

    pub(super) fn fill_baselines(&mut self, now: Time) {
        self.measure_baselines(now);
        self.mend_baselines();
    }

    /// Takes a version that is rolled back out of the boat's own baselines.
    fn mend_baselines(&mut self) {
        for staging in &self.role.stagings {
            let Some(at) = self.saved.baselines.iter().position(|it| it.stage == staging.stage()) else {
                continue;
            };
            let mut baseline = self.saved.baselines[at].clone();
            let measured_on = baseline.version;
            let earlier = |it| self.level_before(measured_on, it);
            if self.role.staging_of(measured_on).is_none()
                && let Some(gain) = baseline.keep_what_was_better(earlier, &staging.metrics)
                && self.saved.version == Some(staging.version)
            {
                // What the boat lacks of the earlier level, it had lost before it switched. Less than a drop is no fall.
                self.saved.fell_at_s = self.saved.fell_at_s.or((gain <= -1.0).then_some(0));
                self.saved.past.inherited_gain = None;
            }
            self.has_changed |= baseline != self.saved.baselines[at];
            self.saved.baselines[at] = baseline;
        }
    }

    /// A metric's level on the newest version before this one that the boat did not doubt, a live one if there is any.
    fn level_before(&self, version: Option<u64>, metric: Tag) -> Option<f64> {
        let earlier = || self.saved.past.stints.iter().filter(|it| Some(it.version) < version);
        let live = earlier().filter(|it| self.role.staging_of(Some(it.version)).is_some());
        live.chain(earlier().rev()).find_map(|it| it.mean(metric))
    }

    fn measure_baselines(&mut self, now: Time) {
        // A boat that has lost its baseline must not take another on the release, which would then always look well.
        for reached in self.role.stagings.iter().filter(|it| Some(it.version) <= self.saved.version) {
            self.saved.baselines.iter_mut().for_each(|it| it.is_open &= it.stage != reached.stage());
        }
        if !self.saved.baselines.iter().any(|baseline| baseline.is_open) {
            return;
        }
        let from = self.back(now, SLOTS as u32);
        let mean = |&(metric, _): &(Tag, _)| Some((metric, self.samples.mean(metric, from)? as f32));
        let means: Vec<_> = self.role.measured.iter().filter_map(mean).collect();
        if means.is_empty() {
            return;
        }
        let is_enough = self.back(now, WINDOW_SLOTS[0]) > self.settled_at() && now >= self.catches_up_until;
        let samples = self.samples.since(means[0].0, from).count().try_into().unwrap_or(u8::MAX);
        let in_doubt = self.version_in_doubt(now).map(|running| {
            let own = self.baseline_for(running).filter(|it| !it.means.is_empty());
            let before = |&(metric, _): &(Tag, _)| {
                let level = own.and_then(|it| it.mean(metric));
                Some((metric, level.or_else(|| self.level_before(self.saved.version, metric))?))
            };
            let levels = BTreeMap::from_iter(self.role.measured.iter().filter_map(before));
            (running.is_for_everyone, levels, own.map_or(u8::MAX, |it| it.samples))
        });
        for baseline in self.saved.baselines.iter_mut().filter(|baseline| baseline.is_open) {
            self.has_changed |= is_enough || samples <= FEWEST_IN_A_BASELINE;
            baseline.measure(&means, samples);
            // The boats that did not revert keep their baselines, so weather that has come since must not lower this one.
            let replaced = |tag| baseline.replaced.iter().rfind(|it| it.0 == tag).map(|it| it.1.into());
            keep_the_better(&mut baseline.means, replaced, &self.role.metrics);
            baseline.version = self.saved.version;
            baseline.is_open = !is_enough && baseline.earlier.1 < 2 * FEWEST_IN_A_BASELINE;
            let Some(next) = self.role.stagings.iter().find(|it| it.stage() == baseline.stage) else {
                continue;
            };
            if self.saved.version < next.follows {
                baseline.minutes_late = SinceStage::ANOTHER_VERSION;
            }
            // A version that the rest of the fleet goes on running is judged there.
            let replaces_it_everywhere = self.role.uncompared == Some(next.signed_at);
            if let Some((is_everywhere, before, samples_before)) = &in_doubt
                && (!is_everywhere || replaces_it_everywhere)
                && baseline.keep_what_was_better(|it| before.get(&it).copied(), &next.metrics).is_some()
            {
                // The earlier level may be better only because it is of a sample or two, so it is no surer than it was.
                baseline.samples = baseline.samples.min(*samples_before);
            }
        }
    }

    /// The release that the boat runs, unless that has passed here. It has not if the boat is still soaking it, fell in
    /// the soak, or fell so lately that shore has yet to judge that.
    pub(super) fn version_in_doubt(&self, now: Time) -> Option<&Staging> {
        let (running, ran_s) = (self.role.staging_of(self.saved.version)?, self.ran_s(now));
        let is_suspect = |at_s: u32| match at_s {
            0 => !running.is_for_everyone,
            _ => at_s <= running.soak_s || ran_s.saturating_sub(at_s) < UNJUDGED_S,
        };
        (ran_s < running.soak_s || self.saved.fell_at_s.is_some_and(is_suspect)).then_some(running)
    }

    /// The usual level of each metric that is a drop worse than that now, as it is in a storm. `None` if none is.
    fn usual(&self, now: Time, signed_at: Clock) -> Option<Baseline> {
        let if_better = |(tag, metric): &(Tag, Metric)| {
            let (usual, lately) =
                (self.samples.usual(*tag)?, self.samples.mean(*tag, self.back(now, SLOTS as u32))?);
            (metric.gain(usual, lately) <= -1.0).then_some((*tag, usual as f32))
        };
        let means: Vec<_> = self.role.metrics.iter().filter_map(if_better).collect();
        let blank = Baseline::open(signed_at, self.clock.at(now), false);
        (!means.is_empty()).then(|| Baseline {
            stage: Tag::of_usual(signed_at),
            means,
            is_open: false,
            ..blank
        })
    }
}

impl Baseline {
    /// Takes the better levels of an earlier version, and tells shore so.
    fn keep_what_was_better(
        &mut self,
        earlier: impl Fn(Tag) -> Option<f64>,
        metrics: &[(Tag, Metric)],
    ) -> Option<f64> {
        let worst = keep_the_better(&mut self.means, earlier, metrics)?;
        self.minutes_late = SinceStage::ANOTHER_VERSION;
        Some(worst)
    }
}

/// Goes back to the earlier level of each metric that has got worse since. Returns the worst such gain.
fn keep_the_better(
    means: &mut [(Tag, f32)],
    earlier: impl Fn(Tag) -> Option<f64>,
    metrics: &[(Tag, Metric)],
) -> Option<f64> {
    let mut worst = None;
    for (tag, mean) in means {
        if let Some((_, metric)) = metrics.iter().find(|(it, _)| it == tag)
            && let Some(before) = earlier(*tag)
            && metric.gain(before, (*mean).into()) < STEADY_GAIN
        {
            worst = Some(metric.gain(before, (*mean).into()).min(worst.unwrap_or(0.0)));
            *mean = before as f32;
        }
    }
    worst
}
