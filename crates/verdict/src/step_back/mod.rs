//! Stepping back: a boat whose own scores have fallen tries its previous version, with no word from shore.
//!
//! - A boat steps back only from a version whose stage has [`Plan::step_back`].
//! - Only the boat's own samples count, so no other boat can send it back.
//! - If stepping back does not help, the boat returns. Once it has clearly helped, the boat stays back until the
//!   operator orders a retry, a later stage withdraws the licence, or a newer version is staged.

mod samples;
mod trial;

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Rng, Time};
use serde::{Deserialize, Serialize};

use self::{
    samples::Samples,
    trial::{Phase, Trial},
};
use crate::Plan;

/// Versions are given by their numbers.
pub struct StepBack {
    samples: Samples,
    trials: Trials,
    /// For each version, its soak in seconds and whether the boat may step back from it.
    terms: BTreeMap<u32, (u32, bool)>,
    loaded: Option<u32>,
}

/// What must outlast a restart. It changes a few times in a rollout, and at each turn of a test.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trials(BTreeMap<u32, Trial>);

impl StepBack {
    /// `sample_every` is how often `health` runs, if the detector has that command.
    pub fn new(now: Time, sample_every: Option<Duration>, trials: Trials) -> Self {
        Self { samples: Samples::new(now, sample_every), trials, terms: BTreeMap::new(), loaded: None }
    }

    pub fn trials(&self) -> &Trials {
        &self.trials
    }

    /// Takes the plan in force for each live, staged version. The boat notes how well it usually does under every plan,
    /// since a later stage may bring the licence.
    pub fn follow<'a>(&mut self, plans: impl IntoIterator<Item = (u32, &'a Plan)>) {
        let mut before = std::mem::take(&mut self.trials.0);
        self.terms.clear();
        for (version, plan) in plans {
            let kept = before.remove(&version);
            let was_rejected = kept.as_ref().is_some_and(|trial| trial.phase == Phase::Rejected);
            let kept = kept.filter(|trial| trial.metrics == plan.metrics);
            let mut trial = kept.unwrap_or_else(|| Trial::new(&plan.metrics));
            match plan.step_back {
                true if was_rejected => trial.phase = Phase::Rejected,
                true => {}
                false => trial.phase = Phase::Watching,
            }
            trial.raise_best(
                &self.samples.view(&plan.metrics, plan.soak_s),
                self.loaded.is_some_and(|it| it < version),
            );
            self.trials.0.insert(version, trial);
            self.terms.insert(version, (plan.soak_s, plan.step_back));
        }
    }

    /// The detector has loaded this version. That ends any test of an older one.
    pub fn note_load(&mut self, now: Time, version: u32) {
        self.loaded = Some(version);
        self.samples.note_load(now);
        let is_testing = |trial: &&mut Trial| trial.phase != Phase::Rejected;
        let older = self.trials.0.range_mut(..version).map(|(_, trial)| trial);
        older.filter(is_testing).for_each(|trial| trial.phase = Phase::Watching);
    }

    /// One run of `health`, with the metrics that it gave. `may_leave` says whether the boat has a sound previous
    /// version, and is free to load it.
    pub fn note_sample(&mut self, now: Time, values: &[(&str, f64)], may_leave: bool, rng: &mut Rng) {
        self.samples.push(now, values);
        let Some(loaded) = self.loaded else { return };
        for (version, trial) in self.trials.0.range_mut(loaded..) {
            let Some(&(soak_s, is_licensed)) = self.terms.get(version) else { continue };
            let metrics = trial.metrics.clone();
            let view = self.samples.view(&metrics, soak_s);
            trial.raise_best(&view, loaded < *version && trial.phase == Phase::Watching);
            if *version > loaded {
                trial.sample_old(now, &view);
            } else if is_licensed {
                trial.sample_new(now, &view, may_leave, rng);
            }
        }
    }

    /// The operator has ordered the version to be tried again.
    pub fn note_retry(&mut self, version: u32) {
        self.trials.0.entry(version).and_modify(|trial| trial.phase = Phase::Watching);
    }

    /// The boat cannot run anything older than this version, so it returns, and rests.
    pub fn note_no_way_back(&mut self, now: Time, version: u32) {
        if let Some((trial, &(soak_s, _))) = self.trials.0.get_mut(&version).zip(self.terms.get(&version)) {
            let metrics = trial.metrics.clone();
            trial.give_up(now, &self.samples.view(&metrics, soak_s));
        }
    }

    /// The versions that the boat should not run just now, oldest first.
    pub fn set_aside(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.trials.0.iter().filter(|(_, trial)| trial.is_set_aside()).map(|(&version, _)| version)
    }

    /// The newest version that the boat is testing or has rejected, and whether it has rejected it.
    pub fn outcome(&self) -> Option<(u32, bool)> {
        let (&version, trial) = self.trials.0.iter().rfind(|(_, trial)| trial.phase != Phase::Watching)?;
        Some((version, trial.phase == Phase::Rejected))
    }
}
