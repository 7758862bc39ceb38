//! What a boat's report says about its health.
//!
//! One report holds all that the verdict needs of its boat. So a lost report costs nothing once the next arrives, and
//! neither does a restart of shore.

use std::ops::Range;

use driftnet_base::BoatId;
use serde::{Deserialize, Serialize};

use crate::{
    Clock, MOST_METRICS, Metric, Plan,
    constants::{LONGEST_SLOT_S, PRELUDE_SLOTS, SLOTS, STAY_SLOTS, WINDOW_SLOTS},
    odds::is_beyond_noise,
};

/// A report has baselines for this many stages: those of a rollout in doubt, or of two that overlap.
pub(crate) const MOST_BASELINES: usize = 6;
/// A report names at most this many lost group mates.
pub const MOST_LOST: usize = 7;
/// A slot counts its faults in two bits.
pub(crate) const MOST_FAULTS_A_SLOT: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// When the boat wrote this. Slots end at multiples of their length on shore's clock, so that neighbours' slots hold
    /// the same weather, and a slot that is still running is left out.
    pub until: Clock,
    /// How long the boat has run its present version, over all its starts.
    pub ran_s: u32,
    /// If a metric is a drop worse than before the boat was staged: what `ran_s` was when that began, or zero if it
    /// began before the boat switched.
    pub(crate) fell_at_s: Option<u32>,
    /// How long ago the detector last loaded a version, and how many of the newest slots have values from since then.
    pub(crate) loaded_s: u16,
    pub(crate) current_slots: u8,
    pub(crate) slot_s: u8,
    /// Two bits for each slot, with the newest lowest.
    pub(crate) faults: u32,
    pub(crate) stages: Vec<SinceStage>,
    pub(crate) series: Vec<Series>,
    /// The group mates that the boat's radio used to hear, and hears no longer.
    pub(crate) lost: Vec<BoatId>,
}

/// Stands for a stage or a metric in two bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tag([u8; 2]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SinceStage {
    pub stage: Tag,
    /// How long after the stage was signed the boat heard of it, and so took its baseline. The highest value says
    /// that the baseline is [of another version](Self::is_of_another_version). For a switch that was put off, this is
    /// instead the [mark](Self::mark_of) of when its baseline ends.
    pub minutes_late: u8,
    /// Whether the boat kept having faults in the minutes before.
    pub had_faults: bool,
    /// How often the boat has crashed since it heard of the stage. If that is its own, only a crash as it checked, loaded
    /// or ran the release counts. A boat on version 0.4.0 counts them all.
    pub crashes: u8,
    /// How many seconds of samples the baseline is the mean of.
    pub measured_s: u8,
}

/// One metric, at a byte for each value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Series {
    pub metric: Tag,
    /// The values that the lowest and the highest byte stand for, each as the bytes of an `f32`.
    scale: [[u8; 4]; 2],
    /// In step with [`Measurements::stages`].
    baselines: Vec<u8>,
    /// The newest first. Slots just after a load have no value, and those before it are of the version before.
    slots: Vec<u8>,
}

impl Tag {
    pub fn of_stage(signed_at: Clock) -> Self {
        Self((signed_at.0 as u16).to_le_bytes())
    }

    /// Names a boat's usual levels when it heard of the stage. They travel as the baseline of a stage that does not exist.
    pub fn of_usual(signed_at: Clock) -> Self {
        Self::of_stage(Clock(signed_at.0 ^ 0x8000))
    }

    /// Names, in the same way, a boat's levels just before a switch that `may_switch` had put off.
    pub fn of_put_off(signed_at: Clock) -> Self {
        Self::of_stage(Clock(signed_at.0 ^ 0xc000))
    }

    /// Names the levels in the [prelude](crate::Prelude) that ends then. Only shore has those.
    pub fn of_prelude(end: i64) -> Self {
        Self::of_stage(Clock(end as u32))
    }

    /// The 32-bit FNV-1a hash of the name, folded in half.
    pub fn of_metric(name: &str) -> Self {
        let hash = name
            .bytes()
            .fold(0x811c_9dc5_u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
        Self(((hash ^ (hash >> 16)) as u16).to_le_bytes())
    }
}

/// The level of each metric.
type Levels = [(Tag, f64)];

impl SinceStage {
    pub const ANOTHER_VERSION: u8 = u8::MAX;

