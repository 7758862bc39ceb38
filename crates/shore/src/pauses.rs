//! How the operator's pause of a rollout gets to the boats, and who has confirmed it.
//!
//! The entry of a `pause` or a `resume` carries a numbered [`PauseOrder`]. Every shore that can sign does so for its log,
//! whenever its own node lacks the order: after the order, a start or a rotation. That node spreads it as any station does, and
//! so also hears of any later order that the fleet has and the log has lost.
//!
//! A rotation voids the fleet's orders, perhaps before shore has heard them. A boat then obeys its [`VoidedPause`], and tells shore
//! of it, until shore signs an order that replaces it. An order that frees boats and may be old is signed as being in doubt, and
//! so replaces no later pause.

use std::collections::BTreeMap;

use driftnet_release::{
    BoatId, Epoch, PauseOrder, PauseReceipt, Release, ReleaseId, Report, Stops, Version, VoidedPause,
};

use crate::{
    context::{Context, TrackFacts},
    instructions::{date_of_an_order, is_credible},
    log::{AuditAction, LoggedPause},
    view::PauseView,
};

/// The first release of Driftnet whose boats obey a pause.
const FIRST_THAT_OBEYS: [u8; 3] = [0, 5, 0];

/// What the boats are to be told of the operator's entry. A number passes the last in the log and the last at sea, and keeps
/// up with the clock in case neither is known.
pub(crate) fn order_for(track: TrackFacts, version: Version, action: &AuditAction) -> Option<PauseOrder> {
    let stops = match action {
        AuditAction::Paused => Stops::All,
        AuditAction::Resumed => Stops::Nobody,
        _ => return None,
    };
    let release = track.ledger.live_release(version).ok()?;
    let own = track.state.steering.pauses.of(version).map(|it| it.number);
    let last = own.max(at_sea(track, release).map(|it| it.number)).unwrap_or(0);
    let number = last.saturating_add(1).max(date_of_an_order(track.cx));
    Some(PauseOrder { track: track.name, release: release.id(), number, stops, is_in_doubt: false })
}

fn logged(track: TrackFacts, release: &Release) -> Option<PauseOrder> {
    let steering = &track.state.steering;
    let own @ LoggedPause { release: named, number, stops, .. } = steering.pauses.of(release.version)?;
    let applies = match named {
        Some(named) => named == release.id(),
        // An old log is full of pauses that have ended, and that no boat ever heard of.
        None if stops == Stops::Nobody => track.cx.node.pause_of(release).is_some(),
        None => steering.is_paused(release.version),
    };
    applies.then_some(PauseOrder {
        track: track.name,
        release: release.id(),
        number,
        stops,
        is_in_doubt: own.is_in_doubt(),
    })
}

/// A thief's number must not use up all those above it, since the log outlasts the rotation that voids his order.
fn at_sea(track: TrackFacts, release: &Release) -> Option<PauseOrder> {
    track.cx.node.pause_of(release).filter(|it| is_credible(track.cx, it.number))
}

/// The orders in the log that are due to be signed.
pub(crate) fn to_sign(track: TrackFacts) -> Vec<PauseOrder> {
    let is_due = |release: &Release, own: &PauseOrder| {
        track.cx.node.pause_of(release).is_none_or(|held| held.rank() < own.rank())
    };
    track
        .ledger
        .live()
        .filter_map(|release| logged(track, release).filter(|it| is_due(release, it)))
        .collect()
}

/// What shore must do about an order that the fleet has and the log lacks.
pub(crate) enum Lesson {
    /// Shore pauses the rollout, even if this is a resume, since a shore that has lost orders must wait for the operator.
    Enter(Version, PauseOrder),
    /// The pause was a thief's, and this resume ends it. Every other order outranks that.
    End(PauseOrder),
}

pub(crate) fn to_learn(track: TrackFacts, receipts: &Receipts) -> Option<Lesson> {
    track.ledger.live().find_map(|release| {
        standing_lesson(track, release)
            .or_else(|| voided_lesson(track, release, *receipts.voided.get(&release.id())?))
    })
}

/// A resume is learnt only if a restore may have lost it. Any other is a thief's, and the next rotation must undo it.
fn standing_lesson(track: TrackFacts, release: &Release) -> Option<Lesson> {
    let (heard, own) = (at_sea(track, release)?, track.state.steering.pauses.of(release.version));
    let may_be_lost = heard.is_a_pause() || own.is_some_and(|it| it.may_be_old && it.stops != Stops::Nobody);
    let is_later = own.is_none_or(|own| own.rank() < heard.rank());
    // The boats in reach may have missed a later order.
    let is_in_doubt = heard.stops != Stops::All && own.is_none_or(|it| it.may_be_old);
    (may_be_lost && is_later).then_some(Lesson::Enter(release.version, PauseOrder { is_in_doubt, ..heard }))
}

