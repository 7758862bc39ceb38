//! Whether the network between the hosts kept up. What it loses or delays is no part of the scenario.

use serde::{Deserialize, Serialize};

use super::Host;
use crate::rig::Lag;

/// The share of frames that may be lost between hosts: a two-hundredth of the radio's usual loss.
const MOST_LOST: f64 = 0.001;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crossings {
    /// How late frames went on the air, because their stamps were slow to reach the hub.
    pub stamps: Lag,
    /// Each host's own `p99_ms` of the report's `lag`, the hub first.
    pub p99_ms: Vec<Option<f64>>,
    /// The share of deliveries that never reached their host. Unknown if any host was away for a time.
    pub lost: Option<f64>,
    /// The hosts that lost power, or were replaced, paused or cut off.
    pub away: Vec<Host>,
    /// The hosts that had not handed in all their results when the hub stopped waiting.
    pub missing: Vec<Host>,
}

impl Crossings {
    pub fn complaints(&self, hosts_may_fail: bool) -> impl Iterator<Item = String> + use<> {
        let Self { stamps, lost, away, missing, .. } = self;
        let late = stamps.complaint().map(|complaint| format!("on the way to the hub, {complaint}"));
        let lost = lost.filter(|&lost| lost > MOST_LOST).map(|lost| {
            format!(
                "{:.2}% of frames were lost between hosts; use a better network or raise net.core.rmem_max",
                lost * 100.0
            )
        });
        let missing = (!missing.is_empty())
            .then(|| format!("the history is not whole: hosts {missing:?} were away at the end"));
        // A host that stalls by itself looks like one that was frozen, and either hides what was `lost`.
        let away = (!away.is_empty() && !hosts_may_fail).then(|| {
            format!("hosts {away:?} dropped out of real time; if you made them fail, set `hosts_may_fail`")
        });
        [late, lost, away, missing].into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_may_be_away_only_if_the_scenario_says_so() {
        let stamps = Lag::new(&Default::default(), 0, &Default::default());
        let crossings = Crossings { stamps, p99_ms: vec![], lost: None, away: vec![3], missing: vec![] };
        assert_eq!([false, true].map(|may_fail| crossings.complaints(may_fail).count()), [1, 0]);
    }
}
