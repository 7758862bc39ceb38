//! What goes on the air. docs/wire.md is the specification.

mod beat;
mod fraction;
mod frame;
mod keyring;
mod message;
mod reports;

pub use beat::{Ballot, Beat, Claim, Following, Lesson, Needs, Tempo};
pub use fraction::Fraction;
pub use frame::{BadFrame, Body, Frame, MAX_DATAGRAM, Sealer, fits, size};
pub use keyring::Keyring;
pub(crate) use message::repeats_a_kind;
pub use message::{
    Advert, ChunkId, Digest, Lead, Message, Offer, PIECE_SIZE, Piece, Receipt, RecordTag, StreamId,
};
pub use reports::{Batch, Bearing, Haste, Letter, Shout, UNREACHABLE};
