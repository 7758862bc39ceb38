//! The receiving end of a link. The receiver grants symbols by number, a window at a time, so the provider
//! never sends more than is missing or than the link has just shown it can carry.

use std::time::Duration;

use driftnet_release::BoatId;

use super::swarm::Swarm;
use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    time::{millis, seconds},
    wire::{ChunkId, Message, StreamId},
};

/// While one download waits for an answer, another keeps the radio busy.
const AT_ONCE: usize = 3;
/// Symbols granted and not yet seen: a round trip's worth at 2 Mbps, with room for a lost grant.
const WINDOW: u32 = 14;
/// A grant is renewed after this many symbols.
const RENEW_EVERY: u32 = 4;
/// Symbols granted for each one that is missing. Too few costs a round trip, too many wastes air.
const MARGIN: f64 = 1.2;
/// Silence for this long means that the grant, or the rest of the window, was lost.
const PATIENCE: Duration = millis(180);
const TRIES: u8 = 8;
/// How long to leave alone a provider that is busy, and one that does not answer.
const BUSY_FOR: Duration = millis(1200);
const DEAF_FOR: Duration = seconds(5);
/// How soon to look for a provider again, having found none.
const LOOK_EVERY: Duration = millis(100);

#[derive(Default)]
pub(super) struct Downloads {
    active: Vec<Download>,
    look_at: Time,
    looked_at: Time,
}

struct Download {
    provider: BoatId,
    chunk: ChunkId,
    /// The symbols before this one have arrived or are given up.
    next: u32,
    granted: u32,
    retry_at: Time,
    tries: u8,
}

impl Downloads {
    pub fn coming(&self, stream: StreamId) -> impl Iterator<Item = u16> {
        self.active.iter().filter(move |d| d.chunk.stream == stream).map(|d| d.chunk.number)
    }

    pub fn look_again(&mut self, now: Time) {
        self.look_at = self.look_at.min(now.max(self.looked_at + LOOK_EVERY));
    }

    pub fn refused(&mut self, io: &mut Io, swarm: &mut Swarm, provider: BoatId, chunk: ChunkId) {
        if let Some(at) = self.find(provider, chunk) {
            self.active.swap_remove(at);
            swarm.avoid(provider, io.between(BUSY_FOR / 2, BUSY_FOR * 3 / 2));
            self.look_at = io.now;
        }
    }

    pub fn handle_symbol(
        &mut self,
        io: &mut Io,
        cargo: &Cargo,
        provider: BoatId,
        chunk: ChunkId,
        number: u16,
    ) {
        let (Some(at), Some(code)) = (self.find(provider, chunk), cargo.code(chunk)) else { return };
        let (download, missing) = (&mut self.active[at], cargo.missing(chunk));
        if missing == 0 {
            io.send(Some(provider), &[Message::Enough(chunk)]);
            self.active.swap_remove(at);
            self.look_at = io.now;
            return;
        }
        let length = u32::from(code.length());
        let ahead = (u32::from(number) + length - download.next % length) % length;
        if download.next + ahead < download.granted {
            download.next += ahead + 1;
        }
        (download.tries, download.retry_at) = (0, io.now + PATIENCE);
        let (end, outstanding) = (download.end(missing), download.granted - download.next);
        if end >= download.granted + RENEW_EVERY || outstanding < u32::from(missing).min(RENEW_EVERY) {
            download.grant(io, missing);
        }
    }

    pub fn deadline(&self) -> Time {
        self.active.iter().map(|download| download.retry_at).fold(self.look_at, Time::min)
    }

    pub fn poll(&mut self, io: &mut Io, cargo: &Cargo, swarm: &mut Swarm) {
        self.active.retain_mut(|download| {
            if io.now < download.retry_at {
                return true;
            }
            let missing = cargo.missing(download.chunk);
            if download.tries == TRIES {
                swarm.avoid(download.provider, io.now + DEAF_FOR);
            }
            if download.tries == TRIES || missing == 0 {
                self.look_at = io.now;
                return false;
            }
            download.tries += 1;
            // The first silence is usually a lost grant. After that, give up half of the window as lost.
            if download.tries > 1 || download.granted >= download.end(missing) {
                download.next += (download.granted - download.next).div_ceil(2);
            }
            download.grant(io, missing);
            true
        });
        if io.now >= self.look_at {
            self.look(io, cargo, swarm);
        }
    }

    fn look(&mut self, io: &mut Io, cargo: &Cargo, swarm: &Swarm) {
        (self.look_at, self.looked_at) = (Time::NEVER, io.now);
        while self.active.len() < AT_ONCE {
            let boat_is_free = |boat| self.active.iter().all(|download| download.provider != boat);
            let chunk_is_free =
                |chunk| self.active.iter().all(|d| d.chunk != chunk) && cargo.missing(chunk) > 0;
            let Some((provider, chunk)) = swarm.choose(io, cargo, boat_is_free, chunk_is_free) else {
                if cargo.wanted().next().is_some() {
                    self.look_at = io.now + LOOK_EVERY * 3;
                }
                return;
            };
            // A chunk begun with another provider goes on elsewhere in the code.
            let (code, missing) = (cargo.code(chunk).expect("it is wanted"), cargo.missing(chunk));
            let next =
                if missing == code.needed() { 0 } else { io.rng.u16(code.needed()..code.length()).into() };
            let mut download = Download { provider, chunk, next, granted: next, retry_at: io.now, tries: 0 };
            download.grant(io, missing);
            self.active.push(download);
        }
    }

    fn find(&self, provider: BoatId, chunk: ChunkId) -> Option<usize> {
        self.active.iter().position(|download| (download.provider, download.chunk) == (provider, chunk))
    }
}

impl Download {
    fn end(&self, missing: u16) -> u32 {
        self.next + WINDOW.min((f64::from(missing) * MARGIN).ceil() as u32)
    }

    fn grant(&mut self, io: &mut Io, missing: u16) {
        let first = self.granted == self.next;
        self.granted = self.granted.max(self.end(missing));
        self.retry_at = io.now + PATIENCE;
        // A lost grant in mid-chunk is covered by the next. At either end nothing covers it, so say it twice.
        let copies = if first || self.granted - self.next < WINDOW { 2 } else { 1 };
        let grant = [Message::Grant { chunk: self.chunk, start: self.next, end: self.granted }];
        (0..copies).for_each(|_| io.send(Some(self.provider), &grant));
    }
}
