//! The operator's orders about the air: their numbers, the editions that shore signs of them, and what the operator is shown.
//!
//! An order is an entry in shore's log, and is [counted down](crate::countdowns) as a hold is. The shore in charge signs an
//! edition with the time that is left, every few minutes and at the end. Shore's own node then obeys and spreads that as any
//! station does, so it also holds any later order that the fleet has and the log has lost.
//!
//! A rotation voids every edition, and shore then signs the log's order again. So a restored shore enters whatever order the
//! boats turn out to follow. No other shore does, since an order that its log lacks may be a thief's.

use std::time::Duration;

use driftnet_node::{AirOrderStatus, wire::PassedOrder};
use driftnet_release::{AirOrder, Allowance, BoatId, Epoch, ListKey, Obedience};

use crate::{
    context::{Context, TrackFacts},
    countdowns::Counts,
    findings::Alert,
    instructions::{date_of_an_order, is_credible},
    log::{AuditAction, OrderedAir},
    orders::Refusal,
    timers::AIR_ORDER_RENEWAL,
    view::AirOrderView,
};

pub(crate) fn order(cx: &Context, allowance: Allowance, length: Duration) -> Result<AuditAction, Refusal> {
    if !allowance.is_valid() {
        return Err(Refusal::BadCap);
    }
    let length_s = if allowance == Allowance::Usual { 0 } else { length.as_secs_f64().ceil() as u32 };
    if allowance != Allowance::Usual && !(1..=AirOrder::LONGEST_S).contains(&length_s) {
        return Err(Refusal::BadAirOrderLength);
    }
    Ok(numbered(cx, allowance, length_s, false))
}

/// A number passes the last in the log and the last at sea, and keeps up with the clock in case neither is known.
fn numbered(cx: &Context, allowance: Allowance, length_s: u32, is_repeat: bool) -> AuditAction {
    let at_sea = cx.node.air_order().map(|it| it.number).filter(|&it| is_credible(cx, it));
    let last = at_sea.max(cx.state.air_order.map(|it| it.number)).unwrap_or(0);
    let number = last.saturating_add(1).max(date_of_an_order(cx));
    AuditAction::OrderedAir(OrderedAir {
        is_repeat,
        ..from_now(cx, AirOrderStatus { number, allowance, left_s: length_s })
    })
}

fn from_now(cx: &Context, AirOrderStatus { number, allowance, left_s }: AirOrderStatus) -> OrderedAir {
    let (until_unix_s, epoch) = (cx.unix_s(cx.now) + u64::from(left_s), Some(cx.trust().epoch()));
    OrderedAir { number, allowance, length_s: left_s, until_unix_s, is_repeat: false, is_heard: false, epoch }
}

/// What this run knows of the orders, beyond the log.
pub(crate) struct AirOrders {
    /// The number of the order that was in the log at the start.
    found: Option<u32>,
    /// The number of the last order that was given before this run had met a boat, and whether it has by now.
    given_unheard: Option<u32>,
    has_met_a_boat: bool,
}

impl AirOrders {
    pub fn new(cx: &Context) -> Self {
        Self { found: cx.state.air_order.map(|it| it.number), given_unheard: None, has_met_a_boat: false }
    }

    pub fn review(&mut self, cx: &Context, has_met_a_boat: bool) {
        if !self.has_met_a_boat {
            self.given_unheard = cx.state.air_order.map(|it| it.number).filter(|_| cx.stands_alone());
        }
        self.has_met_a_boat |= has_met_a_boat;
    }

    /// What shore is to enter by itself, if anything.
    pub fn entry_due(&self, tracks: &[TrackFacts]) -> Option<AuditAction> {
        let heard =
            || Some(OrderedAir { is_heard: true, ..from_now(tracks[0].cx, followed_at_sea(tracks)?) });
        self.to_give_again(tracks[0].cx).or_else(|| heard().map(AuditAction::OrderedAir))
    }

