//! Boats that shore hears of and its roster lacks. It cannot check their reports, so it knows neither their health nor their model.

use driftnet_release::{BoatId, Report};

use super::FleetTroubles;
use crate::{context::Context, findings::Alert};

impl FleetTroubles {
    /// Takes a report that did not verify. Only a holder of the fleet's frame key can have sent it.
    pub fn note_stranger(&mut self, cx: &Context, bytes: &[u8]) {
        if let Ok(Report { boat, .. }) = Report::claimed(bytes)
            && is_stranger(cx, boat)
        {
            self.stranger = Some(boat);
        }
    }

    pub(super) fn unknown_boats(&self, cx: &Context) -> Option<Alert> {
        // Boats are numbered in the order of their enrolment, so a stage's last is the likeliest.
        let recalled = cx.node.ledgers().iter().flat_map(|ledger| {
            let releases = ledger.releases().into_iter().filter(|it| ledger.is_rolled_back(it));
            releases.flat_map(|it| ledger.stages(it))
        });
        let named = recalled.flat_map(|it| {
            it.boats.iter().chain(&it.plan.lots.turns).chain(it.audience.as_ref().map(|it| &it.boats))
        });
        let boats = named.filter_map(|boats| boats.iter().last().map(BoatId)).chain(self.stranger);
        let enrolled = cx.node.checkpoint().map_or(0, |it| it.last_boat);
        let mut boats = boats.chain((cx.last_boat()..enrolled).map(|before| BoatId(before + 1)));
        boats.any(|boat| is_stranger(cx, boat)).then_some(Alert::UnknownBoats)
    }
}

fn is_stranger(cx: &Context, boat: BoatId) -> bool {
    let trust = cx.trust();
    !boat.is_shore() && !trust.is_revoked(boat) && cx.credentials.roster.member(trust, boat).is_none()
}
