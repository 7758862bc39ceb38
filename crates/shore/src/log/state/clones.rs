//! The boats of which shore has seen two, until the operator says that one has gone.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::BoatId;
use serde::{Deserialize, Serialize};

use crate::{findings::Alert, log::AuditAction};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Clones {
    pub standing: BTreeSet<BoatId>,
    /// How often the operator has ended each boat's. A clone can come and go between two looks at the state.
    ended: BTreeMap<BoatId, u32>,
}

impl Clones {
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// If the action ends a clone, returns its boat.
    pub(super) fn apply(&mut self, action: &AuditAction) -> Option<BoatId> {
        match *action {
            AuditAction::Alerted(Alert::Cloned { boat, .. }) => {
                self.standing.insert(boat);
                None
            }
            AuditAction::Cleared(Alert::Cloned { boat, .. }) if self.standing.remove(&boat) => {
                *self.ended.entry(boat).or_default() += 1;
                Some(boat)
            }
            _ => None,
        }
    }

    pub fn ended_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = BoatId> {
        let counted = self.ended.keys().filter(|boat| self.ended.get(boat) != earlier.ended.get(boat));
        // A log that is replaced can lose a clone with no entry that ends it.
        counted.chain(earlier.standing.difference(&self.standing)).copied()
    }
}
