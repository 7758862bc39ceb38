//! Spreads the rig over many machines. scenarios/rig.md says how to use it.
//!
//! The first host is the hub. It runs every shore, the director and the one radio model. Each other host runs an
//! equal share of the boats. Hosts send each other frames and results, and none can tell another what to do:
//! all else that they need comes from the scenario and its seed.
//!
//! - `port`, `packet`: which host has which boats, and what hosts send each other.
//! - `seeded`, `playable`: the keys and releases that each host works out alone, and the events that allow it.
//! - `relay`, `hub_radio`: the radio. Only a frame's time and length go to the hub.
//! - `host`, `reporter`, `offset`, `absence`: a host of boats, from its start or restart to the end.
//! - `hub`, `crossings`: gather the results, and say whether the network kept up.

mod absence;
mod crossings;
mod host;
mod hub;
mod hub_radio;
mod offset;
mod packet;
mod playable;
mod port;
mod relay;
mod reporter;
mod seeded;

pub use self::{
    crossings::Crossings,
    host::{HostOptions, host},
    hub::Hub,
    port::Port,
    seeded::provision,
};

/// A machine, by its place in the list.
type Host = usize;
pub const HUB: Host = 0;
