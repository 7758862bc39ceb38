//! Progress reports, from which shore tells when a release will have arrived.
//!
//! Routine reports wait while a release moves. So a boat or two in each neighbourhood say how far they have come, a few
//! times. Each boat works out alone whether it is one of them, and a fleet of any shape is sampled evenly.

use driftnet_base::{RadioKind, Rng, Time};
use driftnet_release::{BoatId, State, Version};

use super::timers::MIN_PROGRESS_INTERVAL;
use crate::{air::Interface, context::Context};

/// The percentages of the delta at which a boat reports. They are close together at first, so that there is a forecast
/// early.
const MARKS: [u8; 7] = [5, 10, 15, 25, 50, 75, 100];

/// The download of the newest release.
#[derive(Default)]
pub(super) struct DownloadProgress {
    version: Option<Version>,
    held_percent: u8,
    began_at: Time,
    gained_at: Time,
    /// When a report was last due, or else the first gain.
    marked_at: Option<Time>,
}

impl DownloadProgress {
    /// Returns whether a progress report is due.
    pub fn follow(
        &mut self,
        cx: &Context,
        interface: &Interface,
        &State { newest, held_percent, .. }: &State,
    ) -> bool {
        if self.version != Some(newest) || held_percent < self.held_percent {
            *self = Self {
                version: Some(newest),
                held_percent,
                began_at: cx.now,
                gained_at: cx.now,
                marked_at: None,
            };
        }
        if held_percent == self.held_percent {
            return false;
        }
        let gained = self.held_percent + 1..=held_percent;
        (self.held_percent, self.gained_at) = (held_percent, cx.now);
        let marked_at = *self.marked_at.get_or_insert(cx.now);
        // On links a nearly deaf boat can take most of the delivery to go from one mark to the next. So it also reports
        // once the download has gone on for half as long again.
        let is_stale = cx.now - marked_at > MIN_PROGRESS_INTERVAL.max((marked_at - self.began_at) / 2);
        let is_due = MARKS.iter().any(|mark| gained.contains(mark))
            || is_stale && interface.radio.kind == RadioKind::Links;
        if is_due {
            self.marked_at = Some(cx.now);
        }
        is_due && is_chosen(cx, interface, newest)
    }

    pub fn took_ms(&self) -> u32 {
        (self.gained_at - self.began_at).as_millis().try_into().unwrap_or(u32::MAX)
    }
}

/// Each release gives every boat a number that all can work out. A boat is chosen if it has the lowest among the
/// neighbours that are no nearer to shore. So a few boats beyond a crowd have a voice, and they are often the last.
fn is_chosen(cx: &Context, interface: &Interface, version: Version) -> bool {
    let draw = |boat: BoatId| Rng::with_seed(u64::from(version.0) << 32 | u64::from(boat.0)).u64(..);
    interface
        .neighbours
        .iter()
        .all(|(boat, it)| it.hops < interface.neighbours.hops() || draw(cx.id) < draw(boat))
}
