//! Reed-Solomon within a chunk: any K distinct symbols decode it, so one broadcast serves listeners that
//! each lost different frames. Symbols `0..K` are the chunk itself, padded with zeros; the rest are repair.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::Symbol;

/// What is left of a 1,472-byte frame after its headers.
pub const SYMBOL_SIZE: usize = 1436;

/// The coder's work space is the whole code, up to 23 MB. Columns are independent, so it takes this many
/// bytes of every symbol at a time. A multiple of the library's 64-byte lanes; twice this cost a relay 2 MB more.
const STRIPE: usize = 192;

const FITS: &str = "a manifest's limits keep the code within the library's";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Code {
    chunk_len: usize,
    repair: usize,
}

impl Code {
    pub const EXPANSIONS: RangeInclusive<u8> = 2..=8;

    /// A code about `expansion` times as long as the chunk. The longer it is, the less often two senders
    /// repeat each other, and the more it costs to compute.
    pub fn new(chunk_len: usize, expansion: u8) -> Self {
        // The library pads K to a power of two, so the repair symbols up to the next one come free.
        let padded = chunk_len.div_ceil(SYMBOL_SIZE).next_power_of_two().max(16);
        Self { chunk_len, repair: padded * usize::from(expansion - 1) }
    }

    pub fn chunk_len(&self) -> usize {
        self.chunk_len
    }

    /// K: how many symbols decode the chunk.
    pub fn needed(&self) -> u16 {
        self.chunk_len.div_ceil(SYMBOL_SIZE) as u16
    }

    /// How many distinct symbols there are.
    pub fn length(&self) -> u16 {
        self.needed() + self.repair as u16
    }

    /// The symbols numbered `wanted`.
    pub fn encode(&self, chunk: &[u8], wanted: Range<u16>) -> Vec<Symbol> {
        assert!(chunk.len() == self.chunk_len && wanted.end <= self.length());
        let k = usize::from(self.needed());
        let mut source = chunk.to_vec();
        source.resize(k * SYMBOL_SIZE, 0);
        let (start, end) = (usize::from(wanted.start), usize::from(wanted.end));
        let mut out = source[start.min(k) * SYMBOL_SIZE..end.min(k) * SYMBOL_SIZE].to_vec();
        let systematic = out.len();
        out.resize(wanted.len() * SYMBOL_SIZE, 0);
        for stripe in stripes().filter(|_| end > k) {
            let mut encoder = ReedSolomonEncoder::new(k, self.repair, stripe.len()).expect(FITS);
            for symbol in source.chunks(SYMBOL_SIZE) {
                encoder.add_original_shard(&symbol[stripe.clone()]).expect(FITS);
            }
            let encoded = encoder.encode().expect(FITS);
            let repair = encoded.recovery_iter().skip(start.saturating_sub(k));
            for (symbol, column) in out[systematic..].chunks_mut(SYMBOL_SIZE).zip(repair) {
                symbol[stripe.clone()].copy_from_slice(column);
            }
        }
        let mut out = Bytes::from(out);
        wanted.map(|number| Symbol { number, bytes: out.split_to(SYMBOL_SIZE) }).collect()
    }

    /// The chunk, if `symbols` are enough, distinct and well formed. One wrong symbol spoils it silently.
    pub fn decode(&self, symbols: &[Symbol]) -> Option<Bytes> {
        let k = usize::from(self.needed());
        if symbols.iter().any(|symbol| symbol.bytes.len() != SYMBOL_SIZE) {
            return None;
        }
        let mut chunk = vec![0; k * SYMBOL_SIZE];
        for stripe in stripes() {
            let mut put = |number: usize, column: &[u8]| {
                chunk[number * SYMBOL_SIZE..][stripe.clone()].copy_from_slice(column);
            };
            let mut decoder = ReedSolomonDecoder::new(k, self.repair, stripe.len()).expect(FITS);
            for symbol in symbols {
                let (number, column) = (usize::from(symbol.number), &symbol.bytes[stripe.clone()]);
                if number < k {
                    decoder.add_original_shard(number, column).ok()?;
                    put(number, column);
                } else {
                    decoder.add_recovery_shard(number - k, column).ok()?;
                }
            }
            decoder.decode().ok()?.restored_original_iter().for_each(|(number, column)| put(number, column));
        }
        chunk.truncate(self.chunk_len);
        Some(chunk.into())
    }
}

fn stripes() -> impl Iterator<Item = Range<usize>> {
    (0..SYMBOL_SIZE).step_by(STRIPE).map(|start| start..SYMBOL_SIZE.min(start + STRIPE))
}
