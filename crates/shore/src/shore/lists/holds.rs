//! The operator's holds: how one is entered, how much of it is left, and what the operator is shown.
//!
//! A hold is a length of time. Shore lists the seconds that are left, and a boat counts those down on its own clock.
//! Shore [counts](crate::countdowns) too, and when it is done `own_orders` ends the hold for any boat that was off.

use std::{collections::BTreeMap, time::Duration};

use driftnet_node::Ticket;
use driftnet_release::{BoatId, Hold, TrackName};

use crate::{
    log::{AuditAction, Counted, Entry, StandingHold},
    orders::{Addressees, Refusal},
    reports::ReportTable,
    shore::Shore,
    view::{HoldOrder, HoldView},
};

impl Shore {
    pub(crate) fn hold(
        &mut self,
        ticket: Ticket,
        whom: &Addressees,
        length: Duration,
        track: Option<TrackName>,
    ) -> Result<(), Refusal> {
        if length > Duration::from_secs(Hold::LONGEST_S.into()) {
            return Err(Refusal::LongHold);
        }
        let hold =
            Hold { track, since: self.date_of_an_order(), length_s: length.as_secs_f64().ceil() as u32 };
        let boats = self.addressed(whom)?;
        self.audit(
            self.newest_version(),
            AuditAction::Held { whom: whom.to_string(), hold, boats },
            Some(ticket),
        );
        Ok(())
    }

    /// Adds to a hold's entry what only shore needs of it.
    pub(crate) fn add_basis_of_hold(&self, entry: &mut Entry) {
        let AuditAction::Held { boats, .. } = &entry.action else { return };
        let counted = self.state.instructions.all_holds().filter(|it| it.counted.is_some());
        entry.basis.forgets_up_to = counted.take_while(|it| self.is_forgotten(it)).last().map(|it| it.number);
        entry.basis.obeyed = self.number_to_pass(boats);
        entry.basis.counted = Some(Counted { epoch: self.node.ledger().trust().epoch(), repeats: None });
    }

    pub(super) fn spent_s(&self, standing: &StandingHold) -> u32 {
        match standing.wait() {
            Some(wait) => self.counting.countdowns.spent_s(self.now, wait),
            None => self.verdict_clock().0.saturating_sub(standing.hold.since),
        }
    }

    pub(super) fn left_s(&self, standing: &StandingHold) -> u32 {
        standing.hold.length_s.saturating_sub(self.spent_s(standing))
    }

    /// The end of a hold must still reach a boat that was away, for as long as the one that it replaced could last there.
    fn is_forgotten(&self, standing: &StandingHold) -> bool {
        self.spent_s(standing) >= Hold::LONGEST_S
    }

    /// Each boat's latest hold on this track.
    pub(super) fn latest_holds(&self, track: TrackName) -> BTreeMap<BoatId, StandingHold> {
        self.state.instructions.holds(track, |it| !self.is_forgotten(it))
    }

    /// Each boat's latest order on the track that shore is attending to, and its hold if there is one to show.
    pub(crate) fn holds(&self) -> BTreeMap<BoatId, (HoldOrder, Option<HoldView>)> {
        let view = |(boat, standing): (BoatId, StandingHold)| {
            let number = standing.first_number();
            let again_as = Some(standing.number).filter(|&it| it != number);
            let order = HoldOrder { number, length_s: standing.hold.length_s, again_as };
            (boat, (order, self.show(boat, &standing).filter(|it| it.left_s > 0 || !it.confirmed)))
        };
        self.latest_holds(self.track).into_iter().map(view).collect()
    }

    fn show(&self, boat: BoatId, standing: &StandingHold) -> Option<HoldView> {
        let (report, left_s) = (self.reports.report(boat), self.left_s(standing));
        let is_due_again = self.is_in_charge() && self.is_outnumbered(self.track, boat, standing);
        if is_due_again || !has_confirmed(&self.reports, boat, standing) {
            // A restored shore may lack the order that a boat obeys, in place of one from its backup.
            let obeyed = report.and_then(|it| it.health.shore_hold).filter(|&it| self.is_credible(it));
            let is_replaced = obeyed > Some(standing.number) && self.is_from_a_backup(standing);
            return (!is_replaced).then_some(HoldView { left_s, confirmed: false });
        }
        if report.is_some_and(|it| !it.health.is_held) {
            return None;
        }
        // The boat went on counting while shore was down, and only the wall clock can tell for how long that was. But a
        // clock by which the hold was over when the boat last spoke is plainly wrong.
        let (clock, age) = (self.verdict_clock().0, self.reports.age(boat, self.now).unwrap_or_default());
        let is_fast = standing.hold.left_s(clock.saturating_sub(age.as_secs() as u32)) == 0;
        let left_s = if is_fast { left_s } else { left_s.min(standing.hold.left_s(clock)) };
        Some(HoldView { left_s, confirmed: true })
    }
}

/// A boat with a clone confirms nothing, since the other may lack the hold.
pub(super) fn has_confirmed(reports: &ReportTable, boat: BoatId, standing: &StandingHold) -> bool {
    !reports.clones().standing.contains(&boat)
        && reports.report(boat).is_some_and(|it| it.health.shore_hold == Some(standing.number))
}
