//! Shore's part in the history: it checks and dates what boats send, has its driver file that, and answers the boats.
//!
//! - `receipts`: when a boat may be told that its entries are safe.
//! - `readings`: which reports are kept, to show health over time.
//! - `fetching`: how a shore gets what another has, when the two meet.
//! - `sharing`: how several shores then keep their chronicles alike.
//! - `scope`: which boats a question must consider.
//!
//! Shore holds history in memory only in passing, and nothing else that it does waits for any of this.

mod fetching;
mod readings;
mod receipts;
mod scope;
mod sharing;

use std::collections::VecDeque;

use driftnet_base::Time;
use driftnet_history::{DatedPiece, Filed, Filing, Lookup, When};
use driftnet_release::{
    BoatId, Report,
    journal::{LastList, Piece, Tag},
};
use driftnet_store::Place;

pub(crate) use self::receipts::Receipts;
pub use self::scope::Scope;
use self::{fetching::Fetching, readings::Readings, receipts::Keeper, sharing::Sharing};
use crate::{
    backhaul::{Body, HistoryMessage},
    context::Context,
    view::ShoreView,
};

/// Filings beyond this many are dropped. Their boats send the entries again when shore finds that it lacks them.
const MOST_WAITING: usize = 1024;
/// Shore's wall clock and that of its lists are each read in whole seconds, and another shore's lists may be a second ahead.
const CLOCK_SLACK_S: u64 = 3;

#[derive(Default)]
pub(crate) struct Historian {
    waiting: VecDeque<Filing>,
    pub receipts: Receipts,
    readings: Readings,
    fetching: Fetching,
    sharing: Sharing,
}

impl Historian {
    pub fn poll(&mut self) -> Option<Filing> {
        self.waiting.pop_front()
    }

    fn file(&mut self, cx: &Context, filing: Option<Filing>) {
        let Some(filing) = filing.filter(|_| self.waiting.len() < MOST_WAITING) else { return };
        if let Filing::Piece(DatedPiece { boat, .. })
        | Filing::Reading(boat, ..)
        | Filing::Runs(boat, _)
        | Filing::Fetched { boat, .. } = filing
        {
            let member = cx.credentials.roster.ever_enrolled(cx.trust()).find(|it| it.id == boat);
            self.waiting.extend(member.map(|it| Filing::Name(boat, it.name.clone())));
        }
        self.waiting.push_back(filing);
    }

    /// Takes whatever came as a report and is none. `boot` is the one that shore's lists carry.
    pub fn handle_piece(&mut self, cx: &Context, boot: u32, bytes: &[u8]) {
        let Ok(piece) = Piece::verify(bytes, &cx.credentials.roster, cx.trust()) else { return };
        let tag = Tag::of(bytes);
        if self.receipts.expect(piece.boat, tag, piece.wants_receipt) {
            let written = written(cx, piece.last_list.filter(|list| list.shore_boot == boot));
            self.file(cx, Some(Filing::Piece(DatedPiece::new(&piece, tag, written))));
        }
    }

    /// Takes a boat's latest report, which cannot be a replay.
    pub fn handle_report(&mut self, cx: &Context, report: &Report, written_at: Time) {
        let unix_s = cx.unix_s(cx.now).saturating_sub((cx.now - written_at).as_secs());
        let reading = self.readings.take(written_at, unix_s, report);
        self.file(cx, reading.map(|it| Filing::Reading(report.boat, report.track, it)));
    }

    pub fn handle_filed(&mut self, cx: &mut Context, place: Place, filed: Filed) {
        match filed {
            Filed::Piece(boat, tag, receipt) if cx.stands_alone() => {
                self.receipts.note(boat, tag, receipt, Keeper::Place(place))
            }
            Filed::Piece(boat, tag, receipt) if place == Place::Data => {
                cx.backhaul.tell_shores(&Body::History(HistoryMessage::Filed(boat, tag, receipt)));
                self.receipts.note(boat, tag, receipt, Keeper::Shore(cx.node.id()));
            }
            Filed::Piece(..) => {}
            Filed::Chronicle(boat, chronicle) => self.sharing.handle_read(cx, boat, &chronicle),
            Filed::ToAsk { shore, boat, own } => {
                cx.backhaul.tell(shore, Body::History(HistoryMessage::Wants(boat, own)))
            }
            Filed::ToTell { shore, boat, more } => {
                let parts = more.parts().map(|part| HistoryMessage::Part(boat, part));
                parts
                    .chain([HistoryMessage::End(boat)])
                    .for_each(|it| cx.backhaul.tell(shore, Body::History(it)));
            }
            Filed::Fetched { shore, boat } => {
                self.fetching.handle_filed(shore, boat);
                self.fetch(cx);
            }
            Filed::BegunAgain => self.fetching = Fetching::default(),
        }
    }

    /// Takes a message from another shore.
    pub fn handle_message(&mut self, cx: &Context, from: BoatId, message: HistoryMessage) {
        let filing = match message {
            HistoryMessage::Filed(boat, tag, receipt) => {
                return self.receipts.note(boat, tag, receipt, Keeper::Shore(from));
            }
            HistoryMessage::Holds(boat, fingerprint) => self.sharing.handle_claim(from, boat, fingerprint),
            HistoryMessage::Runs(boat, runs) => Filing::Runs(boat, runs),
            HistoryMessage::Wants(boat, theirs) => Filing::Read(boat, Lookup::ToTell(from, theirs)),
            HistoryMessage::Part(boat, part) => return self.fetching.handle_part(cx.now, from, boat, part),
            HistoryMessage::End(boat) => match self.fetching.handle_end(from, boat) {
                Some(fetched) => fetched,
                None => return self.fetch(cx),
            },
        };
        self.file(cx, Some(filing));
    }

    /// The shore may have had more entries while there was no connection.
    pub fn handle_connected(&mut self, shore: BoatId) {
        self.fetching.begin_again_with(shore);
    }

    fn fetch(&mut self, cx: &Context) {
        self.fetching.review(cx).into_iter().for_each(|read| self.file(cx, Some(read)));
    }

    /// Marks each other shore that may have entries which this one lacks.
    pub fn mark_awaited(&self, cx: &Context, mut shores: Vec<ShoreView>) -> Vec<ShoreView> {
        for view in shores.iter_mut().filter(|it| !it.is_here) {
            let connected = cx.backhaul.shores().find(|(_, standing)| standing.name == view.name);
            view.is_history_awaited = !connected.is_some_and(|(shore, _)| self.fetching.has_all_of(shore));
        }
        shores
    }

    pub fn review(&mut self, cx: &Context) {
        let read = self.sharing.review(cx);
        self.file(cx, read);
        self.fetch(cx);
    }
}

/// A piece was written before it came, and after the list that it names. The lists' clock need not agree with the wall's, so it
/// only tells how long ago that was signed.
fn written(cx: &Context, list: Option<LastList>) -> When {
    let now_s = cx.unix_s(cx.now);
    let latest = (now_s + CLOCK_SLACK_S - 1) * 1000;
    let earliest = list.and_then(|list| {
        let age_s = cx.verdict_clock().0.checked_sub(list.clock)?;
        let signed = When::from(now_s.checked_sub(u64::from(age_s) + CLOCK_SLACK_S)? * 1000);
        Some(signed.moved(0, list.ago_ms.into()).earliest)
    });
    When { earliest: earliest.filter(|&it| it <= latest).unwrap_or(0), latest }
}
