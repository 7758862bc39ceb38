//! The pure computations that cost time in proportion to the bytes.

use std::ops::Range;

use bytes::Bytes;

use crate::{BLOCK_SIZE, Code, Hash, Symbol, Width, part_of, xor_into};

/// Each answer depends only on the arguments, so an implementation may remember answers. That is what lets
/// one process simulate a thousand boats on real bytes.
pub trait Math: Send + Sync {
    fn hash(&self, bytes: &Bytes) -> Hash {
        Hash::of(bytes)
    }

    fn encode(&self, code: Code, chunk: &Bytes, wanted: Range<u16>) -> Vec<Symbol> {
        code.encode(chunk, wanted)
    }

    /// See [`Code::encode_sum`].
    fn encode_sum(&self, code: Code, chunks: &[&Bytes], numbers: &[u16]) -> Vec<Bytes> {
        code.encode_sum(chunks, numbers)
    }

    /// XORs the sum of `chunks` out of the bytes of each symbol. `_expected` is as for [`decode`](Self::decode).
    fn subtract(&self, code: Code, chunks: &[&Bytes], symbols: &mut [Symbol], _expected: Hash) {
        let numbers: Vec<_> = symbols.iter().map(|symbol| symbol.number).collect();
        for (symbol, known) in symbols.iter_mut().zip(self.encode_sum(code, chunks, &numbers)) {
            let mut bytes = symbol.bytes.to_vec();
            xor_into(&mut bytes, &part_of(&known, symbol.half));
            symbol.bytes = bytes.into();
        }
    }

    /// `_expected` names the chunk that the caller hopes for. It may speed the answer, never change it.
    fn decode(&self, code: Code, symbols: &[Symbol], _expected: Hash) -> Option<Bytes> {
        code.decode(symbols)
    }

    /// The pieces end to end.
    fn join(&self, pieces: &[Bytes]) -> Bytes {
        match pieces {
            [only] => only.clone(),
            _ => pieces.concat().into(),
        }
    }

    /// The numbers whose byte planes these are. With `base`, which is as long, they are differences from it.
    fn weave(&self, width: Width, planes: &Bytes, base: Option<&Bytes>) -> Bytes {
        width.weave(planes, base.map(|base| &base[..])).into()
    }

    /// Undoes zstd. `None` if the bytes are malformed, or would make more than a block.
    fn decompress(&self, bytes: &Bytes) -> Option<Bytes> {
        zstd::bulk::decompress(bytes, BLOCK_SIZE).ok().map(Bytes::from)
    }
}

/// Computes everything, every time.
pub struct Direct;

impl Math for Direct {}
