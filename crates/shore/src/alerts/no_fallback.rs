//! The boats that found no fallback. The log remembers them until they say otherwise, so a restart gives no all-clear.

use std::time::Duration;

use driftnet_release::{BoatId, Waiting};

use super::Troubles;
use crate::{
    context::{Conclusion, TrackFacts},
    findings::WithoutFallback,
    log::AuditAction,
};

impl Troubles {
    /// The entry that is due if those boats have changed, and the last has had its `rest`. Call only while nothing is being saved.
    pub fn review_boats_without_fallback(&mut self, track: TrackFacts, rest: Duration) -> Option<Conclusion> {
        let roster = track.roster();
        let with = |reason| {
            let boats = roster.boats.iter().map(|member| member.id);
            boats.filter(|&boat| no_fallback(track, boat) == Some(reason)).collect()
        };
        let boats =
            WithoutFallback { stopped: with(Waiting::Stopped), stop_failed: with(Waiting::StopFailed) };
        let has_rested = self.no_fallback_logged_at.is_none_or(|at| track.cx.now - at >= rest);
        (boats != track.state.without_fallback && has_rested).then(|| {
            self.no_fallback_logged_at = Some(track.cx.now);
            track.conclusion(AuditAction::WithoutFallback(boats))
        })
    }
}

/// Why a boat has no fallback, by its report or else by what shore knew before its start.
pub(crate) fn no_fallback(track: TrackFacts, boat: BoatId) -> Option<Waiting> {
    let logged = &track.state.without_fallback;
    let reasons = [(Waiting::Stopped, &logged.stopped), (Waiting::StopFailed, &logged.stop_failed)];
    let is_so = |(reason, boats): &(Waiting, &Vec<BoatId>)| match track.reports.since_start(boat) {
        Some(report) => report.state.waiting == Some(*reason),
        None => boats.contains(&boat),
    };
    reasons.into_iter().find(is_so).map(|(reason, _)| reason)
}
