//! Whether a boat keeps restarting on the version that it runs.
//!
//! A boat does not count its restarts, so shore keeps this count, from the boot that each report names.
//! Boats do lose power. So it takes several restarts in a row, much faster than on the boat's last version, and
//! even then it only makes for doubt, until boats that are staged later restart too.

use std::time::Duration;

use driftnet_base::{Recent, Time, seconds};
use driftnet_release::{Health, State, Version};

const IN_A_ROW: usize = 4;
/// A boat that runs for this long between restarts is not restarting all the time.
const STEADY: Duration = seconds(900);
/// However fast it restarts, one that has never run for longer than this has not run steadily.
const BRIEFLY: Duration = seconds(120);
/// How many times as often as before a boat must restart.
const FASTER: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Restarting {
    #[default]
    No,
    /// It has never run steadily on this version.
    FromTheStart,
    /// It ran steadily on this version before, so the cause may as well be its power.
    OfLate,
}

#[derive(Default)]
pub struct Restarts {
    version: Option<Version>,
    /// When shore heard of the latest ones on that version.
    seen: Recent<Time, IN_A_ROW>,
    /// The mean time between restarts on the version before, if there were several.
    usual: Option<Duration>,
    /// When it was first heard to run that version, and the same mean if there was even one restart.
    began: Option<(Time, Option<Duration>)>,
    /// The longest that it has run on that version at a stretch.
    longest: Duration,
}

impl Restarts {
    /// Takes each of the boat's reports, and whether it is the first since a restart.
    pub fn note(&mut self, now: Time, state: &State, health: &Health, restarted: bool) {
        let running = state.running;
        if running.is_some() && running != self.version {
            // What a rolled-back version did is no measure for any other.
            let oldest = self.seen.back().filter(|_| self.version < running);
            let before = oldest.map(|&oldest| (now - oldest) / self.seen.len() as u32);
            let usual = before.filter(|_| self.seen.len() > 1);
            *self = Self { version: running, usual, began: Some((now, before)), ..Self::default() };
        } else if restarted {
            self.seen.push(now);
        }
        self.longest = self.longest.max(seconds(health.watched_s.into()));
    }

    /// The last version that it said that it ran, which its restarts are counted on.
    pub fn version(&self) -> Option<Version> {
        self.version
    }

    /// How many restarts it has had on this version, up to the few that are remembered. They count for nothing if it
    /// has also run steadily, or restarted about as often before.
    pub fn on(&self, version: Version) -> usize {
        let Some(((began, before), &latest)) = self.began.zip(self.seen.front()) else { return 0 };
        let apart = (latest - began) / self.seen.len() as u32;
        let is_new = self.longest < STEADY && before.is_none_or(|before| apart * FASTER < before);
        if self.version == Some(version) && is_new { self.seen.len() } else { 0 }
    }

    /// It is over once the boat has kept running for as long as those restarts took.
    pub fn at(&self, now: Time) -> Restarting {
        let Some((&latest, &oldest)) = self.seen.front().zip(self.seen.get(IN_A_ROW - 1)) else {
            return Restarting::No;
        };
        let took = latest - oldest;
        let limit = self.usual.map_or(STEADY, |usual| STEADY.min(usual / FASTER));
        let apart = took / (IN_A_ROW as u32 - 1);
        let was_steady = self.longest >= (apart * FASTER).clamp(BRIEFLY, STEADY);
        match apart < limit && now - latest <= took {
            false => Restarting::No,
            true if was_steady => Restarting::OfLate,
            true => Restarting::FromTheStart,
        }
    }
}
