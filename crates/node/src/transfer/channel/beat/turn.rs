//! An elected sender's round: one symbol in each slot, on time or not at all. A late symbol would spill into
//! a silence, and deafen the election that is held there.

use driftnet_release::{BoatId, Symbol, Verified, XorSet};

use super::{plan::Plan, pulse::Pulse, schedule::Schedule, sounding, volley};
use crate::{
    chunks::Holdings,
    io::Io,
    wire::{ChunkId, Message, StreamId},
};

/// Symbols are prepared this many slots before they are due.
const PREPARE_AHEAD: u32 = 48;

/// All turns begin together, so one of a few slots can be drowned in every round. Nor would it show that this boat
/// keeps its word. A plan for fewer slots than this is repeated.
const SHORTEST: u32 = 40;

/// The conductor leaves this many slots between the batches that it has timed.
const TIME_EVERY: u32 = 80;
/// A backlog that grows by more than this for each slot means that the radio is sharing the air with another
/// turn. A few captured boats, with a tenth each, stay under it.
const SHARING: f64 = 0.4;
/// Frames that take the air from a sender, for each one that it hears.
const UNHEARD: f64 = 1.3;

/// A sender is told when its symbols come this many slots later than any latency explains. A radio's queue
/// cannot explain the second figure. About this many listeners tell it for each late symbol.
const BACKLOG: u32 = 4;
const MAX_BACKLOG: u32 = 128;
const COMPLAINERS: f64 = 0.5;

pub(super) struct Turn {
    stream: StreamId,
    /// Each chunk, with the slot at which its share ends and what is blended in.
    shares: Vec<(u16, u32, XorSet)>,
    slot: u32,
    /// Whether to queue a batch all at once now and then, for listeners to time; and where the last one ends.
    timed: bool,
    batch_end: u32,
    /// The slot since which the radio's queue should have been empty.
    resumed: u32,
    /// The part of a slot that is still to be left empty.
    owed: f64,
    /// All that others have taken.
    taken: f64,
    wake_at: u64,
}

impl Turn {
    pub fn new(stream: StreamId, plan: &Plan, timed: bool) -> Self {
        let shares = plan.top_ups.iter().map(|&share| (share, XorSet::NONE)).chain([(plan.main, plan.xor)]);
        let planned: u32 = shares.clone().map(|((_, frames), _)| frames).sum();
        let stretch = SHORTEST.div_ceil(planned.max(1)).max(1);
        let ends = shares.scan(0, |end, ((chunk, frames), xor)| {
            *end += frames * stretch;
            Some((chunk, *end, xor))
        });
        Self {
            stream,
            shares: ends.collect(),
            slot: 0,
            timed,
            batch_end: 0,
            resumed: 0,
            owed: 0.0,
            taken: 0.0,
            wake_at: 0,
        }
    }

    /// A listener heard `slot` this `late`. Lets the queue drain, and returns whether another sender is the cause.
    pub fn back_off(&mut self, slot: u32, late: u32) -> bool {
        let Some(since) = slot.checked_sub(self.resumed) else { return false };
        // Anything else is a replay or a lie: we have sent at most a batch since.
        if late > MAX_BACKLOG || self.slot.abs_diff(slot + late) > 2 * u32::from(sounding::BATCH) {
            return false;
        }
        self.slot += late;
        self.resumed = self.slot;
        f64::from(late) > SHARING * f64::from(since)
    }

    /// A neighbour's frame took so many slots of the air. Leaving as many empty keeps the radio's queue short.
    pub fn give_way(&mut self, slots: f64) {
        self.owed += slots * UNHEARD;
        self.taken += slots * UNHEARD;
        self.skip_to(self.slot + self.owed as u32);
        self.owed = self.owed.fract();
    }

    /// The share of the round so far that others have taken, once there is enough of it to tell.
    pub fn crowding(&self) -> Option<f64> {
        (self.slot > TIME_EVERY).then(|| self.taken / f64::from(self.slot))
    }

