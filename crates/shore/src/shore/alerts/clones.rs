//! Two boats that run under one name. A report in that name may be from either, so it speaks for neither.
//!
//! Silence does not show that one of the two has gone, since it may only have sailed out of range. So a clone is entered in
//! the log by whichever shore sees it, and stands until the operator ends it, or the boat is revoked.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_node::Ticket;
use driftnet_release::BoatId;

use crate::{findings::Alert, log::AuditAction, orders::Refusal, shore::Shore, timers::DISK_TIMEOUT};

impl Shore {
    pub(crate) fn is_cloned(&self, boat: BoatId) -> bool {
        let logged = &self.state.clones;
        logged.standing.contains(&boat) || logged.ended_since(self.reports.clones()).any(|it| it == boat)
    }

    /// An alert that has been shown must outlast a crash, so it waits for the log unless that is stuck.
    pub(super) fn clone_alerts(&self, now: Time) -> impl Iterator<Item = Alert> {
        let is_stuck = self.node.cannot_save().is_some()
            || self.saving_since.is_some_and(|since| now - since >= DISK_TIMEOUT)
            || self.may_be_old_unasked(now).is_some();
        let unlogged = self.reports.new_clones(now).filter(|_| is_stuck);
        let boats = BTreeSet::from_iter(unlogged.chain(self.state.clones.standing.iter().copied()));
        boats.into_iter().filter_map(|boat| self.clone_alert(boat))
    }

    /// `None` for a boat that is revoked.
    fn clone_alert(&self, boat: BoatId) -> Option<Alert> {
        let trust = self.node.ledger().trust();
        let member = self.credentials.roster.member(trust, boat).filter(|_| !trust.is_revoked(boat))?;
        Some(Alert::Cloned { boat, name: member.name.clone() })
    }

    /// Tells the track's reports of the clones that the log has, and the log of those that the reports have just shown.
    pub(super) fn log_clones(&mut self) {
        let logged = &self.state.clones;
        let ended = BTreeSet::from_iter(logged.ended_since(self.reports.clones()));
        self.troubles.clones_being_logged.retain(|it| !logged.standing.contains(it) && !ended.contains(it));
        self.reports.follow_clones(logged);
        for boat in Vec::from_iter(self.reports.new_clones(self.now).filter(|_| self.track.is_default())) {
            if let Some(alert) =
                self.clone_alert(boat).filter(|_| self.troubles.clones_being_logged.insert(boat))
            {
                self.write_down(self.newest_version(), AuditAction::Alerted(alert), None);
            }
        }
    }

    /// The operator says that only one boat still has this name.
    pub(crate) fn resolve_clone(&mut self, ticket: Ticket, name: String) -> Result<(), Refusal> {
        let mut logged = self.state.clones.standing.iter().filter_map(|&boat| self.clone_alert(boat));
        let alert = logged.find(|it| matches!(it, Alert::Cloned { name: cloned, .. } if *cloned == name));
        let alert = alert.ok_or(Refusal::NotCloned(name))?;
        self.audit(self.newest_version(), AuditAction::Cleared(alert), Some(ticket));
        Ok(())
    }
}
