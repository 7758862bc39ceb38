//! How long a boat lets shore's missing-report lists show it as unheard, before it floods its report.

use std::time::Duration;

use driftnet_base::{Time, UNREACHABLE, millis, seconds};
use driftnet_release::{MissingList, Page, Stamp, State, Waiting};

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
/// A deep or large fleet needs longer than those. A routine report lingers at each hop, and may queue for shore's intake
/// behind those of all the other awaited boats. Flooding them would only jam the air there.
const FOR_EACH_HOP: Duration = seconds(3);
const FOR_EACH_AWAITED: Duration = millis(75);
/// Shore signs the pages of its list in turn, this far apart, so a receipt may wait behind each of the other pages.
const FOR_EACH_OTHER_PAGE: Duration = seconds(10);

#[derive(Default)]
pub(super) struct FloodTimer {
    /// The latest missing-report list that misses this boat, and when it began to wait.
    unheard: Option<(Stamp, Time)>,
    /// How many boats shore awaited when the wait began.
    awaited: u32,
    /// Whether the boat has had an urgent report to send during this wait.
    was_urgent: bool,
    flooded_under: Stamp,
}

impl FloodTimer {
    /// Takes the latest missing-report list, if it misses this boat. Returns whether that has just begun.
    pub fn notice(&mut self, now: Time, missed_by: Option<&MissingList>) -> bool {
        let since = self.unheard.map(|(_, since)| since);
        self.unheard = missed_by.map(|list| (list.stamp, since.unwrap_or(now)));
        if since.is_none() {
            self.was_urgent = false;
            self.awaited = missed_by.map_or(0, |list| list.awaited.len() as u32);
        }
        since.is_none() && missed_by.is_some()
    }

    /// Whether to flood now. Other boats would pass on only one flooded report for each missing-report list.
    pub fn runs_out(&mut self, link: &Link, priority: Priority, state: &State, last_page: Page) -> bool {
        let Some((stamp, since)) = &mut self.unheard else { return false };
        // Shore polls a boat that it has awaited for a while. The shorter wait is for the answer, which leaves only now.
        if priority == Priority::Urgent && !std::mem::replace(&mut self.was_urgent, true) {
            *since = link.now;
        }
        let patience = match priority {
            Priority::Alarm | Priority::Urgent => URGENT,
            // The air is better spent on the download.
            _ if is_downloading(link) && state.waiting == Some(Waiting::Downloading) => {
                *since = link.now;
                return false;
            }
            _ => ROUTINE,
        };
        let (on_its_way, in_a_queue) = match priority {
            Priority::Alarm => (Duration::ZERO, Duration::ZERO),
            Priority::Urgent => (across(link), Duration::ZERO),
            _ => (across(link), FOR_EACH_AWAITED * self.awaited),
        };
        let patience = patience[usize::from(is_busy(link))].max(on_its_way)
            + in_a_queue
            + FOR_EACH_OTHER_PAGE * last_page.number().into();
        let runs_out = link.now - *since >= patience && *stamp != self.flooded_under;
        if runs_out {
            (self.flooded_under, *since) = (*stamp, link.now);
        }
        runs_out
    }
}

/// The time that a routine report takes from here to shore. With no way there, none is under way.
fn across(link: &Link) -> Duration {
    let hops = link.neighbours.hops();
    if hops < UNREACHABLE { FOR_EACH_HOP * hops.into() } else { Duration::ZERO }
}
