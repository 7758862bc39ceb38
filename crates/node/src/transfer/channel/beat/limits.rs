//! What a beat may ask of a boat. Nothing in a ballot is signed, so a boat keeps no beat that is outside these
//! limits. It works them out alone, from its radio's settings and the release's manifest.

use std::{ops::RangeInclusive, time::Duration};

use driftnet_base::seconds;
use driftnet_release::Part;

use crate::{
    chunks::Holdings,
    io::Io,
    wire::{Beat, Fraction, MAX_DATAGRAM, StreamId, Tempo},
};

/// A radio may be this many times quicker or slower than its nominal rate.
const RATE_ERROR: u32 = 2;
/// A round has at most this many frames for each source symbol of a chunk, or this many in all if that is more.
const MOST_FRAMES_A_SYMBOL: u16 = 4;
const SHORT_ROUND: u16 = 400;
const WORST_DELIVERY: Fraction = Fraction(32);
/// In microseconds: twice the latency of the slowest radio that was tried, and a preamble as long as 802.11b's.
pub(super) const LONGEST_LATENCY: u32 = 200_000;
const LONGEST_DELAY: u32 = 2 * LONGEST_LATENCY;
const MOST_OVERHEAD: u16 = 400;
/// In microseconds. A beat ends at this age, long before its clock could overflow.
const OLDEST: u64 = 1 << 40;

/// A lease must outlast the rounds that carry its renewal across the fleet. So where chunks are very slow, as
/// under a cap, it lasts as long as this many take to send.
const LEASE: Duration = seconds(80);
const LEASE_IN_CHUNKS: u32 = 16;

#[derive(Clone)]
pub(super) struct Limits {
    /// Source symbols in a chunk.
    pub symbols: u16,
    /// How long a symbol should hold the air, by the radio's settings.
    pub nominal: Duration,
    /// How long a beat goes on after its conductor last renewed it, and so how long any lie about it can last.
    pub lease: Duration,
    frame_time: RangeInclusive<u32>,
}

impl Limits {
    /// `None` unless the stream is a delta that this boat knows.
    pub fn new(io: &Io, holdings: &Holdings, stream: StreamId) -> Option<Self> {
        let stream = holdings.stream(stream).filter(|stream| stream.part == Part::Delta)?;
        Some(Self::of(stream.layout.code(0).needed(), io.radio.airtime(MAX_DATAGRAM), io.radio.is_capped()))
    }

    pub fn of(symbols: u16, nominal: Duration, capped: bool) -> Self {
        let micros = nominal.as_micros() as u32;
        // Under a cap the nominal pace is what keeps the cap.
        let frame_time = if capped { micros..=micros } else { micros / RATE_ERROR..=micros * RATE_ERROR };
        let lease = LEASE.max(nominal * u32::from(symbols) * LEASE_IN_CHUNKS);
        Self { symbols, nominal, lease, frame_time }
    }

    /// The nearest tempo that is within the limits.
    pub fn clamp(&self, tempo: Tempo) -> Tempo {
        let most_frames = self.symbols.saturating_mul(MOST_FRAMES_A_SYMBOL).max(SHORT_ROUND);
        Tempo {
            from: tempo.from,
            frame_time: tempo.frame_time.clamp(*self.frame_time.start(), *self.frame_time.end()),
            delay: tempo.delay.min(LONGEST_DELAY),
            delivery: tempo.delivery.max(WORST_DELIVERY),
            frames: tempo.frames.clamp(self.symbols, most_frames),
            overhead: tempo.overhead.min(MOST_OVERHEAD),
        }
    }

    /// When a lease that is granted `now` runs out, on the beat's clock.
    pub fn expiry(&self, now: u64) -> u64 {
        (now + self.lease.as_micros() as u64).min(OLDEST)
    }

    /// Whether to keep this beat, when its clock reads `now`.
    pub fn allow(&self, beat: &Beat, now: u64) -> bool {
        // The conductor's clock may be ahead of ours by as much as a ballot's delay.
        let latest = self.expiry(now + u64::from(LONGEST_DELAY));
        now < beat.expires
            && beat.expires <= latest
            && beat.latency <= LONGEST_LATENCY
            && beat.next.iter().chain([&beat.tempo]).all(|&tempo| self.clamp(tempo) == tempo)
    }
}
