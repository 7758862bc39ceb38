//! Follows the delivery of the newest release, and logs how long it took.

use driftnet_release::Part;

use super::Shore;
use crate::{
    delivery::{Tracker, forecast},
    log::AuditAction,
};

impl Shore {
    /// Writes in the audit log how long each delivery took, for later forecasts to go by.
    pub(crate) fn follow_delivery(&mut self) {
        let (ledger, now) = (self.node.ledger_of(self.track), self.now);
        let release = ledger.newest_live();
        let (version, delta) = (release.version, release.layout(Part::Delta));
        self.tracker.take_if(|tracker| tracker.delivery.version != version);
        if release.is_factory() {
            return;
        }
        let boats = self.credentials.roster(ledger).boats;
        let heard = boats.iter().filter_map(|boat| {
            Some((self.reports.report(boat.id)?, self.reports.silence(boat.id, now)?.as_secs_f64()))
        });
        let is_logged =
            self.state.track(self.track).releases.of(version).is_some_and(|facts| facts.is_delivered);
        let (past, radio) = (&self.state.track(self.track).deliveries, self.node.radio());
        let tracker = self.tracker.get_or_insert_with(|| match is_logged {
            true => Tracker::of_finished(version, now),
            false => Tracker::new(version, now, forecast::by_history(radio, past, delta.len)),
        });
        let timing = tracker.look(now, boats.len(), &heard.collect::<Vec<_>>(), radio, delta);
        // The entry is written when nine boats in ten hold it, and the forecast goes on for the rest.
        if let Some(timing) = timing.filter(|_| !is_logged) {
            self.audit(
                version,
                AuditAction::Delivered { delta_bytes: delta.len, timing, radio: Some(radio) },
                None,
            );
        }
    }
}