    /// Tells a second on shore's clock from those of the four minutes around it.
    pub fn mark_of(time: i64) -> u8 {
        time.rem_euclid(Self::ANOTHER_VERSION.into()) as u8
    }

    /// The minutes from the stage to the baseline, if the report says.
    pub fn date(&self) -> Option<u8> {
        (!self.is_of_another_version()).then_some(self.minutes_late)
    }

    /// Whether the baseline was taken on an older version than the one that the release follows.
    pub fn is_of_another_version(&self) -> bool {
        self.minutes_late == Self::ANOTHER_VERSION
    }
}

impl Series {
    const NO_VALUE: u8 = u8::MAX;
    const STEPS: f64 = (Self::NO_VALUE - 1) as f64;

    pub fn new(metric: Tag, baselines: &[Option<f64>], slots: &[Option<f64>]) -> Option<Self> {
        let values = || baselines.iter().chain(slots).flatten().copied();
        let low = values().reduce(f64::min)?;
        let high = values().reduce(f64::max)?;
        let step = ((high - low) / Self::STEPS).max(f64::MIN_POSITIVE);
        let byte = |value: &Option<f64>| value.map_or(Self::NO_VALUE, |it| ((it - low) / step).round() as u8);
        let used = slots.iter().rposition(Option::is_some).map_or(0, |oldest| oldest + 1);
        Some(Self {
            metric,
            scale: [low, high].map(|end| (end as f32).to_le_bytes()),
            baselines: baselines.iter().map(byte).collect(),
            slots: slots[..used].iter().map(byte).collect(),
        })
    }

    fn scale(&self) -> [f64; 2] {
        self.scale.map(|bytes| f32::from_le_bytes(bytes).into())
    }

    fn value(&self, byte: u8) -> Option<f64> {
        let [low, high] = self.scale();
        (byte != Self::NO_VALUE).then(|| low + (high - low) * f64::from(byte) / Self::STEPS)
    }
}

impl Measurements {
    /// Says what is wrong with measurements that no honest boat would send.
    pub fn check(&self) -> Result<(), &'static str> {
        let is_sound = |series: &Series| {
            series.scale().iter().all(|end| end.is_finite())
                && series.baselines.len() == self.stages.len()
                && series.slots.len() <= SLOTS
        };
        let fits = self.stages.len() <= MOST_BASELINES
            && self.series.len() <= MOST_METRICS
            && self.lost.len() <= MOST_LOST;
        if fits && self.series.iter().all(is_sound) { Ok(()) } else { Err("its measurements are malformed") }
    }

    /// The mean of a metric over the last minute, for display.
    pub fn latest(&self, metric: &str) -> Option<f64> {
        self.mean(Tag::of_metric(metric), self.current(WINDOW_SLOTS[0]))
    }

    /// The mean of a metric before the boat heard of the stage that was signed then, for display.
    pub fn baseline(&self, metric: &str, signed_at: Clock) -> Option<f64> {
        self.before(Tag::of_metric(metric), Tag::of_stage(signed_at))
    }

    /// How many crashes the boat counts for the stage that was signed then.
    pub fn crashes_since(&self, signed_at: Clock) -> Option<u8> {
        Some(self.since(Tag::of_stage(signed_at))?.crashes)
    }

    pub fn has_lost(&self, mate: BoatId) -> bool {
        self.lost.contains(&mate)
    }

    /// Whether the boat follows the stage that was signed then.
    pub fn follows(&self, signed_at: Clock) -> bool {
        self.since(Tag::of_stage(signed_at)).is_some()
    }

    /// Whether the boat has any recent value of the metric on the version that it runs.
    pub(crate) fn measures(&self, metric: &str) -> bool {
        self.mean(Tag::of_metric(metric), self.current(SLOTS as u32)).is_some()
    }

    /// Whether the newest `plan`'s metric is optional, and the boat did not give it before its `own` stage. The release is
    /// then judged by the other metrics, even if it has begun to give this one.
    pub(crate) fn does_without(&self, metric: &Metric, plan: &Plan, own: &Plan) -> bool {
        let has_baseline = |it: &Metric| self.baseline(&it.name, own.signed_at).is_some();
        metric.is_optional_among(&plan.metrics)
            && !has_baseline(metric)
            && (!self.measures(&metric.name) || plan.metrics.iter().any(has_baseline))
    }

