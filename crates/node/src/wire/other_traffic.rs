//! What a station says of other traffic on its radio. It is unsigned, and can only slow a delivery, down to a floor.

use driftnet_base::BoatId;
use serde::{Deserialize, Serialize};

use super::message::unless_at_the_end;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrafficWord {
    /// The air that the sender's own host takes, in ten-thousandths.
    pub own_load: u16,
    pub gates: Gates,
    pub sightings: Vec<Sighting>,
    /// Present if the sender reads [halves](driftnet_base::Half) of symbols, and finds that they pay. Releases up to 0.4.0
    /// end the message before this.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_at_the_end")]
    pub takes_halves: Option<()>,
}

/// How far from a station every gate is known to work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gates {
    /// Its own does not.
    None,
    Own,
    /// Its own does, and so does each neighbour's.
    AllInRange,
}

/// One station has seen steady traffic on its own interface.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub witness: BoatId,
    /// The air that other traffic takes around the witness.
    pub percent: u8,
    /// Whether the messages seem to cross several hops.
    pub is_relayed: bool,
    /// The mean length of its frames, in steps of 200 bytes.
    pub length: u8,
    /// Whether the witness has only just started, and has not watched for long enough to be sure.
    pub is_early: bool,
    /// The seconds until this lapses.
    pub lasts_s: u8,
}
