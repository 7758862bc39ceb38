//! What the operator's pause of a rollout does to a boat: it begins no first switch to that release.

use driftnet_release::PauseOrder;

use super::{Shared, Track};
use crate::install::Has;

impl Track {
    /// Takes the station's orders for all tracks. Returns those that keep this boat from a release which it is staged for,
    /// and is not already being given.
    pub fn obey_pauses(&mut self, shared: &mut Shared, orders: &[PauseOrder]) -> Vec<PauseOrder> {
        let Self { installed, activator, .. } = self;
        let Shared { cx, out, ledger, .. } = shared;
        installed.paused.clear();
        if orders.is_empty() || self.only_relays {
            return Vec::new();
        }
        // Any model that a stage allows is better than none.
        let has_a_model = activator.stop().is_none() && activator.has(cx.now) != Has::Nothing;
        let Some(own) = installed.last_known_good(ledger).filter(|_| has_a_model).map(|it| it.version) else {
            return Vec::new();
        };
        let mut obeyed = Vec::new();
        for release in ledger.live().take_while(|it| it.version > own) {
            let stops =
                |it: &&PauseOrder| it.release == release.id() && it.stops(cx.id, ledger.stages(release));
            let Some(&order) = orders.iter().find(stops).filter(|_| !installed.has_ever_loaded(release))
            else {
                continue;
            };
            installed.paused.push(release.clone());
            let is_under_way =
                activator.is_moving_to(release) && activator.halt(out, ledger, installed).is_err();
            obeyed.extend((ledger.allows(release, cx.id) && !is_under_way).then_some(order));
        }
        obeyed
    }
}
