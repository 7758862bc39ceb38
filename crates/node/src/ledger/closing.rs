//! What a rotation keeps of the epoch that it closes.

use std::collections::BTreeSet;

use driftnet_release::{Content, Release, Rotation, Version};

use super::window::Window;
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
        let window = self.window_of(&kept);
        for record in self.records() {
            match &record.content {
                Content::Stage(stage)
                    if stage.epoch == epoch
                        && window.has(stage.version)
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

    /// What will be recent once only `kept` stand. Until then a thief's versions may crowd out every honest one.
    fn window_of(&self, kept: &[&Release]) -> Window {
        let kept: BTreeSet<_> = kept.iter().map(|release| release.id()).collect();
        let mut window = Window::new(self.trust().charter().history.into());
        for record in self.records() {
            match &record.content {
                Content::Release(release) if !kept.contains(&release.id()) => {}
                Content::Stage(stage) if !kept.contains(&stage.release) => {}
                content => window.note(content),
            }
        }
        window
    }
}
