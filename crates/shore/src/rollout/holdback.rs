//! A holdback is there to compare the two versions side by side, so its time runs only while the fleet has the new one.

use driftnet_release::Stage;

use crate::{
    context::{TrackFacts, holdback_of},
    countdowns::Wait,
    reports::Heard,
};

/// The holdbacks that must stand still.
pub(crate) fn idle_holdbacks(track: TrackFacts<'_>) -> impl Iterator<Item = Wait> {
    let stages = track.ledger.staged().map(|(_, stage)| stage);
    stages.filter_map(move |stage| holdback_of(stage).filter(|_| !is_comparing(track, stage)))
}

/// Whether most of the stage's boats that are in contact run its version, or a newer one.
fn is_comparing(track: TrackFacts, stage: &Stage) -> bool {
    let roster = track.roster();
    let heard = roster
        .boats
        .iter()
        .map(|it| it.id)
        .filter(|&boat| stage.includes(boat) && track.reports.heard(boat, track.cx.now) == Heard::Lately);
    let (mut switched, mut all) = (0, 0);
    for report in heard.filter_map(|boat| track.reports.report(boat)) {
        switched += usize::from(report.state.running.or(report.health.last_ran) >= Some(stage.version));
        all += 1;
    }
    2 * switched > all
}
