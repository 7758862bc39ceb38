//! The boats that the operator has had retry each release, or switch to it unasked. Such an order is signed as a stage, so
//! a rotation can void it too.

use driftnet_release::{BitSet, Epoch, Public, RecordId, ReleaseId, Version, role};
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Entry};

/// Only an order that came after a rotation's export is needed, so the oldest can go.
const MOST_ORDERS: usize = 64;

/// All orders of one kind for one release. The record, the epoch and the key are those of the latest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnOrder {
    pub id: RecordId,
    pub version: Version,
    pub release: ReleaseId,
    pub epoch: Epoch,
    /// The shores' own key at the time. `revoke shore` replaces it.
    pub shore: Public<role::Boat>,
    pub is_waiver: bool,
    pub boats: BitSet,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnOrders(Vec<OwnOrder>);

impl OwnOrders {
    pub(super) fn apply(&mut self, entry: &Entry) {
        if matches!(entry.action, AuditAction::RolledBack { .. } | AuditAction::Withdrawn { .. }) {
            self.0.retain(|order| order.version != entry.version);
        }
        let Some(mut new) = entry.basis.own_order.as_deref().cloned() else { return };
        let earlier = self.0.extract_if(.., |it| (it.release, it.is_waiver) == (new.release, new.is_waiver));
        for earlier in Vec::from_iter(earlier) {
            // A retry that came before a rotation has been kept by that, or signed again.
            if earlier.shore == new.shore && (new.is_waiver || earlier.epoch == new.epoch) {
                new.boats.add(&earlier.boats);
            }
        }
        self.0.push(new);
        self.0.drain(..self.0.len().saturating_sub(MOST_ORDERS));
    }

    pub fn iter(&self) -> impl Iterator<Item = &OwnOrder> {
        self.0.iter()
    }

    pub(super) fn is_unused(&self) -> bool {
        self.0.is_empty()
    }
}
