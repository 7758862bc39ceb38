//! Versions that will reach no more boats unless the operator acts.

use driftnet_base::Time;
use driftnet_release::{Member, Release, Version};

use super::Troubles;
use crate::{
    context::TrackFacts,
    findings::Alert,
    orders::{Refusal, stageable},
    timers::BYTES_LOST_AFTER,
};

impl Troubles {
    /// Call each time that shore judges the fleet.
    pub fn watch_for_lost_bytes(&mut self, track: TrackFacts) {
        let ledger = track.ledger;
        // Every boat has the factory version.
        let damaged =
            ledger.live().filter(|it| it.version != Version::FACTORY && track.cx.node.is_damaged(it));
        let needed = ledger.to_be_run().chain(damaged);
        let lacking = needed.filter(|release| !is_known_to_exist(track, release));
        let since = |version| self.lacking.get(&version).copied().unwrap_or(track.cx.now);
        self.lacking = lacking.map(|release| (release.version, since(release.version))).collect();
    }

    pub(super) fn lost_bytes(&self, now: Time) -> impl Iterator<Item = Alert> {
        let lost = self.lacking.iter().filter(move |&(_, &since)| now - since >= BYTES_LOST_AFTER);
        lost.map(|(&version, _)| Alert::BytesLost(version))
    }
}

/// Refuses an order that would have boats fetch a version which has been cleared away. Other faults are found later.
pub(crate) fn check_not_cleared(track: TrackFacts, version: Version) -> Result<(), Refusal> {
    match stageable(track.ledger, version) {
        Ok(_) if track.cx.node.awaits_spares() => Ok(()),
        Ok(release) if !track.cx.node.is_in_demand(release) && !is_known_to_exist(track, release) => {
            Err(Refusal::ClearedAway(version))
        }
        _ => Ok(()),
    }
}

/// Whether shore has the model, or a boat has said that it runs it. Either can then serve it.
fn is_known_to_exist(track: TrackFacts, release: &Release) -> bool {
    let runs_it = |boat: &Member| {
        track.reports.report(boat.id).is_some_and(|it| it.state.running == Some(release.version))
    };
    track.cx.node.has_at_hand(release) || track.roster().boats.iter().any(runs_it)
}
