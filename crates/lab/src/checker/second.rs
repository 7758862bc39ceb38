//! Which rollbacks a station's second place must hold, from what the station heard and what the lab did to the place.

use std::collections::{BTreeMap, BTreeSet};

use super::SAYS_WITHIN;
use crate::{
    history::{Happening, Mishap},
    scenario::{DiskFault, Version},
    units::seconds,
};

/// Seconds within which a station notices that the place has lost something, and puts it back.
const LOOKS_AGAIN: f64 = 62.0;

/// Times are on the clock that stands still while the station is down or paused.
#[derive(Default)]
pub(super) struct SecondPlace {
    pub holds: BTreeSet<Version>,
    in_snapshot: BTreeSet<Version>,
    /// What the running daemon knows, and since when.
    heard: BTreeMap<Version, f64>,
    /// When it was last lost, or last refused writes. That may lie ahead.
    disturbed: Option<f64>,
    is_read_only: bool,
    is_full: bool,
    /// Whether it may lack its reserve of space.
    was_lost: bool,
}

impl SecondPlace {
    pub fn follow(&mut self, awake: f64, event: &Happening) {
        if self.is_read_only || self.is_full && self.was_lost {
            self.disturb(awake);
        }
        let saved_by = |heard: f64| match self.disturbed {
            Some(disturbed) if disturbed >= heard - SAYS_WITHIN => disturbed + LOOKS_AGAIN,
            _ => heard + SAYS_WITHIN,
        };
        let saved = self.heard.iter().filter(|&(_, &at)| saved_by(at).max(at + SAYS_WITHIN) <= awake);
        self.holds.extend(saved.map(|(&version, _)| version));
        match (event, event.strikes_second()) {
            (_, Some(Mishap::Restore)) => self.lose(awake, self.in_snapshot.clone()),
            (_, Some(Mishap::Wipe)) => self.lose(awake, BTreeSet::new()),
            (_, Some(mishap)) => self.is_read_only = mishap == Mishap::ReadOnly,
            (Happening::Snapshot, _) => self.in_snapshot.clone_from(&self.holds),
            (Happening::HeardRollback { version }, _) => _ = self.heard.entry(*version).or_insert(awake),
            (Happening::FillDisk | Happening::FreeDisk, _) => self.is_full = *event == Happening::FillDisk,
            (Happening::FailDisk { what, over }, _) if *what != DiskFault::Reads => {
                self.disturb(awake + seconds(over.0))
            }
            _ => {}
        }
        if event.stops() {
            self.heard.clear();
        }
    }

    fn lose(&mut self, awake: f64, left: BTreeSet<Version>) {
        (self.holds, self.was_lost) = (left, true);
        self.disturb(awake);
    }

    fn disturb(&mut self, until: f64) {
        self.disturbed = Some(self.disturbed.map_or(until, |before| before.max(until)));
    }
}