    /// On the beat's clock.
    pub fn deadline(&self) -> u64 {
        self.wake_at
    }

    /// Has the symbols for `slot` made ready.
    pub fn prepare(
        &self,
        io: &mut Io,
        holdings: &mut Holdings,
        schedule: &Schedule,
        slot: u32,
    ) -> Option<(ChunkId, Verified<Symbol>)> {
        let share = self.shares.iter().find(|share| slot < share.1.min(schedule.slots))?;
        let chunk = ChunkId { stream: self.stream, number: share.0 };
        Some((
            chunk,
            holdings.blended_symbol(
                io,
                chunk,
                share.2,
                schedule.symbol(slot, holdings.code(chunk)?.length()),
            )?,
        ))
    }

    /// Returns whether the turn goes on.
    pub fn poll(&mut self, io: &mut Io, holdings: &mut Holdings, schedule: &Schedule, now: u64) -> bool {
        let frame = u64::from(schedule.tempo.frame_time);
        self.skip_to(schedule.slot_at(now));
        while self.slot < self.shares.last().map_or(0, |share| share.1).min(schedule.slots) {
            let (due, run_begins) = schedule.slot(self.slot);
            let queue_at = match self.slot {
                slot if slot < self.batch_end => now,
                slot if io.radio.is_capped() => volley::fired_at(&io.radio, schedule, slot),
                // One frame ahead, so that a late timer leaves no gap.
                _ => run_begins.max(due.saturating_sub(frame)),
            };
            if now < queue_at {
                self.wake_at = queue_at;
                return true;
            }
            let Some((chunk, symbol)) =
                self.prepare(io, holdings, schedule, self.slot).filter(|_| !io.egress.is_hushed(io.now))
            else {
                self.batch_end = self.slot;
                self.wake_at = now.max(due) + frame;
                return true;
            };
            self.prepare(io, holdings, schedule, self.slot + PREPARE_AHEAD);
            let batch_end = self.slot + u32::from(sounding::BATCH);
            if self.timed
                && self.slot > self.batch_end + TIME_EVERY
                && schedule.slot(batch_end).1 == run_begins
            {
                self.batch_end = batch_end;
            }
            let vouchers = holdings.send(io, None, chunk, &symbol) - 1;
            self.skip_to(self.slot + vouchers);
            self.slot += 1;
            if self.slot == self.batch_end {
                sounding::ask_for_timing(io, symbol.number);
            }
        }
        false
    }

    /// Slots that were missed put off all that is left, and the round's end may cut that short. Or else a disk that is
    /// a little late would miss a short share altogether, in every round.
    fn skip_to(&mut self, slot: u32) {
        let missed = slot.saturating_sub(self.slot);
        for share in self.shares.iter_mut().filter(|share| share.1 > self.slot) {
            share.1 += missed;
        }
        self.slot += missed;
    }
}

/// A listener's check on a symbol, whose number tells its slot. Tells a sender that is falling behind, and returns
/// whether the symbol is from a turn in this round.
pub(super) fn watch(io: &mut Io, pulse: &Pulse, sender: BoatId, number: u16, code_length: u16) -> bool {
    let schedule = &pulse.schedule;
    let left_the_air = pulse.now(io).saturating_sub(schedule.tempo.delay.into());
    let due = schedule.slot_at(left_the_air);
    let slot = schedule.slot_of(number, code_length);
    let late = match io.radio.is_capped() {
        true => volley::penalty(io, schedule, slot, left_the_air),
        false => due.saturating_sub(slot + 1),
    };
    if (BACKLOG..MAX_BACKLOG).contains(&late)
        && io.rng.f64() * f64::from(io.neighbours.count().min(256) as u32) < COMPLAINERS
    {
        io.send(
            crate::link::Class::Control,
            None,
            &[Message::Backlog { sender, slot: slot as u16, slots: late as u8 + 1 }],
        );
    }
    slot <= due + u32::from(sounding::BATCH) + 4 * BACKLOG
}
