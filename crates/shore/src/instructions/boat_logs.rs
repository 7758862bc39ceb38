//! Fetches the logs that have been asked for, a few boats at a time, and puts each together from its pieces.
//!
//! The next boat is asked only when one has answered or had its time. So the logs of a whole fleet take no more of the air
//! than those of a few boats, and only take longer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use driftnet_base::{Recent, Time};
use driftnet_release::{BitSet, BoatId, LogPiece, Roster};

use crate::{
    context::{Context, TrackFacts},
    log::AuditAction,
    reports::{Heard, ReportTable},
    timers::{GOT_LOGS_INTERVAL, LOG_FETCH_TIMEOUT},
    view::BoatLog,
};

/// Shore asks one boat at a time for each so many bits a second that the radio may use. The longest log is 38,400 bits and a
/// list goes every 10 s at most, so logs take at most 3% of that rate.
const RATE_FOR_EACH: f64 = 125_000.0;
const MOST_AT_ONCE: usize = 16;

#[derive(Default)]
pub(crate) struct BoatLogs {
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

impl BoatLogs {
    pub fn poll(&mut self) -> Option<BoatLog> {
        self.arrived.pop_front()
    }

    /// A log that could not be saved is asked for again.
    pub fn handle_saved(&mut self, boat: BoatId, is_saved: bool) {
        if let Some(fetch) = self.fetches.get_mut(&boat).filter(|fetch| fetch.is_done) {
            (fetch.is_done, fetch.is_saved) = (is_saved, is_saved);
        }
    }

    /// Call when the state's requests may have changed.
    fn follow_requests(&mut self, cx: &Context) {
        let (requests, fetches) = (cx.state.instructions.log_requests(), &mut self.fetches);
        fetches.retain(|boat, fetch| requests.get(boat) == Some(&fetch.number));
        for (boat, number) in requests {
            fetches.entry(boat).or_insert_with(|| Fetch { number, ..Fetch::default() });
        }
    }

    /// The boats whose turn it is, each with its request's number. Those that are out of contact take the places that are left.
    pub(super) fn ask_in_turn(
        &mut self,
        TrackFacts { cx, reports, .. }: TrackFacts,
        fleet: &Roster,
    ) -> Vec<(BoatId, u32)> {
        self.follow_requests(cx);
        let (now, radio) = (cx.now, cx.node.radio());
        let open =
            self.fetches.iter_mut().filter(|(boat, fetch)| !fetch.is_done && fleet.get(**boat).is_some());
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
    pub fn handle_piece(&mut self, cx: &Context, bytes: &[u8]) {
        let Ok(piece) = LogPiece::verify(bytes, &cx.credentials.roster, cx.trust()) else {
            return;
        };
        self.follow_requests(cx);
        let fetch = self.fetches.get_mut(&piece.boat);
        let Some(fetch) = fetch.filter(|it| it.number == piece.answers && !it.is_done) else { return };
        let (_, mut pieces) = fetch.answers.take(|(digest, _)| *digest == piece.digest).unwrap_or_default();
        pieces.insert(piece.place, piece.bytes.clone());
        if pieces.len() < piece.count.into() {
            return fetch.answers.push((piece.digest, pieces));
        }
        fetch.is_done = true;
        let text = LogPiece::unpack(&Vec::from_iter(pieces.into_values()).concat());
        self.arrived.push_back(BoatLog { boat: piece.boat, unix_s: cx.unix_s(cx.now), text });
    }

    pub fn awaited(&self, cx: &Context) -> BitSet {
        let has_come =
            |boat, number| self.fetches.get(&boat).is_some_and(|it| it.is_saved && it.number == number);
        let requests = cx.state.instructions.log_requests().into_iter();
        requests.filter(|&(boat, number)| !has_come(boat, number)).map(|(boat, _)| boat.0).collect()
    }

    /// Says for the audit log which logs have been saved, so that no shore asks for them again.
    pub fn take_saved(&mut self, cx: &Context) -> Vec<AuditAction> {
        if cx.now < self.next_entry_from {
            return Vec::new();
        }
        self.follow_requests(cx);
        let mut by_request = BTreeMap::<_, BitSet>::new();
        for (boat, fetch) in self.fetches.iter().filter(|(_, fetch)| fetch.is_saved) {
            by_request.entry(fetch.number).or_default().insert(boat.0);
        }
        if !by_request.is_empty() {
            self.next_entry_from = cx.now + GOT_LOGS_INTERVAL;
        }
        by_request.into_iter().map(|(number, boats)| AuditAction::GotLogs { number, boats }).collect()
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
