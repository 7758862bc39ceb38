//! The numbers by which boats and chunks are named on the air.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A station's number on the air and in stages. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BoatId(pub u16);

impl BoatId {
    pub const SHORE: Self = Self(0);
}

impl fmt::Display for BoatId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Names a stream of chunks: the delta, the index or the model of one release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(#[serde(with = "postcard::fixint::le")] pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkId {
    pub stream: StreamId,
    pub number: u16,
}

impl StreamId {
    /// No part of any release has this number.
    pub const NONE: Self = Self(u32::MAX);

    pub fn chunk(self, number: u16) -> ChunkId {
        ChunkId { stream: self, number }
    }
}
