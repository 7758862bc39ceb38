//! Promise 4, at shore: once the operator has paused a version, shore widens it no further by itself, whatever becomes of its
//! disks.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::TrackName;
use driftnet_shore::{AuditAction, Author};

use super::Violation;
use crate::history::{Happening, Line};

/// A shore that catches up tells of old stages again, so only a stage that is wider than all before the pause counts.
pub(super) fn check(track: TrackName, history: &[Line]) -> Vec<Violation> {
    let (mut widest, mut ordered, mut paused) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    let mut violations = Vec::new();
    for Line { t, boat, event, .. } in history {
        match event {
            Happening::PauseRollout { version } => _ = ordered.insert(version),
            Happening::Audit { version, action: AuditAction::Paused } if ordered.remove(version) => {
                paused.insert(version);
            }
            Happening::Audit { version, action: AuditAction::Resumed } => _ = paused.remove(version),
            Happening::Audit { version, action: AuditAction::Staged { percent, by } } => {
                let before = widest.entry(version).or_insert(0.0);
                if *percent > *before && *by == Author::Shore && paused.contains(version) {
                    let what = format!("staged the paused version {version} to {percent}%");
                    violations.push(Violation { promise: 4, boat: boat.clone(), track, t: *t, what });
                }
                *before = percent.max(*before);
            }
            _ => {}
        }
    }
    violations
}
