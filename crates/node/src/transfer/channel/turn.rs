//! An elected sender's round: one symbol in each slot, on time or not at all. A late symbol would spill into
//! a silence, and deafen the election that is held there.

use super::{schedule::Schedule, sounding};
use crate::{
    cargo::Cargo,
    io::Io,
    wire::{ChunkId, StreamId},
};

/// Symbols are prepared this many slots before they are due.
const PREPARE_AHEAD: u32 = 48;

pub(super) struct Turn {
    stream: StreamId,
    /// Each chunk, with the slot at which its share ends.
    shares: Vec<(u16, u32)>,
    slot: u32,
    /// Whether to queue the first slots all at once, for listeners to time.
    timed: bool,
}

impl Turn {
    pub fn new(stream: StreamId, shares: &[(u16, u32)], timed: bool) -> Self {
        let ends = shares.iter().scan(0, |end, &(chunk, frames)| {
            *end += frames;
            Some((chunk, *end))
        });
        Self { stream, shares: ends.collect(), slot: 0, timed }
    }

    pub fn slot(&self) -> u32 {
        self.slot
    }

    /// Sends nothing in the next `slots`.
    pub fn skip(&mut self, slots: u32) {
        self.slot += slots;
    }

    /// Returns when to be called again, on the beat's clock; `None` once the turn is over.
    pub fn poll(&mut self, io: &mut Io, cargo: &mut Cargo, schedule: &Schedule, now: u64) -> Option<u64> {
        self.slot = self.slot.max(schedule.slot_at(now));
        loop {
            let chunk = self.chunk(self.slot).filter(|_| self.slot < schedule.slots)?;
            let (due, run_begins) = schedule.slot(self.slot);
            // One frame ahead, so that a late timer leaves no gap.
            let batched = self.timed && self.slot < sounding::BATCH.into();
            let queue_at = if batched { 0 } else { due.saturating_sub(schedule.tempo.frame_time.into()) };
            if now < queue_at.max(run_begins) {
                return Some(queue_at.max(run_begins));
            }
            let number =
                |cargo: &Cargo, chunk, slot| Some(schedule.symbol(slot, cargo.code(chunk)?.length()));
            let current = number(cargo, chunk, self.slot)?;
            let symbol = cargo.symbol(io, chunk, current);
            let ahead = self.slot + PREPARE_AHEAD;
            if let Some(next) = self.chunk(ahead).filter(|_| ahead < schedule.slots && symbol.is_some()) {
                cargo.symbol(io, next, number(cargo, next, ahead)?);
            }
            let Some(symbol) = symbol.filter(|_| !io.is_hushed()) else {
                self.timed = false;
                return Some(now.max(due) + u64::from(schedule.tempo.frame_time));
            };
            io.send_symbol(None, chunk, &symbol);
            self.slot += 1;
            if batched && self.slot == sounding::BATCH.into() && run_begins == schedule.span.start {
                sounding::ask_for_timing(io, current);
            }
        }
    }

    fn chunk(&self, slot: u32) -> Option<ChunkId> {
        let share = self.shares.iter().find(|share| slot < share.1)?;
        Some(ChunkId { stream: self.stream, number: share.0 })
    }
}
