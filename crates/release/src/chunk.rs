//! Chunks and their symbols. A symbol can be sent only if it was made from a verified chunk.

use std::ops::Range;

use bytes::Bytes;

use crate::{Code, Hash, Math, Verified};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub hash: Hash,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symbol {
    pub number: u16,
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
    pub fn encode(&self, code: Code, wanted: Range<u16>, math: &dyn Math) -> Vec<Verified<Symbol>> {
        math.encode(code, &self.bytes, wanted).into_iter().map(Verified).collect()
    }
}
