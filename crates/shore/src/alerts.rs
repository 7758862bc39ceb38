//! What needs the operator. Each alert is worked out afresh from what shore knows, and so ends with its cause.

use driftnet_release::{BoatId, Version};
use serde::{Deserialize, Serialize};

use crate::{AuditAction, LATELY, Shore, Trouble, signing::has_twin};
use driftnet_node::Time;

/// New kinds go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alert {
    /// This version was rolled back or withdrawn, and not by the operator here. Staging a newer one ends this.
    Recalled(Version),
    /// Two releases have this number, which is the newest.
    Twins(Version),
    SecondShore {
        /// Whether this shore leaves the reports and the verdict to the other.
        standing_by: bool,
    },
    /// Two boats are running with one identity.
    Cloned { boat: BoatId, name: String },
    /// A rotation has voided a stage of this version that was signed here.
    StageVoided(Version),
    /// A version that boats are to run, or one that shore found corrupt, has long been neither at shore nor running on any boat.
    BytesLost(Version),
    /// Boats still run this version, though a newer one is staged, and shore's doubt about it needs the operator.
    OlderInDoubt(Version),
    /// Shore lacks the rollout key that is in force, so it can neither stage nor recall.
    NoRolloutKey,
    /// The data folder's log takes no writes.
    CannotSave,
    /// Shore has paused this version's rollout, since it could not sign the stage that was due.
    Stuck(Version),
    /// A version is staged or rolling out, and every boat has missed a heartbeat. Shore may be cut off, or they may be dead.
    HearsNoBoat,
    /// Only in the audit log's entries from version 0.1.0: boats obeyed a signed summary whose rollback had not followed.
    UnrecordedRollback(Version),
    /// One of several shores is out of reach, or cannot do its work.
    Shore { name: String, trouble: Trouble },
    /// The rollout key is kept outside shore, and its signer keeps failing, for this reason.
    SignerFails(String),
    /// This version is sick, and shore has failed to sign its rollback. Shore goes on trying.
    CannotRecall(Version),
}

impl Alert {
    /// Any other alert is about shore or the fleet. Every track shows such an alert, and only the default track logs it.
    pub fn is_about_a_track(&self) -> bool {
        use Alert::*;
        matches!(
            self,
            Recalled(_)
                | Twins(_)
                | StageVoided(_)
                | BytesLost(_)
                | OlderInDoubt(_)
                | Stuck(_)
                | HearsNoBoat
                | CannotRecall(_)
        )
    }
}

impl Shore {
    pub(crate) fn alerts(&self, now: Time) -> Vec<Alert> {
        let ledger = self.node.ledger_of(self.track);
        let live = ledger.newest_live();
        let standing_by = self.second_shore.leads();
        let of_fleet = [
            self.recalled().map(Alert::Recalled),
            has_twin(ledger, live).then_some(Alert::Twins(live.version)),
            self.voided_stage(),
            self.hears_no_boat(now).then_some(Alert::HearsNoBoat),
            self.lacks_rollout_key().then_some(Alert::NoRolloutKey),
            self.signer_failure().map(|why| Alert::SignerFails(why.into())),
            self.failed_recall().map(Alert::CannotRecall),
            self.node.cannot_save().map(|_| Alert::CannotSave),
            self.state.track(self.track).steering.stuck().map(Alert::Stuck),
            self.second_shore.is_running().then_some(Alert::SecondShore { standing_by }),
        ];
        let name = |boat| Some(self.credentials.roster.member(ledger.trust(), boat)?.name.clone());
        let cloned =
            self.reports.cloned(now).filter_map(|boat| Some(Alert::Cloned { boat, name: name(boat)? }));
        of_fleet
            .into_iter()
            .flatten()
            .chain(self.lost_bytes())
            .chain(self.judging.older_in_doubt().map(Alert::OlderInDoubt))
            .chain(cloned)
            .chain(self.shore_alerts(now))
            .collect()
    }

    fn hears_no_boat(&self, now: Time) -> bool {
        let is_watching = self.node.ledger_of(self.track).on_trial().is_some()
            || self.state.track(self.track).rollout().is_some();
        let last = self.reports.last_heard().max(self.second_shore.last_ran);
        is_watching && now - last.unwrap_or(self.started) >= LATELY
    }

    /// Writes in the audit log which alerts have begun and ended. An alert that outlasts a restart is written again.
    pub(crate) fn log_alerts(&mut self) {
        let (mut alerts, version) = (self.alerts(self.now), self.newest_version());
        alerts.retain(|alert| self.track.is_default() || alert.is_about_a_track());
        let before = std::mem::replace(&mut self.troubles.alerted, alerts.clone());
        let ended = before.iter().filter(|alert| !alerts.contains(alert)).cloned().map(AuditAction::Cleared);
        let begun = alerts.iter().filter(|alert| !before.contains(alert)).cloned().map(AuditAction::Alerted);
        ended.chain(begun).for_each(|action| self.audit(version, action, None));
    }
}
