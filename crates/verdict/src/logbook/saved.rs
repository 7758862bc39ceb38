//! The part of a boat's logbook that outlives a restart.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::past::Past;
use crate::{
    Clock, Metric,
    measurements::{SinceStage, Tag},
};

/// What a restart must not cost a boat. It takes about 60 bytes with one metric.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    /// The version that the boat last loaded, and for how long it has run that.
    pub(super) version: Option<u64>,
    pub(super) ran_s: u32,
    pub(super) fell_at_s: Option<u32>,
    /// How long before the save each recent crash was. A boat cannot know how long it was then off.
    pub(super) crashes_ago_s: Vec<u32>,
    pub(super) baselines: Vec<Baseline>,
    #[serde(skip)]
    pub past: Past,
}

/// A boat's metrics just before it heard of a stage. Neighbours hear of a stage together, so they share the weather.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Baseline {
    pub stage: Tag,
    pub means: Vec<(Tag, f32)>,
    /// How many samples those are of.
    pub samples: u8,
    /// `means` and `samples` as this start found them, so that a boat that keeps restarting adds up its samples.
    #[serde(skip)]
    pub earlier: (Vec<(Tag, f32)>, u8),
    /// The means from before a revert, while the boat measures again.
    #[serde(skip)]
    pub replaced: Vec<(Tag, f32)>,
    /// The version that the boat then ran.
    pub version: Option<u64>,
    /// How long after the stage was signed the boat heard of it.
    pub minutes_late: u8,
    pub had_faults: bool,
    /// A boat that has only just started goes on measuring until it has enough samples, or switches.
    pub is_open: bool,
    /// How often the boat has [crashed](super::crashes) since.
    pub crashes: u8,
    /// A rotation has [voided](super::voided) the stage.
    #[serde(skip)]
    pub is_voided: bool,
}

impl Saved {
    /// For a boat that knows only its score from before the stage that was signed then, and how long it has run a version.
    pub fn from_score(signed_at: Clock, score: f64, version: u64, ran_s: u32) -> Self {
        let means = vec![(Tag::of_metric(Metric::SCORE), score as f32)];
        let baseline = Baseline {
            means,
            samples: u8::MAX,
            is_open: false,
            ..Baseline::open(signed_at, signed_at, false)
        };
        Self { version: Some(version), ran_s, baselines: vec![baseline], ..Self::default() }
    }

    /// Forgets the latest few crashes, which may have come from loading a release that is rolled back.
    pub(super) fn forget_crashes(&mut self, count: u8) {
        self.crashes_ago_s.drain(..self.crashes_ago_s.len().min(count.into()));
        self.baselines.iter_mut().for_each(|it| it.crashes = it.crashes.saturating_sub(count));
    }
}

impl Baseline {
    /// One that is still to be measured. Stages from before they had a time are never late.
    pub fn open(signed_at: Clock, now: Clock, had_faults: bool) -> Self {
        let late_s = if signed_at == Clock::default() { 0 } else { now.since(signed_at) };
        let minutes_late = (late_s / 60).min((SinceStage::ANOTHER_VERSION - 1).into()) as u8;
        Self {
            stage: Tag::of_stage(signed_at),
            means: Vec::new(),
            samples: 0,
            earlier: Default::default(),
            replaced: Vec::new(),
            version: None,
            minutes_late,
            had_faults,
            is_open: true,
            crashes: 0,
            is_voided: false,
        }
    }

    /// Takes the means of so many samples of this start.
    pub fn measure(&mut self, means: &[(Tag, f32)], samples: u8) {
        let (earlier, before) = &self.earlier;
        let share = f32::from(*before) / f32::from(before.saturating_add(samples).max(1));
        let with_earlier = |&(metric, mean): &(Tag, f32)| {
            let old = earlier.iter().find(|(tag, _)| *tag == metric).map_or(mean, |&(_, old)| old);
            (metric, mean + share * (old - mean))
        };
        self.means = means.iter().map(with_earlier).collect();
        self.samples = before.saturating_add(samples);
    }

    pub fn since(&self, sample_every: Duration) -> SinceStage {
        let measured_s =
            (u64::from(self.samples) * sample_every.as_secs().max(1)).try_into().unwrap_or(u8::MAX);
        let &Self { stage, minutes_late, had_faults, crashes, .. } = self;
        SinceStage { stage, minutes_late, had_faults, crashes, measured_s }
    }

    pub fn mean(&self, metric: Tag) -> Option<f64> {
        self.means.iter().find(|(tag, _)| *tag == metric).map(|&(_, mean)| mean.into())
    }
}
