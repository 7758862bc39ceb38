//! Whether the boats' reports have room for the metrics of a new stage.
//!
//! A boat tells of the version that it runs, and of the one that it is to load or be compared with. So a stage's metrics must
//! fit beside those of each other version that its fleet runs, or is to run.

use driftnet_release::{Release, Roster, verdict::Plan};

use crate::{context::TrackFacts, orders::Refusal};

/// A stage that names no new metric is never refused, so no rollout stops halfway.
pub(super) fn check_metrics(
    track: TrackFacts,
    release: &Release,
    plan: &Plan,
    roster: &Roster,
) -> Result<(), Refusal> {
    let ledger = track.ledger;
    let is_known =
        |known: &Plan| plan.metrics.iter().all(|new| known.metrics.iter().any(|it| it.name == new.name));
    if ledger.staged().any(|(it, stage)| it == release && is_known(&stage.plan)) {
        return Ok(());
    }
    plan.check_beside(plan).map_err(|crowding| Refusal::AlikeMetrics(crowding.to_string()))?;
    let is_in_use = |other: &Release| {
        let is_in_service = ledger.in_service().any(|it| it == other);
        roster.boats.iter().any(|boat| match track.reports.report(boat.id) {
            Some(report) if report.state.running.or(report.health.last_ran) == Some(other.version) => true,
            _ => is_in_service && ledger.stages(other).iter().any(|it| it.includes(boat.id)),
        })
    };
    for (other, stage) in ledger.staged().filter(|(it, _)| *it != release) {
        if let Err(crowding) = plan.check_beside(&stage.plan)
            && is_in_use(other)
        {
            return Err(Refusal::CrowdedMetrics { beside: other.version, why: crowding.to_string() });
        }
    }
    Ok(())
}
