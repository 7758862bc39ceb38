//! All that a boat is told about its radio.

use std::time::Duration;

use driftnet_release::{Cut, SYMBOL_SIZE};
use serde::{Deserialize, Serialize};

/// IPv4 and UDP headers.
const DATAGRAM_OVERHEAD: u64 = 28;
/// A guess at the preamble and the wait for a free channel.
const FRAME_GAP: Duration = Duration::from_micros(100);
const MEAN_BACKOFF: Duration = Duration::from_micros(150);

/// The radio of promise 5.
const USUAL_BITS_PER_SECOND: f64 = 2e6;

/// A cap of 0.1 did not hold among 200 neighbours.
pub const LEAST_SHARE: f64 = 0.2;
/// Under a cap, room for what a boat cannot pace: talk from its neighbours, and on a channel a second, hidden sender
/// whose frames miss the first one's. journal/31 has the measurements.
const LINKS_HEADROOM: f64 = 1.3;
const CHANNEL_HEADROOM: f64 = 2.4;
/// A cap that leaves fewer bits a second than this needs that much more room: talk takes more of it, and ten
/// seconds hold too few symbols to even out.
const SCANT: f64 = 400e3;
const SCANT_HEADROOM: f64 = 1.2;

/// Symbols in a chunk, for each root of the symbols in the delta: 46 and 760 for 45 MB.
const LINKS_CHUNK: f64 = 0.26;
const CHANNEL_CHUNK: f64 = 4.3;
const FEWEST_SYMBOLS: f64 = 32.0;
/// On links a small delta has this many chunks, if they can be half that size: its time is nearly all hops.
const LINKS_FEWEST_CHUNKS: f64 = 40.0;
/// An election spans about this many frames, and so a round is never shorter.
const CHANNEL_FEWEST_SYMBOLS: f64 = 100.0;
const MOST_SYMBOLS: f64 = 1024.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RadioKind {
    /// A frame goes to one neighbour, and nobody overhears it.
    Links,
    /// One shared frequency: every frame reaches everyone in range.
    Channel,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Radio {
    pub kind: RadioKind,
    /// The nominal rate.
    pub bits_per_second: u64,
    /// The most of any station's radio that the fleet may hold, from [`LEAST_SHARE`] to 1. Every station must
    /// be told the same.
    pub share: f64,
}

impl Radio {
    pub(crate) fn is_capped(&self) -> bool {
        self.share < 1.0
    }

    /// A cap works by making the radio seem this many times slower, to all that paces itself by it.
    pub fn slowdown(&self) -> f64 {
        let more = if self.share * (self.bits_per_second as f64) < SCANT { SCANT_HEADROOM } else { 1.0 };
        match self.kind {
            _ if !self.is_capped() => 1.0,
            RadioKind::Links => more * LINKS_HEADROOM / self.share,
            RadioKind::Channel => more * CHANNEL_HEADROOM / self.share,
        }
    }

    /// A wait for chunks that suits the usual radio, made as much longer as a cap makes this one slower.
    pub(crate) fn patience(&self, usual: Duration) -> Duration {
        let slower = self.slowdown() * USUAL_BITS_PER_SECOND / self.bits_per_second as f64;
        if self.is_capped() { usual.mul_f64(slower.max(1.0)) } else { usual }
    }

    /// How long a datagram should hold the air, with the rest that a cap demands after it.
    pub fn airtime(&self, len: usize) -> Duration {
        let bare = self.bare_airtime(len);
        if self.is_capped() { bare.mul_f64(self.slowdown()) } else { bare }
    }

    pub fn bare_airtime(&self, len: usize) -> Duration {
        let bits = (len as u64 + DATAGRAM_OVERHEAD) * 8;
        let backoff = if self.kind == RadioKind::Channel { MEAN_BACKOFF } else { Duration::ZERO };
        Duration::from_micros(bits * 1_000_000 / self.bits_per_second) + FRAME_GAP + backoff
    }

    /// How to cut a delta for this radio. A hop waits for a whole chunk, and each chunk has a fixed cost,
    /// so the best number of chunks grows with the root of the size.
    pub fn cut(&self, delta_len: u64) -> Cut {
        let symbols = delta_len.div_ceil(SYMBOL_SIZE as u64).max(1);
        let small = (symbols as f64 / LINKS_FEWEST_CHUNKS).clamp(FEWEST_SYMBOLS / 2.0, FEWEST_SYMBOLS);
        let (per_root, fewest, expansion) = match self.kind {
            RadioKind::Links => (LINKS_CHUNK, small, 4),
            RadioKind::Channel => (CHANNEL_CHUNK, CHANNEL_FEWEST_SYMBOLS, 8),
        };
        let per_chunk = ((symbols as f64).sqrt() * per_root).clamp(fewest, MOST_SYMBOLS) as u64;
        // Even to the byte, so that the last chunk has the same code as the rest and can be blended with them.
        Cut { chunk_size: delta_len.max(1).div_ceil(symbols.div_ceil(per_chunk)) as u32, expansion }
    }
}
