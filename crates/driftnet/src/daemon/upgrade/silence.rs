//! Notices that shore has long been silent. The boat may be out of range, or a slot that passed its trial may have made
//! it deaf since. Only a run without that slot can tell which.

use std::time::Duration;

use driftnet_launcher::{Slot, protocol::LookBack};
use driftnet_node::{Node, Time};
use driftnet_release::Stamp;

use crate::daemon::timers;

pub struct ShoreSilence {
    limit: Duration,
    /// Shore's latest list, and when it came. Shore signs one at least every ten minutes.
    latest: Option<Stamp>,
    since: Time,
}

impl ShoreSilence {
    pub fn new(limit: Duration) -> Self {
        Self { limit, latest: None, since: Time(0) }
    }

    /// Returns the look back that is due, if one is. Any of the `kept` slots may be at fault, so each look back leaves
    /// out a random number of the newest.
    pub fn review(&mut self, now: Time, node: &mut Node, kept: &[Slot]) -> Option<LookBack> {
        let latest = node.latest_list().0.map(|list| list.stamp);
        if std::mem::replace(&mut self.latest, latest) != latest {
            self.since = now;
        }
        (now - self.since >= self.limit && !kept.is_empty()).then(|| LookBack {
            without: kept[..node.rng().usize(1..=kept.len())].to_vec(),
            limit_s: node.radio().stretched(timers::LOOK_BACK_TIMEOUT).as_secs() as u32,
        })
    }
}
