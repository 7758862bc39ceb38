//! What two boats say to move a chunk over their link. New kinds go at the end.

use driftnet_base::{BitSet, ChunkId, StreamId};
use serde::{Deserialize, Serialize};

use crate::Protocol;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// The chunks that I want and that nobody is sending me.
    Needs {
        stream: StreamId,
        chunks: BitSet,
    },
    Offer(Offer),
    /// The answer to an offer. A first receipt takes it up.
    Answer {
        offer: u8,
        receipt: Option<Receipt>,
    },
    Receipt(Receipt),
}

impl Protocol for Message {
    const ID: u8 = 3;
}

/// I have time to send you one of these chunks, and would rather it were the first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Comes back in the answer.
    pub serial: u8,
    pub stream: StreamId,
    pub chunks: Vec<u16>,
}

/// How a chunk is coming along.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub chunk: ChunkId,
    /// The symbols before this one, round the code, have arrived or are lost.
    pub next: u16,
    /// How many more it takes. Zero ends the upload.
    pub missing: u16,
}
