//! Boats that shore hears and its roster lacks. It cannot check their reports, so it knows neither their health nor their model.

use driftnet_release::{BoatId, Report};

use crate::{findings::Alert, shore::Shore};

impl Shore {
    /// Takes a report that did not verify. Only a holder of the fleet's frame key can have sent it.
    pub(crate) fn note_stranger(&mut self, bytes: &[u8]) {
        if let Ok(Report { boat, .. }) = Report::claimed(bytes)
            && self.is_stranger(boat)
        {
            self.stranger = Some(boat);
        }
    }

    pub(super) fn unknown_boats(&self) -> Option<Alert> {
        self.is_stranger(self.stranger?).then_some(Alert::UnknownBoats)
    }

    fn is_stranger(&self, boat: BoatId) -> bool {
        let trust = self.node.ledger().trust();
        !boat.is_shore() && !trust.is_revoked(boat) && self.credentials.roster.member(trust, boat).is_none()
    }
}
