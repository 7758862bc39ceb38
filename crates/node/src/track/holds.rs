//! What outlasts the daemon of a track's holds, so that a boat which restarts or loses its data folder stays on its
//! mission's model.

use std::time::Duration;

use driftnet_base::{BoatId, Time};
use driftnet_release::{Trust, Version};
use driftnet_store::Kept;

use super::Track;
use crate::{instructions::BoatsHold, ledger::Ledger};

/// A hold of the crew's, as the driver saves it.
#[derive(Clone, Copy, Debug, Default)]
pub struct CrewsHold {
    pub left: Duration,
    /// The version that ran when the latest hold began.
    pub began_on: Option<Version>,
}

impl Track {
    /// The computer was suspended, so `may_switch` may no longer say what it did.
    pub fn note_woken(&mut self, now: Time) {
        self.activator.note_woken(now);
    }

    /// A slow second place may bring a later lease, which takes the place of the first.
    pub fn resume_hold(&mut self, now: Time, hold: CrewsHold) {
        self.activator.set_crews_hold(now + hold.left);
        let began_on = hold.began_on.filter(|_| !hold.left.is_zero());
        if std::mem::replace(&mut self.lease_began_on, began_on).is_some_and(|it| Some(it) != began_on) {
            // The outdated lease may have capped the version.
            self.installed.held_on = self.hold_began_on(now).or(self.installed.held_on);
            self.shore_hold.save_again(now);
        }
        self.installed.held_on = self.installed.held_on.or(began_on);
        self.cap_held_version(now);
    }

    /// The version that ran when the latest hold began. Each hold saves this in the write that confirms it. A held boat
    /// can only have fallen, so of two holds the later began on the older version.
    pub fn hold_began_on(&self, now: Time) -> Option<Version> {
        self.hold_began_on.or(self.lease_began_on).into_iter().chain(self.shore_hold.began_on(now)).min()
    }

    pub fn share_hold(&self, now: Time, trust: &Trust, boats: &mut BoatsHold) {
        boats.learn_from(now, trust, &self.shore_hold);
    }

    /// Call before the track's detector is given a command.
    pub fn obey_boats_hold(&mut self, now: Time, trust: &Trust, boats: &BoatsHold) {
        let was_held = self.shore_hold.ends_at() > now;
        boats.bind(now, trust, &mut self.shore_hold);
        self.shores_hold_is_beginning |= !was_held && self.shore_hold.ends_at() > now;
    }

    /// The second place may have missed the beginning of the latest hold.
    fn cap_held_version(&mut self, now: Time) {
        self.installed.held_on =
            self.installed.held_on.map(|it| it.min(self.hold_began_on(now).unwrap_or(it)));
    }

    /// The entries that the second place should have: shore's hold, and the version that any hold is keeping.
    pub fn holds_to_keep(&self, boat: BoatId) -> impl Iterator<Item = Kept> + use<> {
        let hold = self.shore_hold.last_saved().map(|saved| Kept::Hold(self.name, saved, boat));
        hold.into_iter().chain(self.installed.held_on.map(|version| Kept::HeldOn(self.name, version, boat)))
    }

    /// Takes an entry that an earlier run left in the second place.
    pub fn recall_hold(&mut self, now: Time, boat: BoatId, ledger: &Ledger, entry: &Kept) {
        match entry {
            Kept::Hold(track, saved, of) if (*track, *of) == (self.name, boat) => {
                if self.shore_hold.recall(now, ledger.trust(), saved)
                    && let Some(before) = self.before_shores_hold.take()
                {
                    (self.hold_began_on, self.lease_began_on) = before;
                    self.shores_hold_is_beginning = false;
                }
                self.activator.set_shores_hold(self.shore_hold.ends_at());
            }
            &Kept::HeldOn(track, version, of) if (track, of) == (self.name, boat) => {
                self.installed.held_on = self.installed.held_on.max(Some(version));
                self.cap_held_version(now);
            }
            _ => {}
        }
    }
}
