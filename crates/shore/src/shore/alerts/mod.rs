//! What needs the operator. Each alert is worked out afresh from what shore knows, and so ends with its cause.
//! Only that of a clone needs the operator's word.

mod clones;
mod no_fallback;
mod recalls;
mod split;
mod stranded;
mod strangers;

use std::collections::{BTreeMap, BTreeSet};

use driftnet_base::Time;
use driftnet_release::{BoatId, Version};

use super::Shore;
use crate::{findings::Alert, log::AuditAction, orders::has_twin, timers::LATELY};

#[derive(Default)]
pub(crate) struct Troubles {
    /// The alerts that this run has put in the log, and that have not ended.
    pub alerted: Vec<Alert>,
    /// The clones that this run has entered, and that have yet to come back from the log.
    clones_being_logged: BTreeSet<BoatId>,
    /// The heirs that this run has entered.
    pub heirs_being_logged: BTreeSet<BoatId>,
    /// When the boats with no fallback were last written down.
    no_fallback_logged_at: Option<Time>,
    /// The versions that shore should have, and that no station is known to, and since when.
    lacking: BTreeMap<Version, Time>,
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
            self.token_alert(),
            self.unknown_boats(),
            self.split_alert(now),
            self.hears_no_boat(now).then_some(Alert::HearsNoBoat),
            self.lacks_rollout_key().then_some(Alert::NoRolloutKey),
            self.signer_failure().map(|why| Alert::SignerFails(why.into())),
            self.node.cannot_save().map(|_| Alert::CannotSave),
            self.state.track(self.track).steering.stuck().map(Alert::Stuck),
            self.second_shore.is_running().then_some(Alert::SecondShore { standing_by }),
        ];
        of_fleet
            .into_iter()
            .flatten()
            .chain(self.failed_recalls().into_iter().map(Alert::CannotRecall))
            .chain(self.lost_bytes())
            .chain(self.judging.older_in_doubt().map(Alert::OlderInDoubt))
            .chain(self.clone_alerts(now))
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
        self.log_clones();
        let (mut alerts, version) = (self.alerts(self.now), self.newest_version());
        alerts.retain(|alert| !matches!(alert, Alert::Cloned { .. }));
        alerts.retain(|alert| self.track.is_default() || alert.is_about_a_track());
        let before = std::mem::replace(&mut self.troubles.alerted, alerts.clone());
        let ended = before.iter().filter(|alert| !alerts.contains(alert)).cloned().map(AuditAction::Cleared);
        let begun = alerts.iter().filter(|alert| !before.contains(alert)).cloned().map(AuditAction::Alerted);
        ended.chain(begun).for_each(|action| self.audit(version, action, None));
    }
}
