//! Whether a boat has fallen, and since when. A fall belongs to the version that the boat runs, and is measured from that
//! version's baseline, whatever has been staged since.

use driftnet_base::Time;

use super::{Logbook, role::Staging, saved::Baseline};
use crate::{
    constants::{RECOVERY_S, STEADY_GAIN, WINDOW_SLOTS},
    measurements::{SinceStage, Tag},
    odds::is_beyond_noise,
};

/// How many times deeper than before a switch a fall must be just after it, to be the new version's. A storm that is still
/// arriving seldom deepens so fast. See journal/312.
const COLLAPSE: f64 = 3.0;

/// The metric in which a boat has lost most.
#[derive(Clone, Copy)]
struct Loss {
    metric: Tag,
    gain: f64,
    /// In the metric's own unit.
    change: f64,
}

impl Logbook {
    /// A fall begins at a whole drop below the baseline, if that is beyond the boat's noise. It ends within half a drop,
    /// or once the boat is well again, so that noise does not restart it.
    /// One from before the switch begins anew if most of it came with the switch.
    pub(super) fn follow_fall(&mut self, now: Time) {
        let from = self.back(now, WINDOW_SLOTS[0]);
        let Some(Loss { metric, gain, change }) = self.worst(|it| self.samples.mean(it, from)) else {
            return;
        };
        let inherited = self.saved.past.inherited_gain.unwrap_or(gain as f32);
        let has_just_switched =
            self.ran_s(now) <= self.role.settle.as_secs() as u32 + WINDOW_SLOTS[0] * self.slot_s();
        // A fall that a boat has only by an older version's baseline must not hide what happens in the soak.
        let soaks_by_older_levels = self.yardstick().is_some_and(|(staging, baseline)| {
            baseline.minutes_late == SinceStage::ANOTHER_VERSION && self.ran_s(now) <= staging.soak_s
        });
        let begins_at = match self.saved.fell_at_s {
            None => -1.0,
            Some(0) if soaks_by_older_levels => f64::from(inherited).min(0.0) - 1.0,
            Some(0) if has_just_switched => COLLAPSE * f64::from(inherited).min(-1.0),
            Some(_) => f64::NEG_INFINITY,
        };
        let stands_out = || {
            let recent = self.samples.since(metric, from).count() as f64;
            let values = self.samples.since(metric, Time::default()).map(|(_, value)| value);
            is_beyond_noise(change, values, [recent, self.yardstick().map_or(1, |(_, it)| it.samples).into()])
        };
        let fell_at_s = match gain {
            STEADY_GAIN.. => None,
            _ if gain > -1.0 && self.is_well_again(now) => None,
            _ if self.sureness(now) * gain <= begins_at && stands_out() => Some(self.ran_s(now).max(1)),
            // A fix that has had the time to help answers for the fall, since no boat may be left on the version before.
            _ if self.saved.fell_at_s == Some(0)
                && self.ran_s(now) >= RECOVERY_S
                && self.saved.past.fell_in_a_soak() =>
            {
                Some(1)
            }
            _ => self.saved.fell_at_s,
        };
        self.has_changed |= fell_at_s != self.saved.fell_at_s;
        self.saved.fell_at_s = fell_at_s;
        self.saved.past.inherited_gain = (fell_at_s == Some(0)).then_some(inherited);
    }

    /// Whether a boat that fell has since been within a drop of its baseline over the long window, as a well boat is.
    fn is_well_again(&self, now: Time) -> bool {
        let (from, span_s) = (self.back(now, WINDOW_SLOTS[1]), WINDOW_SLOTS[1] * self.slot_s());
        self.saved.fell_at_s.is_some_and(|at_s| self.ran_s(now).saturating_sub(at_s) >= span_s)
            && self.worst(|it| self.samples.mean(it, from)).is_some_and(|it| it.gain > -1.0)
    }

    /// Call at a switch to a newer version, before the old one's samples are set aside. The new version inherits only
    /// what the boat had lost against the new baseline.
    pub(super) fn inherit_fall(&mut self, now: Time) {
        self.follow_fall(now);
        let from = self.back(now, WINDOW_SLOTS[0]);
        // The mean lags behind a storm that has just begun.
        let latest = self.worst(|it| Some(self.samples.since(it, from).next()?.1));
        let gains = self.worst(|it| self.samples.mean(it, from)).into_iter().chain(latest);
        // A boat that switches as it starts has no samples, and knows of no loss since that baseline.
        let gain = gains.map(|it| it.gain as f32).fold(0.0, f32::min);
        self.saved.past.inherited_gain = self.has_fallen().then_some(gain);
    }

    /// Whether any of these values is more than half a drop worse than before the boat was last staged. A stage whose baseline
    /// is still to be taken does not count, or its boats would end their recovery before their controls.
    pub(super) fn is_below_baseline(&self, values: &[(&str, f64)]) -> bool {
        let gain = |&(name, value): &(&str, f64)| {
            self.role.stagings.iter().find_map(|staging| {
                let (tag, metric) = staging.metrics.iter().find(|(_, it)| it.name == name)?;
                Some(metric.gain(self.baseline_for(staging)?.mean(*tag)?, value))
            })
        };
        values.iter().filter_map(gain).any(|gain| gain < STEADY_GAIN)
    }

    /// Whether the version that the boat is leaving had scores that leave nothing to recover from.
    pub(super) fn was_well(&self, now: Time) -> bool {
        let from = self.back(now, WINDOW_SLOTS[0]);
        let levels = self
            .role
            .metrics
            .iter()
            .map(|(tag, it)| Some((it.name.as_str(), self.samples.mean(*tag, from)?)));
        levels
            .collect::<Option<Vec<_>>>()
            .is_some_and(|it| !self.has_fallen() && !self.recovery.is_on(now) && !self.is_below_baseline(&it))
    }

    fn worst(&self, level_of: impl Fn(Tag) -> Option<f64>) -> Option<Loss> {
        let (staging, baseline) = self.yardstick()?;
        let losses = staging.metrics.iter().filter_map(|(tag, metric)| {
            let (before, level) = (baseline.mean(*tag)?, level_of(*tag)?);
            Some(Loss { metric: *tag, gain: metric.gain(before, level), change: level - before })
        });
        losses.min_by(|a, b| a.gain.total_cmp(&b.gain))
    }

    /// The release that the boat runs, and its baseline. The factory's has none, so the newest staged one stands in.
    fn yardstick(&self) -> Option<(&Staging, &Baseline)> {
        let mut stagings =
            self.role.staging_of(self.saved.version).into_iter().chain(self.role.stagings.first());
        stagings.find_map(|it| Some((it, self.baseline_for(it)?)))
    }
}
