//! Stepping back from a version that crashes the boat too soon for its scores to be tested.
//!
//! A bad battery looks the same, so the old version is the control. The boat leaves the new one for good only after it has
//! twice kept crashing on that, and then run steadily on the old one.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{SteppedBack, Version};
use serde::{Deserialize, Serialize};

/// This many crashes in a row end a version's turn. The number doubles with each test that has shown nothing.
const CRASHES: u32 = 3;
/// A run of this length ends a row of crashes.
const STEADY: Duration = seconds(300);
const WINS_NEEDED: u8 = 2;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CrashTest {
    version: u32,
    in_a_row: u32,
    is_on_old: bool,
    /// How often the old version has run steadily where this one had not.
    wins: u8,
    in_vain: u8,
    /// When the turn began, or this run of the daemon.
    #[serde(skip)]
    since: Option<Time>,
}

impl CrashTest {
    pub fn of(version: Version) -> Self {
        Self { version: version.0, ..Self::default() }
    }

    pub fn version(&self) -> Version {
        Version(self.version)
    }

    pub fn note_crash(&mut self) {
        self.in_a_row = self.in_a_row.saturating_add(1);
    }

    /// A hold puts off every change of turn.
    pub fn review(&mut self, now: Time, has_way_back: bool, is_held: bool) {
        let lasted = now - *self.since.get_or_insert(now);
        let keeps_crashing = self.in_a_row >= CRASHES << self.in_vain.min(16);
        match (self.is_on_old, lasted >= STEADY) {
            // At a start, the daemon has yet to tell of the crew's hold.
            _ if lasted.is_zero() || self.wins == WINS_NEEDED => {}
            (false, true) if self.wins > 0 => self.give_up(),
            (false, true) => self.in_a_row = 0,
            _ if is_held => {}
            (false, false) if keeps_crashing && has_way_back => self.begin_turn(true),
            (true, true) => {
                self.wins += 1;
                self.begin_turn(self.wins == WINS_NEEDED);
            }
            (true, false) if keeps_crashing => self.give_up(),
            (_, false) => {}
        }
    }

    pub fn give_up(&mut self) {
        (self.wins, self.in_vain) = (0, self.in_vain.saturating_add(1));
        self.begin_turn(false);
    }

    fn begin_turn(&mut self, is_on_old: bool) {
        (self.is_on_old, self.in_a_row, self.since) = (is_on_old, 0, None);
    }

    pub fn set_aside(&self) -> Option<Version> {
        self.is_on_old.then(|| self.version())
    }

    pub fn outcome(&self) -> Option<SteppedBack> {
        let has_helped = self.wins == WINS_NEEDED;
        (self.is_on_old || self.wins > 0).then(|| SteppedBack { from: self.version(), has_helped })
    }
}
