//! The rollbacks that shore has refused with nobody to tell, until the operator has decided on their versions.

use std::collections::BTreeMap;

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::{
    findings::Alert,
    log::{AuditAction, Entry, Position},
};

/// The oldest gives way. Its entry stays in the audit log, and the alerts of the others stand.
const MOST: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RefusedRollbacks(BTreeMap<Version, Refused>);

/// Stored under its entry's version, which is one that shore knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Refused {
    at: Position,
    /// The version that the order named, and the reason. `None` once the operator has decided, so that no snapshot undoes that.
    open: Option<(Version, String)>,
}

impl RefusedRollbacks {
    pub fn is_unused(&self) -> bool {
        self.0.is_empty()
    }

    pub fn alerts(&self) -> impl Iterator<Item = Alert> {
        let open = self.0.values().filter_map(|it| it.open.clone());
        open.map(|(version, why)| Alert::RollbackRefused { version, why })
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        use AuditAction::*;
        let at = entry.position();
        let ended = match &entry.action {
            Alerted(Alert::RollbackRefused { version, why }) => {
                return self.put(entry.version, Refused { at, open: Some((*version, why.clone())) });
            }
            RolledBack { .. } | Withdrawn { .. } => entry.version..=entry.version,
            Began(_) | Resumed | Staged { .. } if entry.who.is_some() => Version(0)..=entry.version,
            _ => return,
        };
        let open = self.0.range_mut(ended).filter(|(_, it)| it.open.is_some());
        open.for_each(|(_, it)| *it = Refused { at, open: None });
    }

    /// Takes whatever the other has of a later entry.
    pub(super) fn merge(&mut self, other: &Self) {
        for (&version, refused) in &other.0 {
            if self.0.get(&version).is_none_or(|known| known.at < refused.at) {
                self.put(version, refused.clone());
            }
        }
    }

    fn put(&mut self, version: Version, refused: Refused) {
        self.0.insert(version, refused);
        let oldest =
            self.0.iter().min_by_key(|(_, it)| (it.open.is_some(), it.at)).map(|(&version, _)| version);
        if let Some(oldest) = oldest.filter(|_| self.0.len() > MOST) {
            self.0.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_more_than_fits_takes_the_place_of_the_oldest() {
        let mut refused = RefusedRollbacks::default();
        for count in 1..=MOST + 1 {
            let version = Version(count as u32);
            let action = AuditAction::Alerted(Alert::RollbackRefused { version, why: String::new() });
            refused.apply(&Entry { serial: count as u64, ..Entry::new(0, version, action) });
            assert_eq!(refused.alerts().count(), count.min(MOST));
        }
        assert!(!refused.0.contains_key(&Version(1)));
    }
}
