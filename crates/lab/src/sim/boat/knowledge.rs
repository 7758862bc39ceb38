//! Holds what a simulated boat believes of its detector against what that has.

use driftnet_node::Has;
use driftnet_release::{TrackName, Version};

use super::Boat;
use crate::{history::Happening, sim::daemon::Daemon};

#[derive(Default)]
pub(super) struct Knowledge {
    /// The lab has replaced or corrupted the boat's records, so these may not name what the detector was given.
    pub may_have_forgotten: bool,
    /// One line is enough, and a wrong belief lasts for many turns.
    was_wrong: bool,
}

impl Boat {
    /// The boat's answer to "what does the detector have?" must include the truth after every turn.
    pub(super) fn doubt_knowledge(&mut self, daemon: &Daemon) {
        if self.knowledge.was_wrong || daemon.is_shore() {
            return;
        }
        for track in daemon.node.ledgers().iter().map(|ledger| ledger.track()) {
            let (said, truth) = (daemon.node.detector_has(track), self.stand_in.has.get(&track).copied());
            let wrong = match (&said, truth) {
                (Has::Surely(release), _) if truth != Some(release.version.0) => {
                    Happening::FalseStatus { version: release.version.0 }
                }
                (Has::Maybe { or_unknown: true, .. }, _) if self.knowledge.may_have_forgotten => continue,
                (_, Some(version)) if !said.versions().contains(&Version(version)) => {
                    Happening::RuledOut { version }
                }
                _ => continue,
            };
            self.knowledge.was_wrong = true;
            self.note([wrong.on(track)]);
        }
    }

    /// Working out a status takes long, so this is only for a boat whose detector has been made to misbehave.
    pub(super) fn doubt_status(&mut self, track: TrackName, daemon: &Daemon) {
        let said = self.stand_in.misbehaviour.and_then(|_| daemon.node.status_of(track).running);
        let wrong = said.filter(|said| Some(&said.0) != self.stand_in.has.get(&track));
        self.note(wrong.map(|said| Happening::FalseStatus { version: said.0 }.on(track)));
    }
}
