//! Fetches the logs that have been asked for, a few boats at a time, and puts each together from its pieces.
//!
//! The next boat is asked only when one has answered or had its time. So the logs of a whole fleet take no more of the air
//! than those of a few boats, and only take longer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use driftnet_base::{Recent, Time};
use driftnet_release::{BitSet, BoatId, LogPiece, Roster};

use crate::{
    log::AuditAction,
    reports::{Heard, ReportTable},
    shore::Shore,
    timers::{GOT_LOGS_INTERVAL, LOG_FETCH_TIMEOUT},
    view::BoatLog,
};

/// Shore asks one boat at a time for each so many bits a second that the radio may use. The longest log is 38,400 bits and a
/// list goes every 10 s at most, so logs take at most 3% of that rate.
const RATE_FOR_EACH: f64 = 125_000.0;
const MOST_AT_ONCE: usize = 16;

#[derive(Default)]
pub(crate) struct Logs {
    fetches: BTreeMap<BoatId, Fetch>,
    /// The logs that the driver has yet to take and keep.
    arrived: VecDeque<BoatLog>,
    next_entry_from: Time,
}

#[derive(Default)]
struct Fetch {
    number: u32,
    /// When the boat's last turn began, and whether it then seemed to be in contact.
    turn: Option<(Time, bool)>,
    /// The pieces so far of its last two answers, by digest.
    answers: Recent<([u8; 4], BTreeMap<u8, Bytes>), 2>,
    /// Whether the whole log has come, and whether the driver has then saved it.
    is_done: bool,
    is_saved: bool,
}

impl Shore {
    pub(crate) fn poll_boat_log(&mut self) -> Option<BoatLog> {
        self.logs.arrived.pop_front()
    }

    /// A log that could not be saved is asked for again.
    pub(crate) fn handle_boat_log_saved(&mut self, boat: BoatId, is_saved: bool) {
        if let Some(fetch) = self.logs.fetches.get_mut(&boat).filter(|fetch| fetch.is_done) {
            (fetch.is_done, fetch.is_saved) = (is_saved, is_saved);
        }
    }

    /// Call when the state's requests may have changed.
    fn follow_log_requests(&mut self) {
        let (requests, fetches) = (self.state.instructions.log_requests(), &mut self.logs.fetches);
        fetches.retain(|boat, fetch| requests.get(boat) == Some(&fetch.number));
        for (boat, number) in requests {
            fetches.entry(boat).or_insert_with(|| Fetch { number, ..Fetch::default() });
        }
    }

    /// The boats whose turn it is, each with its request's number. Those that are out of contact take the places that are left.
    pub(super) fn logs_to_ask_for(&mut self, fleet: &Roster) -> Vec<(BoatId, u32)> {
        self.follow_log_requests();
        let (now, reports, radio) = (self.now, &self.reports, self.node.radio());
        let open = self
            .logs
            .fetches
            .iter_mut()
            .filter(|(boat, fetch)| !fetch.is_done && fleet.get(**boat).is_some());
        let mut open: Vec<_> =
            open.map(|(&boat, fetch)| (boat, fetch.turn(now, reports, boat), fetch)).collect();
        open.sort_by_key(|(_, (since, is_in_contact), fetch)| (!is_in_contact, *since, fetch.turn));
        open.truncate(
            ((radio.bits_per_second as f64 * radio.share / RATE_FOR_EACH) as usize).clamp(1, MOST_AT_ONCE),
        );
        open.iter_mut().for_each(|(_, turn, fetch)| fetch.turn = Some(*turn));
        open.into_iter().map(|(boat, _, fetch)| (boat, fetch.number)).collect()
    }

    /// Takes whatever came as a report and is none, since a log travels in that way.
    pub(crate) fn handle_log_piece(&mut self, bytes: &[u8]) {
        let Ok(piece) = LogPiece::verify(bytes, &self.credentials.roster, self.node.ledger().trust()) else {
            return;
        };
        self.follow_log_requests();
        let fetch = self.logs.fetches.get_mut(&piece.boat);
        let Some(fetch) = fetch.filter(|it| it.number == piece.answers && !it.is_done) else { return };
        let (_, mut pieces) = fetch.answers.take(|(digest, _)| *digest == piece.digest).unwrap_or_default();
        pieces.insert(piece.place, piece.bytes.clone());
        if pieces.len() < piece.count.into() {
            return fetch.answers.push((piece.digest, pieces));
        }
        fetch.is_done = true;
        let text = LogPiece::unpack(&Vec::from_iter(pieces.into_values()).concat());
        self.logs.arrived.push_back(BoatLog { boat: piece.boat, unix_s: self.clock.unix_s(self.now), text });
    }

    pub(crate) fn awaited_logs(&self) -> BitSet {
        let has_come =
            |boat, number| self.logs.fetches.get(&boat).is_some_and(|it| it.is_saved && it.number == number);
        let requests = self.state.instructions.log_requests().into_iter();
        requests.filter(|&(boat, number)| !has_come(boat, number)).map(|(boat, _)| boat.0).collect()
    }

    /// Writes in the audit log which logs have been saved, so that no shore asks for them again.
    pub(crate) fn note_arrived_logs(&mut self) {
        if self.now < self.logs.next_entry_from {
            return;
        }
        self.follow_log_requests();
        let mut by_request = BTreeMap::<_, BitSet>::new();
        for (boat, fetch) in self.logs.fetches.iter().filter(|(_, fetch)| fetch.is_saved) {
            by_request.entry(fetch.number).or_default().insert(boat.0);
        }
        for (number, boats) in by_request {
            self.logs.next_entry_from = self.now + GOT_LOGS_INTERVAL;
            self.audit(self.newest_version(), AuditAction::GotLogs { number, boats }, None);
        }
    }
}

impl Fetch {
    /// The turn that the boat is having, or else one that would begin now.
    fn turn(&self, now: Time, reports: &ReportTable, boat: BoatId) -> (Time, bool) {
        match self.turn {
            Some(turn) if now - turn.0 < LOG_FETCH_TIMEOUT => turn,
            Some((since, _)) => {
                (now, reports.silence(boat, now).is_some_and(|silence| silence < now - since))
            }
            None => (now, reports.heard(boat, now) == Heard::Lately),
        }
    }
}