    /// The operator's order under a new number, if the fleet turns out to hold an older one that outranks it. A later
    /// order, from a shore that has replaced this one, need not be ahead of the clock. Each is given again once at most.
    fn to_give_again(&self, cx: &Context) -> Option<AuditAction> {
        let own =
            cx.state.air_order.filter(|it| Some(it.number) > self.found && !it.is_repeat && !it.is_heard)?;
        let other = cx.node.air_order().filter(|it| is_credible(cx, it.number))?;
        let was_blind = Some(own.number) == self.given_unheard && !cx.second_shore.is_running();
        let came_first = match other.number == own.number {
            true => other.allowance != own.allowance,
            false => other.number > own.number && (was_blind || other.number > date_of_an_order(cx)),
        };
        came_first.then(|| numbered(cx, own.allowance, counted_left_s(cx, &own), true))
    }

    pub fn alert(&self, tracks: &[TrackFacts]) -> Option<Alert> {
        let cx = tracks[0].cx;
        let own = cx.state.air_order.filter(|_| !cx.state.branches.awaits_catching_up())?;
        let has_time_left = counted_left_s(cx, &own) > 0 && left_by_the_wall_s(cx, &own) > 0;
        let is_lost = match replacement(cx) {
            Some(other) => has_time_left || other.left_s > 0,
            None => has_time_left && may_be_outdated(cx, &own),
        };
        (is_lost && self.entry_due(tracks).is_none()).then_some(Alert::AirOrderLost)
    }
}

/// The order that the fleet follows, if that outranks the log's.
fn replacement(cx: &Context) -> Option<AirOrderStatus> {
    let outranks = |it: &AirOrderStatus| {
        cx.state.air_order.is_none_or(|own| {
            it.number >= own.number && (it.number, it.allowance) != (own.number, own.allowance)
        })
    };
    cx.node.air_order().filter(outranks)
}

/// Whether a restore may have lost a later order, and a rotation have voided that at sea, so that nothing would outrank this.
fn may_be_outdated(cx: &Context, own: &OrderedAir) -> bool {
    cx.state.doubts.air.is_some_and(|it| !it.is_heard)
        && own.epoch.unwrap_or(Epoch::FIRST) != cx.trust().epoch()
}

/// What a restored shore is to enter: a later order than the log's, or else that very order if most boats still obey it.
fn followed_at_sea(tracks: &[TrackFacts]) -> Option<AirOrderStatus> {
    let cx = tracks[0].cx;
    let (doubt, is_behind) = (cx.state.doubts.air?, cx.state.branches.awaits_catching_up());
    let own = cx.state.air_order.filter(|it| counted_left_s(cx, it) > 0);
    if let Some(other) = replacement(cx) {
        // No order from before the restore outlasts a day.
        let may_be_lost =
            is_behind || cx.unix_s(cx.now) < doubt.since_unix_s + u64::from(AirOrder::LONGEST_S);
        let matters = other.left_s > 0 || own.is_some();
        return (may_be_lost && matters && is_credible(cx, other.number)).then_some(other);
    }
    let own = own.filter(|_| !doubt.is_heard && !is_behind)?;
    let words = cx.fleet().boats.into_iter().filter_map(|boat| word_of(tracks, boat.id));
    let (obeying, others): (Vec<_>, Vec<_>) =
        words.filter(|&it| it != Obedience::Unable).partition(|&it| it == Obedience::Obeys(own.number));
    let left_s = cx.node.air_order().filter(|it| it.number == own.number).map_or(u32::MAX, |it| it.left_s);
    let (number, allowance, left_s) = (own.number, own.allowance, left_s.min(counted_left_s(cx, &own)));
    (obeying.len() > others.len()).then_some(AirOrderStatus { number, allowance, left_s })
}

/// The count of an order that the fleet has seen to its end, as it does while shore is down. A rotation would make the boats
/// forget that.
pub(crate) fn count_at_sea(tracks: &[TrackFacts]) -> Option<Counts> {
    let cx = tracks[0].cx;
    let own = cx.state.air_order.filter(|it| counted_left_s(cx, it) > 0)?;
    let last_edition = AirOrder { number: own.number, allowance: own.allowance, left_s: 0 };
    let is_over = cx.node.air_order_as_signed() == Some(last_edition) || has_run_out_at_sea(tracks, &own);
    is_over.then(|| Counts::at_the_end_of(own.wait()))
}

