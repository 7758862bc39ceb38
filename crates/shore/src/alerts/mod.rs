//! What needs the operator. Each alert is worked out afresh from what shore knows, and so ends with its cause.
//! Only those of a clone and of a refused rollback need the operator's word.

mod clones;
mod no_fallback;
mod recalls;
mod slow_radio;
mod split;
mod stranded;
mod strangers;

use std::collections::{BTreeMap, BTreeSet};

use driftnet_base::Time;
use driftnet_release::{BoatId, Public, SplitReport, TrackName, Verified, Version, role};

pub(crate) use self::{clones::resolve_clone, no_fallback::no_fallback, stranded::check_not_cleared};
use crate::{
    context::{Conclusion, Context, TrackFacts},
    findings::Alert,
    log::{AuditAction, Author},
    orders::has_twin,
    proof::Proof,
    rollout::Judging,
    signing::Signing,
    timers::LATELY,
};

/// What shore remembers for the alerts of one track.
#[derive(Default)]
pub(crate) struct Troubles {
    /// The alerts that this run has put in the log, and that have not ended.
    alerted: Vec<Alert>,
    /// The clones that this run has entered, and that have yet to come back from the log.
    clones_being_logged: BTreeSet<BoatId>,
    /// The heirs that this run has entered.
    heirs_being_logged: BTreeSet<BoatId>,
    /// When the boats with no fallback were last written down.
    no_fallback_logged_at: Option<Time>,
    /// The versions that shore should have, and that no station is known to, and since when.
    lacking: BTreeMap<Version, Time>,
}

/// What shore remembers for the alerts that are the same on every track.
#[derive(Default)]
pub(crate) struct FleetTroubles {
    /// The last boat that was heard of and that the roster lacked.
    stranger: Option<BoatId>,
    /// The last word of a station on another branch of the amendments, and when it came.
    split: Option<(Time, Verified<SplitReport>)>,
    slow_radios: Option<slow_radio::SlowRadios>,
}

/// The other parts of shore that an alert can be about.
pub(crate) struct Causes<'a> {
    pub judging: &'a Judging,
    pub fleet: &'a FleetTroubles,
    pub signing: &'a Signing,
    pub proof: Proof<'a>,
}

impl Troubles {
    pub fn alerts(
        &self,
        track: TrackFacts,
        Causes { judging, fleet, signing, proof }: Causes,
        now: Time,
    ) -> Vec<Alert> {
        let (cx, live) = (track.cx, track.ledger.newest_live());
        let standing_by = cx.second_shore.leads();
        let of_fleet = [
            recalls::recalled(track).map(Alert::Recalled),
            has_twin(track.ledger, live).then_some(Alert::Twins(live.version)),
            judging.voided_stage(track, proof.recovery.has_met_a_boat()),
            (proof.knows_of_revocations() && !cx.state.tokens.suspended().is_empty())
                .then_some(Alert::TokensSuspended),
            fleet.unknown_boats(cx),
            fleet.split_alert(cx, now),
            fleet.slow_radio_alert(now),
            hears_no_boat(track, now).then_some(Alert::HearsNoBoat),
            may_switch_fails(track).then_some(Alert::MaySwitchFails),
            cx.lacks_rollout_key().then_some(Alert::NoRolloutKey),
            signing.lasting_failure().map(|why| Alert::SignerFails(why.into())),
            cx.node.cannot_save().map(|_| Alert::CannotSave),
            track.state.steering.stuck().map(Alert::Stuck),
            track.state.doubts.guessed.map(Alert::PlanLost),
            cx.second_shore.is_running().then_some(Alert::SecondShore { standing_by }),
        ];
        let cannot_sign = signing.failed_last_time() || cx.lacks_rollout_key();
        let failed_recalls = cannot_sign.then(|| judging.sick_versions(track)).into_iter().flatten();
        of_fleet
            .into_iter()
            .flatten()
            .chain(failed_recalls.map(Alert::CannotRecall))
            .chain(track.state.steering.refused_rollbacks.alerts())
            .chain(self.lost_bytes(cx.now))
            .chain(judging.older_in_doubt().map(Alert::OlderInDoubt))
            .chain(clones::clone_alerts(track, proof, now))
            .chain(proof.cluster.into_iter().flat_map(|cluster| cluster.alerts(cx, signing, now)))
            .collect()
    }

    /// Takes the track's alerts, and says for the audit log which have begun and ended. An alert that outlasts a restart is
    /// written again.
    pub fn take_changes(&mut self, track: TrackName, mut alerts: Vec<Alert>) -> Vec<AuditAction> {
        alerts.retain(|alert| !matches!(alert, Alert::Cloned { .. } | Alert::RollbackRefused { .. }));
        alerts.retain(|alert| track.is_default() || alert.is_about_a_track());
        let before = std::mem::replace(&mut self.alerted, alerts.clone());
        let ended = before.iter().filter(|alert| !alerts.contains(alert)).cloned().map(AuditAction::Cleared);
        let begun = alerts.iter().filter(|alert| !before.contains(alert)).cloned().map(AuditAction::Alerted);
        ended.chain(begun).collect()
    }

    /// An entry for each heir that the log lacks, so that a restart does not forget one that has sailed off.
    pub fn new_heirs(&mut self, track: TrackFacts) -> Vec<(BoatId, Conclusion)> {
        let (cx, unlogged) = (track.cx, track.reports.heirs() - &track.state.exposures.heirs);
        let members = unlogged.into_iter().filter_map(|boat| cx.credentials.roster.member(cx.trust(), boat));
        let new = members.filter(|member| self.heirs_being_logged.insert(member.id));
        // A kind of its own would keep the last release's commands from reading shore's status.
        let declare = |name| AuditAction::Declared {
            what: format!(
                "{name} may have a model of the track {} from under another name",
                track.ledger.track()
            ),
            by: Author::Shore,
        };
        new.map(|it| (it.id, track.conclusion(declare(&it.name)))).collect()
    }

    /// Has every alert written again, as after a start.
    pub fn forget_alerted(&mut self) {
        self.alerted.clear();
    }
}

/// The key with which shore, or an enrolled boat, signs its word.
fn station_key(cx: &Context, station: BoatId) -> Option<Public<role::Boat>> {
    match station.is_shore() {
        true => Some(cx.node.station_key().public()),
        false => Some(cx.credentials.roster.member(cx.trust(), station)?.key),
    }
}

fn hears_no_boat(track: TrackFacts, now: Time) -> bool {
    let is_watching = track.ledger.on_trial().is_some() || track.state.rollout().is_some();
    let last = track.reports.last_heard().max(track.cx.second_shore.last_ran);
    is_watching && now - last.unwrap_or(track.cx.started) >= LATELY
}

/// Silence is no all-clear, so a boat's last word stands for as long as it has a version to switch to.
fn may_switch_fails(track: TrackFacts) -> bool {
    let roster = track.roster();
    let mut reports = roster.boats.iter().filter_map(|boat| track.reports.since_start(boat.id));
    reports.any(|report| {
        let next = track.ledger.release(report.health.bound_for.unwrap_or(report.state.newest));
        report.health.may_switch.is_failing() && next.is_some_and(|it| track.ledger.allows(it, report.boat))
    })
}
