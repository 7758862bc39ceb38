//! How an entry that waits for no majority gets its place in the log that several shores share.
//!
//! Such an entry, a rollback or a verdict for example, is first written *ahead* of the shared log. It counts at its own
//! shore, where it stays behind all other entries, and so out of every snapshot. That shore then *places* a copy at the
//! shared log's end, and the copy replaces it. So nothing is added to a past that another shore has summed up or archived.

use std::mem::discriminant;

use driftnet_release::{BoatId, Hash};
use serde::{Deserialize, Serialize};

use super::{AuditAction, Entry, Position};
use crate::findings::{Alert, Verdict};

/// Names both an entry that was written ahead, and its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Sharing {
    Ahead {
        /// Two shores can be given the same order in the same second.
        writer: BoatId,
        /// The last entry of the shared log that the writer knew.
        after: Position,
    },
    Placed {
        id: EntryId,
        /// Orders the entry instead of its serial number, which stays as it was first shown.
        place: u64,
        /// Something that the writer did not know has come between. The entry is shown, and changes no state.
        is_outdated: bool,
    },
}

impl Entry {
    pub(crate) fn is_ahead(&self) -> bool {
        matches!(self.basis.sharing, Some(Sharing::Ahead { .. }))
    }

    /// Whether the entry has had its place in a shared log. Those that 0.2.0 wrote do not say so.
    pub(crate) fn was_shared(&self) -> bool {
        self.basis.is_shared || matches!(self.basis.sharing, Some(Sharing::Placed { .. }))
    }

    pub(crate) fn is_outdated(&self) -> bool {
        matches!(self.basis.sharing, Some(Sharing::Placed { is_outdated: true, .. }))
    }

    pub(crate) fn id(&self) -> Option<EntryId> {
        self.basis.sharing.map(|_| self.name())
    }

    /// Any entry's ID, shared or not.
    pub(super) fn name(&self) -> EntryId {
        match self.basis.sharing {
            Some(Sharing::Placed { id, .. }) => id,
            _ => EntryId(Hash::of(&self.basis.note).short()),
        }
    }

    pub(super) fn is_copy_of(&self, original: EntryId) -> bool {
        matches!(self.basis.sharing, Some(Sharing::Placed { id, .. }) if id == original)
    }

    /// Whether this is a conclusion that a later word sets aside. A rollback, a revocation, a sick verdict and the entry
    /// of any other signed record count however late they come.
    pub(super) fn can_be_outdated(&self) -> bool {
        use AuditAction::*;
        match &self.action {
            Judged { finding, .. } => finding.verdict != Verdict::Sick,
            Paused | CannotSign(_) | Alerted(Alert::Stuck(_)) | WithoutFallback(_) | Withdrawn { .. } => true,
            _ => false,
        }
    }

    /// Whether this entry is the later word on a conclusion that was drawn without it.
    pub(super) fn outdates(&self, conclusion: &Self) -> bool {
        use AuditAction::*;
        let is_same_kind = discriminant(&self.action) == discriminant(&conclusion.action);
        let is_same_version = self.version == conclusion.version;
        self.track == conclusion.track
            && match conclusion.action {
                Judged { .. } | Withdrawn { .. } => {
                    is_same_version && (is_same_kind || matches!(self.action, Staged { .. }))
                }
                WithoutFallback(_) => is_same_kind,
                _ => matches!(self.action, Began(_) | Resumed),
            }
    }
}
