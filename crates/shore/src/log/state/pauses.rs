//! The pauses of one track that boats are to obey, and the resumes that have ended them.
//!
//! Only the operator's orders are here, and those that shore has learnt from the boats. A pause that shore enters by itself
//! stops its further stages, and no boat.

use std::collections::BTreeMap;

use driftnet_release::{PauseOrder, Stops, Version};
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Author, Entry};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pauses(BTreeMap<Version, PauseOrder>);

impl Pauses {
    pub(super) fn apply(&mut self, entry: &Entry) {
        if let Some(order) = &entry.basis.pause {
            self.take(entry.version, **order);
        }
        match (&entry.action, entry.basis.own_stage.as_deref()) {
            (AuditAction::Staged { by: Author::Operator, .. }, Some(stage)) if !stage.is_repeat => {
                let paused =
                    self.0.get(&entry.version).filter(|it| it.is_a_pause() && it.release == stage.release);
                if let Some(&order) = paused {
                    self.take(
                        entry.version,
                        PauseOrder { stops: Stops::AllButStagedBy(stage.signed_at), ..order },
                    );
                }
            }
            (AuditAction::RolledBack { .. } | AuditAction::Withdrawn { .. }, _) => {
                _ = self.0.remove(&entry.version)
            }
            _ => {}
        }
    }

    fn take(&mut self, version: Version, order: PauseOrder) {
        let own = self.0.entry(version).or_insert(order);
        if order.rank() > own.rank() {
            *own = order;
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&version, &order)| self.take(version, order));
    }

    pub fn of(&self, version: Version) -> Option<PauseOrder> {
        self.0.get(&version).copied()
    }

    pub(super) fn is_unused(&self) -> bool {
        self.0.is_empty()
    }
}
