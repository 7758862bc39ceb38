//! A boat's journal of every load, stop and revert, from which shore makes its history.
//!
//! - `book`: the entries, and their file.
//! - `courier`: when they go to shore.
//! - `doubts`: when a detector that has failed to give a score is believed again.
//!
//! The journal only watches. Nothing waits for it, and it is not saved while a revert has the disk.

mod book;
mod courier;
mod doubts;
#[cfg(test)]
mod tests;
mod timers;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Rng, Time, seconds};
use driftnet_release::{
    BoatId, Secret, TrackName, Trust,
    journal::{BootId, Deed, Entry, Piece, RunId, Tag},
    role,
};
use driftnet_store::Job;

pub use self::book::JournalMark;
use self::{
    book::Book,
    courier::Courier,
    doubts::Doubts,
    timers::{MAX_SAVE_INTERVAL, MIN_SAVE_INTERVAL},
};
use crate::{
    air::Interface,
    context::Context,
    output::Outputs,
    routing::{Router, is_busy, is_downloading},
    wire::{Envelope, Priority},
};

/// What the clocks of a boat's computer read at one moment.
#[derive(Clone, Copy, Debug)]
pub struct HostClocks {
    pub boot: BootId,
    /// Since that boot. It runs on while no daemon does, and while the computer sleeps.
    pub uptime: Duration,
    /// The wall clock, which may be unset or wrong.
    pub unix_s: u64,
}

/// What a journal begins with, once the driver has read the clocks.
pub(crate) struct Unopened {
    pub saved: Option<Bytes>,
    pub seed: u64,
}

pub(crate) struct Journal {
    book: Book,
    courier: Courier,
    clocks: (Time, HostClocks),
    /// When the latest entry was made.
    noted_at: Time,
    save_at: Time,
    is_saving: bool,
    doubts: Doubts,
    /// Whether the marks of earlier runs have been checked, and the mark of the last save since.
    has_recalled: bool,
    mark: Option<JournalMark>,
}

impl Journal {
    pub fn open(Unopened { saved, seed }: Unopened, boat: BoatId, now: Time, clocks: HostClocks) -> Self {
        let mut rng = Rng::with_seed(seed.rotate_left(32));
        let (run, uptime_ms) = (RunId(rng.u64(..)), clocks.uptime.as_millis() as u64);
        let book = Book::open(saved.as_deref(), boat, run, clocks.boot, uptime_ms);
        let courier = Courier::new(now, rng, &book);
        Self {
            book,
            courier,
            clocks: (now, clocks),
            noted_at: now,
            save_at: Time::NEVER,
            is_saving: false,
            doubts: Doubts::default(),
            has_recalled: false,
            mark: None,
        }
    }

    pub fn recall(&mut self, now: Time, marks: &[JournalMark]) {
        marks.iter().for_each(|&mark| self.book.check_against(mark));
        self.has_recalled = true;
        if self.book.mark().is_some() {
            self.save_soon(now);
        }
    }

    pub fn mark(&self) -> Option<JournalMark> {
        self.mark
    }

    pub fn set_clocks(&mut self, now: Time, clocks: HostClocks) {
        self.clocks = (now, clocks);
    }

    fn uptime_ms(&self, now: Time) -> u64 {
        (self.clocks.1.uptime + (now - self.clocks.0)).as_millis() as u64
    }

    /// Makes an entry, unless it only repeats the track's last.
    pub fn note(&mut self, now: Time, track: TrackName, deed: Deed) {
        if self.book.latest(track) != Some(deed) {
            let unix_s = (self.clocks.1.unix_s + (now - self.clocks.0).as_secs()).try_into().unwrap_or(0);
            self.book.add(Entry { uptime_ms: self.uptime_ms(now), unix_s, track, deed });
            (self.noted_at, self.save_at) = (now, now);
        }
    }

    /// Takes what the track's detector has confirmed, if the boat is sure of that, and whether `health` has failed since.
    pub fn follow(&mut self, now: Time, track: TrackName, confirmed: Option<Deed>, is_unscored: bool) {
        let latest = self.book.latest(track);
        let was_sure = matches!(latest, Some(Deed::Loaded { .. } | Deed::Linked { .. }));
        if is_unscored {
            self.doubts.note_failure(now, track, was_sure);
        }
        let is_in_doubt = latest == Some(Deed::Doubted) && self.doubts.last(now, track);
        // A load that has succeeded is noted, even if the detector is yet to give a score.
        let confirmed = confirmed.filter(|_| !(is_in_doubt || was_sure && is_unscored));
        if let Some(deed) = confirmed.or(was_sure.then_some(Deed::Doubted)) {
            self.note(now, track, deed);
        }
    }

    /// Has the time that this run has lasted saved at the next chance.
    pub fn save_soon(&mut self, now: Time) {
        self.save_at = now;
    }

    pub fn save_if_due(&mut self, now: Time, out: &mut Outputs) {
        if now >= self.save_at && !self.is_saving {
            self.book.extend_to(self.uptime_ms(now));
            self.save_at = now + (now - self.noted_at).clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL);
            (self.is_saving, self.mark) = (true, self.book.mark().filter(|_| self.has_recalled));
            out.job(Job::SaveJournal(self.book.encode()));
        }
    }

    /// If the save has failed, the next makes up for that.
    pub fn handle_saved(&mut self) {
        self.is_saving = false;
    }

    pub fn is_saving(&self) -> bool {
        self.is_saving
    }

    /// Sends the next piece if its turn has come, and no release is moving nearby.
    pub fn send_if_due(
        &mut self,
        cx: &Context,
        interface: &Interface,
        router: &mut Router,
        key: &Secret<role::Boat>,
        trust: &Trust,
    ) {
        if let Some(list) = router.flood.list_in_force(trust) {
            self.courier.follow(cx.now, cx.id, list, &mut self.book);
        }
        let is_air_free = router.relay.has_way(cx, interface, Priority::Whenever)
            && !is_busy(cx, interface)
            && !is_downloading(cx, interface);
        let slower = interface.radio.stretched(seconds(1)).as_secs_f64();
        let Some(from) = self.courier.take_turn(cx.now, &self.book, slower, is_air_free) else { return };
        let (piece, end) = self.write(cx.now, cx.id, from);
        let report = piece.sign(key, trust);
        self.courier.note_sent(cx.now, slower, Tag::of(&report), end, &self.book);
        // Shore dates an entry by when its piece arrives, so that must not linger at each hop.
        let priority = if end > from { Priority::Soon } else { Priority::Whenever };
        router.relay.post(cx, interface, Envelope { priority, report });
    }

    fn write(&mut self, now: Time, boat: BoatId, from: book::Position) -> (Piece, book::Position) {
        let mut piece = Piece {
            boat,
            is_oldest: false,
            wants_receipt: self.book.end() > self.book.kept,
            boot: self.clocks.1.boot,
            uptime_ms: self.book.extend_to(self.uptime_ms(now)),
            last_list: self.courier.last_list(now),
            pages: Vec::new(),
        };
        let end = self.book.fill(&mut piece, from);
        (piece, end)
    }
}
