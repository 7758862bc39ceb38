//! One boat's scores against its baseline for one staged version.
//!
//! This is Page's CUSUM test, which is made to be looked at after every sample. Until the boat switches, the same test
//! is run upwards too, so that a baseline that was taken in bad weather does not outlast it.
//!
//! A baseline may be of a passing storm or lucky spell, so it keeps the boat's usual score beside it, and goes back to
//! that when the scores do. It does so on any version alike, or the weather would set the versions apart.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::{Score, Version, Watch};
use driftnet_store::Checkpoint;

/// Samples in a reported score; and in a baseline that began with fewer, or has risen.
pub(super) const RECENT: usize = 6;
/// The boat is unhealthy once the shortfalls add up to this many drops. With noise of two thirds of a drop, that
/// happens by chance about once in 100,000 samples.
const LIMIT: f64 = 3.0;
/// The most that one score adds, so that none is a fall by itself.
const STEP: f64 = 2.0;
/// One score ends a fall if that was this many drops deep, and as many times as deep as the score. After a shallower
/// fall it may be noise, and it takes two.
const DEEP: f64 = 3.0;
/// A baseline this many drops below the usual score was taken in a storm.
const STORM: f64 = 2.0;
/// One above the usual score stands once the scores have kept to it for as long as a baseline is measured.
/// On the version on trial it takes a little longer, so that a spell which ends just then leaves only the others fallen.
const STANDS_AFTER: [Duration; 2] = [seconds(300), seconds(360)];
/// It is given up if they are below it for this long first: ample time to recall a sick version, and too little for an alert.
const GIVEN_UP_AFTER: Duration = seconds(600);

pub(super) struct Trial {
    pub watch: Watch,
    pub baseline: Option<Baseline>,
    /// How long the boat had run the version when it first ended a soak in good health, or zero.
    soaked: Duration,
    fall: Fall,
    rise: Rise,
    /// For how long the scores have been at, and below, a baseline that is above the usual score.
    spell: [Duration; 2],
}

#[derive(Clone, Copy)]
pub(super) struct Baseline {
    pub mean: f64,
    pub samples: usize,
    pub source: Source,
    /// What the boat scored before, while that is too far from `mean` to tell which will last.
    usual: Option<f64>,
}

/// What a boat scored before a baseline was measured.
#[derive(Clone, Copy)]
pub(super) struct Past {
    pub usual: f64,
    /// The least of its last ten minutes or so.
    pub kept_to: f64,
}

/// What a baseline was measured on.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// An older version than the one on trial. An old checkpoint does not say which.
    Older(Option<Version>),
    /// The same, but for the trial of a version that was then rolled back.
    Inherited,
    Itself,
}

/// The samples since the shortfall was last nil.
#[derive(Default)]
struct Fall {
    /// The cumulative sum, in units of the watch's drop.
    shortfall: f64,
    scores: usize,
    /// How many drops they were below the baseline, in all.
    depth: f64,
    at: Option<Duration>,
    /// What the last sample added to the shortfall.
    last_step: f64,
    /// The latest score is back up, though it has not yet made good the shortfall.
    is_back: bool,
    was_back: bool,
    has_failed: bool,
    /// The command failed after the score had been back, so one good score shows nothing.
    fails_by_turns: bool,
}

/// The same, upwards.
#[derive(Default)]
struct Rise {
    surplus: f64,
    scores: usize,
    sum: f64,
}

impl Baseline {
    pub fn inherited(self) -> Self {
        Self { source: Source::Inherited, ..self }
    }

    /// What the boat must score to have soaked. So a soak that begins in a storm does not end in it.
    pub fn to_report(self) -> f64 {
        self.usual.map_or(self.mean, |usual| usual.max(self.mean))
    }

    pub fn is_of_older(&self) -> bool {
        self.source != Source::Itself
    }

    /// How many drops a score may be off for nothing. A baseline of few samples is itself noisy, so it is given more.
    fn slack(&self) -> f64 {
        1.0 + 1.0 / self.samples as f64
    }
}

