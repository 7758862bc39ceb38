//! The operator's holds: how one is entered, how much of it is left, and what the operator is shown.
//!
//! A hold is a length of time. Shore lists the seconds that are left, and a boat counts those down on its own clock.
//! Shore [counts](crate::countdowns) too, and when it is done `own_orders` ends the hold for any boat that was off.

use std::{collections::BTreeMap, time::Duration};

use driftnet_release::{BitSet, BoatId, Hold, TrackName};

use super::{
    Holds, addressed,
    numbers::{date_of_an_order, is_credible, is_from_a_backup},
};
use crate::{
    context::{Context, TrackFacts},
    log::{AuditAction, Counted, Entry, StandingHold},
    orders::{Addressees, Refusal},
    reports::ReportTable,
    view::{HoldOrder, HoldView},
};

/// Bounds the snapshots of shore's state. Ends of holds and requests for logs are never refused, and each replaces its boats'
/// earlier ones, so the fleet's size bounds those.
const MOST_STANDING: usize = 2000;

/// `only_on` is the one track that the hold is for, if it is not for all.
pub(crate) fn hold(
    track: TrackFacts,
    whom: &Addressees,
    length: Duration,
    only_on: Option<TrackName>,
) -> Result<AuditAction, Refusal> {
    if length > Duration::from_secs(Hold::LONGEST_S.into()) {
        return Err(Refusal::LongHold);
    }
    let hold = Hold {
        track: only_on,
        since: date_of_an_order(track.cx),
        length_s: length.as_secs_f64().ceil() as u32,
    };
    let (boats, instructions) = (addressed(track, whom)?, &track.cx.state.instructions);
    let (before, after) = (instructions.all_holds().count(), instructions.holds_after(hold, &boats));
    let is_for_all = whom.names.is_empty() && whom.labels.is_everyone();
    if after > before.max(MOST_STANDING) && hold.length_s > 0 && !is_for_all {
        return Err(Refusal::TooManyInstructions(MOST_STANDING));
    }
    Ok(AuditAction::Held { whom: whom.to_string(), hold, boats })
}

impl Holds {
    /// Adds to a hold's entry what only shore needs of it.
    pub fn add_basis(&self, cx: &Context, tracks: &[TrackFacts], entry: &mut Entry) {
        let AuditAction::Held { boats, .. } = &entry.action else { return };
        let counted = cx.state.instructions.all_holds().filter(|it| it.counted.is_some());
        entry.basis.forgets_up_to = counted.take_while(|it| is_forgotten(cx, it)).last().map(|it| it.number);
        entry.basis.obeyed = self.number_to_pass(cx, tracks, boats);
        entry.basis.counted = Some(Counted { epoch: cx.trust().epoch(), repeats: None });
    }

    /// Each boat's latest order on the track, and its hold if there is one to show.
    pub fn shown(
        &self,
        track: TrackFacts,
        is_in_charge: bool,
    ) -> BTreeMap<BoatId, (HoldOrder, Option<HoldView>)> {
        let view = |(boat, standing): (BoatId, StandingHold)| {
            let number = standing.first_number();
            let again_as = Some(standing.number).filter(|&it| it != number);
            let order = HoldOrder { number, length_s: standing.hold.length_s, again_as };
            let hold = self.show(track, is_in_charge, boat, &standing);
            (boat, (order, hold.filter(|it| it.left_s > 0 || !it.confirmed)))
        };
        latest_holds(track.cx, track.name).into_iter().map(view).collect()
    }

    /// The boats that have some of a hold left, as far as shore can tell.
    pub fn on_hold(&self, track: TrackFacts, is_in_charge: bool) -> BitSet {
        let shown = self.shown(track, is_in_charge).into_iter();
        shown.filter(|(_, (_, hold))| hold.is_some_and(|it| it.left_s > 0)).map(|(boat, _)| boat.0).collect()
    }

    fn show(
        &self,
        track: TrackFacts,
        is_in_charge: bool,
        boat: BoatId,
        standing: &StandingHold,
    ) -> Option<HoldView> {
        let cx = track.cx;
        let (report, left_s) = (track.reports.report(boat), left_s(cx, standing));
        let is_due_again = is_in_charge && self.is_outnumbered(cx, track.name, boat, standing);
        if is_due_again
            || self.may_have_a_namesake(cx, standing)
            || !has_confirmed(track.reports, boat, standing)
        {
            // A restored shore may lack the order that a boat obeys, in place of one from its backup.
            let obeyed = report.and_then(|it| it.health.shore_hold).filter(|&it| is_credible(cx, it));
            let is_replaced = obeyed > Some(standing.number) && is_from_a_backup(cx, standing);
            return (!is_replaced).then_some(HoldView { left_s, confirmed: false });
        }
        if report.is_some_and(|it| !it.health.is_held) {
            return None;
        }
        // The boat went on counting while shore was down, and only the wall clock can tell for how long that was. But a
        // clock by which the hold was over when the boat last spoke is plainly wrong.
        let (clock, age) = (cx.verdict_clock().0, track.reports.age(boat, cx.now).unwrap_or_default());
        let is_fast = standing.hold.left_s(clock.saturating_sub(age.as_secs() as u32)) == 0;
        let left_s = if is_fast { left_s } else { left_s.min(standing.hold.left_s(clock)) };
        Some(HoldView { left_s, confirmed: true })
    }
}

pub(super) fn spent_s(cx: &Context, standing: &StandingHold) -> u32 {
    match standing.wait() {
        Some(wait) => cx.counting.spent_s(cx.now, wait),
        None => cx.verdict_clock().0.saturating_sub(standing.hold.since),
    }
}

pub(super) fn left_s(cx: &Context, standing: &StandingHold) -> u32 {
    standing.hold.length_s.saturating_sub(spent_s(cx, standing))
}

/// The end of a hold must still reach a boat that was away, for as long as the one that it replaced could last there.
fn is_forgotten(cx: &Context, standing: &StandingHold) -> bool {
    spent_s(cx, standing) >= Hold::LONGEST_S
}

/// Each boat's latest hold on this track.
pub(super) fn latest_holds(cx: &Context, track: TrackName) -> BTreeMap<BoatId, StandingHold> {
    cx.state.instructions.holds(track, |it| !is_forgotten(cx, it))
}

/// A boat with a clone confirms nothing, since the other may lack the hold.
pub(super) fn has_confirmed(reports: &ReportTable, boat: BoatId, standing: &StandingHold) -> bool {
    !reports.clones().standing.contains(&boat)
        && reports.report(boat).is_some_and(|it| it.health.shore_hold == Some(standing.number))
}
