//! What hosts send each other, over UDP. Times are by the hub's clock unless they say otherwise.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    radio::Flips,
    rig::{
        radio::Lateness,
        sharing::{Reading, Told},
        usage::Usage,
    },
    scenario::{RadioNumber, Station, Version},
    units::Micros,
};

#[derive(Serialize, Deserialize)]
pub enum Packet {
    /// A host tells the hub of the frames that its daemons have sent.
    Stamps(Vec<Stamp>),
    /// The hub tells that host who receives them.
    Fates(Vec<Fate>),
    /// The host sends each frame once to every host that has any of its receivers.
    Frame { due: Micros, radio: RadioNumber, from: Station, to: Vec<Station>, datagram: Bytes },
    /// A host reports to the hub several times a second.
    Results(Results),
    /// The hub answers each report.
    Ack(Ack),
    /// Beside other traffic, a host passes on what its daemons tell their gates. `sent` is by its own clock.
    Told { sent: Micros, told: Told },
    /// The hub answers with what their interfaces have counted.
    Readings { sent: Micros, readings: Vec<Reading> },
}

/// Names a frame among those of its host.
pub type Serial = u64;

/// All that the radio model needs to know of a frame.
#[derive(Serialize, Deserialize)]
pub struct Stamp {
    pub serial: Serial,
    pub at: Micros,
    pub radio: RadioNumber,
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
    /// When this was sent, by the sender's clock.
    pub sent: Micros,
    /// The oldest lines that the host has no ack for.
    pub lines: Vec<LogLine>,
    /// The share of each delta that each boat holds.
    pub held: BTreeMap<(Station, Version), f64>,
    /// The figures come with the last lines, once the run is over.
    pub figures: Option<Figures>,
}

/// A line of the history. The hub may get it many times, with `at` a little different.
#[derive(Serialize, Deserialize)]
pub struct LogLine {
    pub at: Micros,
    /// The time in the station's log.
    pub logged: Micros,
    pub station: Station,
    /// The event as JSON, since postcard cannot read a tagged enum back.
    pub event: String,
}

/// What a host has measured since it was last started.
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
    /// The `sent` of the results that this answers.
    pub sent: Micros,
    pub now: Micros,
    /// When the run began, by the hub's wall clock. This tells this run from others of the same scenario.
    pub began: Micros,
    pub is_over: bool,
}
