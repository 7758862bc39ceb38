//! Promise 2: once a boat has seen a rollback it never runs that version again, and it reverts within 30 s.
//!
//! If the lab has kept it from loading a fallback, it is enough that the detector is stopped in that time. What a
//! boat says that it runs is checked here too, since that is how anyone knows of a revert.
//!
//! The known issue is let pass, and no more: a boat that has lost a rollback in both places, and is alone. If those
//! places still take no write, and the version was on trial, the boat must also have been unable to load an older one.

use std::collections::{BTreeMap, BTreeSet};

use super::{Breach, Entry, Log, was_alone};
use crate::{history::Happening, misbehaviour::Misbehaviour, scenario::Version};

/// Seconds of being up and not paused.
pub(super) const REVERT_LIMIT: f64 = 30.0;

/// A boat learnt that the version it was on is rolled back.
pub(crate) struct Revert {
    pub version: Version,
    pub heard: f64,
    /// Seconds awake until it ran a good version, or until the end if it never did.
    pub took: f64,
    pub finished: bool,
    /// Seconds awake until its detector was stopped for want of a good version, if it was.
    pub stopped: Option<f64>,
}

pub(super) fn check(log: &Log, fleet: &BTreeMap<&str, Log>) -> Vec<Breach> {
    let mut breaches = Vec::new();
    let (mut heard, mut lost) = (BTreeSet::<&Version>::new(), BTreeSet::<&Version>::new());
    for (line, entry) in log.entries.iter().enumerate() {
        match entry.event {
            _ if entry.forgets => {
                lost.extend(&heard);
                heard.retain(|&&version| log.second_holds(line, version));
            }
            Happening::HeardRollback { version } => _ = heard.insert(version),
            Happening::Running { version, .. } if heard.contains(version) => {
                breaches.push((entry.t, format!("ran version {version} after hearing its rollback")));
            }
            Happening::Running { version, .. }
                if lost.contains(version) && !was_alone(log, line, *version, fleet) =>
            {
                breaches
                    .push((entry.t, format!("ran version {version} again before it had asked any station")));
            }
            Happening::Running { version, .. }
                if lost.contains(version) && could_suspect(log, line, *version) =>
            {
                breaches.push((entry.t, format!("ran version {version} again, on disks that took no write")));
            }
            Happening::FalseStatus { version } => {
                breaches
                    .push((entry.t, format!("said that it ran version {version}, and its detector did not")));
            }
            Happening::RuledOut { version } => {
                breaches.push((entry.t, format!("had ruled out version {version}, which its detector had")));
            }
            _ => {}
        }
    }
    for Revert { version, heard, took, stopped, .. } in
        reverts(log).into_iter().filter(|revert| revert.took > REVERT_LIMIT)
    {
        let what = match stopped.filter(|stopped| *stopped <= REVERT_LIMIT) {
            Some(_) if was_hindered(log, heard) => continue,
            Some(_) => format!("stopped version {version} in time, but took {took:.1} s to run another"),
            None => format!("stayed on version {version} for {took:.1} s after hearing its rollback"),
        };
        breaches.push((heard, what));
    }
    breaches
}

/// Whether the boat has started unwritable with the version on trial, has had no station in range, and could load another.
fn could_suspect(log: &Log, line: usize, version: Version) -> bool {
    let before = &log.entries[..line];
    let run = &before[before.iter().rposition(|it| it.event.stops()).unwrap_or(0)..];
    let Some(start) = run.iter().find(|it| *it.event == Happening::StartedUnwritable) else { return false };
    let range = before.iter().rfind(|it| matches!(it.event, Happening::InRange { .. }));
    let is_alone = range.is_some_and(|it| {
        it.t <= start.t && matches!(it.event, Happening::InRange { stations } if stations.is_empty())
    });
    let is_hindered = |it: &Entry| matches!(it.event, Happening::Detector { .. } | Happening::Rot { .. });
    is_alone && !log.through_at_start(start).contains(&version) && !before.iter().any(is_hindered)
}

/// Whether the detector was made unable to load a fallback quickly, at any time in a revert that began at `heard`.
fn was_hindered(log: &Log, heard: f64) -> bool {
    let (mut misbehaviour, mut read_only, mut hindered) = (Misbehaviour::None, false, false);
    for entry in log.entries.iter().take_while(|entry| entry.t <= heard + REVERT_LIMIT) {
        match *entry.event {
            Happening::Detector { misbehaviour: new } => misbehaviour = new,
            Happening::ReadOnly { .. } | Happening::Writable { .. } => {
                read_only = matches!(*entry.event, Happening::ReadOnly { .. })
            }
            _ => {}
        }
        hindered &= entry.t > heard;
        hindered |= match misbehaviour {
            Misbehaviour::None | Misbehaviour::Spoils => false,
            Misbehaviour::OnlyCurrent => read_only,
            _ => true,
        };
    }
    hindered
}

pub(crate) fn reverts(log: &Log) -> Vec<Revert> {
    let mut reverts = Vec::new();
    let (mut running, mut heard, mut since) = (None, BTreeSet::new(), None);
    let mut is_stopped = false;
    for entry in &log.entries {
        let finished = match *entry.event {
            _ if entry.forgets => {
                (running, heard, since) = (None, BTreeSet::new(), None);
                continue;
            }
            Happening::HeardRollback { version } => {
                if heard.insert(version) && running == Some(version) {
                    since.get_or_insert((version, entry, is_stopped.then_some(0.0)));
                }
                continue;
            }
            Happening::Running { version, .. } => {
                (running, is_stopped) = (Some(version), false);
                if heard.contains(&version) {
                    continue;
                }
                true
            }
            Happening::Stopped => {
                is_stopped = true;
                since = since.map(|(version, heard, stopped)| {
                    (version, heard, stopped.or(Some(entry.awake - heard.awake)))
                });
                continue;
            }
            Happening::End => false,
            _ => continue,
        };
        if let Some((version, since, stopped)) = since.take() {
            reverts.push(Revert {
                version,
                heard: since.t,
                took: entry.awake - since.awake,
                finished,
                stopped,
            });
        }
    }
    reverts
}
