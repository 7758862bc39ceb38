//! Turns a boat's samples into one fact for each staged version: has its score fallen since that was first staged?
//!
//! Every boat runs the same [`Trial`] from the same moment, whether or not the stage includes it. So weather lowers old
//! and new versions alike, and only the version can set them apart. A newer stage ends no trial: the boat keeps one
//! for the version that it runs, and for each that is newer.
//!
//! The baseline cannot be measured again once the boat has switched, so it outlives a restart in a [`Checkpoint`].
//! A fall need not: the next few samples show it again.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Recent, seconds};
use driftnet_release::{Health, Score, Version, Watch};
use driftnet_store::Checkpoint;

use super::trial::{Baseline, Past, RECENT, Source, Trial};

/// Samples in a baseline, at most: five minutes of them.
const KEPT: usize = 30;
/// The usual score is the median of a mean taken this often: of so many at least, and of two hours' at most.
const NOTE_EVERY: Duration = seconds(300);
const FEWEST_NOTES: usize = 3;
const NOTES: usize = 24;
/// How long a detector may take to come up after a restart, or to forget a rolled-back version on a newer one. A guess.
const GRACE: Duration = seconds(300);

#[derive(Default)]
pub struct Cusum {
    samples: Recent<f64, KEPT>,
    running: Option<Version>,
    /// That version is rolled back, so what it scores is no measure for any other.
    is_rolled_back: bool,
    /// How many of the samples are of that version.
    of_running: usize,
    watched: Duration,
    /// Its means on that version, and what `watched` was at the last.
    notes: Recent<f64, NOTES>,
    noted: Duration,
    trials: BTreeMap<Version, Trial>,
    /// The baseline of a rolled-back version, for a boat that goes on to the next before it has scored an older one.
    inherited: Option<Baseline>,
    upset: Option<Upset>,
    /// How often a baseline has risen, and how many more scores it takes for the reported one to show all of the latest rise.
    rises: u32,
    rise_shows_in: usize,
}

/// A revert or a restart, since which the boat has not been well. A fall may be its doing, and not the version's.
#[derive(Clone, Copy)]
struct Upset {
    is_revert: bool,
    /// It explains a fall until the running version has been watched for this long.
    until: Duration,
    well_for: usize,
}

impl Cusum {
    /// The detector runs this version. Returns whether that is a change.
    pub fn set_running(&mut self, version: Version) -> bool {
        if self.running == Some(version) {
            return false;
        }
        self.fix_baselines();
        let is_back = self.running > Some(version);
        if is_back || self.is_rolled_back {
            self.samples.clear();
            self.trials.values_mut().for_each(Trial::forget_fall);
            self.upset = Some(Upset { is_revert: true, until: Duration::MAX, well_for: 0 });
        }
        if self.running.is_some() && !is_back {
            let upset = self.upset.filter(|upset| upset.is_revert);
            self.upset = upset.map(|upset| Upset { until: GRACE, ..upset });
        }
        self.trials.values_mut().for_each(Trial::switch);
        if let Some(trial) = self.trials.get_mut(&version).filter(|trial| trial.baseline.is_none()) {
            trial.baseline = self.inherited;
        }
        (self.running, self.is_rolled_back) = (Some(version), false);
        (self.of_running, self.watched) = (0, Duration::ZERO);
        (self.notes, self.noted) = Default::default();
        true
    }

    /// A staged version, how it is judged, and the last checkpoint that was saved for it.
    pub fn set_trial(&mut self, version: Version, watch: Watch, saved: Option<Checkpoint>) {
        if let Some(trial) = self.trials.get_mut(&version) {
            return trial.watch = watch;
        }
        if self.watched.is_zero() && saved.is_some_and(|saved| saved.soaked_s > 0) {
            self.upset.get_or_insert(Upset { is_revert: false, until: GRACE, well_for: 0 });
        }
        self.trials.insert(version, Trial::new(watch, saved));
        self.fix_baselines();
    }

    /// Forgets the trials of versions that are no longer staged, and whatever was measured on one that is not live.
    pub fn keep_to(&mut self, is_live: impl Fn(Version) -> bool, is_staged: impl Fn(Version) -> bool) {
        self.is_rolled_back = self.running.is_some_and(|running| !is_live(running));
        let is_sound =
            |baseline: &Baseline| !matches!(baseline.source, Source::Older(Some(on)) if !is_live(on));
        for (_, trial) in self.trials.iter().filter(|&(&version, _)| !is_live(version)) {
            let baseline = trial.baseline.filter(|it| it.is_of_older() && is_sound(it));
            self.inherited = baseline.map(Baseline::inherited).or(self.inherited);
        }
        self.trials.retain(|&version, _| is_staged(version));
        for (&version, trial) in &mut self.trials {
            if trial.baseline.is_some_and(|baseline| !is_sound(&baseline)) {
                trial.forget_fall();
                trial.baseline = self.inherited.filter(|_| self.running == Some(version));
            }
        }
    }

