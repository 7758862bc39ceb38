//! What two boats say to move chunks over their link. New kinds go at the end.

use driftnet_base::{BitSet, StreamId};
use serde::{Deserialize, Serialize};

use crate::Protocol;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// The chunks that the sender wants, and that nobody is sending it.
    Needs {
        stream: StreamId,
        chunks: BitSet,
        /// How many other providers are feeding the sender.
        feeds: u8,
    },
    Offer(Offer),
    Receipt(Receipt),
}

impl Protocol for Message {
    const ID: u8 = 3;
}

/// A provider has time for this receiver, which should order from these chunks, best first, until `symbols` are on
/// order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub stream: StreamId,
    /// The provider's clock in milliseconds. The next receipt echoes it, which times the round trip.
    pub stamp: u16,
    /// The clock by which the provider times its rests.
    pub beat: u32,
    pub symbols: u16,
    pub chunks: Vec<u16>,
}

/// The whole state of a feed, so that any receipt makes up for those that were lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub stream: StreamId,
    /// Counts the receiver's receipts, since they may overtake each other.
    pub serial: u16,
    pub echo: Option<u16>,
    /// The chunk of the symbol that came last, and that symbol's number.
    pub latest: Option<(u16, u16)>,
    /// Oldest first. A chunk that is left out is no longer wanted from this provider.
    pub orders: Vec<Order>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub chunk: u16,
    /// The symbol to begin with.
    pub first: u16,
    /// How many more symbols the chunk takes.
    pub missing: u16,
}
