//! Versions that will reach no more boats unless the operator acts.

use driftnet_release::{Member, Release, Version};

use crate::{
    findings::Alert,
    orders::{Refusal, stageable},
    shore::Shore,
    timers::BYTES_LOST_AFTER,
};

impl Shore {
    /// Whether shore has the model, or a boat has said that it runs it. Either can then serve it.
    fn is_known_to_exist(&self, release: &Release) -> bool {
        let runs_it = |boat: &Member| {
            self.reports.report(boat.id).is_some_and(|it| it.state.running == Some(release.version))
        };
        self.node.has_at_hand(release)
            || self.credentials.roster(self.node.ledger_of(self.track)).boats.iter().any(runs_it)
    }

    /// Call each time that shore judges the fleet.
    pub(crate) fn watch_for_lost_bytes(&mut self) {
        let ledger = self.node.ledger_of(self.track);
        // Every boat has the factory version.
        let damaged = ledger.live().filter(|it| it.version != Version::FACTORY && self.node.is_damaged(it));
        let needed = ledger.to_be_run().chain(damaged);
        let lacking = needed.filter(|release| !self.is_known_to_exist(release));
        let since = |version| self.troubles.lacking.get(&version).copied().unwrap_or(self.now);
        self.troubles.lacking = lacking.map(|release| (release.version, since(release.version))).collect();
    }

    pub(crate) fn lost_bytes(&self) -> impl Iterator<Item = Alert> {
        let lost = self.troubles.lacking.iter().filter(|&(_, &since)| self.now - since >= BYTES_LOST_AFTER);
        lost.map(|(&version, _)| Alert::BytesLost(version))
    }

    /// Refuses an order that would have boats fetch a version which has been cleared away. Other faults are found later.
    pub(crate) fn check_not_cleared(&self, version: Version) -> Result<(), Refusal> {
        match stageable(self.node.ledger_of(self.track), version) {
            Ok(_) if self.node.awaits_spares() => Ok(()),
            Ok(release) if !self.node.is_in_demand(release) && !self.is_known_to_exist(release) => {
                Err(Refusal::ClearedAway(version))
            }
            _ => Ok(()),
        }
    }
}