    /// It changes a few times in a trial: when the baseline is taken or rises, and when the first soak ends well.
    pub fn checkpoint(&self, version: Version) -> Option<Checkpoint> {
        self.trials.get(&version)?.checkpoint()
    }

    /// One run of the `health` command, which stands for this much time. `None` if it failed or hung.
    pub fn sample(&mut self, score: Option<f64>, covers: Duration) {
        self.watched += covers;
        if let Some(score) = score {
            self.samples.push(score);
            self.of_running += 1;
            if self.watched >= self.noted + NOTE_EVERY {
                self.noted = self.watched;
                self.notes.push(self.mean(KEPT.min(self.of_running)).unwrap_or(score));
            }
        }
        let recent = score.and(self.mean(RECENT));
        let Some(running) = self.running.filter(|_| !self.is_rolled_back) else { return };
        let mut is_well = score.is_some();
        if score.is_some() && self.rise_shows_in > 0 {
            self.rise_shows_in -= 1;
            self.rises += u32::from(self.rise_shows_in == 0);
        }
        for (&version, trial) in self.trials.range_mut(running..) {
            trial.sample(score, self.watched, version == running);
            if score.is_some_and(|score| running < version && trial.improve_baseline(score, running)) {
                self.rise_shows_in = RECENT / 2;
            }
            if let Some(recent) = recent {
                trial.settle_baseline(recent, covers, version == running);
            }
            is_well &= trial.is_level();
        }
        self.upset = self.upset.and_then(|upset| {
            let well_for = if is_well { upset.well_for + 1 } else { 0 };
            (well_for < RECENT && self.watched < upset.until).then_some(Upset { well_for, ..upset })
        });
        if self.samples.len() >= RECENT {
            self.inherited = None;
            self.fix_baselines();
        }
    }

    /// Shore compares the boats' scores, so it is news when this changes.
    pub fn rises(&self) -> u32 {
        self.rises
    }

    /// It tells of the newest trial in which the boat has fallen, or else of the newest.
    pub fn health(&self) -> Health {
        let open = self.trials.iter().rev().take_while(|&(&version, _)| Some(version) >= self.running);
        let fallen = open.into_iter().find(|(_, trial)| trial.fell_at().is_some());
        let (version, trial) = fallen.or(self.trials.last_key_value()).unzip();
        let baseline = trial.and_then(|trial| trial.baseline).filter(Baseline::is_of_older);
        let scores = trial.map_or(RECENT, Trial::scores_to_report).min(self.of_running);
        let health = Health {
            score: self.mean(scores).map(Score::new),
            trial: version.copied(),
            baseline: baseline.map(|baseline| Score::new(baseline.to_report())),
            watched_s: self.watched.as_secs() as u32,
            fell_at_s: fallen.and_then(|(_, trial)| trial.fell_at()).map(|at| at.as_secs() as u32),
        };
        let is_inherited = baseline.is_some_and(|baseline| baseline.source == Source::Inherited);
        match health.fell_at_s {
            Some(_) if self.upset.is_some() => health.carried_over(),
            // That baseline may be weeks old, so shore is left to go by the other boats' scores.
            Some(_) if is_inherited && health.score.is_some() && !trial.is_some_and(Trial::has_failed) => {
                Health { baseline: None, fell_at_s: None, ..health }
            }
            _ => health,
        }
    }

    fn fix_baselines(&mut self) {
        let Some(mean) = self.mean(KEPT).filter(|_| !self.is_rolled_back) else { return };
        if self.trials.values().all(|trial| trial.baseline.is_some()) {
            return;
        }
        let past = self.past();
        for (&version, trial) in &mut self.trials {
            let source =
                if self.running < Some(version) { Source::Older(self.running) } else { Source::Itself };
            trial.take_baseline(mean, self.samples.len(), source, past);
        }
    }

    fn past(&self) -> Option<Past> {
        let mut notes: Vec<_> = self.notes.iter().copied().collect();
        notes.sort_by(f64::total_cmp);
        let noted = (notes.len() >= FEWEST_NOTES).then(|| notes[notes.len() / 2]);
        // A restart or a switch loses the notes, and a storm may be all that the new ones show. The baseline of the
        // running version is from before both.
        let running = self.running.and_then(|running| self.checkpoint(running));
        let before = running.filter(|_| notes.len() < NOTES / 2).map(|it| it.baseline.value());
        let before = before.filter(|&before| self.mean(KEPT).is_some_and(|mean| before > mean));
        let usual = noted.into_iter().chain(before).reduce(f64::max)?;
        Some(Past { usual, kept_to: self.notes.iter().take(2).copied().reduce(f64::min).unwrap_or(usual) })
    }

    fn mean(&self, most: usize) -> Option<f64> {
        let count = self.samples.len().min(most);
        (count > 0).then(|| self.samples.iter().take(count).sum::<f64>() / count as f64)
    }
}
