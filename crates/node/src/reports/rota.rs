//! Each boat has one turn in every period for its routine news. Alarms and urgent reports wait for no turn.
//!
//! News often comes to a whole fleet at once, and in runs. The turns are spread evenly and the period grows with the fleet,
//! so however much news there is, it sets out no faster than shore takes it in.

use std::time::Duration;

use driftnet_base::{Rng, Time};
use driftnet_release::MissingList;

use super::timers::{MAX_PERIOD, MIN_NEWS_DELAY, MIN_PERIOD, PERIOD_PER_BOAT};
use crate::{air::Interface, context::Context, routing::Router};

/// When news of this moment is to leave.
pub(super) fn turn_for_news(cx: &Context, router: &Router) -> Time {
    first_turn(cx, cx.now + MIN_NEWS_DELAY, period(cx, router).max(MIN_PERIOD))
}

/// When a report that could not leave is to try again. The way opens for a whole crowd at once.
pub(super) fn turn_to_retry(cx: &Context, interface: &Interface, router: &Router) -> Time {
    let for_the_listeners = MIN_PERIOD.min(PERIOD_PER_BOAT * interface.egress.listeners() as u32);
    first_turn(cx, cx.now, period(cx, router).max(for_the_listeners))
}

fn first_turn(cx: &Context, after: Time, period: Duration) -> Time {
    let period = period.as_micros() as u64;
    let offset = Rng::with_seed(cx.id.0.into()).u64(..period);
    Time(after.0 + period - (after.0 + offset) % period)
}

fn period(cx: &Context, router: &Router) -> Duration {
    // A boat that is named in the list floods its report if that comes late, so it has the shortest period.
    let names_it = |list: &&MissingList| list.asks_for(cx.id) || list.unhealthy.contains(cx.id.0);
    let list = router.flood.list().filter(|list| !names_it(list));
    let for_the_fleet = PERIOD_PER_BOAT * list.map_or(0, |list| list.boats_per_shore).into();
    for_the_fleet.min(MAX_PERIOD)
}
