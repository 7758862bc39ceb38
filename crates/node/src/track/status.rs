//! What a track can say of its detector.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{MaySwitch, Version, journal::Deed};

use super::Track;
use crate::{
    install::{Has, Stop},
    ledger::Ledger,
};

/// What a track's detector is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// The boat only relays the track, or has yet to receive its first version.
    Absent,
    Running,
    /// A version is being verified, checked or loaded.
    Changing,
    /// The detector has confirmed no version, or has stopped giving scores.
    Down,
}

impl Track {
    pub fn activity(&self, now: Time, ledger: &Ledger) -> Activity {
        let has_begun = self.installed.sound_or_damaged().any(|release| release == ledger.factory());
        match self.running(now) {
            _ if self.activator.is_changing() => Activity::Changing,
            Some(_) => Activity::Running,
            None if self.only_relays || !has_begun => Activity::Absent,
            None => Activity::Down,
        }
    }

    pub fn has(&self, now: Time) -> Has<'_> {
        self.activator.has(now)
    }

    /// What the detector surely has, from the end of the change that brought it.
    pub fn running(&self, now: Time) -> Option<Version> {
        self.activator.running().and(self.has(now).surely()).map(|release| release.version)
    }

    /// The same for the journal, which does not wait for the end of the change.
    pub fn confirmed(&self, now: Time) -> Option<Deed> {
        let release = self.has(now).surely()?;
        let (version, digest) = (release.version, release.model.index);
        Some(if self.lacks_activate() {
            Deed::Linked { version, digest }
        } else {
            Deed::Loaded { version, digest }
        })
    }

    /// What the `current` link leads to, once that is verified.
    pub fn current(&self) -> Option<Version> {
        self.activator.current().map(|release| release.version)
    }

    pub fn is_loading(&self) -> bool {
        self.activator.is_loading()
    }

    /// Whether the driver has said that no command controls the detector.
    pub fn lacks_activate(&self) -> bool {
        self.reporter.as_ref().is_some_and(|reporter| reporter.diagnosis.no_activate)
    }

    pub fn stop(&self) -> Option<Stop> {
        self.activator.stop()
    }

    pub fn may_switch(&self, now: Time) -> MaySwitch {
        self.activator.may_switch(now)
    }

    pub fn held_for(&self, now: Time) -> Duration {
        self.activator.held_for(now)
    }
}
