//! A strategy's message, as the node carries it. The node does not look inside, so a new strategy needs no change
//! to the wire format.

use std::{
    any::Any,
    fmt,
    sync::{Arc, OnceLock},
};

use driftnet_base::BitSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A frame's header and authentication tag, and the bytes that say what a payload is.
const FRAME_OVERHEAD: usize = 28;

/// The messages of one strategy: an enum, with a variant for each kind.
pub trait Protocol: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells them from other strategies' messages. Pull has 1, TDMA 2, unicast 3 and the floor 4.
    const ID: u8;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Payload {
    protocol: u8,
    bytes: Vec<u8>,
    #[serde(skip)]
    decoded: OnceLock<Option<Arc<dyn Any + Send + Sync>>>,
}

impl Payload {
    pub fn new<M: Protocol>(message: &M) -> Self {
        let bytes = postcard::to_stdvec(message).expect("a message is plain data");
        Self { protocol: M::ID, bytes, decoded: OnceLock::new() }
    }

    /// `None` if it belongs to another protocol, or is malformed. It is decoded only once, however many read it.
    pub fn decode<M: Protocol>(&self) -> Option<&M> {
        let decode = || Some(Arc::new(postcard::from_bytes::<M>(&self.bytes).ok()?) as _);
        (self.protocol == M::ID).then(|| self.decoded.get_or_init(decode))?.as_ref()?.downcast_ref()
    }

    /// About how long a frame with only this message is.
    pub fn frame_len(&self) -> usize {
        FRAME_OVERHEAD + self.bytes.len()
    }

    /// Equal for two messages of the same variant of the same protocol.
    pub fn kind(&self) -> (u8, u8) {
        (self.protocol, self.bytes.first().map_or(0, |variant| variant & 0x7f))
    }
}

impl PartialEq for Payload {
    fn eq(&self, other: &Self) -> bool {
        (self.protocol, &self.bytes) == (other.protocol, &other.bytes)
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Payload({}, {:02x?})", self.protocol, self.bytes)
    }
}

/// The bytes that are left in a frame which is being filled.
pub(crate) struct Room(pub usize);

impl Room {
    /// Takes so many bytes, and returns whether they fit.
    pub fn take(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(bytes).inspect(|&left| self.0 = left).is_some()
    }

    /// Takes about as many bytes as the set's bitmap has.
    pub fn take_for(&mut self, chunks: &BitSet) -> bool {
        self.take(chunks.iter().last().map_or(0, |last| usize::from(last / 8)))
    }
}
