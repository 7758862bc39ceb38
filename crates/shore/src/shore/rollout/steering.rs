//! The steps that shore takes by itself.
//!
//! - Only a healthy version goes on to the plan's next stage. One in doubt gets the few more boats that the verdict asks for.
//! - Boats that were held back get the version once their time is up, if it is still healthy.
//! - A stage that passed earlier completes no rollout while it alerts.
//! - Shore takes no step with a paused version, and does not call its rollout complete.

use driftnet_node::Ticket;
use driftnet_release::{Stage, Version, verdict};

use super::audience::among;
use crate::{
    log::{AuditAction, Author, Ending},
    orders::{Picks, Refusal, Rollout, Step, has_twin},
    shore::Shore,
    timers::{EXTRA_DRAW_DELAY, STAGE_RETRY_INTERVAL},
};

#[expect(clippy::large_enum_variant, reason = "a move is acted on at once, and never stored")]
enum Move {
    Sign(Step),
    End(Ending),
    LookAgain,
}

impl Shore {
    /// Takes the one step, if any, that the verdicts and the plan call for.
    pub(crate) fn steer(&mut self) {
        if !self.recovery.has_met_a_boat {
            return;
        }
        // A holdback that cannot be ended now holds nothing up, and is tried again.
        if self.end_of_holdback().is_some_and(|step| self.advance(&step) == Ok(true)) {
            return;
        }
        let Some(rollout) = self.state.track(self.track).rollout() else { return };
        let version = rollout.version;
        match self.next_move(rollout) {
            Some(Move::End(ending)) => self.audit(version, AuditAction::Ended(ending), None),
            Some(Move::Sign(step)) => {
                if let Err(why) = self.advance(&step) {
                    self.pause(version, &why);
                }
            }
            Some(Move::LookAgain) => {
                self.look_at = self.now;
                self.node.review_now(self.now);
            }
            None => {}
        }
    }

    fn next_move(&self, rollout: &Rollout) -> Option<Move> {
        if let Some(ending) = self.cut_short(rollout.version) {
            return Some(Move::End(ending));
        }
        if rollout.paused {
            return None;
        }
        let ledger = self.node.ledger_of(self.track);
        let Some((_, stage)) = ledger.on_trial().filter(|(staged, _)| staged.version == rollout.version)
        else {
            return self.step_after(0.0).map(Move::Sign);
        };
        let trial = self.judging.trial(stage).filter(|trial| trial.verdict().is_some())?;
        match &trial.answer.verdict {
            verdict::Verdict::Promote if rollout.percent_after(stage.percent).is_none() => {
                (!trial.alerts_since_it_passed()).then_some(Move::End(Ending::Complete))
            }
            _ if !rollout.runs_itself() || rollout.percent_after(stage.percent).is_none() => None,
            // A verdict from before a `resume` may rest on old reports.
            _ if trial.prospect.next_percent.is_none() => Some(Move::LookAgain),
            verdict::Verdict::Promote => self.step_after(stage.percent).map(Move::Sign),
            verdict::Verdict::TossAgain(widening)
                if trial.wants_more_since.is_some_and(|since| self.now - since >= EXTRA_DRAW_DELAY) =>
            {
                Some(Move::Sign(self.rollout()?.extra_step(widening, stage)))
            }
            _ => None,
        }
    }

    /// The stage of the rollout under way that follows `percent`.
    pub(crate) fn step_after(&self, percent: f64) -> Option<Step> {
        let rollout = self.rollout()?;
        rollout.step_after(percent, self.selected(rollout.version, &rollout.plan.picks.labels).boats.len())
    }

    /// Why the rollout of this version cannot go on, whatever its verdict.
    fn cut_short(&self, version: Version) -> Option<Ending> {
        let ledger = self.node.ledger_of(self.track);
        let release = ledger.live().find(|release| release.version == version);
        let Some(release) = release.filter(|release| !self.came_after_the_rollout(release)) else {
            return Some(Ending::RolledBack);
        };
        if has_twin(ledger, release) {
            Some(Ending::Twins)
        } else if ledger.on_trial().is_some_and(|(staged, _)| staged.version > version) {
            Some(Ending::Superseded)
        } else {
            self.second_shore.is_in_charge_of(self.track, version).then_some(Ending::SecondShore)
        }
    }

    /// The stage that takes in the boats that a version has held back, if that is due.
    fn end_of_holdback(&self) -> Option<Step> {
        let is_due = |stage: &&Stage| {
            self.holdback_is_over(stage)
                && !self.state.track(self.track).steering.is_paused(stage.version)
                && self.judging.trial(stage).is_some_and(|trial| is_beyond_doubt(&trial.answer))
        };
        let stage = self.node.ledger_of(self.track).staged().map(|(_, stage)| stage).find(is_due)?;
        let (mut settings, roster) =
            (self.settings(stage.version), self.credentials.roster(self.node.ledger()));
        for names in [&mut settings.picks.pin, &mut settings.picks.exclude] {
            Picks::keep(names, &among(&roster, stage), |_| false);
        }
        Some(Step::ending_holdback(stage, &settings))
    }

    /// Signs a stage of shore's own, unless that must wait. Returns whether it did.
    fn advance(&mut self, step: &Step) -> Result<bool, Refusal> {
        let attempt = (step.staging.version, step.staging.percent);
        if self
            .judging
            .attempt
            .is_some_and(|(last, at)| last == attempt && self.now - at < STAGE_RETRY_INTERVAL)
        {
            return Ok(false);
        }
        if !self.knows_its_orders()? || !self.seek_echo_for_stage(Author::Shore) {
            return Ok(false);
        }
        let ticket = self.node.ticket();
        match self.stage(ticket, step, Author::Shore) {
            // A signer that fails has an alert of its own, and the rollout goes on when the signer does.
            Err(Refusal::AwaitingSigner(_) | Refusal::SignerFailed(_)) => return Ok(false),
            result => result?,
        }
        self.judging.attempt = Some((attempt, self.now));
        Ok(true)
    }

    pub(crate) fn stage(&mut self, ticket: Ticket, step: &Step, by: Author) -> Result<(), Refusal> {
        if !self.recovery.has_met_a_boat {
            return Err(Refusal::NotRecovered);
        }
        self.check_not_sick(step.staging.version)?;
        let record = self.sign_stage(step)?;
        self.issue(record, by, ticket);
        Ok(())
    }
}

/// Boats that are merely out of contact cast no doubt on a version. Some always are.
fn is_beyond_doubt(answer: &verdict::Finding) -> bool {
    answer.verdict == verdict::Verdict::Promote
        && answer.is_well
        && matches!(answer.alert, None | Some(verdict::Alert::Unheard(_)))
}
