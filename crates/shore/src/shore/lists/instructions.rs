//! Orders for particular boats: holds, and requests for their logs.
//!
//! Such an order is an entry in shore's log, so it outlasts a restart and reaches every shore. Each list then carries it to
//! those of its boats that have not answered. A boat confirms a hold in its reports, and `boat_logs` takes in the logs.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_node::Ticket;
use driftnet_release::{BitSet, Hold, Instruction, Roster, Task, TrackName};

use super::{
    holds::has_confirmed,
    turns::{Open, TURN_S, in_turn},
};
use crate::{
    log::AuditAction,
    orders::{Addressees, Refusal},
    reports::{Heard, ReportTable},
    shore::Shore,
};

/// Instructions take at most this many bytes of a list.
const MOST_BYTES: usize = 400;
/// Bounds the snapshots of shore's state.
const MOST_STANDING: usize = 2000;

impl Shore {
    pub(crate) fn ask_for_logs(&mut self, ticket: Ticket, whom: &Addressees) -> Result<(), Refusal> {
        let (boats, clock) = (self.addressed(whom)?, self.date_of_an_order());
        self.audit(
            self.newest_version(),
            AuditAction::AskedForLogs { whom: whom.to_string(), clock, boats },
            Some(ticket),
        );
        Ok(())
    }

    pub(super) fn addressed(&self, Addressees { names, labels }: &Addressees) -> Result<BitSet, Refusal> {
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

    /// What the next list is to carry, within `room` bytes.
    pub(crate) fn instructions_to_list(&mut self, fleet: &Roster, room: usize) -> Vec<Instruction> {
        if self.state.instructions.standing.is_empty() {
            return Vec::new();
        }
        let mut owed = BTreeSet::from_iter(self.logs_to_ask_for(fleet));
        for (track, roster, reports) in self.every_track() {
            let lacking = self.latest_holds(track).into_iter().filter(|(boat, standing)| {
                roster.get(*boat).is_some()
                    && !has_confirmed(reports, *boat, standing)
                    && self.is_under_these_keys(standing)
            });
            owed.extend(lacking.map(|(boat, standing)| (boat, standing.number)));
        }
        let standing = self.state.instructions.standing.iter();
        let open = standing.filter_map(|it| it.only_for(|boat| owed.contains(&(boat, it.number))));
        in_turn(open.map(|it| self.ready_to_list(it)).collect(), self.verdict_clock().0, room.min(MOST_BYTES))
    }

    fn ready_to_list(&self, mut instruction: Instruction) -> Open {
        let standing = self.state.instructions.hold_in(&instruction);
        if let Some(standing) = standing.filter(|it| it.counted.is_some()) {
            // No clock passes this date, so no later list shortens the hold.
            instruction.task =
                Task::Hold(Hold { since: u32::MAX, length_s: self.left_s(&standing), ..standing.hold });
        }
        let is_in_contact =
            instruction.boats().any(|boat| self.reports.heard(boat, self.now) == Heard::Lately);
        Open { instruction, is_in_contact, is_new: standing.is_none_or(|it| self.spent_s(&it) < TURN_S) }
    }

    /// Each track, with the boats that run it and their reports. Call while shore attends to the default track.
    pub(super) fn every_track(&self) -> impl Iterator<Item = (TrackName, Roster, &ReportTable)> {
        let others = self.other_tracks.iter().map(|(&track, parts)| (track, &parts.reports));
        let tracks = [(TrackName::DEFAULT, &self.reports)].into_iter().chain(others);
        tracks.map(|(track, reports)| (track, self.credentials.roster(self.node.ledger_of(track)), reports))
    }
}

/// Whether two lists give the same orders to the same boats. The time that is left of a hold is no news.
pub(super) fn are_the_same_orders(one: &[Instruction], other: &[Instruction]) -> bool {
    let orders = |list: &[Instruction]| {
        Vec::from_iter(list.iter().flat_map(|it| it.boats().map(|boat| (it.number, boat))))
    };
    orders(one) == orders(other)
}
