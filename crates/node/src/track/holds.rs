//! What the second place keeps of a track's holds, so that a boat which loses its data folder stays on its mission's model.

use driftnet_base::{BoatId, Time};
use driftnet_store::Kept;

use super::Track;
use crate::{ledger::Ledger, reports::Monitor};

impl Track {
    /// The entries that the second place should have: shore's hold, and the version that any hold is keeping.
    pub fn holds_to_keep(&self, boat: BoatId) -> impl Iterator<Item = Kept> + use<> {
        let hold = self.shore_hold.last_saved().map(|saved| Kept::Hold(self.name, saved, boat));
        hold.into_iter().chain(self.installed.held_on.map(|version| Kept::HeldOn(self.name, version, boat)))
    }

    /// Takes an entry that an earlier run left in the second place.
    pub fn recall_hold(&mut self, now: Time, boat: BoatId, ledger: &Ledger, entry: &Kept) {
        match entry {
            Kept::Hold(track, saved, of) if (*track, *of) == (self.name, boat) => {
                self.shore_hold.recall(now, ledger, saved);
                self.activator.set_shores_hold(self.shore_hold.ends_at());
            }
            &Kept::HeldOn(track, version, of) if (track, of) == (self.name, boat) => {
                // The second place may have missed the beginning of the latest hold.
                let began_on = self.monitor.as_ref().and_then(Monitor::hold_began_on);
                let version = version.min(began_on.unwrap_or(version));
                self.installed.held_on = self.installed.held_on.max(Some(version));
            }
            _ => {}
        }
    }
}
