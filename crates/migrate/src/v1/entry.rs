//! An entry of the audit log, and everything in it but a finding.

use serde::{Deserialize, Serialize};

use super::finding::{Finding, Group};

pub type Version = u32;
pub type BoatId = u16;
/// In steps of 0.0001.
pub type Score = u16;

#[derive(Deserialize)]
pub struct Entry {
    pub serial: u64,
    pub unix_s: u64,
    pub version: Version,
    pub action: Action,
    pub who: Option<String>,
    pub scores: Vec<Sample>,
}

/// Follows the entry in its note, unless every field is empty.
#[derive(Default, Deserialize)]
pub struct Basis {
    pub restores: Vec<u32>,
    pub steered: Option<Steered>,
    /// A signed stage that was saved before it was sent.
    pub draft: Option<Vec<u8>>,
}

/// The serial numbers of the entries that began the rollout, and that last paused or resumed it.
#[derive(Clone, Copy, Deserialize)]
pub struct Steered {
    pub began: u64,
    pub switched: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Began(Plan),
    Paused,
    Resumed,
    Judged { percent: f64, finding: Box<Finding> },
    Staged { percent: f64, by: Author },
    RolledBack { by: Author },
    Ended(Ending),
    Heading(Heading),
    Published { by: Author },
    Amended { number: u32, by: Author },
    Alerted(Alert),
    Cleared(Alert),
    Retried { boats: u32, by: Author },
    Delivered { delta_bytes: u64, timing: Timing },
    Restored,
    CaughtUp,
    CannotSign(String),
    WithoutFallback(WithoutFallback),
    Withdrawn { by: Author },
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    stages: Vec<f64>,
    watch: Watch,
    gate: bool,
    picks: Picks,
}

#[derive(Serialize, Deserialize)]
struct Watch {
    soak_s: u32,
    drop: Score,
}

#[derive(Serialize, Deserialize)]
struct Picks {
    pin: Vec<String>,
    exclude: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Author {
    Operator,
    Shore,
    Elsewhere,
    Unknown,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Complete,
    RolledBack,
    Superseded,
    Twins,
    SecondShore,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    pub volume: u32,
    pub oldest_kept: u32,
    pub rollout: Option<Rollout>,
}

#[derive(Serialize, Deserialize)]
pub struct Rollout {
    version: Version,
    plan: Plan,
    pub paused: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alert {
    Recalled(Version),
    Twins(Version),
    SecondShore { standing_by: bool },
    Cloned { boat: BoatId, name: String },
    StageVoided(Version),
    BytesLost(Version),
    OlderInDoubt(Version),
    NoRolloutKey,
    CannotSave,
    Stuck(Version),
    HearsNoBoat,
    UnrecordedRollback(Version),
}

#[derive(Serialize, Deserialize)]
pub struct Timing {
    delay_s: f64,
    flow_s: f64,
}

#[derive(Serialize, Deserialize)]
pub struct WithoutFallback {
    stopped: Vec<BoatId>,
    stop_failed: Vec<BoatId>,
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    unix_s: u64,
    staged: Group,
    others: Group,
}
