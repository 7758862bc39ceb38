//! Runs the `health` command on time, and tells which of its answers count.

use std::time::Duration;

use driftnet_base::{Recent, Time};
use driftnet_release::{
    Score, Version,
    verdict::{Logbook, Metric},
};
use driftnet_store::version_folder;

use super::timers::SCORE_LIFETIME;
use crate::{
    install::Activator,
    output::{DetectorCall, Hook, Output, Outputs},
};

/// The score that people see is the mean of this many samples.
const SAMPLES_AVERAGED: usize = 6;

pub(super) struct Sampler {
    /// `None` if the detector has no `health` command.
    every: Option<Duration>,
    next_at: Time,
    /// When a `check` will have kept the command from running for a whole period.
    probe_at: Time,
    asked: Option<Asked>,
    /// The latest scores, the version that they are of, and when they stop being current.
    scores: Recent<f64, SAMPLES_AVERAGED>,
    scored: Option<(Version, Time)>,
}

/// Why the command is running.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Sample(Version),
    /// Only to see that the detector lives. A `check` competes with the detector, so no score beside one is fair.
    Probe,
}

impl Sampler {
    pub fn new(now: Time, every: Option<Duration>) -> Self {
        Self {
            every,
            next_at: now,
            probe_at: Time::NEVER,
            asked: None,
            scores: Recent::default(),
            scored: None,
        }
    }

    /// Runs the command if it is due, unless the detector is being given a version.
    pub fn poll(&mut self, now: Time, out: &mut Outputs, activator: &Activator, logbook: &Logbook) {
        let Some(period) = self.every else { return };
        self.probe_at = activator.pending().map_or(Time::NEVER, |_| self.probe_at.min(now + period));
        let Some(release) = activator.running().filter(|_| self.asked.is_none()) else { return };
        let (track, version) = (release.track(), release.version);
        if now >= self.probe_at {
            (self.asked, self.probe_at) = (Some(Asked::Probe), now + period);
        } else if now >= self.next_at && !activator.is_changing() {
            (self.asked, self.next_at) = (Some(Asked::Sample(version)), logbook.next_sample_at(now, period));
        } else {
            return;
        }
        let folder = version_folder(release);
        out.push(Output::Sample(DetectorCall { track, hook: Hook::Health, version, folder }));
    }

    pub fn is_probing(&self) -> bool {
        self.asked == Some(Asked::Probe)
    }

    /// The command has ended with these metrics. Returns whether they count: a sample that a change of version
    /// overtook says nothing about either version.
    pub fn finish(&mut self, now: Time, activator: &Activator, metrics: &[(&str, f64)]) -> bool {
        let running = activator.running().filter(|_| !activator.is_changing()).map(|release| release.version);
        let asked = self.asked.take();
        let Some(version) = running.filter(|&it| asked == Some(Asked::Sample(it))) else { return false };
        if let Some(&(_, score)) = metrics.iter().find(|(name, _)| *name == Metric::SCORE) {
            if self.scored.is_some_and(|(of, _)| of != version) {
                self.scores.clear();
            }
            self.scores.push(score);
            self.scored = Some((version, now + SCORE_LIFETIME.max(self.every.unwrap_or_default() * 3)));
        }
        true
    }

    /// `None` unless this version has had a score lately.
    pub fn score(&self, now: Time, running: Option<Version>) -> Option<Score> {
        let is_current = self.scored.is_some_and(|(of, until)| running == Some(of) && now < until);
        is_current.then(|| Score::new(self.scores.iter().sum::<f64>() / self.scores.len() as f64))
    }
}
