//! How the fleet is shore's witness. Every station keeps shore's newest [`Checkpoint`], and hands it to any that has an older one.
//!
//! - `newest`: which checkpoint is held, and its spread from neighbour to neighbour.
//! - `copies`: its files in the station's two places.
//! - `roll_call`: how shore gets a few boats' fresh word that they hold no later one.
//!
//! [`Checkpoint`]: driftnet_release::Checkpoint

mod copies;
mod newest;
mod roll_call;
mod timers;

pub use self::roll_call::MOST_ECHOES;
pub(crate) use self::{
    copies::Copies,
    newest::Newest,
    roll_call::{RollCalls, Voice},
};
