//! The shape of one round, in microseconds on the beat's clock.
//!
//! ```text
//! symbols | pause | symbols | pause | symbols | ROLL CALL | few | step | few | step | ... | few
//! ```
//!
//! A boat under a burst hears no hidden neighbour, so all talk happens in silences that everyone keeps. The
//! pauses let records and reports through. The roll call and the steps elect the next round's senders; a
//! ballot takes a latency to arrive, so a few symbols fill the time between one step and the next.

use std::ops::Range;

use crate::wire::{Beat, Tempo};

/// Silences in the election, the roll call included.
pub(super) const STEPS: usize = 12;
/// Lengths in frame times, before the guards.
const ROLL_CALL: f64 = 6.8;
const STEP: f64 = 1.5;
const PAUSE: f64 = 0.8;
/// Ballots in one frame time. Each pays a frame's overhead, so on such a radio silences must grow far more than
/// symbols do.
const BALLOTS: f64 = 9.0;
/// At each end of a silence, for late timers and clocks that disagree.
const GUARD: u64 = 1600;
/// The longest that a rollback waits for a silence.
const PAUSE_EVERY: u64 = 1_500_000;

pub(super) struct Schedule {
    pub span: Range<u64>,
    pub tempo: Tempo,
    /// Symbols in the round.
    pub slots: u32,
    silences: Vec<Silence>,
}

struct Silence {
    span: Range<u64>,
    slots_before: u32,
}

impl Schedule {
    /// The round that `now` falls in, of a beat that is within its [limits](super::limits).
    pub fn at(beat: &Beat, now: u64) -> Option<Self> {
        let tempo = beat.next.filter(|next| now >= next.from).unwrap_or(beat.tempo);
        let length = Self::new(tempo, 0).span.end;
        Some(Self::new(tempo, now - now.checked_sub(tempo.from)? % length))
    }

    fn new(tempo: Tempo, start: u64) -> Self {
        let frame = u64::from(tempo.frame_time);
        let few = u64::from(tempo.delay).div_ceil(frame) as u32;
        let body = u32::from(tempo.frames).saturating_sub(few * STEPS as u32).max(few + 1);
        let parts = (u64::from(body) * frame).div_ceil(PAUSE_EVERY) as u32;
        let pauses = (1..parts).map(|part| (body * part / parts, PAUSE));
        let steps =
            (0..STEPS as u32).map(|step| (body + step * few, if step == 0 { ROLL_CALL } else { STEP }));
        let mut silent = 0;
        let silences = pauses.chain(steps).map(|(slots_before, frames)| {
            let begins = start + u64::from(slots_before) * frame + silent;
            let length = (frames * (frame as f64 + BALLOTS * f64::from(tempo.overhead))) as u64 + 2 * GUARD;
            silent += length;
            Silence { span: begins..begins + length, slots_before }
        });
        let (silences, slots) = (silences.collect(), body + few * STEPS as u32);
        Self { span: start..start + u64::from(slots) * frame + silent, tempo, slots, silences }
    }

    /// When it is safe to speak in each silence.
    pub fn silences(&self) -> impl Iterator<Item = Range<u64>> {
        self.silences.iter().map(|silence| silence.span.start + GUARD..silence.span.end - GUARD)
    }

    /// The same for one step of the election. Step 0 is the roll call.
    pub fn step(&self, step: usize) -> Option<Range<u64>> {
        self.silences().nth(self.silences.len() - STEPS + step)
    }

    /// When a slot's symbol should go on the air, and when the run of symbols that it is in begins.
    pub fn slot(&self, slot: u32) -> (u64, u64) {
        let before = self.silences.iter().rfind(|silence| silence.slots_before <= slot);
        let (begins, first) =
            before.map_or((self.span.start, 0), |silence| (silence.span.end, silence.slots_before));
        (begins + u64::from(slot - first) * u64::from(self.tempo.frame_time), begins)
    }

    /// The slot that is on the air at `now`, or the next one if none is.
    pub fn slot_at(&self, now: u64) -> u32 {
        let before = self.silences.iter().rfind(|silence| silence.span.start <= now);
        let (begins, first) =
            before.map_or((self.span.start, 0), |silence| (silence.span.end, silence.slots_before));
        let since = now.saturating_sub(begins) / u64::from(self.tempo.frame_time);
        (u64::from(first) + since).min(self.slots.into()) as u32
    }

    /// The symbol that a slot carries. Counting on from round to round, no listener is sent the same one twice;
    /// and a symbol's number tells when it should have been sent.
    pub fn symbol(&self, slot: u32, code_length: u16) -> u16 {
        ((self.span.start / u64::from(self.tempo.frame_time) + u64::from(slot)) % u64::from(code_length))
            as u16
    }

    pub fn slot_of(&self, symbol: u16, code_length: u16) -> u32 {
        let length = u32::from(code_length);
        (u32::from(symbol) + length - u32::from(self.symbol(0, code_length))) % length
    }
}
