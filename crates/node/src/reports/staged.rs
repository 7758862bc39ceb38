//! The staged releases whose health a boat follows.

use driftnet_release::{
    BoatId, Release, Stage,
    verdict::{self, Plan},
};

use crate::ledger::Ledger;

/// The most releases that are followed: far more than are ever on trial at once. A thief of the rollout key can stage
/// thousands.
const MAX_RELEASES: usize = 8;

/// One live release, with its stages. Orders to retry are not among them.
pub(super) struct Staged<'a> {
    pub release: &'a Release,
    pub stages: Vec<&'a Stage>,
}

impl<'a> Staged<'a> {
    /// The newest staged releases that are meant for the boat, oldest first. Of two with one number, only the first is
    /// followed.
    pub fn newest(ledger: &'a Ledger, boat: BoatId) -> Vec<Self> {
        let staged = Self::releases(ledger, boat).map(|release| Self {
            release,
            stages: ledger.stages(release).iter().filter(|stage| stage.retry == 0).collect(),
        });
        let mut staged: Vec<_> = staged.filter(|it| !it.stages.is_empty()).collect();
        staged.dedup_by_key(|it| it.release.version);
        staged.reverse();
        staged
    }

    /// The releases that [`newest`](Self::newest) looks at, newest first.
    pub fn releases(ledger: &'a Ledger, boat: BoatId) -> impl Iterator<Item = &'a Release> {
        let is_meant =
            move |release: &&Release| ledger.stages(release).iter().any(|it| it.is_meant_for(boat));
        ledger.live().filter(is_meant).take(MAX_RELEASES)
    }

    pub fn for_verdict(&self) -> Vec<verdict::Stage<'a>> {
        self.stages.iter().map(|stage| stage.for_verdict()).collect()
    }

    /// The plan of the latest stage that includes the boat, or else of the latest of all.
    pub fn plan_for(&self, boat: BoatId) -> &'a Plan {
        let rank = |stage: &&&Stage| (stage.includes(boat), stage.plan.signed_at, !stage.plan.step_back);
        &self.stages.iter().max_by_key(rank).expect("a staged release has a stage").plan
    }
}