/// The edition that is due to be signed, if any is.
pub(crate) fn edition_due(cx: &Context) -> Option<AirOrder> {
    let own = cx.state.air_order?;
    let left_s = counted_left_s(cx, &own);
    if left_s > 0 && may_be_outdated(cx, &own) {
        return None;
    }
    let edition = AirOrder { number: own.number, allowance: own.allowance, left_s };
    let is_due = match cx.node.air_order_as_signed() {
        Some(last) if last.is_an_edition_of(&edition) && left_s > 0 => {
            last.left_s >= left_s + AIR_ORDER_RENEWAL.as_secs() as u32
        }
        last => last.is_none_or(|it| it.rank() < edition.rank()),
    };
    is_due.then_some(edition)
}

pub(crate) fn sign(cx: &mut Context, edition: AirOrder, key: ListKey) {
    let signed = edition.sign(key, cx.trust());
    cx.node.take_air_order(&PassedOrder { signed, lease_s: AirOrder::LEASE_S as u16, left_s: None });
}

/// The count stands still while shore is down. That must not prolong all the air, so the wall clock can end that too.
fn counted_left_s(cx: &Context, own: &OrderedAir) -> u32 {
    let counted = own.length_s.saturating_sub(cx.counting.spent_s(cx.now, own.wait()));
    if own.allowance == Allowance::All { counted.min(left_by_the_wall_s(cx, own)) } else { counted }
}

fn left_by_the_wall_s(cx: &Context, own: &OrderedAir) -> u32 {
    own.until_unix_s.saturating_sub(cx.unix_s(cx.now)).try_into().unwrap_or(u32::MAX)
}

/// Whether most of the fleet has counted the order to its end.
fn has_run_out_at_sea(tracks: &[TrackFacts], own: &OrderedAir) -> bool {
    let fleet = tracks[0].cx.fleet().boats;
    let ended = fleet.iter().filter(|boat| word_of(tracks, boat.id) == Some(Obedience::Ended(own.number)));
    2 * ended.count() > fleet.len()
}

/// What the boat's latest report on any track says. A boat with a clone says nothing, since the other may lack the order.
fn word_of(tracks: &[TrackFacts], boat: BoatId) -> Option<Obedience> {
    let reports = tracks
        .iter()
        .filter_map(|it| Some((it.reports.age(boat, it.cx.now)?, it.reports.since_start(boat)?)));
    let (_, latest) = reports.min_by_key(|&(age, _)| age)?;
    (!tracks.iter().any(|it| it.reports.clones().standing.contains(&boat))).then_some(latest.health.air_order)
}

/// The order in force, or the end of one that some boat has yet to confirm.
pub(crate) fn shown(tracks: &[TrackFacts]) -> Option<AirOrderView> {
    let (cx, own) = (tracks[0].cx, tracks[0].cx.state.air_order);
    let at_sea = cx.node.air_order().filter(|it| own.is_none_or(|own| own.number <= it.number));
    let (number, allowance, mut left_s) = at_sea.map(|it| (it.number, it.allowance, it.left_s)).or(own
        .filter(|it| !may_be_outdated(cx, it))
        .map(|it| (it.number, it.allowance, counted_left_s(cx, &it))))?;
    let own = own.filter(|it| (it.number, it.allowance) == (number, allowance));
    // The boats went on counting while shore was down, and only the wall clock can tell for how long that was.
    if let Some(by_the_wall_s) = own.map(|it| left_by_the_wall_s(cx, &it)).filter(|&it| it > 0) {
        left_s = left_s.min(by_the_wall_s);
    }
    // No order that this one has replaced can outlast a day.
    let may_have_cut_short =
        own.is_some_and(|it| cx.counting.spent_s(cx.now, it.wait()) < AirOrder::LONGEST_S);
    if left_s == 0 && !may_have_cut_short {
        return None;
    }
    let (unconfirmed, unable, ended) = Default::default();
    let mut view =
        AirOrderView { number, allowance, left_s, is_logged: own.is_some(), unconfirmed, unable, ended };
    for boat in cx.fleet().boats {
        match word_of(tracks, boat.id) {
            Some(Obedience::Obeys(it)) if it == number => {}
            Some(Obedience::Ended(it)) if it == number => {
                view.ended.extend((left_s > 0).then_some(boat.name))
            }
            Some(Obedience::Unable) => view.unable.extend((left_s > 0).then_some(boat.name)),
            _ => view.unconfirmed.push(boat.name),
        }
    }
    (left_s > 0 || allowance == Allowance::Usual && !view.unconfirmed.is_empty()).then_some(view)
}
