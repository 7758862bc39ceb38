//! The numbers by which boats and chunks are named on the air.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A station's number on the air and in stages. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BoatId(pub u16);

impl BoatId {
    /// The first shore, which most fleets have alone. Amendments name every shore by this number, since shores share one
    /// station key.
    pub const SHORE: Self = Self(0);
    /// The highest number that a boat is given.
    pub const LAST_BOAT: Self = Self(65_000);
    /// The numbers of further shores follow that of the last boat.
    pub const MOST_SHORES: u16 = 16;

    /// The number of a fleet's shore, counting from 0.
    pub fn shore(place: usize) -> Option<Self> {
        let place = u16::try_from(place).ok().filter(|&place| place < Self::MOST_SHORES)?;
        Some(if place == 0 { Self::SHORE } else { Self(Self::LAST_BOAT.0 + place) })
    }

    pub fn is_shore(self) -> bool {
        self == Self::SHORE || (1..Self::MOST_SHORES).contains(&self.0.wrapping_sub(Self::LAST_BOAT.0))
    }

    /// The number under which amendments name this station's key.
    pub fn key_holder(self) -> Self {
        if self.is_shore() { Self::SHORE } else { self }
    }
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
