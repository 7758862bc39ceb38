//! A rotation withdraws a release by leaving it out, so no record tells of that. The log must.

use std::collections::BTreeSet;

use driftnet_node::Ledger;
use driftnet_release::{Content, Epoch, Record, Release, Verified, Version};

use crate::{
    log::AuditAction,
    shore::{Shore, reverts::withdrawn_versions},
};

impl Shore {
    /// Call only while nothing is being saved. Returns whether any withdrawal was logged.
    pub(crate) fn log_withdrawals(&mut self) -> bool {
        let (ledger, releases) = (self.node.ledger_of(self.track), &self.state.track(self.track).releases);
        let epoch = ledger.trust().epoch();
        // Until shore has compared records, a release may only be missing from an old disk.
        if !self.recovery.has_met_a_boat {
            return false;
        }
        let Some(rotation) = rotation_into(ledger, epoch) else { return false };
        let is_kept = |version| ledger.release(version).is_some_and(|it| it.epoch < epoch);
        let withdrawn = releases.all().filter_map(|(version, facts)| {
            (facts.exposure?.next_amendment? <= rotation && !is_kept(version)).then_some(version)
        });
        let (mut withdrawn, by) = (BTreeSet::from_iter(withdrawn), releases.author_of_amendment(rotation));
        if self.state.branches.awaits_catching_up() {
            withdrawn.extend(self.withdrawn_unseen());
        }
        withdrawn.iter().for_each(|&version| self.audit(version, AuditAction::Withdrawn { by }, None));
        !withdrawn.is_empty()
    }

    /// A restored log lacks the later stages and releases, and a rotation drops their records. So any version that was
    /// withdrawn, and that the fleet has not moved past, may have been staged.
    fn withdrawn_unseen(&self) -> impl Iterator<Item = Version> {
        let (ledger, entered) =
            (self.node.ledger_of(self.track), &self.state.track(self.track).exposures.recalled);
        let staged = ledger.on_trial().map_or(Version::FACTORY, |(release, _)| release.version);
        withdrawn_versions(ledger).filter(move |it| *it > staged && !entered.contains(it))
    }

    /// Whether this release has only taken the number of the one that the rollout was begun for.
    pub(crate) fn came_after_the_rollout(&self, release: &Release) -> bool {
        let rotation = rotation_into(self.node.ledger_of(self.track), release.epoch);
        self.state
            .track(self.track)
            .steering
            .next_amendment
            .zip(rotation)
            .is_some_and(|(next, rotation)| next <= rotation)
    }
}

/// The number of the amendment that began this epoch.
fn rotation_into(ledger: &Ledger, epoch: Epoch) -> Option<u32> {
    let number_of = |record: &Verified<Record>| match &record.content {
        Content::Amendment(it) if it.change.rotation().is_some() => Some(it.place + 1),
        _ => None,
    };
    let place = epoch.0.checked_sub(Epoch::FIRST.0 + 1)?;
    ledger.amendments().into_iter().filter_map(number_of).nth(place as usize)
}
