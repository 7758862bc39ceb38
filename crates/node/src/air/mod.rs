//! A station's radios: who is in range of each, and the way onto its air.
//!
//! - `interface`: all that a station keeps for one radio. `interfaces` is all of them together.
//! - `egress`: every frame leaves through it. `shares` is its table, and `budget` the rule that enforces a share.
//! - `account`: every frame is charged to it, at a price that the `limit` sets.
//! - `turn`: how a sender waits for its share, and for a moment without symbols.
//! - `census`: how a station that has just started counts its crowd before it takes a part of a cap.
//! - `paced`: broadcasts that go to one neighbour at a time.
//! - `yielding`: how much room to leave for other traffic.

mod account;
mod budget;
mod census;
mod egress;
mod interface;
mod interfaces;
mod last_resort;
mod limit;
mod paced;
mod rate;
mod shares;
mod timers;
mod turn;
mod yielding;

pub(crate) use self::rate::{Fate, TrueRate};
pub use self::yielding::{InterfaceCounters, OtherTraffic, YieldStatus};
pub(crate) use self::{
    egress::Egress,
    interface::Interface,
    interfaces::Interfaces,
    shares::Class,
    turn::{Turn, Turns, Wait},
};
