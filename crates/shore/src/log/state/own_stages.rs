//! The latest stages that shore has signed on one track. A rotation drops the record of any stage that its export lacked,
//! so only the log can say what was confirmed.

use bytes::Bytes;
use driftnet_release::{Epoch, Public, RecordId, ReleaseId, Version, role, verdict::Clock};
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Entry};

/// This bounds the size of a snapshot. The newest stage is kept whatever its size.
const MOST_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnStage {
    pub id: RecordId,
    pub version: Version,
    pub release: ReleaseId,
    pub epoch: Epoch,
    /// No two stages of one release have the same, unless one repeats the other.
    pub signed_at: Clock,
    /// The shores' own key at the time. `revoke shore` replaces it.
    pub shore: Public<role::Boat>,
    /// The stage only takes the place of one that a rotation voided.
    pub is_repeat: bool,
    pub record: Bytes,
}

impl OwnStage {
    pub fn repeats(&self, other: &Self) -> bool {
        (self.release, self.signed_at) == (other.release, other.signed_at)
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnStages(Vec<OwnStage>);

impl OwnStages {
    pub(super) fn apply(&mut self, entry: &Entry) {
        if matches!(entry.action, AuditAction::RolledBack { .. }) {
            self.0.retain(|stage| stage.version != entry.version);
        }
        let Some(new) = entry.basis.own_stage.as_deref() else { return };
        match self.0.iter_mut().find(|old| new.repeats(old)) {
            Some(old) => *old = new.clone(),
            None => self.0.push(new.clone()),
        }
        while self.0.len() > 1 && self.iter().map(|stage| stage.record.len()).sum::<usize>() > MOST_BYTES {
            self.forget_one();
        }
    }

    /// Each stage includes the boats of its release's earlier ones, so those go first.
    fn forget_one(&mut self) {
        let has_a_later = |&at: &usize| self.0[at + 1..].iter().any(|it| it.release == self.0[at].release);
        self.0.remove((0..self.0.len()).find(has_a_later).unwrap_or(0));
    }

    /// Call on a snapshot of an earlier release.
    pub(super) fn keep_what_it_lacks(&mut self, mut own: Self) {
        own.0.retain(|it| !self.iter().any(|other| other.repeats(it)));
        self.0.splice(..0, own.0);
    }

    pub fn iter(&self) -> impl Iterator<Item = &OwnStage> {
        self.0.iter()
    }

    pub(super) fn is_unused(&self) -> bool {
        self.0.is_empty()
    }
}
