//! Makes a staged boat wait for its turn to switch. A turn only delays what a stage allows, and never a rollback.
//!
//! The waits are counted on the boat's own clock and add up over its starts, so a boat that keeps restarting still gets
//! its turn.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::{Version, verdict::Turn};
use serde::{Deserialize, Serialize};

use super::timers::{MAX_BASELINE_WAIT, MAX_SAVE_INTERVAL, MAX_TURN_WAIT, MIN_SAVE_INTERVAL};

/// For each version, the seconds waited since the boat was staged, and since it was ready.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Waited(BTreeMap<Version, [u64; 2]>);

pub(super) struct Turns {
    waits: BTreeMap<Version, Wait>,
    /// The versions whose rollouts are paused. Their waits stand still, so that boats do not all switch at the resume.
    pub paused: Vec<Version>,
    counted_until: Time,
    started_at: Time,
    save_at: Time,
}

#[derive(Default)]
struct Wait {
    /// `None` while no stage includes the boat.
    turn: Option<Turn>,
    since_staged: Duration,
    since_ready: Duration,
}

impl Turns {
    pub fn new(now: Time, Waited(waited): Waited) -> Self {
        let resume = |[staged, ready]: [u64; 2]| Wait {
            turn: None,
            since_staged: seconds(staged),
            since_ready: seconds(ready),
        };
        Self {
            waits: waited.into_iter().map(|(version, it)| (version, resume(it))).collect(),
            paused: Vec::new(),
            counted_until: now,
            started_at: now,
            save_at: now,
        }
    }

    /// Takes the boat's turn for each staged version, and forgets all others.
    pub fn follow(&mut self, turns: impl IntoIterator<Item = (Version, Option<Turn>)>) {
        let mut before = std::mem::take(&mut self.waits);
        for (version, turn) in turns {
            self.waits.insert(version, Wait { turn, ..before.remove(&version).unwrap_or_default() });
        }
    }

    /// Counts the time since the last call. `is_ready` says whether the boat has a version's bytes.
    pub fn count(&mut self, now: Time, needs_baseline: bool, is_ready: impl Fn(Version) -> bool) {
        let elapsed = now - std::mem::replace(&mut self.counted_until, now);
        let is_waiting = |wait: &Wait| !wait.is_over() || needs_baseline && wait.has_time_for_a_baseline();
        for (&version, wait) in
            self.waits.iter_mut().filter(|(it, wait)| is_waiting(wait) && !self.paused.contains(it))
        {
            wait.since_staged += if wait.turn.is_some() { elapsed } else { Duration::ZERO };
            if wait.since_ready < MAX_TURN_WAIT && is_ready(version) {
                wait.since_ready += elapsed;
            }
        }
    }

    /// Whether a stage includes the boat, and its turn is still to come.
    pub fn is_waiting(&self, version: Version) -> bool {
        self.waits
            .get(&version)
            .is_some_and(|wait| wait.turn.is_some() && (!wait.is_over() || self.paused.contains(&version)))
    }

    pub fn has_time_for_a_baseline(&self, version: Version) -> bool {
        self.waits.get(&version).is_some_and(Wait::has_time_for_a_baseline)
    }

    /// What to save, if it is time for that.
    pub fn take_unsaved(&mut self, now: Time) -> Option<Waited> {
        if now < self.save_at {
            return None;
        }
        self.save_at = now + (now - self.started_at).clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL);
        let waited = |wait: &Wait| [wait.since_staged, wait.since_ready].map(|time| time.as_secs());
        Some(Waited(self.waits.iter().map(|(&version, wait)| (version, waited(wait))).collect()))
    }
}

impl Wait {
    fn has_time_for_a_baseline(&self) -> bool {
        self.turn.is_some_and(|turn| self.since_staged < turn.after_staged + MAX_BASELINE_WAIT)
    }

    fn is_over(&self) -> bool {
        self.turn.is_some_and(|turn| {
            self.since_staged >= turn.after_staged && self.since_ready >= turn.after_ready.min(MAX_TURN_WAIT)
        })
    }
}