/// The second lesson for a release, at the latest, is a pause that is in no doubt. So no boat can go on pausing it in this way.
fn voided_lesson(track: TrackFacts, release: &Release, voided: PauseOrder) -> Option<Lesson> {
    let mut known = logged(track, release).into_iter().chain(track.cx.node.pause_of(release));
    if known.any(|it| it.replaces_voided(&voided)) {
        return None;
    }
    // At a restored shore, even a thief's pause may have replaced one of the operator's.
    let is_credible = is_credible(track.cx, voided.number);
    if !is_credible && track.cx.state.restores.is_empty() && track.cx.node.pause_of(release).is_none() {
        return Some(Lesson::End(PauseOrder {
            number: 0,
            stops: Stops::Nobody,
            is_in_doubt: false,
            ..voided
        }));
    }
    // A pause that frees some boats keeps its number, so that it leaves a later one in force.
    let own = track.state.steering.pauses.of(release.version);
    let is_first = own.is_none_or(|it| it.stops == Stops::Nobody && it.rank() < voided.rank());
    let order = match voided.stops {
        Stops::AllButStagedBy(_) if is_credible && is_first => PauseOrder { is_in_doubt: true, ..voided },
        _ => order_for(track, release.version, &AuditAction::Paused)?,
    };
    Some(Lesson::Enter(release.version, order))
}

/// The pause that boats are to obey: the later of the log's order and the fleet's.
fn in_force(track: TrackFacts, release: &Release) -> Option<PauseOrder> {
    let known = logged(track, release).into_iter().chain(track.cx.node.pause_of(release));
    known.max_by_key(PauseOrder::rank).filter(PauseOrder::is_a_pause)
}

pub(crate) fn is_in_force(track: TrackFacts, version: Version) -> bool {
    track.ledger.release(version).is_some_and(|release| in_force(track, release).is_some())
}

/// What the boats have said of the pauses that stop them.
#[derive(Default)]
pub(crate) struct Receipts {
    /// Each boat's last receipt for each pause that shore holds.
    standing: BTreeMap<ReleaseId, BTreeMap<BoatId, PauseReceipt>>,
    /// The latest voided pause of each live release that no order which shore holds replaces.
    voided: BTreeMap<ReleaseId, PauseOrder>,
}

impl Receipts {
    pub fn hear(&mut self, cx: &Context, bytes: &[u8]) {
        if let Ok((order, signed_in)) = VoidedPause::verify(bytes, &cx.credentials.roster, cx.trust()) {
            return self.hear_voided(cx, order, signed_in);
        }
        let Ok(receipt) = PauseReceipt::verify(bytes, &cx.credentials.roster, cx.trust()) else { return };
        let held = || cx.node.pauses_to_pass_on().map(|(it, _)| it);
        self.standing.retain(|&release, _| held().any(|it| it.release == release && it.is_a_pause()));
        if held().any(|it| is_for(&receipt, &it, cx)) {
            self.standing.entry(receipt.release).or_default().insert(receipt.boat, *receipt);
        }
    }

    /// A key that was retired before a release was made has no say in it.
    fn hear_voided(&mut self, cx: &Context, order: PauseOrder, signed_in: Epoch) {
        let unordered = |order: &PauseOrder| {
            let release =
                cx.node.ledgers().of(order.track).ok()?.live().find(|it| it.id() == order.release)?;
            cx.node.pause_of(release).is_none_or(|it| !it.replaces_voided(order)).then_some(release)
        };
        self.voided.retain(|_, it| unordered(it).is_some());
        if unordered(&order).is_some_and(|release| release.epoch <= signed_in) {
            let known = self.voided.entry(order.release).or_insert(order);
            *known = std::cmp::max_by_key(*known, order, PauseOrder::rank);
        }
    }

    /// A boat with a clone confirms nothing, since the other may lack the order.
    fn has(&self, track: TrackFacts, order: &PauseOrder, boat: BoatId) -> bool {
        let is_current = |receipt: &PauseReceipt| {
            is_for(receipt, order, track.cx)
                && track.reports.report(boat).is_none_or(|report| report.boot == receipt.boot)
        };
        self.standing.get(&order.release).and_then(|it| it.get(&boat)).is_some_and(is_current)
            && !track.is_cloned(boat)
    }

    /// The pauses of the releases that some staged boat has yet to run, newest first.
    pub fn shown(&self, track: TrackFacts) -> Vec<PauseView> {
        track
            .ledger
            .live()
            .filter_map(|release| self.view(track, release, in_force(track, release)?))
            .collect()
    }

    fn view(&self, track: TrackFacts, release: &Release, order: PauseOrder) -> Option<PauseView> {
        let (confirmed, unconfirmed, unable, freed) = Default::default();
        let mut view = PauseView { version: release.version, confirmed, unconfirmed, unable, freed };
        let runs_it = |report: &Report| report.state.running >= Some(release.version);
        let mut staged = track.roster().boats;
        staged.retain(|it| {
            track.ledger.allows(release, it.id) && !track.reports.report(it.id).is_some_and(runs_it)
        });
        let is_of_note = !staged.is_empty() || track.state.steering.rollout_of(release.version).is_some();
        for boat in staged {
            let is_too_old = |report: &Report| report.diagnosis.daemon < FIRST_THAT_OBEYS;
            let group = match () {
                () if !order.stops(boat.id, track.ledger.stages(release)) => &mut view.freed,
                () if self.has(track, &order, boat.id) => &mut view.confirmed,
                () if track.reports.report(boat.id).is_some_and(is_too_old) => &mut view.unable,
                () => &mut view.unconfirmed,
            };
            group.push(boat.name);
        }
        is_of_note.then_some(view)
    }
}

fn is_for(receipt: &PauseReceipt, order: &PauseOrder, cx: &Context) -> bool {
    (receipt.epoch, receipt.release, receipt.number) == (cx.trust().epoch(), order.release, order.number)
}
