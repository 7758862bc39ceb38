//! Whether the network between the hosts kept up. What it loses or delays is no part of the scenario.

use serde::{Deserialize, Serialize};

use super::Host;
use crate::rig::Lag;

/// A two-hundredth of the radio's usual loss.
const MOST_LOST: f64 = 0.001;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crossings {
    /// How late frames went on the air, because their stamps were slow to reach the hub.
    pub stamps: Lag,
    /// Each host's own `p99_ms` of the report's `lag`, the hub first.
    pub p99_ms: Vec<Option<f64>>,
    /// The share of deliveries that never reached their host. Unknown if any host was away for a time.
    pub lost: Option<f64>,
    /// Deliveries that are left out of `lag`, because they fell due while their boat's host was down or paused.
    pub untimed: u64,
    /// The hosts that lost power, or were replaced, paused or cut off.
    pub away: Vec<Host>,
    /// Those that had not handed in all their results when the hub stopped waiting.
    pub missing: Vec<Host>,
}

impl Crossings {
    pub fn complaints(&self) -> impl Iterator<Item = String> + use<> {
        let Self { stamps, lost, missing, .. } = self;
        let late = stamps.complaint().map(|complaint| format!("on the way to the hub, {complaint}"));
        let lost = lost.filter(|&lost| lost > MOST_LOST).map(|lost| {
            format!(
                "{:.2}% of frames were lost between hosts; use a better network or raise net.core.rmem_max",
                lost * 100.0
            )
        });
        let missing = (!missing.is_empty())
            .then(|| format!("the history is not whole: hosts {missing:?} were away at the end"));
        [late, lost, missing].into_iter().flatten()
    }
}
