//! Chunks and their symbols. A symbol can be sent only if it was made from a verified chunk.

use std::ops::Range;

use bytes::Bytes;

use crate::{Code, Half, Hash, Math, Verified, XorSet};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub hash: Hash,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symbol {
    pub number: u16,
    pub xor: XorSet,
    /// `None` for a whole symbol.
    pub half: Option<Half>,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes do not match the hash that names them")]
pub struct BadChunk;

impl Chunk {
    /// `hash` must come from a verified manifest, or from an index that one names.
    pub fn verify(bytes: Bytes, hash: Hash, math: &dyn Math) -> Result<Verified<Self>, BadChunk> {
        (math.hash(&bytes) == hash).then_some(Verified(Self { hash, bytes })).ok_or(BadChunk)
    }

    pub fn decode(
        symbols: &[Symbol],
        code: Code,
        hash: Hash,
        math: &dyn Math,
    ) -> Result<Verified<Self>, BadChunk> {
        Self::verify(math.decode(code, symbols, hash).ok_or(BadChunk)?, hash, math)
    }
}

impl Verified<Chunk> {
    /// Symbols of this chunk, XORed with the symbols of `others`, which are the chunks that `xor` names.
    pub fn encode(
        &self,
        code: Code,
        wanted: Range<u16>,
        xor: XorSet,
        others: &[Self],
        math: &dyn Math,
    ) -> Vec<Verified<Symbol>> {
        assert_eq!(xor.chunks().len(), others.len());
        if xor.is_empty() {
            return math.encode(code, &self.bytes, wanted).into_iter().map(Verified).collect();
        }
        let chunks: Vec<_> = others.iter().chain([self]).map(|chunk| &chunk.bytes).collect();
        let bytes = math.encode_sum(code, &chunks, &wanted.clone().collect::<Vec<_>>());
        wanted.zip(bytes).map(|(number, bytes)| Verified(Symbol { number, xor, half: None, bytes })).collect()
    }
}

impl Symbol {
    /// Makes XOR-coded symbols plain again. All of them must have been XORed with the same chunks, `others`.
    /// `hash` names the chunk that should be left.
    pub fn remove_xor(
        symbols: &mut [Self],
        code: Code,
        hash: Hash,
        others: &[Verified<Chunk>],
        math: &dyn Math,
    ) {
        let chunks: Vec<_> = others.iter().map(|chunk| &chunk.bytes).collect();
        math.subtract(code, &chunks, symbols, hash);
        symbols.iter_mut().for_each(|symbol| symbol.xor = XorSet::NONE);
    }
}
