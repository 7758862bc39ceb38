//! A boat whose disks take no write at a boot may have forgotten a rollback. So it keeps off the versions that were
//! still on trial, until it has met a station that could tell it. Its return to one of them is then a move forward.

use super::{Shared, Track};
use crate::output::Event;

impl Track {
    pub fn is_unproven(&self) -> bool {
        !self.installed.unproven().is_empty()
    }

    /// Call before the activator chooses a version.
    pub(super) fn review_unproven(&mut self, Shared { out, ledger, gossip, .. }: &mut Shared) {
        let Self { installed, activator, .. } = self;
        let Some(&version) = installed.unproven().first() else { return };
        if gossip.waking.has_met_a_station() {
            return installed.end_doubt_of_trials();
        }
        if !activator.has_begun() {
            return;
        }
        // A model that may be rolled back is better than none at all.
        let has_no_older = installed.last_known_good(ledger).is_none_or(|it| it.version >= version);
        let is_kept = has_no_older || activator.cannot_fall_back();
        if is_kept {
            installed.end_doubt_of_trials();
        }
        if is_kept || !std::mem::replace(&mut self.has_told_of_unproven, true) {
            out.event(Event::Unproven { version, is_kept });
        }
    }
}
