//! What a rotation keeps of the epoch that it closes.

use std::collections::BTreeSet;

use driftnet_release::{Content, Release, Rotation, Version};

use crate::{Ledger, shore::Refusal};

impl Ledger {
    /// A rotation that keeps this epoch's releases, but for those `withdrawn`, and the stages of every recent release
    /// that stands. It names the keys in force: replace some, and sign it.
    pub fn closing(&self, withdrawn: &[Version]) -> Result<Rotation, Refusal> {
        let epoch = self.trust().epoch();
        let open = |release: &Release| release.epoch == epoch && release.version != Version::FACTORY;
        let (dropped, kept): (Vec<_>, Vec<_>) = self
            .releases()
            .into_iter()
            .partition(|release| open(release) && withdrawn.contains(&release.version));
        if let Some(&version) =
            withdrawn.iter().find(|&&v| dropped.iter().all(|release| release.version != v))
        {
            return Err(Refusal::CannotWithdraw(version));
        }
        let releases =
            kept.iter().filter(|release| open(release)).map(|release| (release.version, release.id()));
        let (mut releases, mut stages) = (releases.collect::<BTreeSet<_>>(), BTreeSet::new());
        for record in self.records() {
            match &record.content {
                Content::Stage(stage)
                    if stage.epoch == epoch
                        && self.is_recent(stage.version)
                        && kept.iter().any(|r| r.id() == stage.release) =>
                {
                    stages.insert(record.id);
                }
                // It may name a twin that is not known here, and must go on forbidding the one that is.
                Content::Rollback(rollback)
                    if rollback.epoch == epoch && kept.iter().any(|release| rollback.forbids(release)) =>
                {
                    releases.insert((rollback.version, rollback.release));
                }
                _ => {}
            }
        }
        Ok(Rotation { keys: self.trust().keys(), releases, stages })
    }
}
