//! What goes on the air. docs/wire.md is the specification.

mod frame;
mod message;

pub(crate) use frame::Sealer;
pub use frame::{BadFrame, Body, Frame, MAX_DATAGRAM};
pub use message::{Advert, ChunkId, Digest, Message, PIECE_SIZE, Piece, RecordTag, StreamId};
