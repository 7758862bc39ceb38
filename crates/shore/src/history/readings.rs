//! Picks the reports that the history keeps. They are close together after a change, and an hour apart while nothing happens.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_history::Reading;
use driftnet_release::{BoatId, Report, TrackName};

use crate::timers::{MAX_READING_INTERVAL, MIN_READING_INTERVAL};

/// A score that has moved by this much is kept without waiting for its turn.
const LARGE_MOVE: f64 = 0.05;

#[derive(Default)]
pub(super) struct Readings(BTreeMap<(BoatId, TrackName), Last>);

struct Last {
    reading: Reading,
    at: Time,
    changed_at: Time,
}

impl Readings {
    pub fn take(&mut self, at: Time, unix_s: u64, report: &Report) -> Option<Reading> {
        let (running, score) = (report.state.running, report.health.score);
        let reading = Reading { unix_s, running, score, is_unhealthy: report.is_unhealthy() };
        let kind = |it: &Reading| (it.running, it.is_unhealthy, it.score.is_some());
        let key = (report.boat, report.track);
        let alike = self.0.get(&key).filter(|last| kind(&last.reading) == kind(&reading));
        if let Some(last) = alike {
            let moves = last.reading.score.zip(score).map(|(old, new)| (old.value() - new.value()).abs());
            let wait = if moves >= Some(LARGE_MOVE) {
                MIN_READING_INTERVAL
            } else {
                (last.at - last.changed_at) / 2
            };
            if at - last.at < wait.clamp(MIN_READING_INTERVAL, MAX_READING_INTERVAL) {
                return None;
            }
        }
        let changed_at = alike.map_or(at, |last| last.changed_at);
        self.0.insert(key, Last { reading, at, changed_at });
        Some(reading)
    }
}