impl Trial {
    pub fn new(watch: Watch, saved: Option<Checkpoint>) -> Self {
        let baseline = saved.map(|it| Baseline {
            mean: it.baseline.value(),
            samples: it.samples.into(),
            source: Source::Older(it.measured_on),
            usual: it.usual.map(Score::value),
        });
        let soaked = seconds(saved.map_or(0, |it| it.soaked_s.into()));
        Self {
            watch,
            baseline,
            soaked,
            fall: Fall::default(),
            rise: Rise::default(),
            spell: Default::default(),
        }
    }

    /// Unless it has one. A mean above the usual score stands at once if the boat has kept to it.
    pub fn take_baseline(&mut self, mean: f64, samples: usize, source: Source, past: Option<Past>) {
        let is_storm = |past: &Past| past.usual - mean > STORM * self.drop();
        let is_spell =
            |past: &Past| mean - past.usual > self.drop() && mean - past.kept_to > self.drop() / 2.0;
        let past = past.filter(|past| source != Source::Itself && (is_storm(past) || is_spell(past)));
        let usual = past.map(|past| past.usual);
        self.baseline.get_or_insert(Baseline { mean, samples, source, usual });
    }

    /// It leaves out a rise that may yet be given up. A boat that restarts would do that later than the others.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let Baseline { mean, samples, source, usual } = self.baseline.filter(Baseline::is_of_older)?;
        Some(Checkpoint {
            soaked_s: self.soaked.as_secs() as u32,
            baseline: Score::new(usual.map_or(mean, |usual| usual.min(mean))),
            samples: samples as u8,
            measured_on: if let Source::Older(on) = source { on } else { None },
            usual: usual.filter(|&usual| usual > mean).map(Score::new),
        })
    }

    /// When its score fell, if that is low still.
    pub fn fell_at(&self) -> Option<Duration> {
        self.fall.at.filter(|_| !self.fall.is_back)
    }

    /// How many of the latest scores to report the mean of. One from before a fall would make that look smaller than it
    /// is. A boat whose score is only just back reports all of the fall, so that it does not yet pass for well.
    pub fn scores_to_report(&self) -> usize {
        match self.fall.at {
            None => RECENT,
            Some(_) if self.fall.is_back => self.fall.scores,
            Some(_) => self.fall.scores.min(RECENT),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.fall.has_failed
    }

    pub fn is_level(&self) -> bool {
        self.fall.shortfall == 0.0
    }

    pub fn forget_fall(&mut self) {
        self.fall = Fall::default();
    }

    /// The boat runs another version now.
    pub fn switch(&mut self) {
        self.fall.at = self.fall.at.and(Some(Duration::ZERO));
        self.rise = Rise::default();
    }

    /// `watched` is of the running version, and `is_running` says whether that is the one on trial.
    pub fn sample(&mut self, score: Option<f64>, watched: Duration, is_running: bool) {
        let slack = self.baseline.map_or(1.0, |baseline| baseline.slack());
        let drops = score.map(|score| self.baseline.map_or(0.0, |it| (it.mean - score) / self.drop()));
        // A restart sets `watched` back, but cannot move a fall into a soak that ended well, or before the switch.
        self.fall.add(drops, slack, watched.max(self.soaked + seconds(1)));
        if is_running && watched >= self.watch.soak() && self.fall.at.is_none() && self.soaked.is_zero() {
            self.soaked = watched;
        }
    }

    /// Takes a score of an older version. It fills a thin baseline and raises a low one, but no fall lowers one.
    /// Returns whether it has risen.
    pub fn improve_baseline(&mut self, score: f64, running: Version) -> bool {
        let (drop, is_level) = (self.drop(), self.is_level());
        let Some(baseline) = &mut self.baseline else { return false };
        let Rise { surplus, scores, sum } = self.rise;
        // Scores from before a leap would pull the new baseline down.
        let is_leap = (score - STORM * drop) * scores as f64 > sum;
        let (scores, sum) = if is_leap { (0, 0.0) } else { (scores, sum) };
        let surplus = surplus + ((score - baseline.mean) / drop - baseline.slack()).min(STEP);
        self.rise = if surplus > 0.0 {
            Rise { surplus, scores: scores + 1, sum: sum + score }
        } else {
            Rise::default()
        };
        // Twice the limit of a fall, since a baseline that rose by chance would stay too high.
        if surplus >= 2.0 * LIMIT {
            let Rise { scores, sum, .. } = std::mem::take(&mut self.rise);
            let (source, usual) = (Source::Older(Some(running)), baseline.usual.or(Some(baseline.mean)));
            // A rise that has yet to stand keeps its time, as it does on a boat that has switched and rises no more.
            self.spell = [baseline.usual.map_or(Duration::ZERO, |_| self.spell[0]), Duration::ZERO];
            *baseline = Baseline { mean: sum / scores as f64, samples: scores.min(RECENT), source, usual };
            return true;
        }
        if baseline.samples < RECENT && is_level {
            baseline.samples += 1;
            baseline.mean += (score - baseline.mean) / baseline.samples as f64;
        }
        false
    }

    /// Settles between the baseline and the usual score, once the `recent` scores have shown which lasts.
    pub fn settle_baseline(&mut self, recent: f64, covers: Duration, is_running: bool) {
        let drop = self.drop();
        let Some(baseline) = &mut self.baseline else { return };
        let Some(usual) = baseline.usual else { return };
        if usual >= baseline.mean {
            // All the way, or noise would give a version that nearly mends a lasting fall a baseline that it cannot keep.
            if Score::new(recent) >= Score::new(usual) {
                (baseline.mean, baseline.usual) = (usual, None);
            }
            return;
        }
        // Not by the fall, which a better version would begin later than the others.
        self.spell[usize::from(recent < baseline.mean - drop / 2.0)] += covers;
        match self.spell {
            [at, _] if at >= STANDS_AFTER[usize::from(is_running)] => baseline.usual = None,
            [_, below] if below >= GIVEN_UP_AFTER => (baseline.mean, baseline.usual) = (usual, None),
            _ => {}
        }
    }

    fn drop(&self) -> f64 {
        self.watch.drop.value().max(f64::EPSILON)
    }
}

