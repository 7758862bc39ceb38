//! All that the operator has named for each version that can still go to more boats. Entries say only what their orders
//! named.
//!
//! A version that is left out has the settings of its newest stage, and no stage records a gate or a plan. So to bound a
//! snapshot, only these are dropped:
//!
//! | What | When |
//! |---|---|
//! | A version that boats have forgotten | At once, since shore can no longer stage it |
//! | A version that is rolled back, or whose stage of 100% has all its settings | Beyond [`MOST_VERSIONS`] |
//! | The boats that a version's stages name | Beyond [`MOST_BOATS`] |
//!
//! The rollout under way loses nothing.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use crate::{
    log::{AuditAction, Author, Ending, Entry, Position},
    orders::{Course, Named, Refusal, Rollout},
};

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
    /// It has a stage of 100%, so no gate and no plan is left to follow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_last_stage: bool,
    at: Position,
}

impl OfVersion {
    fn is_spent(&self) -> bool {
        self.unsigned == Named::default() && (self.has_last_stage || self.named == Named::default())
    }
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
        let mut has_last_stage = self.find(version).is_some_and(|it| it.has_last_stage);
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
                (named, unsigned, has_last_stage) = Default::default()
            }
            (Staged { .. }, None) => {}
            _ => return,
        }
        if let Staged { percent, .. } = entry.action {
            has_last_stage |= percent == 100.0;
            unsigned = Named::default();
        }
        if named != Named::default() || self.find(version).is_some() {
            self.put(OfVersion { version, named, unsigned, has_last_stage, at: entry.position() });
        }
    }

    /// Takes these settings wherever no order has named another.
    pub(super) fn fill_in(&mut self, version: Version, mut named: Named, at: Position) {
        named.add(&self.of(version, None));
        let unsigned = self.find(version).map(|it| it.unsigned.clone()).unwrap_or_default();
        self.put(OfVersion { version, named, unsigned, has_last_stage: false, at });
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
    }

    /// Drops what the table at the top allows, oldest first. The latest entry's version keeps all that it has.
    pub(super) fn trim(&mut self, under_way: Option<Version>, forgotten_before: Option<Version>) {
        self.0.retain(|it| Some(it.version) == under_way || Some(it.version) >= forgotten_before);
        let latest = self.0.last().map(|it| it.version);
        let is_idle = |it: &OfVersion| ![under_way, latest].contains(&Some(it.version));
        while self.0.len() > MOST_VERSIONS
            && let Some(oldest) = self.0.iter().position(|it| is_idle(it) && it.is_spent())
        {
            self.0.remove(oldest);
        }
        while self.0.iter().map(|it| it.named.boats.len() + it.unsigned.boats.len()).sum::<usize>()
            > MOST_BOATS
            && let Some(oldest) =
                self.0.iter_mut().find(|it| is_idle(it) && it.named.boats != it.unsigned.boats)
        {
            oldest.named.boats.clone_from(&oldest.unsigned.boats);
        }
    }

    /// The boats that no stage names yet cannot be dropped. One version alone may name any number.
    pub(super) fn check_room_for(&self, version: Version, order: &Named) -> Result<(), Refusal> {
        let mut own = self.find(version).map(|it| it.unsigned.boats.clone()).unwrap_or_default();
        let before = own.len();
        own.extend(order.boats.clone());
        let others = || self.0.iter().filter(|it| it.version != version && !it.unsigned.boats.is_empty());
        let in_all = own.len() + others().map(|it| it.unsigned.boats.len()).sum::<usize>();
        match others().next() {
            Some(other) if own.len() > before && in_all > MOST_BOATS => {
                Err(Refusal::TooManyNamed { most: MOST_BOATS, version: other.version })
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        log::State,
        orders::{Pick, Plan},
    };

    #[derive(Default)]
    struct Log(Vec<Entry>);

    impl Log {
        fn write(&mut self, version: usize, action: AuditAction) -> &mut Entry {
            self.0.push(Entry {
                serial: self.0.len() as u64 + 1,
                ..Entry::new(0, Version(version as u32), action)
            });
            self.0.last_mut().unwrap()
        }

        fn begin_with_a_gate(&mut self, version: usize, boats: usize) -> &mut Entry {
            let entry = self.write(version, AuditAction::Began(Plan::default()));
            entry.basis.named = Some(gated(boats).into());
            entry
        }

        fn stage(&mut self, version: usize, percent: f64) {
            self.write(version, AuditAction::Staged { percent, by: Author::Shore });
        }

        fn named(&self, version: u32) -> Named {
            State::of(&self.0).steering.named(Version(version))
        }

        fn kept(&self) -> usize {
            (2..200).filter(|&version| self.named(version) != Named::default()).count()
        }
    }

    fn gated(boats: usize) -> Named {
        let boats = (0..boats).map(|boat| (boat.to_string(), Pick::Excluded)).collect();
        Named { boats, course: Course { gate: Some(true), ..Course::default() }, ..Named::default() }
    }

    #[test]
    fn a_gate_outlasts_any_number_of_trials_until_boats_forget_its_version() {
        let mut log = Log::default();
        for version in 2..100 {
            log.begin_with_a_gate(version, 1);
            log.stage(version, 3.0);
            if version > 50 {
                log.write(version, AuditAction::RolledBack { by: Author::Operator });
            }
        }
        assert_eq!((log.named(2), log.kept()), (gated(1), 49));
        log.begin_with_a_gate(100, 1).basis.forgotten_before = Some(Version(3));
        assert_eq!((log.named(2), log.named(3)), (Named::default(), gated(1)));
    }

    #[test]
    fn versions_that_have_had_their_last_stage_make_room() {
        let mut log = Log::default();
        for count in 1..=MOST_VERSIONS + 1 {
            log.begin_with_a_gate(1 + count, 0);
            log.stage(1 + count, 100.0);
            assert_eq!(log.kept(), count.min(MOST_VERSIONS));
        }
    }

    #[test]
    fn only_boats_that_a_stage_names_make_room() {
        for (more, kept) in [(0, MOST_BOATS - 2), (1, 0)] {
            let mut log = Log::default();
            log.begin_with_a_gate(2, MOST_BOATS - 2);
            log.stage(2, 3.0);
            log.begin_with_a_gate(3, 1 + more);
            assert_eq!(log.named(2), gated(kept));
        }
    }

    #[test]
    fn boats_that_no_stage_names_stay_and_the_order_that_would_not_fit_is_refused() {
        let mut log = Log::default();
        log.begin_with_a_gate(2, MOST_BOATS - 10);
        let fits = |log: &Log, version, boats| {
            State::of(&log.0).steering.check_room_for(Version(version), &gated(boats)).is_ok()
        };
        assert!(fits(&log, 3, 10) && !fits(&log, 3, 11) && fits(&log, 2, 2 * MOST_BOATS));
        log.begin_with_a_gate(3, 10);
        assert!(log.named(2) == gated(MOST_BOATS - 10) && fits(&log, 4, 0));
    }
}
