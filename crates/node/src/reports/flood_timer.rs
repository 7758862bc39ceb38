//! How long a boat lets shore's missing-report lists show it as unheard, before it floods its report.

use std::time::Duration;

use driftnet_base::{Time, UNREACHABLE};
use driftnet_release::{MissingList, Page, Stamp, State, Waiting};

use super::timers::{
    ROUTINE_TIMEOUT, ROUTINE_TIMEOUT_WHILE_BUSY, TIMEOUT_PER_AWAITED_BOAT, TIMEOUT_PER_EXTRA_PAGE,
    TIMEOUT_PER_HOP, URGENT_TIMEOUT, URGENT_TIMEOUT_WHILE_BUSY,
};
use crate::{
    air::Interface,
    context::Context,
    routing::{is_busy, is_downloading},
    wire::Priority,
};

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
    pub fn runs_out(
        &mut self,
        cx: &Context,
        interface: &Interface,
        priority: Priority,
        state: &State,
        last_page: Page,
    ) -> bool {
        let Some((stamp, since)) = &mut self.unheard else { return false };
        // Shore polls a boat that it has awaited for a while. The shorter wait is for the answer, which leaves only now.
        if priority == Priority::Urgent && !std::mem::replace(&mut self.was_urgent, true) {
            *since = cx.now;
        }
        let base = match priority {
            Priority::Alarm | Priority::Urgent if is_busy(cx, interface) => URGENT_TIMEOUT_WHILE_BUSY,
            Priority::Alarm | Priority::Urgent => URGENT_TIMEOUT,
            // The air is better spent on the download.
            _ if is_downloading(cx, interface) && state.waiting == Some(Waiting::Downloading) => {
                *since = cx.now;
                return false;
            }
            // Relays hold routine reports until their own downloads end.
            _ if is_busy(cx, interface) => interface.egress.in_slower_rounds(ROUTINE_TIMEOUT_WHILE_BUSY),
            _ => interface.egress.in_slower_rounds(ROUTINE_TIMEOUT),
        };
        let (on_its_way, in_a_queue) = match priority {
            Priority::Alarm => (Duration::ZERO, Duration::ZERO),
            Priority::Urgent => (time_to_shore(interface), Duration::ZERO),
            _ => (time_to_shore(interface), TIMEOUT_PER_AWAITED_BOAT * self.awaited),
        };
        let timeout = base.max(on_its_way) + in_a_queue + TIMEOUT_PER_EXTRA_PAGE * last_page.number().into();
        let runs_out = cx.now - *since >= timeout && *stamp != self.flooded_under;
        if runs_out {
            self.flooded_under = *stamp;
            *since = cx.now;
        }
        runs_out
    }
}

/// The time that a routine report takes from here to shore. With no way there, none is under way.
fn time_to_shore(interface: &Interface) -> Duration {
    let hops = interface.neighbours.hops();
    if hops < UNREACHABLE { TIMEOUT_PER_HOP * hops.into() } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{BoatId, Radio, RadioKind, RadioNumber, seconds};
    use driftnet_release::{FleetId, FrameKey, Hash, Secret, Version};

    use super::*;
    use crate::{air::Interfaces, context::Prover};

    /// After how many seconds an awaited boat floods its report, when other traffic leaves deliveries this `share`.
    fn floods_after(priority: Priority, share: f64) -> Option<u64> {
        let (first, kind) = (RadioNumber::FIRST, RadioKind::Channel);
        let (key, fleet) = (Secret::from_seed([1; 32]), FleetId(Hash::of(b"fleet")));
        let prover = Prover::new(key, Default::default(), fleet, &[(first, kind)]);
        let mut cx = Context::new(BoatId(1), &FrameKey([0; 32]), prover, 1, Time(0));
        let radio = Radio { kind, bits_per_second: 2_000_000, share: 1.0 };
        let mut interfaces = Interfaces::new(&mut cx, [(first, radio)].into_iter());
        interfaces[0].egress.leave_room(share);
        let (mut timer, state) = (FloodTimer::default(), State::of_a_relay(Version(1)));
        let stamp = Stamp { number: 1, shore_boot: 1 };
        timer.notice(cx.now, Some(&MissingList { stamp, ..MissingList::default() }));
        (0..1000).find(|&second| {
            cx.now = Time(0) + seconds(second);
            timer.runs_out(&cx, &interfaces[0], priority, &state, Page::default())
        })
    }

    #[test]
    fn beside_other_traffic_only_a_routine_report_is_flooded_later() {
        let waits =
            |share| [Priority::Alarm, Priority::Urgent, Priority::Soon].map(|it| floods_after(it, share));
        assert_eq!([1.0, 0.5].map(waits), [[20, 20, 75].map(Some), [20, 20, 263].map(Some)]);
    }
}
