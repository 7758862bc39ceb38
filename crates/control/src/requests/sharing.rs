//! What a station says of the other traffic on one of its channels.

use driftnet_node::{RadioNumber, YieldStatus};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sharing {
    pub radio: RadioNumber,
    pub yielding: YieldStatus,
    pub source: LoadSource,
    pub gate: GateState,
}

/// How a station learns of its own host's other traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadSource {
    Interface(String),
    File(String),
    UnreadFile(String),
    /// The config gives the least load, or says that there is none.
    Stated(f64),
    Absent,
    /// It has no counters, as on loopback, and only its neighbours can tell it.
    Neighbours,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GateState {
    Absent,
    /// One is installed, and has not lately proved that it holds packets.
    Broken,
    Works,
}
