//! The pauses of one track that boats are to obey, and the resumes that have ended them.
//!
//! Only the operator's orders are here, and those that shore has learnt from the boats. A pause that shore enters by itself
//! stops its further stages, and no boat.

use std::collections::BTreeMap;

use driftnet_release::{PauseOrder, ReleaseId, Stops, Version};
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Author, Entry};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pauses(BTreeMap<Version, LoggedPause>);

/// What the log has of a [`PauseOrder`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoggedPause {
    /// `None` if the entries name only the version.
    pub release: Option<ReleaseId>,
    pub number: u32,
    pub stops: Stops,
    /// The order is from before a restore, or from boats that may have missed a later one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_old: bool,
}

impl LoggedPause {
    /// Whether the order would free boats from a later pause, if the log has lost one and a rotation has voided it.
    pub fn is_in_doubt(&self) -> bool {
        self.may_be_old && self.stops != Stops::All
    }

    pub fn rank(&self) -> (u32, Stops) {
        (self.number, self.stops)
    }
}

impl Pauses {
    pub(super) fn apply(&mut self, entry: &Entry) {
        let (version, last) = (entry.version, self.of(entry.version));
        let pause = last.filter(|it| it.stops != Stops::Nobody);
        // An entry that a shore on 0.4.0 wrote has no number, and every shore gives it the same one.
        let next = |stops| LoggedPause {
            release: last.and_then(|it| it.release),
            number: last.map_or(0, |it| it.number).saturating_add(1),
            stops,
            may_be_old: false,
        };
        let order = match (entry.basis.pause.as_deref(), &entry.action, entry.basis.own_stage.as_deref()) {
            (Some(&PauseOrder { release, number, stops, is_in_doubt, .. }), ..) => {
                Some(LoggedPause { release: Some(release), number, stops, may_be_old: is_in_doubt })
            }
            (_, AuditAction::Paused, _) => entry.who.is_some().then(|| next(Stops::All)),
            (_, AuditAction::Resumed, _) => pause.map(|_| next(Stops::Nobody)),
            (_, AuditAction::Staged { by: Author::Operator, .. }, Some(stage)) if !stage.is_repeat => pause
                .filter(|it| it.release.is_none_or(|release| release == stage.release))
                .map(|it| LoggedPause { stops: Stops::AllButStagedBy(stage.signed_at), ..it }),
            (_, AuditAction::Restored, _) => {
                self.0.values_mut().for_each(|it| it.may_be_old = true);
                None
            }
            (_, AuditAction::RolledBack { .. } | AuditAction::Withdrawn { .. }, _) => {
                self.0.remove(&version);
                None
            }
            _ => None,
        };
        order.into_iter().for_each(|order| self.take(version, order));
    }

    fn take(&mut self, version: Version, order: LoggedPause) {
        let own = self.0.entry(version).or_insert(order);
        if (order.rank(), order.may_be_old) > (own.rank(), own.may_be_old) {
            *own = order;
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&version, &order)| self.take(version, order));
    }

    pub fn of(&self, version: Version) -> Option<LoggedPause> {
        self.0.get(&version).copied()
    }

    pub(super) fn is_unused(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use driftnet_release::{Hash, TrackName};

    use super::*;

    const TWO: Version = Version(2);

    fn by(who: Option<&str>, action: AuditAction) -> Entry {
        Entry { who: who.map(String::from), ..Entry::new(0, TWO, action) }
    }

    fn rank_after(entries: &[Entry]) -> Option<(u32, Stops)> {
        let mut pauses = Pauses::default();
        entries.iter().for_each(|entry| pauses.apply(entry));
        pauses.of(TWO).map(|it| it.rank())
    }

    #[test]
    fn an_operators_entry_with_no_number_follows_the_last_order() {
        let [pause, resume] = [AuditAction::Paused, AuditAction::Resumed].map(|it| by(Some("ops"), it));
        let mut numbered = pause.clone();
        let (track, release) = (TrackName::DEFAULT, ReleaseId(Hash([2; 32])));
        numbered.basis.pause =
            Some(Box::new(PauseOrder { track, release, number: 70, stops: Stops::All, is_in_doubt: false }));
        assert_eq!(rank_after(&[numbered.clone(), resume.clone()]), Some((71, Stops::Nobody)));
        assert_eq!(rank_after(&[numbered, resume.clone(), pause.clone()]), Some((72, Stops::All)));
        assert_eq!(rank_after(&[resume, pause]), Some((1, Stops::All)));
        assert_eq!(rank_after(&[by(None, AuditAction::Paused)]), None);
    }
}
