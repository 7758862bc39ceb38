//! The releases that are in service: each is the newest live one that is staged for some boat.
//!
//! Stations keep and pass on their records however many releases have followed. Those outside the window are no part of the
//! digest, since a rollback can bring back into service a release that only shore remembers.

use std::cmp::Reverse;

use driftnet_release::{BitSet, BoatId, Change, Release, ReleaseId, Stage, Version};

use super::Ledger;

/// The most that are kept outside the window, whatever a thief of the rollout key stages.
const MOST_OLDER: usize = 64;
/// Each of these takes a model's room on shore's disk.
const MOST_FOR_LABELS: usize = 16;

impl Ledger {
    /// The versions that shore must be able to serve: the one on trial, the newest that is staged for all, and those that
    /// are current for some labels.
    pub fn to_be_run(&self) -> impl Iterator<Item = &Release> {
        let for_all = self.live().find(|release| self.is_staged_for_all(release));
        self.on_trial()
            .map(|(release, _)| release)
            .into_iter()
            .chain(for_all)
            .chain(self.current_for_labels())
    }

    /// The releases in service that are staged to 100% of the boats with certain labels, newest first.
    pub(crate) fn current_for_labels(&self) -> impl Iterator<Item = &Release> {
        let has_labels = self.stages.values().flatten().any(|stage| stage.audience.is_some());
        let in_service = if has_labels { self.service() } else { &[] };
        in_service
            .iter()
            .filter_map(|(_, id)| self.releases.get(id))
            .filter(|release| self.staged_percent(release) == 100.0 && !self.is_staged_for_all(release))
            .take(MOST_FOR_LABELS)
    }

    /// The releases that are some boat's newest, newest first.
    pub fn in_service(&self) -> impl DoubleEndedIterator<Item = &Release> {
        self.service().iter().filter_map(|(_, id)| self.releases.get(id))
    }

    /// A release whose manifest has yet to come may be among these.
    pub(super) fn service(&self) -> &[(Version, ReleaseId)] {
        self.service.get_or_init(|| self.service_with(None))
    }

    /// What would be in service if the ledger had one more stage.
    pub(super) fn service_with(&self, another: Option<&Stage>) -> Vec<(Version, ReleaseId)> {
        self.service_of(|_| true, another)
    }

    /// The same, if only the stages that `stands` picks were left.
    pub(super) fn service_of(
        &self,
        stands: impl Fn(&Stage) -> bool,
        another: Option<&Stage>,
    ) -> Vec<(Version, ReleaseId)> {
        let stages = self.stages.values().flatten().filter(|stage| stands(stage)).chain(another);
        let mut stages: Vec<_> = stages.filter(|stage| !self.forbids(stage)).collect();
        stages.sort_by_key(|stage| Reverse((stage.version, stage.release)));
        let (mut unserved, mut found, mut older) = (self.unrevoked(), Vec::new(), 0);
        for stage in stages {
            let named = stage.boats.as_ref().or(stage.audience.as_ref().map(|it| &it.boats));
            let mut boats =
                named.unwrap_or(&unserved).common(&unserved).filter(|&it| stage.includes(BoatId(it)));
            let Some(first) = boats.next() else { continue };
            if found.last() != Some(&(stage.version, stage.release)) {
                older += usize::from(!self.window.has(stage.version));
                if older > MOST_OLDER {
                    break;
                }
                found.push((stage.version, stage.release));
            }
            // A stage alone serves no boat, so it puts no older release out of service.
            let is_known = self.releases.contains_key(&stage.release);
            let served = [first].into_iter().chain(boats).take_while(|_| is_known).collect();
            unserved.subtract(&served);
            if unserved.is_empty() {
                break;
            }
        }
        found
    }

    fn forbids(&self, stage: &Stage) -> bool {
        match self.releases.get(&stage.release) {
            Some(release) => self.is_rolled_back(release),
            None => self.rollbacks.get(&stage.version).is_some_and(|(it, _)| it.epoch >= stage.epoch),
        }
    }

    fn unrevoked(&self) -> BitSet {
        let mut all = BitSet::full(BoatId::LAST_BOAT.0 + 1);
        all.remove(BoatId::SHORE.0);
        for change in self.trust.changes() {
            if let Change::Revoke { boats, .. } = change {
                boats.iter().for_each(|boat| all.remove(boat.0));
            }
        }
        all
    }
}
