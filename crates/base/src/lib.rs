//! The small types and rules that every layer of the protocol shares. Each idea is written once, here.
//!
//! Nothing in this crate knows of keys, records or the disk, so the transfer can use all of it.

mod bitset;
mod boat_map;
pub mod crowd;
mod fraction;
mod half;
mod ids;
mod neighbours;
mod position;
mod progress;
mod promises;
mod radio;
mod recent;
mod slots;
mod spells;
mod suspensions;
mod time;
mod token_bucket;
mod trickle;
mod xor;

pub use bitset::BitSet;
pub use boat_map::BoatMap;
pub use fastrand::Rng;
pub use fraction::Fraction;
pub use half::Half;
pub use ids::{BoatId, ChunkId, StreamId};
pub use neighbours::{Neighbour, Neighbours, UNREACHABLE};
pub use position::{Coordinates, EARTH_RADIUS, Position};
pub use progress::{Progress, ProgressRule};
pub use promises::Promises;
pub use radio::{CAP_WINDOW, FAR_TOO_SLOW, LEAST_SHARE, MAX_DATAGRAM, Radio, RadioKind, RadioNumber};
pub use recent::Recent;
pub use slots::ControlSlots;
pub use spells::{Rests, Spells};
pub use suspensions::Suspensions;
pub use time::{Time, backoff, millis, seconds};
pub use token_bucket::TokenBucket;
pub use trickle::Trickle;
pub use xor::XorSet;
