//! Promise 4: a boat activates a version only when a signed stage includes it, and only moves forward,
//! except for signed rollbacks.
//!
//! These unsigned steps back are allowed, and no others:
//! - A swap cut short has not happened. That is a kill just after the detector loaded a new version, and
//!   before the boat said that it had synced the fact.
//! - A boat may fall past a model that was corrupted, once.
//! - In a revert, it may likewise fall past a model that a misbehaving detector would not load again.
//! - A boat that lost its records may start on anything that a stage once allowed it.

use std::collections::BTreeSet;

use super::{Breach, Log, log::Signed};
use crate::{
    history::Happening,
    scenario::{FACTORY, Rot, Version},
};

/// Seconds awake in which a swap counts as unfinished. It needs a few syncs, so this is generous.
const SWAP_MOMENT: f64 = 2.0;

pub(super) fn check(boat: &str, log: &Log, signed: &Signed) -> Vec<Breach> {
    let (mut breaches, mut course) = (Vec::new(), Course::new());
    let (mut misbehaves, mut reverting) = (false, false);
    for entry in &log.entries {
        match *entry.event {
            _ if entry.forgets => course = Course { corrupt: course.corrupt, ..Course::new() },
            Happening::Running { version, .. } => {
                let included = signed.stages.get(&version).and_then(|boats| boats.get(boat));
                if version != FACTORY && included.is_none_or(|&at| at > entry.t) {
                    breaches.push((entry.t, format!("ran version {version}, and no stage included it")));
                }
                if let Some(kept) = course.floor(&signed.rolled_back_by(entry.t)).filter(|&v| v > version) {
                    breaches
                        .push((entry.t, format!("stepped back to version {version}, past version {kept}")));
                }
                course.run(version, entry.awake);
            }
            Happening::Activated { version } => {
                course.unfinished.take_if(|(new, ..)| *new == version);
                reverting = false;
            }
            Happening::HeardRollback { .. } => reverting = true,
            Happening::Detector { .. } => misbehaves = true,
            Happening::LoadFailed { version } if misbehaves && reverting => {
                _ = course.corrupt.insert(version)
            }
            Happening::Rot { what: Rot::Running, ref versions } => course.corrupt.extend(versions),
            Happening::Kill | Happening::PowerCut => course.cut_short(entry.awake),
            _ => {}
        }
    }
    breaches
}

/// The versions that a boat has been through.
struct Course {
    running: Version,
    loaded: BTreeSet<Version>,
    /// Those that were corrupted, until the boat has fallen past them.
    corrupt: BTreeSet<Version>,
    /// A version that loaded for the first time, the one before it, and when; until the boat says `activated`.
    unfinished: Option<(Version, Version, f64)>,
}

impl Course {
    fn new() -> Self {
        Self { running: FACTORY, loaded: [FACTORY].into(), corrupt: BTreeSet::new(), unfinished: None }
    }

    fn run(&mut self, version: Version, awake: f64) {
        let passed = self.corrupt.split_off(&(version + 1));
        self.loaded.retain(|loaded| !passed.contains(loaded));
        self.unfinished = self.loaded.insert(version).then_some((version, self.running, awake));
        self.running = version;
    }

    fn cut_short(&mut self, awake: f64) {
        if let Some((version, before, _)) =
            self.unfinished.take().filter(|(.., at)| awake - at <= SWAP_MOMENT)
        {
            self.loaded.remove(&version);
            self.running = before;
        }
    }

    /// The version below which the boat may not fall. It must keep one fallback built, so once that is lost
    /// too, it may have to fall further than the next good version that it ever loaded.
    fn floor(&self, rolled_back: &BTreeSet<Version>) -> Option<Version> {
        let newest_two = self.loaded.iter().rev().take(2);
        let good = |version: &&Version| !rolled_back.contains(version) && !self.corrupt.contains(version);
        [&self.running].into_iter().chain(newest_two).find(good).copied()
    }
}
