//! How far a forecast may be out. The true time falls in its range at least 19 times in 20.
//!
//! The margins are fitted to simulated deliveries to drawn fleets, whose radios lose from 5% to 30% of their frames.
//! Shore cannot foresee a nearly deaf boat, so the range is too early until such a boat has reported.
//! `journal/87-a-forecast-is-a-range.md` has the fit, and the check on other fleets.

use driftnet_node::RadioKind;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub least_s: u64,
    pub most_s: u64,
}

/// A wrong pace costs a share of the whole time. Luck adds up chunk by chunk, so it grows as the root of the time left.
struct Margin {
    of_whole: f64,
    of_root: f64,
}

impl Range {
    pub fn contains(self, seconds: f64) -> bool {
        (self.least_s as f64..=self.most_s as f64).contains(&seconds)
    }

    /// For a delivery that should take `whole_s`, of which `left_s` are left.
    pub(super) fn under_way(radio: RadioKind, whole_s: f64, left_s: f64) -> Self {
        let margins = match radio {
            RadioKind::Channel => {
                [Margin { of_whole: 0.15, of_root: 1.0 }, Margin { of_whole: 0.25, of_root: 1.0 }]
            }
            // The boats that are heard first are the quick ones, so the forecast is more often early than late.
            RadioKind::Links => {
                [Margin { of_whole: 0.14, of_root: 0.0 }, Margin { of_whole: 0.1, of_root: 6.0 }]
            }
        };
        let [sooner_s, later_s] = margins.map(|it| it.of_whole * whole_s + it.of_root * left_s.sqrt());
        Self::around(left_s - sooner_s, left_s + later_s)
    }

    /// For a time that is scaled from the same fleet's earlier deliveries.
    pub(super) fn by_history(radio: RadioKind, likely_s: f64) -> Self {
        let most = if radio == RadioKind::Links { 1.7 } else { 1.3 };
        Self::around(0.7 * likely_s, most * likely_s)
    }

    /// For a time that is reckoned from the airtime alone, for a fleet of 40 to 1,000 boats whose shape is not known.
    pub(super) fn by_airtime(likely_s: f64) -> Self {
        Self::around(0.45 * likely_s, 1.7 * likely_s)
    }

    fn around(least_s: f64, most_s: f64) -> Self {
        Self { least_s: least_s.max(0.0) as u64, most_s: most_s.ceil() as u64 }
    }
}
