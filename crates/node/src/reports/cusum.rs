//! Turns a boat's samples into one fact: has its score fallen since the newest version was first staged?
//!
//! This is Page's CUSUM test, which is made to be looked at after every sample. Every boat runs the same one
//! from the same moment, whether or not the stage includes it. So weather lowers old and new versions alike,
//! and only the version can set them apart.
//!
//! The baseline cannot be measured again once the boat has switched, so it outlives a restart in a [`Checkpoint`].
//! A fall need not: the next few samples show it again.

use std::time::Duration;

use driftnet_base::{Recent, seconds};
use driftnet_release::{Health, Score, Version, Watch};
use driftnet_store::Checkpoint;

/// Samples in a baseline, at most: five minutes of them.
const KEPT: usize = 30;
/// Samples in a reported score; and in the baseline of a boat that had none when the trial began.
const RECENT: usize = 6;
/// The boat is unhealthy once the shortfalls add up to this many drops. With noise of two thirds of a drop, that
/// happens by chance about once in 100,000 samples.
const LIMIT: f64 = 3.0;

#[derive(Default)]
pub struct Cusum {
    samples: Recent<f64, KEPT>,
    running: Option<Version>,
    /// How many of the samples are of that version.
    of_running: usize,
    watched: Duration,
    trial: Option<Trial>,
}

struct Trial {
    version: Version,
    watch: Watch,
    baseline: Option<Baseline>,
    /// How long the boat had run the version when it first ended a soak in good health, or zero.
    soaked: Duration,
    /// The cumulative sum, in units of the watch's drop.
    shortfall: f64,
    /// How many scores there have been since the shortfall was last nil.
    falling_for: usize,
    fell_at: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Baseline {
    mean: f64,
    samples: usize,
    /// Whether it was measured on a version older than the one on trial.
    earlier: bool,
}

impl Cusum {
    /// The detector runs this version. Returns whether that is a change.
    pub fn set_running(&mut self, version: Version) -> bool {
        if self.running == Some(version) {
            return false;
        }
        self.fix_baseline();
        // What a rolled-back version scored is no measure for any other.
        if self.running > Some(version) {
            self.samples.clear();
        }
        if let Some(trial) = &mut self.trial {
            // Nor is its fall held against the older version that is now on trial again.
            if self.running > Some(trial.version) {
                (trial.shortfall, trial.falling_for, trial.fell_at) = (0.0, 0, None);
            }
            trial.fell_at = trial.fell_at.and(Some(Duration::ZERO));
        }
        (self.running, self.of_running, self.watched) = (Some(version), 0, Duration::ZERO);
        true
    }

    /// The newest staged version, how it is judged, and the last checkpoint that was saved for it.
    pub fn set_trial(&mut self, version: Version, watch: Watch, saved: Option<Checkpoint>) {
        match &mut self.trial {
            Some(trial) if trial.version == version => trial.watch = watch,
            trial => {
                *trial = Some(Trial::new(version, watch, saved));
                self.fix_baseline();
            }
        }
    }

    /// No version is staged any longer.
    pub fn end_trial(&mut self) {
        self.trial = None;
    }

    /// It changes twice in a trial: when the baseline is taken, and when the first soak ends well.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let trial = self.trial.as_ref()?;
        let Baseline { mean, samples, .. } = trial.baseline.filter(|baseline| baseline.earlier)?;
        let soaked_s = trial.soaked.as_secs() as u32;
        Some(Checkpoint { soaked_s, baseline: Score::new(mean), samples: samples as u8 })
    }

    /// One run of the `health` command, which stands for this much time. `None` if it failed or hung.
    pub fn sample(&mut self, score: Option<f64>, covers: Duration) {
        self.watched += covers;
        if let Some(trial) = &mut self.trial {
            trial.sample(score, self.watched);
            let has_soaked = self.running == Some(trial.version) && self.watched >= trial.watch.soak();
            if has_soaked && trial.fell_at.is_none() && trial.soaked.is_zero() {
                trial.soaked = self.watched;
            }
        }
        if let Some(score) = score {
            self.samples.push(score);
            self.of_running += 1;
        }
        if self.samples.len() >= RECENT {
            self.fix_baseline();
        }
    }

    pub fn health(&self) -> Health {
        let trial = self.trial.as_ref();
        let baseline = trial.and_then(|trial| trial.baseline).filter(|baseline| baseline.earlier);
        // A score from another version, or from before a fall, would make the fall look smaller than it is.
        let since_fall =
            trial.filter(|trial| trial.fell_at.is_some()).map_or(RECENT, |trial| trial.falling_for);
        Health {
            score: self.mean(RECENT.min(self.of_running).min(since_fall)).map(Score::new),
            trial: trial.map(|trial| trial.version),
            baseline: baseline.map(|baseline| Score::new(baseline.mean)),
            watched_s: self.watched.as_secs() as u32,
            fell_at_s: trial.and_then(|trial| trial.fell_at).map(|at| at.as_secs() as u32),
        }
    }

    fn fix_baseline(&mut self) {
        if self.trial.as_ref().is_some_and(|trial| trial.baseline.is_none())
            && let Some(mean) = self.mean(KEPT)
            && let Some(trial) = &mut self.trial
        {
            let earlier = self.running < Some(trial.version);
            trial.baseline = Some(Baseline { mean, samples: self.samples.len(), earlier });
        }
    }

    fn mean(&self, most: usize) -> Option<f64> {
        let count = self.samples.len().min(most);
        (count > 0).then(|| self.samples.iter().take(count).sum::<f64>() / count as f64)
    }
}

impl Trial {
    fn new(version: Version, watch: Watch, saved: Option<Checkpoint>) -> Self {
        let baseline =
            saved.map(|it| Baseline { mean: it.baseline.value(), samples: it.samples.into(), earlier: true });
        let soaked = seconds(saved.map_or(0, |it| it.soaked_s.into()));
        Self { version, watch, baseline, soaked, shortfall: 0.0, falling_for: 0, fell_at: None }
    }

    fn sample(&mut self, score: Option<f64>, watched: Duration) {
        let drop = self.watch.drop.value().max(f64::EPSILON);
        self.shortfall += match (score, self.baseline) {
            // Two failures in a row make a boat unhealthy.
            (None, _) => LIMIT / 2.0,
            // A baseline of few samples is itself noisy, so it is given more slack.
            (Some(score), Some(Baseline { mean, samples, .. })) => {
                (mean - score) / drop - (1.0 + 1.0 / samples as f64)
            }
            (Some(_), None) => -1.0,
        };
        // The ceiling lets a boat recover within a few samples, however long the storm was.
        self.shortfall = self.shortfall.clamp(0.0, 2.0 * LIMIT);
        self.falling_for += usize::from(score.is_some());
        if self.shortfall >= LIMIT {
            // A restart sets `watched` back, but cannot move a fall into a soak that ended well, or before the switch.
            self.fell_at.get_or_insert(watched.max(self.soaked + seconds(1)));
        } else if self.shortfall == 0.0 {
            (self.falling_for, self.fell_at) = (0, None);
        }
    }
}
