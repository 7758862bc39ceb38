//! Reed-Solomon within a chunk: any K distinct symbols decode it, so one broadcast serves listeners that
//! each lost different frames. Symbols `0..K` are the chunk itself, padded with zeros; the rest are repair.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use reed_solomon_simd::{
    engine::DefaultEngine,
    rate::{LowRateDecoder, LowRateEncoder, RateDecoder, RateEncoder},
};

use crate::{HALF_SIZE, Half, Symbol, XorSet, halves, short_code::ShortCodeEngine};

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

    /// Returns this code for a chunk that is padded differently.
    pub fn for_len(&self, chunk_len: usize) -> Self {
        assert_eq!(chunk_len.div_ceil(SYMBOL_SIZE), self.needed().into());
        Self { chunk_len, ..*self }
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
        assert!(chunk.len() == self.chunk_len);
        let bytes = self.encode_sum(&[chunk], &wanted.clone().collect::<Vec<_>>());
        wanted
            .zip(bytes)
            .map(|(number, bytes)| Symbol { number, xor: XorSet::NONE, half: None, bytes })
            .collect()
    }

    /// These symbols of the XOR of `chunks`, which must all have this code's K.
    pub fn encode_sum(&self, chunks: &[impl AsRef<[u8]>], numbers: &[u16]) -> Vec<Bytes> {
        let k = usize::from(self.needed());
        let mut source = vec![0; k * SYMBOL_SIZE];
        chunks.iter().for_each(|chunk| xor_into(&mut source, chunk.as_ref()));
        let mut out = vec![0; numbers.len() * SYMBOL_SIZE];
        let repair = self.repair_up_to(numbers.iter().copied());
        let mut encoder = LowRateEncoder::new(k, repair, STRIPE, DefaultEngine::new(), None).expect(FITS);
        for stripe in stripes(SYMBOL_SIZE) {
            let column = |number: usize| &source[number * SYMBOL_SIZE..][stripe.clone()];
            encoder.reset(k, repair, stripe.len()).expect(FITS);
            (0..k).for_each(|number| encoder.add_original_shard(column(number)).expect(FITS));
            let encoded = encoder.encode().expect(FITS);
            for (symbol, number) in out.chunks_mut(SYMBOL_SIZE).zip(numbers.iter().map(|&n| usize::from(n))) {
                let repair = number.checked_sub(k).and_then(|number| encoded.recovery(number));
                symbol[stripe.clone()].copy_from_slice(repair.unwrap_or_else(|| column(number)));
            }
        }
        let mut out = Bytes::from(out);
        numbers.iter().map(|_| out.split_to(SYMBOL_SIZE)).collect()
    }

    /// The chunk, if `symbols` are enough of each half, distinct and well formed. One wrong symbol spoils it silently.
    pub fn decode(&self, symbols: &[Symbol]) -> Option<Bytes> {
        if !symbols.iter().all(Symbol::is_well_formed) {
            return None;
        }
        let mut chunk = match symbols.iter().all(|symbol| symbol.half.is_none()) {
            true => self.source_of(symbols, SYMBOL_SIZE)?,
            false => self.source_by_halves(symbols)?,
        };
        chunk.truncate(self.chunk_len);
        Some(chunk.into())
    }

    fn source_by_halves(&self, symbols: &[Symbol]) -> Option<Vec<u8>> {
        let mut chunk = vec![0; usize::from(self.needed()) * SYMBOL_SIZE];
        for half in Half::BOTH {
            let halves = Vec::from_iter(symbols.iter().filter_map(|symbol| symbol.only(half)));
            let source = self.source_of(&halves, HALF_SIZE)?;
            for (whole, bytes) in chunk.chunks_mut(SYMBOL_SIZE).zip(source.chunks(HALF_SIZE)) {
                halves::paste(whole, half, bytes);
            }
        }
        Some(chunk)
    }

    /// Symbols `0..K` end to end, from `symbols` that are all `width` bytes long.
    fn source_of(&self, symbols: &[Symbol], width: usize) -> Option<Vec<u8>> {
        let k = usize::from(self.needed());
        let mut source = vec![0; k * width];
        let repair = self.repair_up_to(symbols.iter().map(|symbol| symbol.number));
        let mut decoder =
            LowRateDecoder::new(k, repair, STRIPE, ShortCodeEngine::default(), None).expect(FITS);
        for stripe in stripes(width) {
            let mut put = |number: usize, column: &[u8]| {
                source[number * width..][stripe.clone()].copy_from_slice(column);
            };
            decoder.reset(k, repair, stripe.len()).expect(FITS);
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
        Some(source)
    }

    /// How many repair symbols to reckon with. A shorter code has the same symbols as far as it goes, and costs less.
    fn repair_up_to(&self, numbers: impl Iterator<Item = u16>) -> usize {
        let last = numbers.max().map_or(0, |last| last.saturating_sub(self.needed()));
        (usize::from(last) + 1).min(self.repair)
    }
}

fn stripes(width: usize) -> impl Iterator<Item = Range<usize>> {
    (0..width).step_by(STRIPE).map(move |start| start..width.min(start + STRIPE))
}

/// XORs `bytes` into the front of `sum`.
pub fn xor_into(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}
