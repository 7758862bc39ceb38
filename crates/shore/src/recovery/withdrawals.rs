//! A rotation withdraws a release by leaving it out, so no record tells of that. The log must.

use std::collections::BTreeSet;

use driftnet_node::Ledger;
use driftnet_release::{Content, Epoch, Record, Release, Verified, Version};

use super::Recovery;
use crate::{
    context::{Conclusion, TrackFacts},
    log::AuditAction,
    reverts::withdrawn_versions,
};

impl Recovery {
    /// The withdrawals that the log lacks. Call only while nothing is being saved.
    pub fn withdrawals(&self, track: TrackFacts) -> Vec<Conclusion> {
        let (ledger, releases) = (track.ledger, &track.state.releases);
        let epoch = ledger.trust().epoch();
        // Until shore has compared records, a release may only be missing from an old disk.
        if !self.has_met_a_boat {
            return Vec::new();
        }
        let Some(rotation) = rotation_into(ledger, epoch) else { return Vec::new() };
        let is_kept = |version| ledger.release(version).is_some_and(|it| it.epoch < epoch);
        let withdrawn = releases.all().filter_map(|(version, facts)| {
            (facts.exposure?.next_amendment? <= rotation && !is_kept(version)).then_some(version)
        });
        let (mut withdrawn, by) = (BTreeSet::from_iter(withdrawn), releases.author_of_amendment(rotation));
        if track.cx.state.branches.awaits_catching_up() {
            withdrawn.extend(withdrawn_unseen(track));
        }
        withdrawn.into_iter().map(|version| (version, AuditAction::Withdrawn { by })).collect()
    }
}

/// A restored log lacks the later stages and releases, and a rotation drops their records. So any version that was
/// withdrawn, and that the fleet has not moved past, may have been staged.
fn withdrawn_unseen(track: TrackFacts) -> impl Iterator<Item = Version> {
    let (ledger, entered) = (track.ledger, &track.state.exposures.recalled);
    let staged = ledger.on_trial().map_or(Version::FACTORY, |(release, _)| release.version);
    withdrawn_versions(ledger).filter(move |it| *it > staged && !entered.contains(it))
}

/// Whether this release has only taken the number of the one that the rollout was begun for.
pub(crate) fn came_after_the_rollout(track: TrackFacts, release: &Release) -> bool {
    let rotation = rotation_into(track.ledger, release.epoch);
    track.state.steering.next_amendment.zip(rotation).is_some_and(|(next, rotation)| next <= rotation)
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
