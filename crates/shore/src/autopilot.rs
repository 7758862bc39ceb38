//! Shore with nobody awake: it judges the staged versions, widens the newest one's stages, and rolls back the sick.
//!
//! - It signs one stage at a time, and only when all that it did before has taken effect. One of its own spreads only
//!   once its entry is synced in some place, so no crash can leave two of them at sea that are not nested.
//! - A disk that hangs holds up neither judging nor a rollback.
//! - It cannot tell that its disk is old. So after every start it signs only rollbacks, until it has compared
//!   records with a boat.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_node::Ticket;
use driftnet_release::Version;

use crate::{Author, Refusal, Shore, signing};

const LOOK_EVERY: Duration = seconds(1);

impl Shore {
    /// Judges the staged versions, and asks for the reports that are missing. Returns whether that was due.
    pub(crate) fn watch_if_due(&mut self) -> bool {
        if self.now < self.look_at {
            return false;
        }
        self.look_at = self.now + LOOK_EVERY;
        if self.is_in_charge() && self.stands_by() {
            self.on_each_track(|shore| shore.judging.stop());
            self.repeat_missing_list();
        } else {
            self.on_each_track(Self::judge);
            if self.is_in_charge() {
                self.call_missing_list();
            }
        }
        true
    }

    pub(crate) fn roll_back(&mut self, ticket: Ticket, version: Version, by: Author) -> Result<(), Refusal> {
        let rollback = signing::rollback(self.node.ledger_of(self.track), version)?;
        let record = self.sign(|key, trust| rollback.sign(key, trust))?;
        self.issue(record, by, ticket);
        Ok(())
    }
}
