//! A liar can have a strategy send the same chunks for ever, and so make honest boats drown the floor for each other.
//! So while boats starve here, a chunk that the strategy has already repeated many times is left to the floor.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{BoatId, ChunkId, ControlSlots, StreamId, Time};

use crate::{Air, Chunks, Class, Payload, SymbolId};

/// A chunk is *worn* once a boat has sent or heard this many copies. In peace it hears about four: from nearer to
/// shore, abreast and further out.
const WORN_COPIES: u32 = 6;

/// The symbols of each chunk that the strategy has had on the air here, for the streams that boats are starved of.
#[derive(Default)]
pub(super) struct Wear(BTreeMap<StreamId, BTreeMap<u16, u32>>);

impl Wear {
    pub fn watch(&mut self, starved: &[StreamId]) {
        self.0.retain(|stream, _| starved.contains(stream));
        starved.iter().for_each(|&stream| _ = self.0.entry(stream).or_default());
    }

    /// Counts one symbol. Returns whether its chunk is worn.
    pub fn count(&mut self, chunks: &dyn Chunks, chunk: ChunkId) -> bool {
        let Some(counts) = self.0.get_mut(&chunk.stream).filter(|_| chunks.offers(chunk)) else {
            return false;
        };
        let count = counts.entry(chunk.number).or_default();
        *count = count.saturating_add(1);
        chunks.code(chunk).is_some_and(|code| *count > u32::from(code.needed) * WORN_COPIES)
    }
}

/// The air as the strategy has it. Symbols of worn chunks only seem to be sent.
pub(super) struct Sparing<'a> {
    pub air: &'a mut dyn Air,
    pub chunks: &'a dyn Chunks,
    pub wear: &'a mut Wear,
}

impl Air for Sparing<'_> {
    fn send_symbol(&mut self, to: Option<BoatId>, symbol: SymbolId) -> u32 {
        if !self.air.prepare(symbol) {
            0
        } else if self.wear.count(self.chunks, symbol.chunk) {
            1
        } else {
            self.air.send_symbol(to, symbol)
        }
    }

    fn send(&mut self, class: Class, to: Option<BoatId>, messages: Vec<Payload>) {
        self.air.send(class, to, messages);
    }

    fn prepare(&mut self, symbol: SymbolId) -> bool {
        self.air.prepare(symbol)
    }

    fn idle_at(&self) -> Time {
        self.air.idle_at()
    }

    fn room_at(&self) -> Time {
        self.air.room_at()
    }

    fn limit(&self) -> f64 {
        self.air.limit()
    }

    fn true_rate(&self) -> Option<u64> {
        self.air.true_rate()
    }

    fn clear_at(&self) -> Time {
        self.air.clear_at()
    }

    fn next_slot(&mut self) -> Time {
        self.air.next_slot()
    }

    fn is_quiet_period(&self) -> bool {
        self.air.is_quiet_period()
    }

    fn period(&self, class: Class, len: usize) -> Duration {
        self.air.period(class, len)
    }

    fn has_control_slots(&self) -> bool {
        self.air.has_control_slots()
    }

    fn hush(&mut self, until: Time) {
        self.air.hush(until);
    }

    fn set_control_slots(&mut self, slots: Option<ControlSlots>) {
        self.air.set_control_slots(slots);
    }
}
