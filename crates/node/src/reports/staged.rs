//! The staged releases whose health a boat follows.

use std::cmp::Reverse;

use driftnet_release::{
    BoatId, Release, Stage, Version,
    verdict::{self, Plan},
};

use crate::ledger::Ledger;

/// Besides the releases that are in use, a boat follows the newest, up to this many in all. A thief of the rollout key can stage
/// thousands.
const MAX_RELEASES: usize = 8;

/// One live release, with its stages. Orders to retry are not among them.
pub(super) struct Staged<'a> {
    pub release: &'a Release,
    pub stages: Vec<&'a Stage>,
}

impl<'a> Staged<'a> {
    /// The staged releases that the boat follows, oldest first. `own` are the versions that it runs and is to load next. Of
    /// two with one number, only the first is followed.
    pub fn followed(ledger: &'a Ledger, boat: BoatId, own: &[Option<Version>]) -> Vec<Self> {
        let staged = Self::releases(ledger, boat, own).into_iter().map(|release| Self {
            release,
            stages: ledger.stages(release).iter().filter(|stage| stage.retry == 0).collect(),
        });
        let mut staged: Vec<_> = staged.filter(|it| !it.stages.is_empty()).collect();
        staged.dedup_by_key(|it| it.release.version);
        staged.reverse();
        staged
    }

    /// The releases that [`followed`](Self::followed) looks at, newest first.
    pub fn releases(ledger: &'a Ledger, boat: BoatId, own: &[Option<Version>]) -> Vec<&'a Release> {
        let is_meant =
            move |release: &&Release| ledger.stages(release).iter().any(|it| it.is_meant_for(boat));
        let mut releases = Vec::from_iter(ledger.live().filter(is_meant).take(MAX_RELEASES + 1));
        if releases.len() > MAX_RELEASES {
            // Those in service include any that holds this boat back, or that it is a control of, while some boat is to run it.
            let own = own.iter().filter_map(|&version| ledger.live().find(|it| Some(it.version) == version));
            let mut in_use = Vec::from_iter(own.chain(ledger.in_service()).filter(is_meant));
            in_use.sort_by_key(|it| (Reverse(it.version), it.id()));
            in_use.dedup();
            releases.retain(|it| !in_use.contains(it));
            releases.truncate(MAX_RELEASES.saturating_sub(in_use.len()));
            releases.append(&mut in_use);
            releases.sort_by_key(|it| Reverse(it.version));
        }
        releases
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
