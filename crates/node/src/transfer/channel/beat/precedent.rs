//! What the last beats knew of the radio, so that the next [sounding](super::sounding) need only measure latency.
//!
//! With several releases on their way the air is never quiet. Timing symbols then fails, or finds the radio half as
//! fast as it is, and the beat crawls to the end. Noise only ever adds time, so the quickest beat is believed.

use std::time::Duration;

use driftnet_base::seconds;

use crate::{
    Time,
    wire::{Beat, Tempo},
};

/// A guess. After this long without a beat the air is quiet enough to sound.
const HOLDS: Duration = seconds(600);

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

    pub fn tempo(&self, now: Time) -> Option<Tempo> {
        self.beat(now).map(|beat| beat.tempo)
    }

    fn beat(&self, now: Time) -> Option<Beat> {
        self.0.filter(|&(_, until)| now < until).map(|(beat, _)| beat)
    }
}
