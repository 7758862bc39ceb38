//! Two boats that run under one name. A report in that name may be from either, so it speaks for neither.
//!
//! Silence does not show that one of the two has gone, since it may only have sailed out of range. So a clone is entered in
//! the log by whichever shore sees it, and stands until the operator ends it, or the boat is revoked.

use std::collections::BTreeSet;

use driftnet_base::Time;

use driftnet_release::{BoatId, TrackName};

use super::Troubles;
use crate::{
    context::{Context, TrackFacts},
    findings::Alert,
    log::AuditAction,
    orders::Refusal,
    proof::Proof,
    reports::ReportTable,
    timers::DISK_TIMEOUT,
};

impl Troubles {
    /// Tells the track's reports of the clones that the log has. Returns the alerts for those that the reports have just shown.
    pub fn review_clones(&mut self, cx: &Context, track: TrackName, reports: &mut ReportTable) -> Vec<Alert> {
        let logged = &cx.state.clones;
        let ended = BTreeSet::from_iter(logged.ended_since(reports.clones()));
        self.clones_being_logged.retain(|it| !logged.standing.contains(it) && !ended.contains(it));
        reports.follow_clones(logged);
        let new = reports.new_clones(cx.now).filter(|_| track.is_default());
        new.filter_map(|boat| clone_alert(cx, boat).filter(|_| self.clones_being_logged.insert(boat)))
            .collect()
    }
}

/// An alert that has been shown must outlast a crash, so it waits for the log unless that is stuck.
pub(super) fn clone_alerts(track: TrackFacts, proof: Proof, now: Time) -> impl Iterator<Item = Alert> {
    let cx = track.cx;
    let is_stuck = cx.node.cannot_save().is_some()
        || cx.saving_since.is_some_and(|since| now - since >= DISK_TIMEOUT)
        || proof.may_be_old_unasked(now).is_some();
    let unlogged = track.reports.new_clones(now).filter(|_| is_stuck);
    let boats = BTreeSet::from_iter(unlogged.chain(cx.state.clones.standing.iter().copied()));
    boats.into_iter().filter_map(move |boat| clone_alert(cx, boat))
}

/// `None` for a boat that is revoked.
fn clone_alert(cx: &Context, boat: BoatId) -> Option<Alert> {
    let trust = cx.trust();
    let member = cx.credentials.roster.member(trust, boat).filter(|_| !trust.is_revoked(boat))?;
    Some(Alert::Cloned { boat, name: member.name.clone() })
}

/// The operator says that only one boat still has this name.
pub(crate) fn resolve_clone(cx: &Context, name: String) -> Result<AuditAction, Refusal> {
    let mut logged = cx.state.clones.standing.iter().filter_map(|&boat| clone_alert(cx, boat));
    let alert = logged.find(|it| matches!(it, Alert::Cloned { name: cloned, .. } if *cloned == name));
    alert.map(AuditAction::Cleared).ok_or(Refusal::NotCloned(name))
}
