//! What hosts send each other, over UDP. Times are by the hub's clock unless they say otherwise.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    radio::Flips,
    rig::{radio::Lateness, usage::Usage},
    scenario::{Station, Version},
    units::Micros,
};

#[derive(Serialize, Deserialize)]
pub enum Packet {
    /// To the hub.
    Stamps(Vec<Stamp>),
    /// From the hub, to the host that has the frames.
    Fates(Vec<Fate>),
    /// From there, once to each host that has any of its receivers.
    Frame { due: Micros, from: Station, to: Vec<Station>, datagram: Bytes },
    /// To the hub, several times a second.
    Results(Results),
    /// The answer to each of those.
    Ack(Ack),
}

/// Names a frame among those of its host.
pub type Serial = u64;

/// All that the radio model needs to know of a frame.
#[derive(Serialize, Deserialize)]
pub struct Stamp {
    pub serial: Serial,
    pub at: Micros,
    pub from: Station,
    pub to: Option<Station>,
    pub length: usize,
}

/// Who gets a frame, and when. A broadcast on `links` has one for each receiver.
#[derive(Serialize, Deserialize)]
pub struct Fate {
    pub serial: Serial,
    pub due: Micros,
    pub intact: Vec<Station>,
    pub corrupted: Vec<(Station, Flips)>,
}

#[derive(Serialize, Deserialize)]
pub struct Results {
    /// By the sender's clock.
    pub sent: Micros,
    /// The oldest that it has no ack for.
    pub lines: Vec<LogLine>,
    /// The share of each delta that each boat holds.
    pub held: BTreeMap<(Station, Version), f64>,
    /// With its last lines, once the run is over.
    pub figures: Option<Figures>,
}

/// A line of the history. The hub may get it many times, with `at` a little different.
#[derive(Serialize, Deserialize)]
pub struct LogLine {
    pub at: Micros,
    /// The time in the station's log.
    pub logged: Micros,
    pub station: Station,
    /// As JSON, the only form that it can be read back from.
    pub event: String,
}

/// Since the host was last started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Figures {
    pub lateness: Lateness,
    pub overflowed: u64,
    /// Frames that came for its stations, counted once for each receiver.
    pub arrived: u64,
    pub usage: BTreeMap<Station, Usage>,
}

#[derive(Serialize, Deserialize)]
pub struct Ack {
    /// That of the results which it answers.
    pub sent: Micros,
    pub now: Micros,
    /// By the hub's wall clock. It tells this run from others of the same scenario.
    pub began: Micros,
    pub is_over: bool,
}
