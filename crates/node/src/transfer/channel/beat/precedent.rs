//! What the beats of other releases knew of the radio, so that the next needs no [sounding](super::sounding).
//!
//! With several releases on their way the air is never quiet. A sounding then fails, or finds the radio half as fast
//! as it is, and its beat crawls to the end. Noise only ever adds time, so the quickest beat is believed.

use std::time::Duration;

use super::{conductor::Conductor, pulse::Pulse};
use crate::{
    Time,
    holdings::Holdings,
    io::Io,
    time::seconds,
    wire::{Beat, ChunkId, MAX_DATAGRAM, StreamId},
};

/// A guess. After this long without a beat the air is quiet enough to sound, and any false figure is forgotten.
const HOLDS: Duration = seconds(600);
/// It counts as half of a sounding's timings, so that a few fresh ones can put it right.
const TIMINGS: usize = 8;

/// The beat, and until when it holds.
#[derive(Default)]
pub(super) struct Precedent(Option<(Beat, Time)>);

impl Precedent {
    /// For a beat that is doing some good here.
    pub fn note(&mut self, now: Time, beat: Beat) {
        let symbol_time = |beat: &Beat| f64::from(beat.tempo.frame_time) / beat.tempo.delivery.get();
        let is_quicker = |old: &Beat| symbol_time(old) < symbol_time(&beat) && old.tag() != beat.tag();
        self.0 = Some((self.beat(now).filter(is_quicker).unwrap_or(beat), now + HOLDS));
    }

    /// A new beat for `stream`. None if the precedent carried that very stream: it has not served the asker.
    pub fn follow(&self, io: &Io, holdings: &Holdings, stream: StreamId) -> Option<Pulse> {
        let Beat { latency, tempo, .. } = self.beat(io.now).filter(|beat| beat.stream != stream)?;
        let needed = holdings.code(ChunkId { stream, number: 0 })?.needed();
        let mut conductor = Conductor::new(needed, io.radio.airtime(MAX_DATAGRAM));
        (0..TIMINGS).for_each(|_| conductor.timed(tempo.frame_time));
        conductor.delivered(io.id, tempo.delivery);
        let tempo = conductor.tempo(0, tempo.delay)?;
        Pulse::conduct(io, Beat { stream, conductor: io.id, latency, tempo, next: None }, conductor)
    }

    fn beat(&self, now: Time) -> Option<Beat> {
        self.0.filter(|&(_, until)| now < until).map(|(beat, _)| beat)
    }
}
