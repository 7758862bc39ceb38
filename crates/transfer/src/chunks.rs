//! Which chunks this boat holds and wants. A strategy sees their numbers and sizes, and never their bytes.

use driftnet_base::{BitSet, BoatId, ChunkId, Radio, StreamId, XorSet};

use crate::Stripe;

/// A chunk of fewer source symbols than this is not worth a round of TDMA.
const MIN_ROUND_SYMBOLS: u16 = 50;
/// A delta of up to this many chunks is small. On a channel that is about 7 MB.
const SMALL_DELTA_CHUNKS: u16 = 16;

/// The node's chunk table, read-only.
pub trait Chunks {
    fn stream(&self, id: StreamId) -> Option<&Stream>;

    /// The streams to ask for now, most urgent first. Each has a chunk that is wanted.
    fn wanted(&self) -> &[StreamId];

    /// How many chunks are wanted of all deltas, including those that are not being asked for yet.
    fn backlog(&self) -> usize {
        0
    }

    /// False until the node has compared records with its neighbours. Nothing may be offered before that.
    fn is_serving(&self) -> bool;

    /// How many distinct symbols of a wanted chunk have come so far.
    fn received(&self, chunk: ChunkId) -> u16;

    /// Whether this boat's symbols are being refused, because it has signed for wrong ones.
    fn is_banned(&self, boat: BoatId) -> bool;

    /// The chunks that this radio favours, beside the station's other radios that hear this neighbour.
    fn stripe_with(&self, _boat: BoatId) -> Stripe {
        Stripe::WHOLE
    }

    /// The station's first radio, which every station has. `None` if this is the only one.
    fn first_radio(&self) -> Option<Radio> {
        None
    }

    /// How many copies of the stream the station has sent in chunks that another of its radios had sent before.
    fn resent(&self, _id: StreamId) -> f64 {
        0.0
    }

    /// Whether this is a further radio, and the first is sending nearly every chunk of the stream as soon as it comes.
    fn first_radio_sends_all(&self, _id: StreamId) -> bool {
        false
    }

    /// Whether the station has a far quicker radio that works.
    fn is_outpaced(&self) -> bool {
        false
    }

    /// The chunks of a stream that may be advertised and sent.
    fn offered(&self, id: StreamId) -> Option<&BitSet> {
        self.stream(id).filter(|_| self.is_serving()).map(|stream| &stream.have)
    }

    fn offers(&self, chunk: ChunkId) -> bool {
        self.offered(chunk.stream).is_some_and(|have| have.contains(chunk.number))
    }

    /// The chunks of a stream to ask for now.
    fn asked_for(&self, id: StreamId) -> Option<&BitSet> {
        self.stream(id).filter(|_| self.wanted().contains(&id)).map(|stream| &stream.want)
    }

    fn code(&self, chunk: ChunkId) -> Option<Code> {
        self.stream(chunk.stream)?.layout.code(chunk.number)
    }

    /// How many more symbols of the chunk are of use: none if it is unwanted, or being decoded.
    fn missing(&self, chunk: ChunkId) -> u16 {
        let stream = self.stream(chunk.stream).filter(|stream| stream.want.contains(chunk.number));
        let code = stream.and_then(|stream| stream.layout.code(chunk.number));
        code.map_or(0, |code| code.needed - self.received(chunk))
    }
}

#[derive(Clone, Debug)]
pub struct Stream {
    pub layout: Layout,
    /// A delta goes to every boat. Any other stream goes only to the few that need it.
    pub is_delta: bool,
    /// The chunks that are verified and on disk.
    pub have: BitSet,
    pub want: BitSet,
    /// Whether the stream is wanted only in case some other boat needs it.
    pub can_wait: bool,
}

impl Stream {
    /// Whether its chunks are long enough to be worth a round, and to time the radio with.
    pub(crate) fn fills_a_round(&self) -> bool {
        self.layout.usual.needed >= MIN_ROUND_SYMBOLS
    }

    /// Whether it can do without a TDMA schedule of its own, and ride in any other.
    pub(crate) fn can_be_a_guest(&self) -> bool {
        self.fills_a_round() && !self.is_large_delta()
    }

    pub(crate) fn is_large_delta(&self) -> bool {
        self.is_delta && self.layout.chunks > SMALL_DELTA_CHUNKS
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub chunks: u16,
    /// The code of every chunk but the last, which may be shorter.
    pub usual: Code,
    pub last: Code,
}

/// A chunk is sent as numbered symbols, one to a frame. Any `needed` distinct ones decode it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code {
    pub needed: u16,
    /// How many distinct symbols there are.
    pub length: u16,
}

impl Layout {
    pub fn code(&self, chunk: u16) -> Option<Code> {
        (chunk < self.chunks).then_some(if chunk == self.chunks.wrapping_sub(1) {
            self.last
        } else {
            self.usual
        })
    }

    /// Whether both chunks exist and share one code.
    pub fn can_xor(&self, a: u16, b: u16) -> bool {
        self.code(a).is_some() && self.code(a) == self.code(b)
    }
}

/// Names one symbol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SymbolId {
    pub chunk: ChunkId,
    /// The other chunks whose symbols of the same number are XORed into it.
    pub xor: XorSet,
    pub number: u16,
    /// Whether the [floor](crate::floor) sends it. It is the same symbol either way.
    pub is_floor: bool,
}

impl SymbolId {
    pub fn plain(chunk: ChunkId, number: u16) -> Self {
        Self { chunk, xor: XorSet::NONE, number, is_floor: false }
    }
}
