//! Orders for particular boats: holds, and requests for their logs.
//!
//! Such an order is an entry in shore's log, so it outlasts a restart and reaches every shore. Each list then carries it to
//! those of its boats that have not answered. A boat confirms a hold in its reports, and `boat_logs` takes in the logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use driftnet_node::Ticket;
use driftnet_release::{BitSet, BoatId, Hold, Instruction, Roster, Task, TrackName};

use crate::{
    log::AuditAction,
    orders::{Addressees, Refusal},
    reports::ReportTable,
    shore::Shore,
    view::HoldView,
};

/// Instructions take at most this many bytes of a list.
const MOST_BYTES: usize = 400;
/// If they do not all fit, the next ones are listed after this many seconds. A new order goes first for as long.
const TURN_S: u32 = 30;
/// Bounds the snapshots of shore's state.
const MOST_STANDING: usize = 2000;
/// Orders that come faster than one a second get numbers that are ahead of the clock. Only a thief's are further ahead than this.
const MOST_AHEAD: u32 = 3600;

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
            Hold { track, since: self.verdict_clock().0, length_s: length.as_secs_f64().ceil() as u32 };
        let boats = self.addressed(whom)?;
        self.audit(
            self.newest_version(),
            AuditAction::Held { whom: whom.to_string(), hold, boats },
            Some(ticket),
        );
        Ok(())
    }

    pub(crate) fn ask_for_logs(&mut self, ticket: Ticket, whom: &Addressees) -> Result<(), Refusal> {
        let (boats, clock) = (self.addressed(whom)?, self.verdict_clock().0);
        self.audit(
            self.newest_version(),
            AuditAction::AskedForLogs { whom: whom.to_string(), clock, boats },
            Some(ticket),
        );
        Ok(())
    }

    /// The highest number that one of these boats obeys, if it is of an order that the log has lost.
    pub(crate) fn lost_number(&self, boats: &BitSet, clock: u32) -> Option<u32> {
        let tables = self.other_tracks.values().map(|it| &it.reports).chain([&self.reports]);
        let obeyed =
            tables.flat_map(|it| boats.iter().filter_map(|boat| it.report(BoatId(boat))?.health.shore_hold));
        obeyed
            .filter(|&it| !self.state.instructions.has_reached(it) && it.saturating_sub(clock) <= MOST_AHEAD)
            .max()
    }

    fn addressed(&self, Addressees { names, labels }: &Addressees) -> Result<BitSet, Refusal> {
        let ledger = self.node.ledger_of(self.track);
        let mut roster = self.credentials.roster(ledger);
        // An order for every boat replaces the others, so it is always taken.
        if self.state.instructions.standing.len() >= MOST_STANDING
            && !(names.is_empty() && labels.is_everyone())
        {
            return Err(Refusal::TooManyInstructions(MOST_STANDING));
        }
        if names.is_empty() {
            roster.boats.retain(|boat| ledger.trust().selects(labels, boat.id));
            ledger.trust().check_selection(labels, &roster)?;
            return Ok(roster.boats.iter().map(|boat| boat.id.0).collect());
        }
        let ids: BTreeMap<_, _> = roster.boats.iter().map(|boat| (&boat.name, boat.id.0)).collect();
        names
            .iter()
            .map(|name| ids.get(name).copied().ok_or_else(|| Refusal::NoSuchBoat(name.clone())))
            .collect()
    }

    /// The holds on the track that shore is attending to.
    pub(crate) fn holds(&self) -> BTreeMap<BoatId, HoldView> {
        let clock = self.verdict_clock().0;
        let view = |(boat, (number, hold)): (_, (_, Hold))| {
            let confirmed = has_confirmed(&self.reports, boat, number);
            // The boat's own count decides, should shore's clock have been set back.
            let is_over = confirmed && self.reports.report(boat).is_some_and(|report| !report.health.is_held);
            let left_s = if is_over { 0 } else { hold.left_s(clock) };
            (boat, HoldView { left_s, confirmed })
        };
        // A restored shore may lack the order that a boat obeys, in place of one from its backup. Only a thief's has a number
        // that stays ahead of the clock.
        let is_latest = |&(boat, (number, _)): &(BoatId, (u32, Hold))| {
            let obeyed = self.reports.report(boat).and_then(|report| report.health.shore_hold);
            !self.state.instructions.is_from_a_backup(number)
                || obeyed.is_none_or(|obeyed| obeyed <= number || obeyed > clock)
        };
        let holds = self.state.instructions.holds(self.track, clock).into_iter().filter(is_latest).map(view);
        holds.filter(|(_, hold)| hold.left_s > 0 || !hold.confirmed).collect()
    }

    /// What the next list is to carry, within `room` bytes.
    pub(crate) fn instructions_to_list(&mut self, fleet: &Roster, room: usize) -> Vec<Instruction> {
        if self.state.instructions.standing.is_empty() {
            return Vec::new();
        }
        let mut by_track =
            vec![(TrackName::DEFAULT, self.unconfirmed(TrackName::DEFAULT, fleet, &self.reports))];
        for (&track, (roster, parts)) in self.other_tracks.keys().zip(self.other_tracks()) {
            by_track.push((track, self.unconfirmed(track, &roster, &parts.reports)));
        }
        let mut owed = BTreeSet::from_iter(self.logs_to_ask_for(fleet));
        owed.extend(by_track.iter().flat_map(|(_, owed)| owed));
        let (mut open, mut held_since) = (Vec::new(), BTreeSet::new());
        for order in self.state.instructions.standing.iter().rev() {
            // After a rotation, a boat takes whatever order it hears. So none is listed for a track on which it is replaced.
            let is_for_all = matches!(order.task, Task::Hold(Hold { track: None, .. }));
            let is_split = |boat| is_for_all && held_since.contains(&boat);
            open.extend(order.only_for(|boat| !is_split(boat) && owed.contains(&(boat, order.number))));
            let Task::Hold(hold) = order.task else { continue };
            for (track, owed) in &by_track {
                let mut part = order.only_for(|boat| is_split(boat) && owed.contains(&(boat, order.number)));
                part.iter_mut().for_each(|it| it.task = Task::Hold(Hold { track: Some(*track), ..hold }));
                open.extend(part);
            }
            held_since.extend(order.boats());
        }
        open.reverse();
        in_turn(open, self.verdict_clock().0, room.min(MOST_BYTES))
    }

    /// Each boat that has not confirmed its latest hold on the track, with that hold's number.
    fn unconfirmed(
        &self,
        track: TrackName,
        roster: &Roster,
        reports: &ReportTable,
    ) -> BTreeSet<(BoatId, u32)> {
        let holds = self.state.instructions.holds(track, self.verdict_clock().0).into_iter();
        // After a rotation a boat takes any order, so one that may have been replaced goes only to a boat that is behind it.
        let may_be_old = self.may_be_old_unasked(self.now).is_some();
        let lacks = |boat, number| match may_be_old || self.state.instructions.is_from_a_backup(number) {
            true => reports.report(boat).is_some_and(|report| report.health.shore_hold < Some(number)),
            false => !has_confirmed(reports, boat, number),
        };
        let is_owed = |&(boat, number): &_| roster.get(boat).is_some() && lacks(boat, number);
        holds.map(|(boat, (number, _))| (boat, number)).filter(is_owed).collect()
    }
}

fn has_confirmed(reports: &ReportTable, boat: BoatId, number: u32) -> bool {
    !reports.is_cloned(boat)
        && reports.report(boat).is_some_and(|report| report.health.shore_hold == Some(number))
}

/// Those of the instructions that have their turn at this clock, oldest first.
fn in_turn(mut open: Vec<Instruction>, clock: u32, mut room: usize) -> Vec<Instruction> {
    let fewest_listed = room / open.iter().map(Instruction::size).max().unwrap_or(1);
    let first = ((clock / TURN_S) as usize * fewest_listed).checked_rem(open.len());
    open.rotate_left(first.unwrap_or(0));
    open.sort_by_key(|it| clock.saturating_sub(it.number) >= TURN_S);
    open.retain(|it| room.checked_sub(it.size()).inspect(|&left| room = left).is_some());
    open.sort_by_key(|it| (it.number, it.boats().next()));
    open
}