impl Fall {
    /// Takes how many drops a score is below the baseline, or `None` for a failure.
    fn add(&mut self, drops: Option<f64>, slack: f64, at: Duration) {
        // Two failures in a row make a boat unhealthy.
        let step = drops.map_or(LIMIT / 2.0, |drops| (drops - slack).min(STEP));
        // The ceiling lets a boat recover within a few samples, however long the storm was.
        self.shortfall = (self.shortfall + step).clamp(0.0, 2.0 * LIMIT);
        if self.shortfall == 0.0 {
            return *self = Self::default();
        }
        self.has_failed |= drops.is_none();
        self.fails_by_turns |= drops.is_none() && self.was_back;
        let is_back = drops.is_some_and(|drops| self.is_back_at(drops, slack));
        (self.last_step, self.is_back) = (step, is_back && self.at.is_some() && !self.fails_by_turns);
        self.scores += usize::from(drops.is_some());
        self.depth += drops.unwrap_or(0.0);
        self.was_back |= self.is_back;
        if self.shortfall >= LIMIT {
            self.at.get_or_insert(at);
        }
    }

    /// It takes more to change this than to keep it, so that noise makes little news.
    fn is_back_at(&self, drops: f64, slack: f64) -> bool {
        let depth = self.depth / self.scores.max(1) as f64;
        let is_good = |step: f64| step < -slack / 2.0;
        let step = drops - slack;
        if depth >= DEEP && drops < depth / DEEP {
            return true;
        }
        match self.is_back {
            true => step < 0.0 || step < STEP && self.last_step < 0.0,
            false => is_good(step) && (is_good(self.last_step) || self.has_failed),
        }
    }
}
