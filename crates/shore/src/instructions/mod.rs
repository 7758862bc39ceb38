//! Orders for particular boats: holds, and requests for their logs.
//!
//! Such an order is an entry in shore's log, so it outlasts a restart and reaches every shore. Each list then carries it to
//! those of its boats that have not answered. A boat confirms a hold in its reports.
//!
//! - `holds`, `numbers`, `own_orders`: the operator's holds, their numbers, and those that shore gives again or ends.
//! - `boat_logs`: the requests for logs.
//! - `turns`: which orders a list carries, if it has no room for all.

mod boat_logs;
mod holds;
mod numbers;
mod own_orders;
mod turns;

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{BitSet, Hold, Instruction, Roster, Task};

pub(crate) use self::{
    boat_logs::BoatLogs,
    holds::hold,
    numbers::{Holds, date_of_an_order, is_credible},
};
use self::{
    holds::{has_confirmed, latest_holds, left_s, spent_s},
    turns::{Open, TURN_S, in_turn},
};
use crate::{
    context::TrackFacts,
    log::AuditAction,
    orders::{Addressees, Refusal},
    reports::Heard,
};

/// Instructions take at most this many bytes of a list.
const MOST_BYTES: usize = 400;

pub(crate) fn ask_for_logs(track: TrackFacts, whom: &Addressees) -> Result<AuditAction, Refusal> {
    let (boats, clock) = (addressed(track, whom)?, date_of_an_order(track.cx));
    Ok(AuditAction::AskedForLogs { whom: whom.to_string(), clock, boats })
}

fn addressed(track: TrackFacts, Addressees { names, labels }: &Addressees) -> Result<BitSet, Refusal> {
    let ledger = track.ledger;
    let mut roster = track.roster();
    if names.is_empty() {
        roster.boats.retain(|boat| ledger.trust().selects(labels, boat.id));
        ledger.trust().check_selection(labels, &roster)?;
        return Ok(roster.boats.iter().map(|boat| boat.id.0).collect());
    }
    let ids: BTreeMap<_, _> = roster.boats.iter().map(|boat| (&boat.name, boat.id.0)).collect();
    names.iter().map(|name| ids.get(name).copied().ok_or_else(|| Refusal::NoSuchBoat(name.clone()))).collect()
}

/// What the next list is to carry, within `room` bytes. The default track is the first of the `tracks`.
pub(crate) fn to_list(
    tracks: &[TrackFacts],
    holds: &Holds,
    logs: &mut BoatLogs,
    fleet: &Roster,
    room: usize,
) -> Vec<Instruction> {
    let (main, cx) = (tracks[0], tracks[0].cx);
    if cx.state.instructions.standing.is_empty() {
        return Vec::new();
    }
    let mut owed = BTreeSet::from_iter(logs.ask_in_turn(main, fleet));
    for track in tracks {
        let roster = track.roster();
        let lacking = latest_holds(cx, track.name).into_iter().filter(|(boat, standing)| {
            roster.get(*boat).is_some()
                && !has_confirmed(track.reports, *boat, standing)
                && holds.is_under_these_keys(cx, standing)
        });
        owed.extend(lacking.map(|(boat, standing)| (boat, standing.number)));
    }
    let standing = cx.state.instructions.standing.iter();
    let open = standing.filter_map(|it| it.only_for(|boat| owed.contains(&(boat, it.number))));
    in_turn(open.map(|it| ready_to_list(main, it)).collect(), cx.verdict_clock().0, room.min(MOST_BYTES))
}

fn ready_to_list(track: TrackFacts, mut instruction: Instruction) -> Open {
    let standing = track.cx.state.instructions.hold_in(&instruction);
    if let Some(standing) = standing.filter(|it| it.counted.is_some()) {
        // No clock passes this date, so no later list shortens the hold.
        instruction.task =
            Task::Hold(Hold { since: u32::MAX, length_s: left_s(track.cx, &standing), ..standing.hold });
    }
    let is_in_contact =
        instruction.boats().any(|boat| track.reports.heard(boat, track.cx.now) == Heard::Lately);
    Open { instruction, is_in_contact, is_new: standing.is_none_or(|it| spent_s(track.cx, &it) < TURN_S) }
}

/// Whether two lists give the same orders to the same boats. The time that is left of a hold is no news.
pub(crate) fn are_the_same_orders(one: &[Instruction], other: &[Instruction]) -> bool {
    let orders = |list: &[Instruction]| {
        Vec::from_iter(list.iter().flat_map(|it| it.boats().map(|boat| (it.number, boat))))
    };
    orders(one) == orders(other)
}
