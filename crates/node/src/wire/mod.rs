//! What goes on the air. docs/internals/wire.md is the specification.

mod frame;
mod keyring;
mod message;
mod other_traffic;
mod rate;
mod reports;
mod signature;

pub use driftnet_base::{ChunkId, Fraction, MAX_DATAGRAM, StreamId, UNREACHABLE};
pub use frame::{BadFrame, Body, Frame, Sealer, Unsealed, fits, size};
pub use keyring::Keyring;
pub(crate) use message::repeats_a_kind;
pub use message::{
    Digest, Message, PIECE_SIZE, PassedOrder, Piece, RecordTag, RollCall, RouteAdvert, stream_id,
};
pub use other_traffic::{Gates, Sighting, TrafficWord};
pub use rate::{Mark, RateWord, Slowness};
pub use reports::{Batch, Envelope, FloodedReport, GradientAdvert, Priority};
pub use signature::Proof;
