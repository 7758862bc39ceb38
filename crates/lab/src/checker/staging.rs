//! Promise 4: a boat activates a version only when a signed stage includes it, and only moves forward,
//! except for signed rollbacks.
//!
//! These unsigned steps back are allowed, and no others:
//! - A swap cut short has not happened. That is a kill just after the detector loaded a new version, and
//!   before the boat said that it had synced the fact.
//! - A boat may fall past a model that was corrupted, once.
//! - In a revert, it may likewise fall past a model that would not load again, if the detector misbehaved meanwhile.
//!   That excuse lasts until a version is activated.
//! - A boat may leave a version whose stage lets it step back, for the one before. Until it returns, it may also pass
//!   that version on its way back from a newer one.
//! - A boat that starts on disks which take no write may leave the versions that it has heard no stage of 100% for.
//! - A boat that lost its records may start on anything that a stage once allowed it.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Breach, Log,
    log::{Entry, Signed},
    rollback::REVERT_LIMIT,
};
use crate::{
    history::Happening,
    misbehaviour::Misbehaviour,
    scenario::{FACTORY, Rot, Version},
};

/// Seconds awake in which a swap counts as unfinished. It needs a few syncs, so this is generous.
const SWAP_MOMENT: f64 = 2.0;

pub(super) fn check(boat: &str, log: &Log, signed: &Signed) -> Vec<Breach> {
    let (mut breaches, mut course) = (Vec::new(), Course::new());
    let mut revert = Revert::default();
    let is_listed = |lists: &BTreeMap<Version, BTreeMap<&str, f64>>, version, t| {
        lists.get(&version).and_then(|boats| boats.get(boat)).is_some_and(|&at| at <= t)
    };
    let is_included = |version, t| is_listed(&signed.stages, version, t);
    for entry in &log.entries {
        revert.follow(entry, |version| is_included(version, entry.t));
        match *entry.event {
            _ if entry.forgets => course = Course { corrupt: course.corrupt, ..Course::new() },
            Happening::Running { version, .. } => {
                if version != FACTORY && !is_included(version, entry.t) {
                    breaches.push((entry.t, format!("ran version {version}, and no stage included it")));
                }
                if version < course.running && is_listed(&signed.licences, course.running, entry.t) {
                    course.set_aside.insert(course.running);
                }
                if let Some(kept) = course.floor(&signed.rolled_back_by(entry.t)).filter(|&v| v > version) {
                    breaches
                        .push((entry.t, format!("stepped back to version {version}, past version {kept}")));
                }
                course.run(version, entry.awake);
            }
            Happening::OrderLost { order } => {
                breaches.push((entry.t, format!("lost the order of event {order}, which was confirmed")));
            }
            Happening::RefusedOrderObeyed { order } => {
                breaches.push((entry.t, format!("obeyed the order of event {order}, which was refused")));
            }
            Happening::Activated { version } => course.activate(version),
            Happening::StartedUnwritable => {
                let held = log.through_at_start(entry);
                course.set_aside.extend(course.loaded.difference(&held));
            }
            Happening::LoadFailed { version } if revert.hindered == Some(true) => {
                _ = course.refused.insert(version)
            }
            Happening::Rot { what: Rot::Running, ref versions } => course.corrupt.extend(versions),
            Happening::Kill | Happening::PowerCut => course.cut_short(entry.awake),
            _ => {}
        }
    }
    breaches
}

/// A revert lasts from the first news of a rollback that concerns the detector until a version is activated.
///
/// A history does not show every version that the detector was offered, so the news may have begun no revert at all.
/// One that is real shows itself: past its time limit, the detector is stopped or is still on a rolled-back version.
#[derive(Default)]
struct Revert {
    /// Set during a revert: whether the detector has been unable to load a fallback at any time in it.
    hindered: Option<bool>,
    /// Seconds awake at the latest such news.
    since: f64,
    /// What the detector runs, unless it is stopped.
    running: Option<Version>,
    misbehaviour: Misbehaviour,
    read_only: bool,
    activated: Version,
    heard: BTreeSet<Version>,
}

impl Revert {
    fn follow(&mut self, entry: &Entry, is_included: impl Fn(Version) -> bool) {
        let is_settled = self.running.is_some_and(|version| !self.heard.contains(&version));
        if is_settled && entry.awake - self.since > REVERT_LIMIT {
            self.hindered = None;
        }
        match *entry.event {
            _ if entry.forgets => {
                *self = Self { misbehaviour: self.misbehaviour, read_only: self.read_only, ..Self::default() }
            }
            Happening::Detector { misbehaviour } => self.misbehaviour = misbehaviour,
            Happening::ReadOnly { .. } => self.read_only = true,
            Happening::Writable { .. } => self.read_only = false,
            Happening::Running { version, .. } => self.running = Some(version),
            Happening::Stopped => self.running = None,
            Happening::Activated { version } => (self.activated, self.hindered) = (version, None),
            // The detector has the version that was activated last, or a newer one that it has been offered since.
            Happening::HeardRollback { version }
                if self.heard.insert(version) && version >= self.activated && is_included(version) =>
            {
                self.hindered.get_or_insert(false);
                self.since = entry.awake;
            }
            _ => {}
        }
        let hinders = match self.misbehaviour {
            Misbehaviour::Refuses | Misbehaviour::Hangs | Misbehaviour::Deaf => true,
            Misbehaviour::OnlyCurrent => self.read_only,
            _ => false,
        };
        self.hindered = self.hindered.map(|hindered| hindered || hinders);
    }
}

/// The versions that a boat has been through.
struct Course {
    running: Version,
    loaded: BTreeSet<Version>,
    /// Those that were corrupted, until the boat has fallen past them.
    corrupt: BTreeSet<Version>,
    /// Those that a misbehaving detector would not load in this revert.
    refused: BTreeSet<Version>,
    /// Those that it has stepped back from, as their stages allow.
    set_aside: BTreeSet<Version>,
    /// A version that loaded for the first time, the one before it, and when; until the boat says `activated`.
    unfinished: Option<(Version, Version, f64)>,
}

impl Course {
    fn new() -> Self {
        Self {
            running: FACTORY,
            loaded: [FACTORY].into(),
            corrupt: BTreeSet::new(),
            refused: BTreeSet::new(),
            set_aside: BTreeSet::new(),
            unfinished: None,
        }
    }

    fn run(&mut self, version: Version, awake: f64) {
        let passed = &self.corrupt.split_off(&(version + 1)) | &self.refused.split_off(&(version + 1));
        self.loaded.retain(|loaded| !passed.contains(loaded));
        self.unfinished = self.loaded.insert(version).then_some((version, self.running, awake));
        self.running = version;
        self.set_aside.remove(&version);
    }

    fn activate(&mut self, version: Version) {
        self.unfinished.take_if(|(new, ..)| *new == version);
        self.refused.clear();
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
        let is_wanted = |version: &&Version| !self.set_aside.contains(version);
        let newest_two = self.loaded.iter().rev().filter(is_wanted).take(2);
        let good = |version: &&Version| {
            [rolled_back, &self.corrupt, &self.refused].iter().all(|bad| !bad.contains(version))
        };
        [&self.running].into_iter().filter(is_wanted).chain(newest_two).find(good).copied()
    }
}
