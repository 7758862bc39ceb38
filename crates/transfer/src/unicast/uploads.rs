//! The providing end of a link: sends each receiver as many symbols as its receipts say are missing.
//!
//! The radio's queue cannot be seen, but every symbol in it is in flight. So the windows bound the queue,
//! whatever the radio's true rate, and with it the time that a rollback can wait behind data.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, MAX_DATAGRAM, StreamId, Time, millis};

use super::{Config, Receipt, latest_end, round_trip::RoundTrip, to_read};
use crate::{Code, Context, SymbolId};

/// No new upload is offered beyond these, stalled or not: symbols are kept ready for no more.
const MAX_UPLOADS: usize = 8;
const MAX_SYMBOLS: usize = 1000;
/// A paced symbol goes at most this early.
const LEAD: Duration = millis(20);

#[derive(Default)]
pub(super) struct Uploads {
    config: Config,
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
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn has_room_for(&self, boat: BoatId) -> bool {
        let theirs = || self.active.iter().filter(|upload| upload.to == boat);
        let symbols: usize = self.active.iter().map(|upload| usize::from(upload.code.needed)).sum();
        self.active.len() < MAX_UPLOADS
            && symbols < MAX_SYMBOLS
            && theirs().count() < 2 * self.config.uploads_to_one
            && theirs().filter(|upload| upload.unsent() > self.config.tail_symbols).count()
                < self.config.uploads_to_one
    }

    /// The uploads that have plenty to send, and a receiver that answers.
    pub fn busy(&self, now: Time) -> impl Iterator<Item = (BoatId, StreamId)> {
        let Config { tail_symbols, stalled_ms, .. } = self.config;
        let is_busy =
            move |it: &&Upload| it.unsent() > tail_symbols && now - it.heard_at < millis(stalled_ms);
        self.active.iter().filter(is_busy).map(|upload| (upload.to, upload.chunk.stream))
    }

    pub fn begin(
        &mut self,
        cx: &Context,
        to: BoatId,
        Receipt { chunk, next, missing }: Receipt,
        round_trip: &RoundTrip,
    ) {
        let Some(code) = cx.chunks.code(chunk) else { return };
        let (next, missing) = (next % code.length, missing.min(code.needed));
        let (now, ends_at) = (cx.now, latest_end(cx, missing, round_trip));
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
        let length = upload.code.length;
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

    pub fn poll(&mut self, cx: &mut Context, round_trip: &RoundTrip) {
        // If the last symbols in flight are lost, it takes a second round trip to draw a receipt.
        let timeout = millis(self.config.upload_timeout_ms) + 2 * round_trip.excess();
        let (now, round_trip, repeat) = (cx.now, round_trip.get(), millis(self.config.repeat_ms));
        self.active.retain(|upload| upload.goes_on(now, timeout) && cx.chunks.offers(upload.chunk));
        let airtime = cx.radio.airtime(MAX_DATAGRAM);
        let pipe = round_trip.div_duration_f64(airtime);
        let window = self.config.window_symbols + pipe / self.busy(now).count().max(1) as f64;
        let unpaced = pipe
            + if !cx.chunks.wanted().is_empty() {
                self.config.unpaced_symbols
            } else {
                self.config.unpaced_symbols_when_done
            };
        let probe_at = |upload: &Upload| upload.active_at + round_trip + repeat;
        loop {
            if cx.radio.is_capped() && now < cx.air.idle_at() && !self.is_empty() {
                self.send_at = cx.air.idle_at();
                return;
            }
            let in_flight: f64 = self.active.iter().map(|upload| f64::from(upload.in_flight)).sum();
            let early = (self.paced_until - now).saturating_sub(LEAD);
            if !early.is_zero() && in_flight > unpaced {
                self.send_at = now + early;
                return;
            }
            let due = |u: &Upload| u.unsent() > 0 && f64::from(u.in_flight) < window || now >= probe_at(u);
            let Some(at) = self.active.iter_mut().position(|u| due(u) && u.send(cx)) else { break };
            self.active[at..].rotate_left(1);
            self.paced_until = self.paced_until.clamp(now, now + LEAD) + airtime.mul_f64(self.config.pace);
        }
        // A probe that is overdue waits for its symbol, and `poll` is called when that is ready.
        self.send_at = self.active.iter().map(probe_at).filter(|&at| at > now).min().unwrap_or(Time::NEVER);
    }
}

impl Upload {
    fn goes_on(&self, now: Time, timeout: Duration) -> bool {
        self.missing > 0 && now < self.ends_at.min(self.heard_at + to_read(timeout, self.code))
    }

    /// What will still be missing if all in flight arrive. Allowing for losses would waste air, and the other
    /// uploads fill the round trips that it would save.
    fn unsent(&self) -> u16 {
        self.missing.saturating_sub(self.in_flight)
    }

    fn send(&mut self, cx: &mut Context) -> bool {
        if cx.air.send_symbol(Some(self.to), SymbolId::plain(self.chunk, self.next)) == 0 {
            return false;
        }
        self.next = (self.next + 1) % self.code.length;
        (self.in_flight, self.active_at) = (self.in_flight + 1, cx.now);
        true
    }
}
