//! The providing end of a link: sends the symbols that neighbours have granted, at the radio's pace.

use std::{ops::Range, time::Duration};

use driftnet_release::BoatId;

use crate::{
    Time,
    cargo::Cargo,
    io::Io,
    time::millis,
    wire::{ChunkId, Message},
};

/// More would keep the radio busier, but each chunk would take longer to become someone else's to give.
const AT_ONCE: usize = 3;
/// No grant is believed beyond this.
const MAX_WINDOW: u32 = 32;
/// An upload with nothing granted for this long is over: its `Enough` was lost.
const IDLE: Duration = millis(400);
/// How far ahead of the air to fill the radio's queue, so that it can pass over a receiver that is busy.
const LEAD: Duration = millis(8);

#[derive(Default)]
pub(super) struct Uploads {
    /// Longest waiting first.
    active: Vec<Upload>,
    send_at: Time,
}

struct Upload {
    to: BoatId,
    chunk: ChunkId,
    granted: Range<u32>,
    active_at: Time,
}

impl Uploads {
    pub fn grant(&mut self, io: &mut Io, cargo: &Cargo, to: BoatId, chunk: ChunkId, granted: Range<u32>) {
        let granted = granted.start..granted.end.min(granted.start.saturating_add(MAX_WINDOW));
        self.active.retain(|upload| match upload.to == to {
            true => upload.chunk == chunk,
            false => !upload.granted.is_empty() || io.now - upload.active_at < IDLE,
        });
        if let Some(upload) = self.active.iter_mut().find(|upload| upload.to == to) {
            upload.granted = upload.granted.start.max(granted.start)..granted.end;
            upload.active_at = io.now;
        } else if self.active.iter().filter(|upload| !upload.granted.is_empty()).count() < AT_ONCE
            && cargo.offers(chunk)
        {
            self.active.push(Upload { to, chunk, granted, active_at: io.now });
        } else {
            io.send(Some(to), &[Message::Busy(chunk)]);
        }
        self.send_at = self.send_at.min(io.now);
    }

    pub fn end(&mut self, to: BoatId, chunk: ChunkId) {
        self.active.retain(|upload| (upload.to, upload.chunk) != (to, chunk));
    }

    pub fn deadline(&self) -> Time {
        self.send_at
    }

    pub fn poll(&mut self, io: &mut Io, cargo: &mut Cargo) {
        self.active.retain(|upload| cargo.offers(upload.chunk));
        self.send_at = Time::NEVER;
        while self.active.iter().any(|upload| !upload.granted.is_empty()) {
            let wait = io.air_free_at() - io.now;
            if wait > LEAD {
                self.send_at = io.now + (wait - LEAD);
                return;
            }
            let Some(at) = self.active.iter_mut().position(|upload| upload.send(io, cargo)) else { return };
            self.active[at..].rotate_left(1);
        }
    }
}

impl Upload {
    fn send(&mut self, io: &mut Io, cargo: &mut Cargo) -> bool {
        let Some(code) = cargo.code(self.chunk).filter(|_| !self.granted.is_empty()) else { return false };
        let number = (self.granted.start % u32::from(code.length())) as u16;
        let Some(symbol) = cargo.symbol(io, self.chunk, number) else { return false };
        io.send_symbol(Some(self.to), self.chunk, &symbol);
        self.granted.start += 1;
        self.active_at = io.now;
        true
    }
}
