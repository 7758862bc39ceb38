//! What needs the operator. Each alert is worked out afresh from what shore knows, and so ends with its cause.

use driftnet_release::{BoatId, Version};
use serde::{Deserialize, Serialize};

use super::{Autopilot, Deed, signing::has_twin};
use crate::{Ledger, Time, io::Io};

/// New kinds go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alert {
    /// The newest version was rolled back, and not by the operator here. Publishing another ends this.
    Recalled(Version),
    /// Two releases have this number, which is the newest.
    Twins(Version),
    SecondShore {
        /// Whether this one leaves the reports and the verdict to the other.
        standing_by: bool,
    },
    /// Two boats are running with this one's identity.
    Cloned { boat: BoatId, name: String },
}

impl Autopilot {
    pub(super) fn alerts(&self, now: Time, ledger: &Ledger) -> Vec<Alert> {
        let (newest, live) = (ledger.releases()[0], ledger.newest_live());
        let recalled = ledger.is_rolled_back(newest) && self.clerk.audit.was_recalled(newest.version);
        let standing_by = self.second_shore.leads();
        let of_fleet = [
            recalled.then_some(Alert::Recalled(newest.version)),
            has_twin(ledger, live).then_some(Alert::Twins(live.version)),
            self.second_shore.is_running().then_some(Alert::SecondShore { standing_by }),
        ];
        let cloned = self.logbook.cloned(now).filter_map(|boat| {
            Some(Alert::Cloned { boat, name: self.shore.roster.member(ledger.trust(), boat)?.name.clone() })
        });
        of_fleet.into_iter().flatten().chain(cloned).collect()
    }

    /// Writes in the audit log which alerts have begun and ended. One that outlasts a restart is written again.
    pub(super) fn log_alerts(&mut self, io: &mut Io, ledger: &Ledger) {
        let (alerts, version) = (self.alerts(io.now, ledger), ledger.releases()[0].version);
        let ended = self.alerted.iter().filter(|alert| !alerts.contains(alert)).cloned().map(Deed::Cleared);
        let begun = alerts.iter().filter(|alert| !self.alerted.contains(alert)).cloned().map(Deed::Alerted);
        ended.chain(begun).for_each(|deed| self.clerk.write(io, version, deed, None));
        self.alerted = alerts;
    }
}
