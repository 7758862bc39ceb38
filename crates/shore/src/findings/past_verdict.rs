//! A verdict of a judge that Driftnet no longer has. It is kept for people to read, and nothing is decided by it.

use std::collections::BTreeMap;

use driftnet_release::{BoatId, Score};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastVerdict {
    /// Of the stage that was judged.
    pub percent: f64,
    pub sick: bool,
    /// The operator was asked to decide.
    pub alert: bool,
    /// In the words of the time, such as "healthy".
    pub verdict: String,
    /// The evidence as the audit log gave it, in whole sentences.
    pub grounds: String,
    /// The evidence as a recall gave it. The text follows the word "because".
    pub symptoms: String,
    pub p_value: Option<f64>,
    pub staged: PastGroup,
    pub others: PastGroup,
    /// Every other count in the evidence, by the name that it had.
    pub counts: BTreeMap<String, u64>,
    /// Some of the staged boats that were unhealthy, and some of those that shore was waiting for.
    pub unhealthy: Vec<BoatId>,
    pub awaited: Vec<BoatId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastGroup {
    pub boats: usize,
    pub unhealthy: usize,
    /// Medians.
    pub score: Option<Score>,
    pub baseline: Option<Score>,
}
