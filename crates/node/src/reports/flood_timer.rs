//! How long a boat lets shore's missing-report lists show it as unheard, before it floods its report.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{Stamp, State, Waiting};

use crate::{
    link::Link,
    routing::{is_busy, is_downloading},
    wire::Priority,
};

/// How long to wait with the air free, and while a release moves nearby. Each is the longest that such a report has
/// taken with no attacker (journal/17), and the next missing-report list's way back.
const URGENT: [Duration; 2] = [seconds(20), seconds(45)];
/// Routine reports wait for the release to pass. But a greedy neighbour can keep one moving for ever.
const ROUTINE: [Duration; 2] = [seconds(75), seconds(180)];

#[derive(Default)]
pub(super) struct FloodTimer {
    /// The latest missing-report list that misses this boat, and when it began to wait.
    unheard: Option<(Stamp, Time)>,
    flooded_under: Stamp,
}

impl FloodTimer {
    /// Takes the latest missing-report list's stamp, if it misses this boat. Returns whether that has just begun.
    pub fn notice(&mut self, now: Time, missed_by: Option<Stamp>) -> bool {
        let since = self.unheard.map(|(_, since)| since);
        self.unheard = missed_by.map(|stamp| (stamp, since.unwrap_or(now)));
        since.is_none() && missed_by.is_some()
    }

    /// Whether to flood now. Other boats would pass on only one flooded report for each missing-report list.
    pub fn runs_out(&mut self, link: &Link, priority: Priority, state: &State) -> bool {
        let Some((stamp, since)) = &mut self.unheard else { return false };
        let patience = match priority {
            Priority::Alarm | Priority::Urgent => URGENT,
            // The air is better spent on the download.
            _ if is_downloading(link) && state.waiting == Some(Waiting::Downloading) => {
                *since = link.now;
                return false;
            }
            _ => ROUTINE,
        };
        let runs_out =
            link.now - *since >= patience[usize::from(is_busy(link))] && *stamp != self.flooded_under;
        if runs_out {
            (self.flooded_under, *since) = (*stamp, link.now);
        }
        runs_out
    }
}
