//! What a node can say of itself.

use driftnet_release::{BoatId, Epoch, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub id: BoatId,
    /// `None` at shore, and on a boat until the detector has been given a model.
    pub running: Option<Version>,
    /// False after a start, until records have been compared with the neighbours.
    pub awake: bool,
    pub neighbours: u32,
    pub records: usize,
    /// How many of them are amendments.
    pub amendments: usize,
    pub epoch: Epoch,
    /// The fleet's frame key has been replaced, and this station was not sent the new one.
    pub shut_out: bool,
    /// Seconds left of its hold on activation, rounded up.
    pub held_for_s: u64,
    /// Newest first. The last is the factory version.
    pub releases: Vec<ReleaseStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseStatus {
    pub version: Version,
    /// The hash of its manifest.
    pub id: String,
    pub base: Option<Version>,
    pub model_bytes: u64,
    pub delta_bytes: u64,
    /// How much of the delta is verified and on disk.
    pub held_bytes: u64,
    pub staged_percent: f64,
    /// Whether the records let this boat run it.
    pub allowed: bool,
    pub rolled_back: bool,
    pub built: bool,
    pub damaged: bool,
    /// The detector would not load it.
    pub failed: bool,
}
