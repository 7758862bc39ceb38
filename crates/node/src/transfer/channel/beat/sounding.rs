//! Measures the radio before a beat is started on it. Nothing is assumed from a data sheet.
//!
//! The chunk that was asked for goes out in batches that fill the radio's queue, so the pace at which listeners hear
//! them is the radio's own. Near its end, [`Pings`] to the boat that asked give the latency.

use std::time::Duration;

use driftnet_base::{TokenBucket, millis, seconds};
use driftnet_release::{BoatId, Code, Part};

use super::{bursts::Bursts, conductor::Conductor, limits::Limits, pings::Pings, pulse::Pulse};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{Beat, ChunkId, Fraction, Message, Tempo},
};

/// Well inside the radio's queue of 64, even if it drains a third slower than we think.
pub(super) const BATCH: u8 = 40;
/// About this many listeners time each batch.
const TIMERS: u32 = 3;
/// A [precedent](super::precedent) counts as this many timings, so that a few fresh ones can put it right.
const PRECEDENT_TIMINGS: usize = 8;

const PING_EVERY: Duration = millis(6);
/// A boat answers pings and batches only this often, after a burst of this many seconds' worth.
const ANSWER_EVERY: Duration = millis(50);
pub(super) const ANSWERS: Duration = seconds(60);

/// A straggler's last chunks are left to pull, and so is a delta too small to time the radio with.
const FEWEST_CHUNKS: usize = 3;
const FEWEST_SYMBOLS: u16 = 50;

pub(super) fn is_worth_a_beat(holdings: &Holdings, chunk: ChunkId, lacking: u16) -> bool {
    holdings.stream(chunk.stream).is_some_and(|stream| {
        stream.part == Part::Delta
            && stream.have.len().min(lacking.into()) >= FEWEST_CHUNKS.min(stream.layout.chunks().into())
            && stream.layout.code(0).needed() >= FEWEST_SYMBOLS
    })
}

/// A neighbour's side of a sounding.
pub(super) fn assist(
    io: &mut Io,
    bursts: &Bursts,
    answers: &mut TokenBucket,
    sender: BoatId,
    message: &Message,
) {
    let mut may_answer = |io: &Io| answers.take(io.now, ANSWER_EVERY.mul_f64(io.radio.slowdown()));
    match *message {
        Message::Ping { to, sent } if to == io.id && may_answer(io) => {
            io.send(
                crate::link::Class::Control,
                None,
                &[Message::Pong { to: sender, sent, heard: io.now.0 as u32 }],
            );
        }
        Message::TimeBatch { last }
            if io.rng.u32(..((io.neighbours.count().min(256) as u32) / TIMERS).max(1)) == 0
                && may_answer(io) =>
        {
            let Some(burst) = bursts.of(sender) else { return };
            let Some(spacing) = burst.spacing(last, BATCH) else { return };
            let delivery = Fraction::floor(burst.delivery());
            io.send(
                crate::link::Class::Advert,
                None,
                &[Message::Timing { to: sender, frame_time: spacing as u32, delivery }],
            );
        }
        _ => {}
    }
}

/// Follows a batch that ends with symbol `last`.
pub(super) fn ask_for_timing(io: &mut Io, last: u16) {
    io.send(crate::link::Class::Control, None, &[Message::TimeBatch { last }]);
}

pub(super) struct Sounding {
    chunk: ChunkId,
    code: Code,
    conductor: Conductor,
    pings: Pings,
    only_pings: bool,
    /// When the first batch went, and how many symbols have.
    began: Time,
    sent: u16,
    wake_at: Time,
}

impl Sounding {
    pub fn new(
        io: &Io,
        holdings: &Holdings,
        asker: BoatId,
        chunk: ChunkId,
        precedent: Option<Tempo>,
    ) -> Option<Self> {
        let code = holdings.code(chunk)?;
        let mut conductor = Conductor::new(io.now, Limits::new(io, holdings, chunk.stream)?);
        if let Some(tempo) = precedent {
            // It may be false, and a beat that is too quick cannot find that out.
            let frame_time = tempo.frame_time.max(conductor.limits.nominal.as_micros() as u32);
            (0..PRECEDENT_TIMINGS).for_each(|_| conductor.timed(frame_time));
            conductor.delivered(io.id, tempo.delivery);
        }
        Some(Self {
            chunk,
            code,
            conductor,
            pings: Pings::new(asker),
            only_pings: precedent.is_some(),
            began: io.now,
            sent: 0,
            wake_at: io.now,
        })
    }

    pub fn handle(&mut self, io: &Io, sender: BoatId, message: &Message) {
        match *message {
            Message::Pong { to, sent, heard } if to == io.id => {
                self.pings.handle_pong(io, sender, sent, heard)
            }
            Message::Timing { to, frame_time, delivery } if to == io.id => {
                self.conductor.timed(frame_time);
                self.conductor.delivered(sender, delivery);
            }
            _ => {}
        }
    }

    pub fn deadline(&self) -> Time {
        self.wake_at
    }

    /// Returns whether the sounding goes on.
    pub fn poll(&mut self, io: &mut Io, holdings: &mut Holdings) -> bool {
        let ready =
            holdings.symbol(io, self.chunk, (self.sent + u16::from(BATCH)) % self.code.length()).is_some();
        let ready = holdings.symbol(io, self.chunk, self.sent).is_some() && ready;
        if io.now < self.wake_at {
            return true;
        }
        // By now the gossip about the release has died down, and nobody has a chunk to send yet.
        let late = self.only_pings || self.sent + 2 * u16::from(BATCH) >= self.code.needed();
        let between_batches = self.sent.is_multiple_of(BATCH.into());
        if late && between_batches && !self.pings.are_enough() {
            self.began += PING_EVERY;
            self.pings.send(io);
            self.wake_at = io.now + PING_EVERY;
            return true;
        }
        let whole = self.conductor.frames_for_a_chunk().min(self.code.length());
        if self.only_pings || self.sent >= whole || !holdings.offers(self.chunk) {
            return false;
        }
        self.wake_at = io.now + PING_EVERY;
        if ready {
            self.send_batch(io, holdings, whole);
        }
        true
    }

    /// The beat to start, if the neighbours answered, and promptly.
    pub fn finish(mut self, io: &Io) -> Option<Pulse> {
        self.conductor.begin(io.now);
        let (latency, delay) = self.pings.latency()?;
        let tempo = self.conductor.tempo(0, delay)?;
        let beat =
            Beat { stream: self.chunk.stream, conductor: io.id, latency, expires: 0, tempo, next: None };
        Pulse::conduct(io, beat, self.conductor)
    }

    fn send_batch(&mut self, io: &mut Io, holdings: &mut Holdings, whole: u16) {
        if self.sent == 0 {
            self.began = io.now;
        }
        // On a slow radio one batch would break a cap, so there the listeners time the cap's own pace.
        let at_once = if io.radio.is_capped() { 1 } else { BATCH.into() };
        let batch = self.sent..whole.min(self.sent + at_once);
        for number in batch.clone() {
            if let Some(symbol) = holdings.symbol(io, self.chunk, number) {
                holdings.send(io, None, self.chunk, &symbol);
            }
        }
        if batch.end.is_multiple_of(BATCH.into()) || batch.end == whole {
            ask_for_timing(io, batch.end - 1);
        }
        // If the radio is slower than we thought, earlier batches are still in its queue.
        let time_for = |frames: usize| self.conductor.frame_time().mul_f64(frames as f64 * 1.01);
        self.wake_at = (io.now + time_for(batch.len())).max(self.began + time_for(batch.end.into()));
        self.sent = batch.end;
    }
}
