//! One boat's test of one version against the version before it. Every level is in units of the metric's drop.
//!
//! ```text
//!             scores fall              the old version is better
//! Watching ---------------> OnOld -------------------------------> OnNew
//!    ^  ^                   |  | ^                                  |  |
//!    |  +-------------------+  | +----------------------------------+  |
//!    |     it is no better     |       the new version is worse        |
//!    |                         +--> Rejected, after enough clear wins  |
//!    +-----------------------------------------------------------------+
//!                                      it is no worse
//! ```
//!
//! A storm can end just as the boat steps back. So the boat tries the new version again, at moments drawn by lot, and
//! rejects it only if it is clearly worse than the old one just before and just after, every time.

use std::time::Duration;

use driftnet_base::{Rng, Time, backoff, seconds};
use serde::{Deserialize, Serialize};

use super::samples::{Gauge, View, WINDOWS_KEPT};
use crate::Metric;

/// A smaller difference between two levels is noise.
const TRIFLE: f64 = 1.0 / 3.0;
/// The least gap between the versions that is a clear win for the old one.
const CLEAR: f64 = 0.5;
/// A gap this wide shows in a third of a window, so the boat can afford more rounds.
const GROSS: f64 = 3.0;
/// Three clear wins over a whole window reject a version, or five over a short one. With the default times and a 600 MB
/// model, the boat has then been sick for seven to eight minutes.
const WINS_NEEDED: u32 = 15;
const FULL_WIN: u32 = 5;
const SHORT_WIN: u32 = 3;
const MOST_EXTRA_WINS: u32 = 3;
/// Time on the old version does no harm, and shows what the weather does by itself. So a turn of it lasts from this many
/// windows to as many as are kept, by lot.
const SHORTEST_TURN: usize = 3;
/// After a test that did not help, only a further fall begins another for this long. The time doubles with each test.
const FIRST_REST: Duration = seconds(300);
const LONGEST_REST: Duration = seconds(24 * 3600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Trial {
    pub metrics: Vec<Metric>,
    /// For each gauge, the best that the boat has kept up since it heard of the version.
    best: Vec<Option<f64>>,
    /// How many samples the first of those levels were taken from.
    first_samples: usize,
    pub phase: Phase,
    #[serde(skip)]
    rest: Option<Rest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Phase {
    Watching,
    /// `before` is the old version's level just before the last turn of the new one, if it has had a turn.
    OnOld {
        test: Test,
        new: f64,
        before: Option<f64>,
        samples: usize,
    },
    OnNew {
        test: Test,
        before: f64,
    },
    Rejected,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Test {
    gauge: Gauge,
    wins: u32,
    /// Whether the latest turn of the new version is a short one.
    is_short: bool,
}

/// Stepping back did not help at these levels, so the weather is to blame for them.
#[derive(Clone, Debug, PartialEq)]
struct Rest {
    levels: Vec<Option<f64>>,
    until: Time,
    tests: u32,
}

impl Trial {
    pub fn new(metrics: &[Metric]) -> Self {
        let best = vec![None; metrics.len() + 1];
        Self { metrics: metrics.to_vec(), best, first_samples: 0, phase: Phase::Watching, rest: None }
    }

    pub fn is_set_aside(&self) -> bool {
        matches!(self.phase, Phase::OnOld { .. } | Phase::Rejected)
    }

    /// A best level rises only by more than a trifle, so that noise neither lifts it nor wears the disk. A level that was
    /// taken from few samples is taken again, for as long as the boat runs an older version.
    pub fn raise_best(&mut self, view: &View, is_on_older: bool) {
        let span = WINDOWS_KEPT * view.window;
        let is_retaken = is_on_older && view.count() > 2 * self.first_samples;
        self.first_samples = if is_retaken { view.count() } else { self.first_samples };
        for (gauge, best) in view.gauges().zip(&mut self.best) {
            match (view.latest(gauge, span), *best) {
                (Some(level), None) => *best = Some(level),
                (Some(level), _) if is_retaken => *best = Some(level),
                (Some(level), Some(known)) if view.count() >= span && level > known + 2.0 * TRIFLE => {
                    *best = Some(level - TRIFLE)
                }
                _ => {}
            }
        }
    }

    /// Takes a sample of the version on trial. A test begins, or goes on, only if the boat `may_leave` that version.
    pub fn sample_new(&mut self, now: Time, view: &View, may_leave: bool, rng: &mut Rng) {
        match self.phase {
            Phase::Watching if may_leave => {
                self.end_rest_if_well(view);
                let gross = self.worst_fall(now, view, (view.window / 2).max(2), GROSS);
                if let Some((gauge, new)) = gross.or_else(|| self.worst_fall(now, view, view.window, 1.0)) {
                    let test = Test { gauge, wins: 0, is_short: false };
                    self.phase = Phase::OnOld { test, new, before: None, samples: 2 * view.window };
                }
            }
            Phase::OnNew { test, before } if view.settled >= test.samples_on_new(view) => {
                match view.latest(test.gauge, test.samples_on_new(view)) {
                    Some(new) if before - new < TRIFLE => self.give_up(now, view),
                    Some(new) if may_leave => {
                        let samples = rng.usize(SHORTEST_TURN * view.window..=WINDOWS_KEPT * view.window);
                        self.phase = Phase::OnOld { test, new, before: Some(before), samples }
                    }
                    Some(_) => {}
                    None => self.give_up(now, view),
                }
            }
            _ => {}
        }
    }

    /// Takes a sample of an older version.
    pub fn sample_old(&mut self, now: Time, view: &View) {
        let Phase::OnOld { mut test, new, before, samples } = self.phase else { return };
        let (length, span) = (samples.clamp(2 * view.window, WINDOWS_KEPT * view.window), 2 * view.window);
        if view.settled < length {
            return;
        }
        let first = view.mean(test.gauge, length - span..length);
        let Some((after, latest)) = first.zip(view.latest(test.gauge, span)) else {
            return self.give_up(now, view);
        };
        if after.level - new < TRIFLE {
            return self.give_up(now, view);
        }
        if let Some(before) = before {
            // The gap must exceed both the change in the weather meanwhile and twice its own standard error.
            let noise = view.mean(test.gauge, 0..length).map_or(0.0, |turn| turn.noise);
            let error = noise * (1.0 / test.samples_on_new(view) as f64 + 1.0 / span as f64).sqrt();
            let margin = CLEAR.max((before - after.level).abs()).max(2.0 * error);
            // If the old version has been as low by itself, the weather can do as much.
            let windows =
                (0..=length - view.window).filter_map(|at| view.mean(test.gauge, at..at + view.window));
            let lowest = windows.map(|it| it.level).fold(f64::INFINITY, f64::min);
            if before.min(after.level) - new >= margin && lowest - new >= TRIFLE {
                test.wins += if test.is_short { SHORT_WIN } else { FULL_WIN };
            }
        }
        test.is_short = after.level - new >= GROSS;
        // Where test after test has shown only weather, chance gets many tries.
        let in_vain = self.rest.as_ref().map_or(0, |rest| rest.tests);
        let needed = WINS_NEEDED + FULL_WIN * in_vain.saturating_sub(1).min(MOST_EXTRA_WINS);
        self.phase =
            if test.wins >= needed { Phase::Rejected } else { Phase::OnNew { test, before: latest } };
    }

    /// Returns to the version on trial, and rests.
    pub fn give_up(&mut self, now: Time, view: &View) {
        let tests = self.rest.as_ref().map_or(0, |rest| rest.tests);
        let levels = view.gauges().map(|gauge| view.latest(gauge, view.window)).collect();
        let until = now + backoff(FIRST_REST, tests, LONGEST_REST);
        self.rest = Some(Rest { levels, until, tests: tests + 1 });
        self.phase = Phase::Watching;
    }

    fn end_rest_if_well(&mut self, view: &View) {
        let is_well = |(gauge, best): (Gauge, &Option<f64>)| {
            best.zip(view.latest(gauge, WINDOWS_KEPT * view.window))
                .is_none_or(|(best, it)| it > best - TRIFLE)
        };
        if self.best.iter().enumerate().all(is_well) {
            self.rest = None;
        }
    }

    /// The gauge that is furthest down, with its level, if it has been `depth` down in each of two windows of that length.
    fn worst_fall(&self, now: Time, view: &View, window: usize, depth: f64) -> Option<(Gauge, f64)> {
        if view.settled < 2 * window {
            return None;
        }
        let rest = self.rest.as_ref().filter(|rest| now < rest.until);
        let falls = self.best.iter().enumerate().filter_map(|(gauge, best)| {
            let excused = rest.and_then(|rest| rest.levels[gauge]);
            let usual = (*best)?.min(excused.unwrap_or(f64::INFINITY));
            let higher = view.latest(gauge, window)?.max(view.mean(gauge, window..2 * window)?.level);
            (usual - higher > depth).then_some((usual - higher, gauge))
        });
        let (_, gauge) = falls.max_by(|a, b| a.0.total_cmp(&b.0))?;
        Some((gauge, view.latest(gauge, 2 * window)?))
    }
}

impl Test {
    fn samples_on_new(&self, view: &View) -> usize {
        if self.is_short { (view.window / 3).max(2) } else { view.window }
    }
}
