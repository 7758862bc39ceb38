//! The providing end of a link: sends each receiver as many symbols as its receipts say are missing.
//!
//! The radio's queue cannot be seen, but every symbol in it is in flight. So the windows bound the queue,
//! whatever the radio's true rate, and with it the time that a rollback can wait behind data.

use std::time::Duration;

use driftnet_base::{millis, seconds};
use driftnet_release::{BoatId, Code};

use super::{latest_end, to_read};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{ChunkId, MAX_DATAGRAM, Receipt},
};

/// No new upload is offered beyond these, stalled or not: symbols are kept ready for no more.
const MAX_UPLOADS: usize = 8;
const MAX_SYMBOLS: usize = 1000;
/// A lone link needs several, and as many again in their tails, or it idles while a last receipt is on its way.
const MAX_TO_ONE: usize = 3;

/// Symbols in flight for each upload, besides its share of a round trip's worth. It covers the gap between
/// receipts, and leaves a few frames queued so that the radio can pass over a receiver that is busy.
const WINDOW: f64 = 10.0;
/// A radio often waits for a receiver, so filled at its nominal rate it falls behind, and our own receipts wait
/// in its queue. Symbols go this many airtimes apart, and at most `LEAD` early...
const PACE: f64 = 1.1;
const LEAD: Duration = millis(20);
/// ...unless at most this many are in flight beyond a round trip's worth: then the radio keeps up, and may be
/// faster than it says. A boat that wants nothing has no receipts to delay.
const UNPACED: f64 = 9.0;
const UNPACED_WHEN_DONE: f64 = 26.0;

/// After a round trip and this long without a receipt, one more symbol goes, to draw one.
const PROBE_AFTER: Duration = millis(220);
/// An upload that is silent this long, or has this few symbols left to send, leaves room for another.
const STALLED: Duration = millis(700);
const TAIL: u16 = 6;
const GIVE_UP: Duration = seconds(2);

#[derive(Default)]
pub(super) struct Uploads {
    /// Longest waiting first.
    active: Vec<Upload>,
    paced_until: Time,
    send_at: Time,
}

struct Upload {
    to: BoatId,
    chunk: ChunkId,
    code: Code,
    /// The next symbol to send. Those just before it are `in_flight`.
    next: u16,
    in_flight: u16,
    missing: u16,
    heard_at: Time,
    active_at: Time,
    ends_at: Time,
}

impl Uploads {
    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn has_room_for(&self, boat: BoatId) -> bool {
        let theirs = || self.active.iter().filter(|upload| upload.to == boat);
        let symbols: usize = self.active.iter().map(|upload| usize::from(upload.code.needed())).sum();
        self.active.len() < MAX_UPLOADS
            && symbols < MAX_SYMBOLS
            && theirs().count() < 2 * MAX_TO_ONE
            && theirs().filter(|upload| upload.unsent() > TAIL).count() < MAX_TO_ONE
    }

    /// How many uploads have plenty to send, and a receiver that answers.
    pub fn load(&self, now: Time) -> usize {
        self.active.iter().filter(|upload| upload.unsent() > TAIL && now - upload.heard_at < STALLED).count()
    }

    pub fn begin(
        &mut self,
        io: &Io,
        holdings: &Holdings,
        to: BoatId,
        Receipt { chunk, next, missing }: Receipt,
    ) {
        let Some(code) = holdings.code(chunk) else { return };
        let (next, missing) = (next % code.length(), missing.min(code.needed()));
        let (now, ends_at) = (io.now, latest_end(io, missing));
        self.active.retain(|upload| (upload.to, upload.chunk) != (to, chunk));
        self.active.push(Upload {
            to,
            chunk,
            code,
            next,
            in_flight: 0,
            missing,
            heard_at: now,
            active_at: now,
            ends_at,
        });
        self.send_at = now;
    }

    /// Receipts may overtake each other.
    pub fn acknowledge(&mut self, now: Time, from: BoatId, receipt: Receipt) {
        let Some(upload) = self.active.iter_mut().find(|u| (u.to, u.chunk) == (from, receipt.chunk)) else {
            return;
        };
        let length = upload.code.length();
        let in_flight = (upload.next + length - receipt.next % length) % length;
        if in_flight < upload.in_flight {
            (upload.in_flight, upload.heard_at, upload.active_at) = (in_flight, now, now);
        }
        upload.missing = upload.missing.min(receipt.missing);
        self.send_at = now;
    }

    pub fn deadline(&self) -> Time {
        self.send_at
    }

    pub fn poll(&mut self, io: &mut Io, holdings: &mut Holdings, round_trip: Duration) {
        let now = io.now;
        self.active.retain(|upload| upload.goes_on(now) && holdings.offers(upload.chunk));
        let airtime = io.radio.airtime(MAX_DATAGRAM);
        let pipe = round_trip.div_duration_f64(airtime);
        let window = WINDOW + pipe / self.load(now).max(1) as f64;
        let unpaced = pipe + if holdings.wanted().next().is_some() { UNPACED } else { UNPACED_WHEN_DONE };
        let probe_at = |upload: &Upload| upload.active_at + round_trip + PROBE_AFTER;
        loop {
            if io.radio.is_capped() && now < io.egress.idle_at() && !self.is_empty() {
                self.send_at = io.egress.idle_at();
                return;
            }
            let in_flight: f64 = self.active.iter().map(|upload| f64::from(upload.in_flight)).sum();
            let early = (self.paced_until - now).saturating_sub(LEAD);
            if !early.is_zero() && in_flight > unpaced {
                self.send_at = now + early;
                return;
            }
            let due = |u: &Upload| u.unsent() > 0 && f64::from(u.in_flight) < window || now >= probe_at(u);
            let Some(at) = self.active.iter_mut().position(|u| due(u) && u.send(io, holdings)) else { break };
            self.active[at..].rotate_left(1);
            self.paced_until = self.paced_until.clamp(now, now + LEAD) + airtime.mul_f64(PACE);
        }
        // A probe that is overdue waits for its symbol, and `poll` is called when that is ready.
        self.send_at = self.active.iter().map(probe_at).filter(|&at| at > now).min().unwrap_or(Time::NEVER);
    }
}

impl Upload {
    fn goes_on(&self, now: Time) -> bool {
        self.missing > 0 && now < self.ends_at.min(self.heard_at + to_read(GIVE_UP, self.code))
    }

    /// What will still be missing if all in flight arrive. Allowing for losses would waste air, and the other
    /// uploads fill the round trips that it would save.
    fn unsent(&self) -> u16 {
        self.missing.saturating_sub(self.in_flight)
    }

    fn send(&mut self, io: &mut Io, holdings: &mut Holdings) -> bool {
        let Some(symbol) = holdings.symbol(io, self.chunk, self.next) else { return false };
        holdings.send(io, Some(self.to), self.chunk, &symbol);
        self.next = (self.next + 1) % self.code.length();
        (self.in_flight, self.active_at) = (self.in_flight + 1, io.now);
        true
    }
}
