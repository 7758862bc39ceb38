//! What Driftnet costs other traffic: the `other_traffic` of a report.

use std::fmt;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::tally::{Count, Tally};
use crate::{
    scenario::Chart,
    units::{Micros, seconds},
};

const MINUTE_S: usize = 60;
/// A boat with fewer messages has too few to tell its loss from chance.
const ENOUGH_MESSAGES: u64 = 100;

/// But for `loss` and the shares, these are of the messages that were born during deliveries, or from time zero on if
/// there were none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherTrafficFigures {
    /// The most that Driftnet adds to the share of the fleet's messages that are lost, in any minute from time zero on.
    pub loss: f64,
    /// The 99th percentile of the wait for each hop.
    pub delay_s: f64,
    /// The most that Driftnet adds to one boat's loss, among those with enough messages.
    pub worst_loss: Option<f64>,
    pub worst_boat: Option<String>,
    pub messages: u64,
    /// The share of those that were lost, and the share that is lost with nothing else on the air.
    pub lost: f64,
    pub lost_alone: f64,
    /// The 99th percentile of the time from end to end, among the messages that arrived.
    pub journey_s: f64,
    /// The share of the air that it takes alone: where it is busiest, and as a mean of the places that it reaches.
    pub busiest_share: f64,
    pub mean_share: f64,
}

impl OtherTrafficFigures {
    pub(super) fn new(chart: &Chart, shared: &Tally, alone: &Tally, length: Micros) -> Self {
        let (period, period_alone) = match Count::sum(&shared.deliveries.boats).messages {
            0 => (&shared.whole_run, &alone.whole_run),
            _ => (&shared.deliveries, &alone.deliveries),
        };
        let boats = chart.boats().filter(|&boat| period.boats[boat].messages >= ENOUGH_MESSAGES);
        let added = boats.map(|boat| (period.boats[boat].loss() - period_alone.boats[boat].loss(), boat));
        let worst = added.max_by(|a, b| a.0.total_cmp(&b.0));
        let reached = alone.busy.iter().filter(|busy| busy.total > 0);
        let shares = Vec::from_iter(reached.map(|busy| busy.total as f64 / length.max(1) as f64));
        let p99 = |times: &Histogram<u64>| seconds(times.value_at_quantile(0.99));
        let all = Count::sum(&period.boats);
        Self {
            loss: added_in_the_worst_minute(&shared.seconds, &alone.seconds),
            delay_s: p99(&period.waits),
            worst_loss: worst.map(|(added, _)| added.max(0.0)),
            worst_boat: worst.map(|(_, boat)| chart.name(boat).to_owned()),
            messages: all.messages,
            lost: all.loss(),
            lost_alone: Count::sum(&period_alone.boats).loss(),
            journey_s: p99(&period.journeys),
            busiest_share: shares.iter().copied().fold(0.0, f64::max),
            mean_share: shares.iter().sum::<f64>() / shares.len().max(1) as f64,
        }
    }
}

/// A minute may begin at any second. A run of under a minute is taken whole.
fn added_in_the_worst_minute(shared: &[Count], alone: &[Count]) -> f64 {
    let width = MINUTE_S.min(shared.len()).min(alone.len()).max(1);
    let minutes = shared.windows(width).zip(alone.windows(width));
    minutes.map(|(shared, alone)| Count::sum(shared).loss() - Count::sum(alone).loss()).fold(0.0, f64::max)
}

impl fmt::Display for OtherTrafficFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "other traffic loses {:.1} points more in its worst minute", self.loss * 100.0)?;
        if let Some((added, boat)) = self.worst_loss.zip(self.worst_boat.as_ref()) {
            write!(f, " and {:.1} at {boat}", added * 100.0)?;
        }
        write!(f, ", and 99% of its hops wait at most {:.0} ms", self.delay_s * 1e3)
    }
}
