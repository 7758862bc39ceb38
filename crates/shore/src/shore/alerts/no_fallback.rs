//! The boats that found no fallback. The log remembers them until they say otherwise, so a restart gives no all-clear.

use driftnet_release::{BoatId, Waiting};

use crate::{findings::WithoutFallback, log::AuditAction, shore::Shore};

impl Shore {
    /// Why a boat has no fallback, by its report or else by what shore knew before its start.
    pub(crate) fn no_fallback(&self, boat: BoatId) -> Option<Waiting> {
        let logged = &self.state.track(self.track).without_fallback;
        let reasons = [(Waiting::Stopped, &logged.stopped), (Waiting::StopFailed, &logged.stop_failed)];
        let is_so = |(reason, boats): &(Waiting, &Vec<BoatId>)| match self.reports.since_start(boat) {
            Some(report) => report.state.waiting == Some(*reason),
            None => boats.contains(&boat),
        };
        reasons.into_iter().find(is_so).map(|(reason, _)| reason)
    }

    /// Call only while nothing is being saved.
    pub(crate) fn log_boats_without_fallback(&mut self) {
        let roster = self.credentials.roster(self.node.ledger_of(self.track));
        let with = |reason| {
            let boats = roster.boats.iter().map(|member| member.id);
            boats.filter(|&boat| self.no_fallback(boat) == Some(reason)).collect()
        };
        let boats =
            WithoutFallback { stopped: with(Waiting::Stopped), stop_failed: with(Waiting::StopFailed) };
        let has_rested =
            self.troubles.no_fallback_logged_at.is_none_or(|at| self.now - at >= self.audit_rest());
        if boats != self.state.track(self.track).without_fallback && has_rested {
            self.troubles.no_fallback_logged_at = Some(self.now);
            self.audit(self.newest_version(), AuditAction::WithoutFallback(boats), None);
        }
    }
}