    /// Whether the boat measured before the stage, and has neither a value nor a fault since the span began.
    pub(crate) fn has_stopped_measuring(&self, stage: Tag, span: Range<i64>) -> bool {
        self.faults == 0
            && self.series.iter().all(|it| self.mean(it.metric, span.clone()).is_none())
            && self.series.iter().any(|it| self.before(it.metric, stage).is_some())
    }

    pub(crate) fn before(&self, metric: Tag, stage: Tag) -> Option<f64> {
        let series = self.series(metric)?;
        let index = self.stages.iter().position(|since| since.stage == stage)?;
        series.value(*series.baselines.get(index)?)
    }

    /// Replaces a baseline that the boat has.
    pub(crate) fn set_baseline(&mut self, metric: Tag, stage: Tag, value: f64, minutes_late: u8) {
        let Some(index) = self.stages.iter().position(|since| since.stage == stage) else { return };
        self.stages[index].minutes_late = minutes_late;
        for series in self.series.iter_mut().filter(|series| series.metric == metric) {
            let values = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|&byte| series.value(byte)));
            let mut baselines = values(&series.baselines);
            baselines[index] = Some(value);
            *series = Series::new(metric, &baselines, &values(&series.slots)).expect("it has a value");
        }
    }

    /// Whether `may_switch` has put off the boat's switch to the release of the stage that was signed then.
    pub(crate) fn was_put_off(&self, signed_at: Clock) -> bool {
        self.since(Tag::of_put_off(signed_at)).is_some()
    }

    /// Names the baseline that the boat's own fall is measured from, if that stage is the first to include it.
    pub(crate) fn own_baseline(&self, signed_at: Clock) -> Tag {
        let (first, second) = (Tag::of_stage(signed_at), Tag::of_put_off(signed_at));
        let is_replaced = self.series.iter().any(|it| self.before(it.metric, second).is_some())
            && self.since(first).is_some_and(|it| !it.is_of_another_version());
        if is_replaced { second } else { first }
    }

    /// The span of the baseline that the boat took before a switch that was put off, if that switch was its last load.
    pub(crate) fn prelude(&self, signed_at: Clock) -> Option<Range<i64>> {
        let second = Tag::of_put_off(signed_at);
        let is_last_load = self.ran_s.abs_diff(self.loaded_s.into()) <= 1;
        let since = self.since(second).filter(|_| is_last_load && self.own_baseline(signed_at) == second)?;
        let mut ends = (self.loaded_at() - self.slot_s() - 1..=self.loaded_at() + 1).rev();
        let end = ends.find(|&end| SinceStage::mark_of(end) == since.minutes_late)?;
        Some(end - i64::from(PRELUDE_SLOTS) * self.slot_s()..end)
    }

    /// The mean of a metric over a span, if the boat measured it throughout, and on one version.
    pub(crate) fn level_in(&self, metric: Tag, span: &Range<i64>) -> Option<f64> {
        let is_covered = span.end <= self.end() && self.covers(span) || self.covered_earlier(metric, span);
        self.mean(metric, span.clone()).filter(|_| is_covered && !self.has_a_gap(metric, span))
    }

    /// Adds baselines, each with its name, the length of its span, and its levels.
    pub(crate) fn add_baselines(&mut self, added: &[(Tag, i64, &Levels)]) {
        self.stages.extend(added.iter().map(|&(stage, length_s, _)| {
            let measured_s = length_s.try_into().unwrap_or(u8::MAX);
            SinceStage { stage, minutes_late: 0, had_faults: false, crashes: 0, measured_s }
        }));
        for series in &mut self.series {
            let values = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|&byte| series.value(byte)));
            let level = |levels: &Levels| levels.iter().find(|it| it.0 == series.metric).map(|it| it.1);
            let baselines =
                [values(&series.baselines), added.iter().map(|it| level(it.2)).collect()].concat();
            match Series::new(series.metric, &baselines, &values(&series.slots)) {
                Some(longer) => *series = longer,
                None => series.baselines.resize(baselines.len(), Series::NO_VALUE),
            }
        }
    }

    pub(crate) fn since(&self, stage: Tag) -> Option<&SinceStage> {
        self.stages.iter().find(|since| since.stage == stage)
    }

    pub(crate) fn slot_s(&self) -> i64 {
        self.slot_s.max(1).into()
    }

    /// The end of the newest slot.
    pub(crate) fn end(&self) -> i64 {
        self.slot_start(self.until.0.into())
    }

    fn slot_start(&self, time: i64) -> i64 {
        time - time.rem_euclid(self.slot_s())
    }

    pub(crate) fn loaded_at(&self) -> i64 {
        i64::from(self.until.0) - i64::from(self.loaded_s)
    }

    /// The span of the newest few slots.
    pub(crate) fn last(&self, slots: u32) -> Range<i64> {
        self.end() - i64::from(slots) * self.slot_s()..self.end()
    }

    /// The span of the newest few slots, without those from before the running version had settled.
    pub(crate) fn current(&self, slots: u32) -> Range<i64> {
        self.last(slots.min(self.current_slots.into()))
    }

    /// The end of the last slot that lies wholly before the load.
    pub(crate) fn left_at(&self) -> i64 {
        self.slot_start(self.loaded_at())
    }

    /// The start of the oldest slot that the running version had settled by. A slot that it settled in holds only its
    /// later samples, and so other weather than the same slot of a neighbour.
    pub(crate) fn settled_at(&self, settle_s: i64) -> i64 {
        let first_whole = self.slot_start(self.loaded_at() + settle_s + self.slot_s() - 1);
        first_whole.max(self.current(SLOTS as u32).start)
    }

    /// Whether the boat measured on the running version from the start of the span.
    pub(crate) fn covers(&self, span: &Range<i64>) -> bool {
        self.current(SLOTS as u32).start <= span.start
    }

    /// Whether it measured the metric on the version before, throughout the span.
    pub(crate) fn covered_earlier(&self, metric: Tag, span: &Range<i64>) -> bool {
        let oldest = self.last(self.series(metric).map_or(0, |series| series.slots.len() as u32)).start;
        oldest <= span.start && span.end <= self.left_at()
    }

    /// Whether the boat has no value of the metric for a stretch of the span, as happens during a `check`. Its mean is
    /// then of other weather than its neighbours'. A sample that is merely late makes no gap, nor does a `health` that is
    /// always slow.
    pub(crate) fn has_a_gap(&self, metric: Tag, span: &Range<i64>) -> bool {
        let slots = self.series(metric).map_or(&[][..], |series| &series.slots);
        let mut gaps_s = self.slots_in(span.clone()).scan(0, |gap_s, (slot, _)| {
            let is_empty = slots.get(slot).is_none_or(|&byte| byte == Series::NO_VALUE);
            *gap_s = if is_empty { *gap_s + self.slot_s() } else { 0 };
            Some(*gap_s)
        });
        let mut pauses = Vec::from_iter(slots.split(|&byte| byte != Series::NO_VALUE).map(<[_]>::len));
        pauses.sort_unstable();
        let usual_s = pauses.iter().rev().nth(1).map_or(0, |&slots| slots as i64 * self.slot_s());
        gaps_s.any(|gap_s| gap_s >= LONGEST_SLOT_S.into() && gap_s > 2 * usual_s)
    }

    /// Whether the boat has no faults in the span, but was not measuring when the `other` had one, and so could not share it.
    pub(crate) fn sat_out_a_fault_of(&self, other: &Self, span: &Range<i64>) -> bool {
        let slots = span.clone().step_by(other.slot_s() as usize).map(|start| start..start + other.slot_s());
        let mut faulty = slots.filter(|slot| other.faults(slot.clone()) > 0.0);
        self.faults(span.clone()) == 0.0
            && !self.series.is_empty()
            && faulty.any(|slot| self.series.iter().all(|it| self.mean(it.metric, slot.clone()).is_none()))
            && self.series.iter().all(|it| self.has_a_gap(it.metric, span))
    }

    /// The report without the slots from before its last load, if it has any and they are not of the version before.
    ///
    /// After a revert, version 0.3.0 drops each low sample, and dates its load by the last of those. The earlier slots
    /// then hold only its better samples.
    pub(crate) fn without_chosen_samples(&self) -> Option<Self> {
        let current = usize::from(self.current_slots);
        let ran_it_before = self.ran_s > u32::from(self.loaded_s);
        (ran_it_before && self.series.iter().any(|it| it.slots.len() > current)).then(|| {
            let mut heard = self.clone();
            heard.series.iter_mut().for_each(|it| it.slots.truncate(current));
            heard
        })
    }

    /// The mean of a metric over a span of shore's clock, if the boat has any value in it.
    pub(crate) fn mean(&self, metric: Tag, span: Range<i64>) -> Option<f64> {
        let series = self.series(metric)?;
        let mut sum = 0.0;
        let mut shares = 0.0;
        for (slot, share) in self.slots_in(span) {
            if let Some(value) = series.slots.get(slot).and_then(|&byte| series.value(byte)) {
                sum += share * value;
                shares += share;
            }
        }
        (shares > 0.0).then(|| sum / shares)
    }

    /// Whether the metric's change since the stage is more than the boat's own noise explains, over any of the windows.
    /// A baseline of a sample or two is the greater part of that noise.
    pub(crate) fn stands_out(&self, metric: Tag, stage: Tag) -> bool {
        let stands_out = |slots: u32| {
            let slots = slots.min(self.current_slots.into());
            let change = self.mean(metric, self.last(slots))? - self.before(metric, stage)?;
            self.exceeds_noise(metric, stage, change, slots)
        };
        [2 * STAY_SLOTS, 4 * STAY_SLOTS, WINDOW_SLOTS[1]]
            .into_iter()
            .any(|slots| stands_out(slots) == Some(true))
    }

    /// Whether such a change, from the stage's baseline to the mean of so many slots, is more than noise.
    pub(crate) fn exceeds_noise(&self, metric: Tag, stage: Tag, change: f64, slots: u32) -> Option<bool> {
        let baseline_slots = f64::from(self.since(stage)?.measured_s.max(1)) / self.slot_s() as f64;
        let series = self.series(metric)?;
        let values = series.slots.iter().filter_map(|&byte| series.value(byte));
        Some(is_beyond_noise(change, values, [slots.into(), baseline_slots]))
    }

    pub(crate) fn faults(&self, span: Range<i64>) -> f64 {
        if self.faults == 0 {
            return 0.0;
        }
        let in_slot = |slot: usize| f64::from((self.faults >> (2 * slot)) & MOST_FAULTS_A_SLOT);
        self.slots_in(span).map(|(slot, share)| share * in_slot(slot)).sum()
    }

    /// Takes so many faults out of the slots, the oldest first.
    pub(crate) fn forget_faults(&mut self, mut count: u32) {
        for shift in (0..SLOTS).rev().map(|slot| 2 * slot) {
            let gone = count.min((self.faults >> shift) & MOST_FAULTS_A_SLOT);
            self.faults -= gone << shift;
            count -= gone;
        }
    }

    /// The start of the first slot that lies wholly after the switch to the running version.
    pub(crate) fn switched_at(&self) -> i64 {
        self.slot_start(i64::from(self.until.0) - i64::from(self.ran_s) + self.slot_s() - 1)
    }

    /// Whether the boat kept having faults before it switched, and its slots still reach back to then. The boat must
    /// not forget those faults when it switches: a control that did so would look sounder than the drawn boat.
    pub(crate) fn inherits_faults(&self, stage: Tag) -> bool {
        let switched_at = i64::from(self.until.0) - i64::from(self.ran_s);
        self.since(stage).is_some_and(|it| it.had_faults) && switched_at >= self.last(SLOTS as u32).start
    }

    fn series(&self, metric: Tag) -> Option<&Series> {
        self.series.iter().find(|series| series.metric == metric)
    }

    /// Each slot that overlaps the span, and the share of the slot that does.
    fn slots_in(&self, span: Range<i64>) -> impl Iterator<Item = (usize, f64)> {
        let length = self.slot_s();
        let [youngest, oldest] =
            [span.end, span.start].map(|time| (self.end() - time).clamp(0, SLOTS as i64 * length));
        (youngest / length..(oldest + length - 1) / length).map(move |slot| {
            let overlap = oldest.min((slot + 1) * length) - youngest.max(slot * length);
            (slot as usize, overlap as f64 / length as f64)
        })
    }
}
