//! Boats that shore hears of and its roster lacks. It cannot check their reports, so it knows neither their health nor their model.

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
        // Boats are numbered in the order of their enrolment, so a stage's last is the likeliest.
        let recalled = self.node.ledgers().iter().flat_map(|ledger| {
            let releases = ledger.releases().into_iter().filter(|it| ledger.is_rolled_back(it));
            releases.flat_map(|it| ledger.stages(it))
        });
        let named = recalled.flat_map(|it| {
            it.boats.iter().chain(&it.plan.lots.turns).chain(it.audience.as_ref().map(|it| &it.boats))
        });
        let boats = named.filter_map(|boats| boats.iter().last().map(BoatId)).chain(self.stranger);
        let enrolled = self.node.checkpoint().map_or(0, |it| it.last_boat);
        let mut boats = boats.chain((self.last_boat()..enrolled).map(|before| BoatId(before + 1)));
        boats.any(|boat| self.is_stranger(boat)).then_some(Alert::UnknownBoats)
    }

    /// The highest number of any boat that this shore knows of.
    pub(crate) fn last_boat(&self) -> u16 {
        self.credentials.roster.ever_enrolled(self.node.ledger().trust()).map(|it| it.id.0).max().unwrap_or(0)
    }

    fn is_stranger(&self, boat: BoatId) -> bool {
        let trust = self.node.ledger().trust();
        !boat.is_shore() && !trust.is_revoked(boat) && self.credentials.roster.member(trust, boat).is_none()
    }
}
