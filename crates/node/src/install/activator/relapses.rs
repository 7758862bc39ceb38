//! A version that is found damaged again and again may be damaged by the detector's own commands.
//!
//! - If the damage follows its `check`, the version has failed.
//! - If the damage comes soon after a load, and only neighbours can repair it, the boat would fall back, fetch blocks and return
//!   once in every round of the scrub. So the return is put off. The version is never given up: the cause may as well be a bad disk.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::Release;

use crate::install::{
    streak::Streak,
    timers::{RELAPSE_DELAY, RELAPSE_WINDOW},
};

/// Once or twice may be chance.
const SUSPICIOUS: u32 = 3;

#[derive(Default)]
pub(super) struct Relapses {
    after_check: Streak,
    while_running: Streak,
    /// When the running version loaded, until it is found damaged.
    loaded_at: Option<Time>,
    return_at: Time,
}

impl Relapses {
    /// Returns whether its `check` is now to blame.
    pub fn note_damaged_after_check(&mut self, release: &Release) -> bool {
        self.after_check.add(release) >= SUSPICIOUS
    }

    pub fn note_loaded(&mut self, now: Time) {
        self.loaded_at = Some(now);
    }

    /// Damage counts once for each time that the version loaded.
    pub fn note_damaged_while_running(&mut self, now: Time, release: &Release) {
        let Some(loaded_at) = self.loaded_at.take() else { return };
        if now - loaded_at >= RELAPSE_WINDOW {
            self.while_running = Streak::default();
        }
        let beyond_chance = self.while_running.add(release).checked_sub(SUSPICIOUS);
        self.return_at = now + beyond_chance.map_or(Duration::ZERO, |more| RELAPSE_DELAY.after(more));
    }

    pub fn must_wait(&self, now: Time, release: &Release) -> bool {
        now < self.return_at && self.while_running.of(release) > 0
    }
}
