//! A version that was taken away without the operator's order.

use driftnet_release::Version;

use crate::{context::TrackFacts, log::Author};

/// The newest version that was rolled back or withdrawn, and not by the operator here, until the fleet has moved on.
pub(super) fn recalled(track: TrackFacts) -> Option<Version> {
    let ledger = track.ledger;
    let on_trial = ledger.on_trial().map(|(release, _)| release.version);
    let alerts = track.state.releases.all().filter(|&(version, facts)| {
        facts.recall.is_some_and(|recall| match ledger.release(version) {
            // A shore that is catching up hears of old rollbacks, which are no news.
            Some(release) => {
                ledger.is_rolled_back(release) && (recall.by == Author::Shore || Some(version) > on_trial)
            }
            // The fleet may move on to a lower number, since a thief's can be far ahead.
            None => !recall.has_staged_since,
        })
    });
    alerts.map(|(version, _)| version).max()
}
