//! The ledgers' move to another branch of the amendments, when the root has ordered that.

use driftnet_release::{Branch, Record, Rollback, Verified};

use super::{Ledger, Ledgers};

impl Ledgers {
    /// Follows the branch if [the rule](driftnet_release::Trust::crossing_to) says so. Returns the records that are new.
    pub fn cross_to(&mut self, branch: &Branch) -> Option<Vec<Verified<Record>>> {
        let crossing = self.trust().crossing_to(branch.trust(), &self.forbidden())?;
        // An epoch may have other keys on that branch, so every signature is checked again.
        let known = self.records().chain(branch.amendments()).map(|record| record.bytes.clone());
        let mut trust = branch.trust().clone();
        let standing = trust.replay(known.chain(crossing.rollbacks).collect());
        let new = Vec::from_iter(standing.iter().filter(|it| self.record(it.id.into()).is_none()).cloned());
        for track in Vec::from_iter(self.iter().map(Ledger::track)) {
            let ledger = self.of_mut(track);
            ledger.trust = trust.clone();
            ledger.rebuild(standing.iter().cloned());
        }
        Some(new)
    }

    /// Inserts the records in order, and crosses at the first of their amendments that the rule allows. The root may have
    /// signed several crossings, of which only a later one repeats a rollback that these ledgers have.
    pub fn import(&mut self, records: Vec<Verified<Record>>) {
        let mut other = None;
        for record in records {
            if !self.trust().upholds(&record) && Branch::follow(&mut other, self.trust(), &record.bytes) {
                other.iter().for_each(|branch| _ = self.cross_to(branch));
            } else {
                self.insert(record);
            }
        }
    }

    /// Every rollback, with one for each release that a summary forbids.
    pub fn forbidden(&self) -> Vec<Rollback> {
        let by_summary = self.iter().flat_map(|ledger| {
            let releases = ledger.by_version.values();
            let forbidden = releases.filter(|release| {
                ledger.rollback_of(release.version).is_none() && ledger.is_rolled_back(release)
            });
            forbidden.map(|it| Rollback {
                track: it.track(),
                version: it.version,
                epoch: self.trust().epoch(),
            })
        });
        self.records().filter_map(|record| record.content.rollback().cloned()).chain(by_summary).collect()
    }
}
