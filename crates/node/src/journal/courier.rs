//! Decides when a boat sends which part of its journal.
//!
//! The boat sends each entry once, and an empty piece now and then to say that nothing has changed. Shore keeps a piece only
//! if it has the entry before it. So one receipt covers all earlier entries, and any piece shows a shore what it has lost.
//! Nothing is sent again unless shore asks. The boat then sends one piece and waits, because a list has only one answer for each
//! boat, and that of a later piece would not tell whether to go back further.

use std::time::Duration;

use driftnet_base::{Recent, Rng, Time, backoff};
use driftnet_release::{
    BoatId, MissingList, Stamp,
    journal::{LastList, Receipt, Tag},
};

use super::{
    book::{Book, Position},
    timers::{FIRST_BEAT, FIRST_LIST_TIMEOUT, LONGEST_BEAT, MIN_SPREAD, PROBE_TIMEOUT, SPREAD_PER_BOAT},
};

/// A boat that has heard no list paces itself as one of so many.
const USUAL_FLEET: u16 = 1000;
/// How many entries a boat first goes back by, if shore lacks one that it had kept. The step then doubles.
const FIRST_STEP_BACK: Position = 16;

pub(super) struct Courier {
    /// Its own, so that the journal changes no other draw of the station's.
    rng: Rng,
    began: Time,
    /// The entries before this have been sent.
    sent: Position,
    /// The latest pieces, each with the positions at which it began and ended.
    unanswered: Recent<(Tag, Position, Position), 16>,
    step_back: Position,
    /// The last piece had no room for some entries, or shore has asked for some again.
    is_behind: bool,
    probe: Probe,
    /// When the next piece is to leave, once that has been drawn.
    turn: Option<Time>,
    /// How many empty pieces have followed the last entry, and when the next is due.
    beats: (u32, Time),
    list: Option<HeardList>,
}

/// The first piece after shore has said that it lacks entries.
#[derive(Clone, Copy, PartialEq)]
enum Probe {
    None,
    Due,
    AwaitedUntil(Time),
}

struct HeardList {
    stamp: Stamp,
    clock: u32,
    boats: u16,
    heard_at: Time,
}

impl Courier {
    pub fn new(now: Time, rng: Rng, book: &Book) -> Self {
        Self {
            rng,
            began: now,
            sent: book.kept,
            unanswered: Recent::default(),
            step_back: FIRST_STEP_BACK,
            is_behind: false,
            probe: Probe::None,
            turn: None,
            beats: (0, now + FIRST_BEAT),
            list: None,
        }
    }

    /// Takes the latest list that the boat holds, and any receipts in it.
    pub fn follow(&mut self, now: Time, boat: BoatId, list: &MissingList, book: &mut Book) {
        if self.list.as_ref().is_some_and(|last| last.stamp == list.stamp) {
            return;
        }
        let MissingList { stamp, clock, boats_per_shore: boats, .. } = *list;
        if self.list.replace(HeardList { stamp, clock, boats, heard_at: now }).is_none() {
            // Any turn was drawn for a fleet of another size.
            self.turn = None;
        }
        let answered = |unanswered: &Recent<(Tag, Position, Position), 16>, receipt| {
            let named = unanswered.iter().filter(|it| list.answered.contains(&(boat, it.0.answer(receipt))));
            named.map(|&(_, from, end)| (from, end)).max()
        };
        if let Some((_, end)) = answered(&self.unanswered, Receipt::Kept).filter(|it| it.1 > book.kept) {
            (book.kept, self.step_back) = (end, FIRST_STEP_BACK);
            self.probe = Probe::None;
        }
        if let Some((from, _)) = answered(&self.unanswered, Receipt::Lacking) {
            if from <= book.kept {
                book.kept = from.saturating_sub(self.step_back).max(book.oldest());
                self.step_back = self.step_back.saturating_mul(2);
            }
            (self.sent, self.unanswered, self.is_behind) = (book.kept, Recent::default(), true);
            // Shore refuses no piece that begins with the oldest entry.
            self.probe = if book.kept > book.oldest() { Probe::Due } else { Probe::None };
        }
    }

    pub fn last_list(&self, now: Time) -> Option<LastList> {
        let HeardList { stamp, clock, heard_at, .. } = *self.list.as_ref()?;
        let ago_ms = (now - heard_at).as_millis().try_into().ok()?;
        Some(LastList { shore_boot: stamp.shore_boot, clock, ago_ms })
    }

    /// The time over which the fleet's pieces are spread, on a radio that is so many times `slower` than usual.
    fn spread(&self, slower: f64) -> Duration {
        let boats = self.list.as_ref().map_or(USUAL_FLEET, |list| list.boats);
        (SPREAD_PER_BOAT * boats.into()).max(MIN_SPREAD).mul_f64(slower)
    }

    /// Where a piece should begin, if one is to leave now. A turn that the boat cannot use is drawn again, so that a crowd
    /// that finds the air free at one moment does not all speak then.
    pub fn take_turn(&mut self, now: Time, book: &Book, slower: f64, is_air_free: bool) -> Option<Position> {
        self.sent = self.sent.max(book.kept);
        let has_news = self.sent < book.end() || now >= self.beats.1;
        let awaits_an_answer = matches!(self.probe, Probe::AwaitedUntil(until) if now < until);
        if !has_news || awaits_an_answer || self.list.is_none() && now - self.began < FIRST_LIST_TIMEOUT {
            return None;
        }
        let spread = self.spread(slower);
        // A start or a switch has the whole fleet reporting, and perhaps raising alarms. Its entries let that pass.
        let is_fresh = self.sent < book.end() && !self.is_behind;
        let least = if is_fresh { spread / 2 } else { Duration::ZERO };
        self.turn.get_or_insert_with(|| now.between(&mut self.rng, least, least + spread));
        self.turn.take_if(|turn| now >= *turn).filter(|_| is_air_free).map(|_| self.sent)
    }

    pub fn note_sent(&mut self, now: Time, slower: f64, tag: Tag, end: Position, book: &Book) {
        let beats = if end > self.sent { 0 } else { self.beats.0.saturating_add(1) };
        let first = FIRST_BEAT.max(self.spread(slower));
        self.beats = (beats, now + backoff(first, beats, LONGEST_BEAT.max(first)));
        let until = now + PROBE_TIMEOUT.mul_f64(slower);
        self.probe = if self.probe == Probe::Due { Probe::AwaitedUntil(until) } else { Probe::None };
        self.unanswered.push((tag, self.sent, end));
        (self.sent, self.is_behind) = (end, end < book.end());
    }
}
