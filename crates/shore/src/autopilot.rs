//! Shore with nobody awake: it judges the staged versions, widens the newest one's stages, and rolls back the sick.
//!
//! - It signs one stage at a time, and only when all that it did before has taken effect. One of its own spreads only
//!   once its entry is synced in some place, so no crash can leave two of them at sea that are not nested.
//! - A disk that hangs holds up neither judging nor a rollback.
//! - It cannot tell that its disk is old. So after every start it signs only rollbacks, until it has compared
//!   records with a boat.
//! - Only a healthy version goes on to the plan's next stage. One in doubt gets a few more boats.
//! - A pause or a gate stops stages, never a rollback.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_node::Ticket;
use driftnet_release::{Content, Stage, Version};

use crate::{
    AuditAction, Author, Doubt, Ending, Event, Refusal, Shore, Staging, Verdict,
    signing::{self, has_twin},
};

const LOOK_EVERY: Duration = seconds(1);
/// How long to wait after the disk has refused a stage.
const REST: Duration = seconds(10);

impl Shore {
    /// Judges the staged versions, and asks for the reports that are missing. Returns whether that was due.
    pub(crate) fn watch_if_due(&mut self) -> bool {
        if self.now < self.look_at {
            return false;
        }
        self.look_at = self.now + LOOK_EVERY;
        let stands_by = self.stands_by();
        self.sum_up_rollbacks();
        if stands_by {
            (self.trial, self.other_trials) = (None, Vec::new());
            self.repeat_missing_list();
        } else {
            self.judge();
            self.note_scores();
            self.call_missing_list();
        }
        true
    }

    fn sum_up_rollbacks(&mut self) {
        let ledger = self.node.ledger();
        if let Ok(key) = self.credentials.key(ledger)
            && let Some(summary) = ledger.summary_due()
        {
            self.node.spread_summary(&summary.sign(key, ledger.trust()));
        }
    }

    /// Returns whether any version is sick.
    pub(crate) fn recall_if_sick(&mut self) -> bool {
        let Some(version) = self.take_sick() else { return false };
        let ticket = self.node.ticket();
        self.roll_back(ticket, version, Author::Shore)
            .unwrap_or_else(|why| self.out.event(Event::CannotSign { reason: why.to_string() }));
        true
    }

    /// Takes the one step, if any, that the verdict and the plan call for.
    pub(crate) fn steer(&mut self) {
        let stage = self.node.ledger().on_trial().map(|(_, stage)| stage);
        let on_trial = stage.map(|stage| (stage.version, stage.percent));
        let Some(rollout) = self.state.rollout().filter(|_| self.recovery.has_met_a_boat) else { return };
        let version = rollout.version;
        let percent = on_trial.filter(|&(staged, _)| staged == version).map_or(0.0, |(_, percent)| percent);
        let verdict = self.verdict().filter(|_| percent > 0.0);
        let free = stage.filter(|stage| rollout.is_free_after(stage));
        let has_passed = free.is_some() && verdict == Some(Verdict::Healthy);
        let release = self.node.ledger().live().find(|release| release.version == version);
        let ending = match rollout.next(percent) {
            _ if release.is_none_or(|release| self.came_after_the_rollout(release)) => Ending::RolledBack,
            _ if release.is_some_and(|release| has_twin(self.node.ledger(), release)) => Ending::Twins,
            _ if on_trial.is_some_and(|(staged, _)| staged > version) => Ending::Superseded,
            _ if self.second_shore.is_in_charge_of(version) => Ending::SecondShore,
            None if verdict == Some(Verdict::Healthy) => Ending::Complete,
            Some(next) if !rollout.paused && (percent == 0.0 || has_passed) => {
                return self.advance(&next);
            }
            Some(_) if verdict == Some(Verdict::NotEnoughEvidence(Doubt::Inconclusive)) => {
                let fleet = self.credentials.roster(self.node.ledger()).boats.len();
                let Some(wider) = free.and_then(|stage| rollout.widened(stage, fleet)) else { return };
                return self.advance(&wider);
            }
            _ => return,
        };
        self.audit(version, AuditAction::Ended(ending), None);
    }

    fn advance(&mut self, staging: &Staging) {
        let is_retry = |stage: &Stage| (stage.version, stage.percent) == (staging.version, staging.percent);
        if self.signed.as_ref().is_some_and(|(stage, at)| is_retry(stage) && self.now - *at < REST) {
            return;
        }
        let ticket = self.node.ticket();
        let result = match self.knows_its_orders() {
            Ok(false) => return,
            Ok(true) => self.stage(ticket, &self.for_present_fleet(staging.clone()), Author::Shore),
            Err(why) => Err(why),
        };
        if let Err(why) = result {
            self.pause(staging.version, &why);
        }
    }

    pub(crate) fn stage(&mut self, ticket: Ticket, staging: &Staging, by: Author) -> Result<(), Refusal> {
        if !self.recovery.has_met_a_boat {
            return Err(Refusal::NotRecovered);
        }
        let record = self.credentials.stage(self.node.ledger(), staging, &self.reports, self.now)?;
        let Content::Stage(stage) = &record.content else { unreachable!("a stage was signed") };
        self.signed = Some((stage.clone(), self.now));
        self.issue(record, by, ticket);
        Ok(())
    }

    pub(crate) fn roll_back(&mut self, ticket: Ticket, version: Version, by: Author) -> Result<(), Refusal> {
        let ledger = self.node.ledger();
        let record = signing::rollback(self.credentials.key(ledger)?, ledger, version)?;
        self.issue(record, by, ticket);
        Ok(())
    }
}
