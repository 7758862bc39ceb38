//! What boats say to pull chunks.

use driftnet_base::{BitSet, BoatId, ChunkId, StreamId};
use serde::{Deserialize, Serialize};

use crate::Protocol;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Adverts(Vec<Advert>),
    Ask(Ask),
}

impl Protocol for Message {
    const ID: u8 = 1;
}

/// What the sender has of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advert {
    pub stream: StreamId,
    pub have: BitSet,
    /// Whether it wants more. Holders advertise only while some neighbour does.
    pub wants: bool,
}

/// `provider`, broadcast enough of this chunk for `missing` symbols to reach me.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub provider: BoatId,
    pub chunk: ChunkId,
    pub missing: u16,
    /// How many chunks of the stream the sender lacks, this one included.
    pub lacking: u16,
}
