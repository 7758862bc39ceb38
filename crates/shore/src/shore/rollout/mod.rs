//! Shore asks the [verdict](driftnet_release::verdict) about every staged version, and signs what the answer calls for.
//!
//! The verdict keeps no state, and all that it needs is in the signed stages and the boats' latest reports. So a shore
//! that restarts carries on as soon as the boats have reported again.
//!
//! - `settings`, `audience`, `cohort`, `retry`: the stages that shore signs.
//! - `clock`, `case`: what the verdict is told.
//! - `trials`: what the verdict answered, and what of that goes in the audit log.
//! - `recalls`: the rollback of a sick version. A pause or a gate stops stages, and never that.
//! - `steering`: the next step of the rollout, and the end of a holdback.
//!
//! Invariants:
//! - Shore signs one stage at a time, and only when all that it did before has taken effect. A stage of its own spreads
//!   only once its entry is synced in some place, so no crash can leave two stages at sea that are not nested.
//! - A disk that hangs holds up neither judging nor a rollback.

mod audience;
mod case;
mod clock;
mod cohort;
mod recalls;
mod retry;
mod settings;
mod steering;
mod trials;

use driftnet_node::Ticket;
use driftnet_release::Version;

pub(super) use self::trials::Judging;
use super::Shore;
use crate::{
    log::Author,
    orders::{Refusal, rollback},
    timers::JUDGE_INTERVAL,
};

impl Shore {
    /// Judges the staged versions, and asks for the reports that are missing. Returns whether that was due.
    pub(crate) fn watch_if_due(&mut self) -> bool {
        if self.now < self.look_at {
            return false;
        }
        self.look_at = self.now + JUDGE_INTERVAL;
        self.count_down();
        self.on_each_track(Self::watch_reverts);
        if self.is_in_charge() && self.stands_by() {
            self.on_each_track(|shore| {
                if shore.has_staged_the_trial() { shore.judge() } else { shore.judging.stop() }
            });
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
        let rollback = rollback(self.node.ledger_of(self.track), version)?;
        let record = self.sign(|key, trust| rollback.sign(key, trust))?;
        self.issue(record, by, ticket);
        Ok(())
    }
}
