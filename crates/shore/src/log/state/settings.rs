//! All that the operator has named for each recent version. Entries say only what their orders named, so two orders that
//! are on their way to the disk together cannot undo each other.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::{
    log::{AuditAction, Author, Ending, Entry, Position},
    orders::{Course, Named, Rollout},
};

/// These bound the size of a snapshot. A version that is left out has the settings of its newest stage.
const MOST_VERSIONS: usize = 16;
const MOST_BOATS: usize = 2000;

/// The version of the latest entry comes last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settings(Vec<OfVersion>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OfVersion {
    version: Version,
    named: Named,
    /// The part of that which no stage can have yet.
    #[serde(default)]
    unsigned: Named,
    at: Position,
}

impl Settings {
    pub fn is_unused(&self) -> bool {
        self.0.is_empty()
    }

    /// A snapshot of 0.2.0 has only the version's `rollout`.
    pub(super) fn of(&self, version: Version, rollout: Option<&Rollout>) -> Named {
        let named = self.find(version).map(|it| it.named.clone());
        named.or_else(|| Some(rollout?.plan.named())).unwrap_or_default()
    }

    /// `rollout` is that of the entry's version, if one was under way.
    pub(super) fn apply(&mut self, entry: &Entry, rollout: Option<&Rollout>) {
        use AuditAction::*;
        let version = entry.version;
        let mut named = self.of(version, rollout);
        let mut unsigned = self.find(version).map_or_else(|| named.clone(), |it| it.unsigned.clone());
        match (&entry.action, &entry.basis.named) {
            (_, Some(more)) => [&mut named, &mut unsigned].into_iter().for_each(|it| it.add(more)),
            (Began(plan), None) => {
                [&mut named, &mut unsigned].into_iter().for_each(|it| it.add(&plan.named()))
            }
            // Any stage that a backup lacks was signed after all of the backup's orders.
            (Restored, None) => return self.0.iter_mut().for_each(|it| it.unsigned = Named::default()),
            // This log lacks the stage's order, as after a restore, so the stage itself has the later word.
            (Staged { by, .. }, None)
                if *by == Author::Elsewhere || *by == Author::Operator && rollout.is_none() =>
            {
                named = Named { course: named.course, labels: named.labels, ..Named::default() };
                named.add(&Named { course: Course::default(), ..unsigned.clone() })
            }
            // The stages are used up, and another rollout must go further.
            (Ended(Ending::Complete), None) => named.course.stages = None,
            // After a rotation, the number can go to another release.
            (Ended(Ending::RolledBack) | RolledBack { .. } | Withdrawn { .. }, None) => {
                (named, unsigned) = Default::default()
            }
            (Staged { .. }, None) => {}
            _ => return,
        }
        if matches!(entry.action, Staged { .. }) {
            unsigned = Named::default();
        }
        if named != Named::default() || self.find(version).is_some() {
            self.put(OfVersion { version, named, unsigned, at: entry.position() });
        }
    }

    /// Takes these settings wherever no order has named another.
    pub(super) fn fill_in(&mut self, version: Version, mut named: Named, at: Position) {
        named.add(&self.of(version, None));
        let unsigned = self.find(version).map(|it| it.unsigned.clone()).unwrap_or_default();
        self.put(OfVersion { version, named, unsigned, at });
    }

    /// Takes whatever the other has of a later entry.
    pub(super) fn merge(&mut self, other: &Self) {
        for settings in &other.0 {
            if self.find(settings.version).is_none_or(|known| known.at < settings.at) {
                self.put(settings.clone());
            }
        }
    }

    fn find(&self, version: Version) -> Option<&OfVersion> {
        self.0.iter().find(|it| it.version == version)
    }

    fn put(&mut self, settings: OfVersion) {
        self.0.retain(|it| it.version != settings.version);
        self.0.insert(self.0.partition_point(|it| it.at <= settings.at), settings);
        let boats = |all: &[OfVersion]| {
            all.iter().map(|it| it.named.boats.len() + it.unsigned.boats.len()).sum::<usize>()
        };
        while self.0.len() > MOST_VERSIONS || self.0.len() > 1 && boats(&self.0) > MOST_BOATS {
            self.0.remove(0);
        }
    }
}
