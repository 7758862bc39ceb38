//! The relay set: the deltas that a station fetches for the fleet's sake. Bytes go to every boat, since those that
//! are to run them need relays. No boat is told what the others lack, so each takes them to be as far behind as it
//! is itself.

use driftnet_release::Release;

use super::{BuildInputs, Installed, upgrade::UpgradePath};

pub(super) struct RelaySet<'a> {
    /// Most urgent first: the way to each version that some boat may be waiting to run, and the newest release.
    pub due: Vec<&'a Release>,
    /// The other deltas in demand, in case a rollback or a stage comes to need them.
    pub spare: Vec<&'a Release>,
}

impl<'a> RelaySet<'a> {
    pub fn of(installed: &Installed, inputs: &BuildInputs<'a>) -> Self {
        let BuildInputs { ledger, in_demand, .. } = *inputs;
        let mut due = Vec::new();
        // The way to any other release has no delta that is in demand, and a thief can stage thousands.
        let live = in_demand.iter().filter(|release| !ledger.is_rolled_back(release));
        for staged in live.filter(|live| !ledger.stages(live).is_empty() && !installed.is_given_up(live)) {
            let upgrade = UpgradePath::to(staged, installed, inputs);
            due.extend(upgrade.chain.iter().map(|&(release, _)| release).filter(|_| !upgrade.by_blocks));
            if ledger.is_staged_for_all(staged) {
                break;
            }
        }
        // An older delta may be here by chance, and must not stay for that.
        due.retain(|release| in_demand.contains(release));
        due.extend(in_demand.first());

        let mut spare: Vec<_> = in_demand.iter().copied().filter(|release| !due.contains(release)).collect();
        // No boat is waiting to run what is newer than every stage.
        let on_trial = ledger.on_trial().map(|(release, _)| release.version);
        spare.sort_by_key(|release| Some(release.version) > on_trial);
        Self { due, spare }
    }
}
