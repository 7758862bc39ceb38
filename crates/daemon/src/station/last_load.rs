//! The daemon's side of the [notes of a revert's load](crate::supervisor::Witness).
//!
//! A note is removed before the next command that loads, and once the version that it is rid of has left the disk.

use std::time::Duration;

use driftnet_host::{boot_notes::BootNotes, replica::boot_clock::since_boot};
use driftnet_node::{DetectorCall, Node, STOP_AFTER};
use driftnet_release::{Release, TrackName};
use driftnet_store::{Contents, version_folder};

use crate::supervisor::{Loaded, Witness};

/// An orphaned load is killed this long before the deputy is due.
const KILLED_WITHIN: Duration = Duration::from_millis(500);

pub fn notes(station: &BootNotes, track: TrackName) -> BootNotes {
    station.about(&format!("loaded@{track}"))
}

/// `None` unless the call is a load, and `stop` is owed.
pub fn witness(notes: &BootNotes, node: &Node, call: &DetectorCall) -> Option<Witness> {
    let spent = node.suspicion(call.track).filter(|_| call.hook.loads())?;
    let rolled_back = node.detector_may_have(call.track).filter(|it| node.ledgers().is_rolled_back(it));
    Some(Witness {
        notes: notes.clone(),
        until: (since_boot() + STOP_AFTER).saturating_sub(spent + KILLED_WITHIN),
        folder: call.folder.clone(),
        rolled_back: rolled_back.map(Release::id).collect(),
    })
}

/// Call at a start. If the last load replaced a rolled-back model with the one that `current` still leads to, that revert
/// is over. Returns whether it is.
pub fn recall(notes: &BootNotes, contents: &mut Contents) -> bool {
    let Some(current) = contents.current_fallback.as_ref().map(version_folder) else { return false };
    let Some(Loaded { rid_of, .. }) = notes.read().find(|it: &Loaded| it.folder == current) else {
        return false;
    };
    let mut may_have = contents.detector_may_have.clone();
    may_have.retain(|release| !rid_of.contains(&release.id()));
    let is_over = !may_have.iter().any(|release| contents.must_not_run(release));
    if is_over {
        (contents.detector_may_have, contents.is_unsettled) = (may_have, false);
    }
    is_over
}
