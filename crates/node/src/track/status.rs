//! What a track can say of its detector.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::Version;

use super::Track;
use crate::install::Stop;

impl Track {
    /// What the detector has confirmed, unless it has stopped giving scores.
    pub fn running(&self, now: Time) -> Option<Version> {
        self.activator.running().filter(|_| !self.activator.is_silent(now)).map(|release| release.version)
    }

    /// What the `current` link leads to, once that is verified.
    pub fn current(&self) -> Option<Version> {
        self.activator.current().map(|release| release.version)
    }

    pub fn stop(&self) -> Option<Stop> {
        self.activator.stop()
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.activator.held_for(now)
    }
}
