//! Shore with nobody awake: it judges the newest staged version, widens its stages, and rolls it back.
//!
//! - It signs one record at a time, and only when all that it did before is synced. A record spreads only once
//!   it is synced, so no crash can leave two stages at sea that are not nested.
//! - It cannot tell that its disk is old. So after every start it signs only rollbacks, until it has compared
//!   records with a boat.
//! - Only a healthy version goes on to the plan's next stage. One in doubt gets a few more boats.
//! - A pause or a gate stops stages, never a rollback.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use driftnet_base::seconds;
use driftnet_release::{BoatId, Content, Record, Report, Stage, Verified, Version};
use driftnet_store::JobError;

use super::{
    Alert, Author, Deed, Doubt, Ending, Leeway, Logbook, Order, Refusal, Shore, Verdict,
    clerk::Clerk,
    musters::Musters,
    orders::{Decision, Staging},
    second_shore::SecondShore,
    signing::has_twin,
    trial::{self, Trial},
};
use crate::{
    Event, Ledger, Ticket, Time, Upkeep,
    io::Io,
    routing::Courier,
    submissions::{Submissions, answer},
};

const LOOK_EVERY: Duration = seconds(1);
/// After a start, how long to listen to the first boat; and how long boats that only claim to know more can
/// hold shore up.
const LISTEN: Duration = seconds(2);
const DOUBT_LIMIT: Duration = seconds(120);
/// How long an order to stage waits for that.
const PATIENCE: Duration = seconds(30);
/// After the disk has refused a stage.
const REST: Duration = seconds(10);

pub(crate) struct Autopilot {
    pub(super) shore: Shore,
    pub(super) musters: Musters,
    pub(super) clerk: Clerk,
    pub(super) logbook: Logbook,
    pub(super) trial: Option<Trial>,
    pub(super) recovered: bool,
    pub(super) second_shore: SecondShore,
    /// The alerts that are in the audit log, and have not ended.
    pub(super) alerted: Vec<Alert>,
    met_at: Option<Time>,
    /// The operator's stages that wait their turn, and until when.
    orders: VecDeque<(Ticket, Staging, Time)>,
    /// The last stage signed. If its save failed, part of it may yet be found on the disk.
    signed: Option<(Stage, Time)>,
    look_at: Time,
}

/// What the autopilot acts through.
pub(crate) struct Context<'a> {
    pub io: &'a mut Io,
    pub ledger: &'a Ledger,
    pub submissions: &'a mut Submissions,
    pub courier: &'a mut Courier,
}

impl Autopilot {
    pub fn new(shore: Shore, io: &mut Io, unix_s: u64, notes: &[Bytes], upkeep: Upkeep) -> Self {
        let (now, boot) = (io.now, io.rng.u32(1..));
        Self {
            shore,
            musters: Musters::new(now),
            clerk: Clerk::new(now, unix_s, notes, upkeep.audit_volumes.get()),
            logbook: Logbook::new(boot),
            trial: None,
            recovered: false,
            second_shore: SecondShore::new(boot),
            alerted: Vec::new(),
            met_at: None,
            orders: VecDeque::new(),
            signed: None,
            look_at: now,
        }
    }

    pub fn handle_report(&mut self, now: Time, ledger: &Ledger, bytes: &[u8]) {
        if let Ok(report) = Report::verify(bytes, &self.shore.roster, ledger.trust()) {
            let staged = ledger.on_trial().is_some_and(|(release, _)| ledger.allows(release, report.boat));
            self.logbook.enter(now, report, staged);
        }
    }

    pub fn handle_note_saved(&mut self, io: &mut Io, result: Result<(), JobError>) {
        self.clerk.handle_saved(io, result);
    }

    pub fn handle_archived(&mut self, io: &mut Io, result: Result<(), JobError>) {
        self.clerk.handle_archived(io, result);
    }

    /// Audits records that shore did not sign. With a ticket, that is answered once the last entry is synced.
    pub fn audit(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        records: &[Verified<Record>],
        by: Author,
        ticket: Option<Ticket>,
    ) {
        self.clerk.write_records(io, ledger, records, by, ticket);
    }

    /// Call at the start: a power cut may have come between saving a rollback and saving its entry.
    pub fn audit_lost_rollbacks(&mut self, io: &mut Io, ledger: &Ledger) {
        self.clerk.write_lost_rollbacks(io, ledger);
    }

    /// The boats on the roster that a stage includes.
    pub fn included(&self, ledger: &Ledger, stage: &Stage) -> Vec<BoatId> {
        self.shore
            .roster(ledger)
            .boats
            .iter()
            .map(|boat| boat.id)
            .filter(|&boat| stage.includes(boat))
            .collect()
    }

    pub fn order(&mut self, context: &mut Context, ticket: Ticket, order: Order) {
        let rollout = self.clerk.audit.rollout.as_ref();
        let result =
            order.decide(context.ledger, &self.shore.roster(context.ledger), rollout).and_then(|decision| {
                match decision {
                    Decision::Write(version, deed) => {
                        self.clerk.write(context.io, version, deed, Some(ticket))
                    }
                    Decision::Stage(staging) => {
                        self.orders.push_back((ticket, staging, context.io.now + PATIENCE))
                    }
                    Decision::RollBack(version) => {
                        self.roll_back(context, ticket, version, Author::Operator)?
                    }
                }
                Ok(())
            });
        result.unwrap_or_else(|refusal| answer(context.io, ticket, Err(refusal.to_string())));
    }

    /// `in_doubt` is the gossip's.
    pub fn review(&mut self, context: &mut Context, in_doubt: bool) {
        let now = context.io.now;
        self.met_at = (context.io.neighbours.count() > 0).then(|| self.met_at.unwrap_or(now));
        let listened = self.met_at.map_or(Duration::ZERO, |at| now - at);
        self.recovered |= listened >= if in_doubt { DOUBT_LIMIT } else { LISTEN };
        self.clerk.tidy(context.io);
        if !self.clerk.is_idle() || !context.submissions.is_idle() {
            return;
        }
        if self.orders.front().is_some_and(|&(.., until)| self.recovered || now >= until)
            && let Some((ticket, staging, _)) = self.orders.pop_front()
        {
            let result = self.stage(context, ticket, &staging, Author::Operator);
            return result.unwrap_or_else(|refusal| answer(context.io, ticket, Err(refusal.to_string())));
        }
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            if self.stands_by(context) {
                self.trial = None;
                self.repeat_muster(context);
            } else {
                self.judge(context.io, context.ledger);
                self.call_muster(context);
            }
            self.log_alerts(context.io, context.ledger);
        }
        self.steer(context);
    }

    fn judge(&mut self, io: &mut Io, ledger: &Ledger) {
        let Some((release, stage)) = ledger.on_trial() else { return self.trial = None };
        let mut witnesses =
            trial::witnesses(&self.shore.roster(ledger), ledger.stages(release), &self.logbook, io.now);
        let before = self.trial.take_if(|trial| !trial.is_of(stage));
        let trial = self.trial.get_or_insert_with(|| Trial::new(stage, before));
        let rollout = self.clerk.audit.rollout.as_ref();
        let leeway = rollout.map_or(Leeway::Manual, |rollout| rollout.leeway(stage, witnesses.len()));
        if let Some(deed) = trial.look(io, &mut witnesses, &self.logbook, self.musters.stamp(), leeway) {
            self.clerk.write(io, release.version, deed, None);
        }
    }

    /// Takes the one step, if any, that the verdict and the plan call for.
    fn steer(&mut self, context: &mut Context) {
        let stage = context.ledger.on_trial().map(|(_, stage)| stage);
        let trial = stage.and_then(|stage| self.trial.as_ref().filter(|trial| trial.is_of(stage)));
        let verdict = trial.and_then(Trial::verdict);
        let on_trial = stage.map(|stage| (stage.version, stage.percent));
        if let (Some((version, _)), Some(Verdict::Sick)) = (on_trial, verdict) {
            // Should signing fail, it is judged afresh before the next try.
            self.trial = None;
            let ticket = context.submissions.ticket();
            return self
                .roll_back(context, ticket, version, Author::Shore)
                .unwrap_or_else(|why| complain(context, &why));
        }
        let Some(rollout) = self.clerk.audit.rollout.as_ref().filter(|_| self.recovered) else { return };
        let version = rollout.version;
        let percent = on_trial.filter(|&(staged, _)| staged == version).map_or(0.0, |(_, percent)| percent);
        let verdict = verdict.filter(|_| percent > 0.0);
        let free = stage.filter(|stage| rollout.is_free_after(stage));
        let has_passed = free.is_some() && verdict == Some(Verdict::Healthy);
        let release = context.ledger.live().find(|release| release.version == version);
        let ending = match rollout.next(percent) {
            _ if release.is_none() => Ending::RolledBack,
            _ if release.is_some_and(|release| has_twin(context.ledger, release)) => Ending::Twins,
            _ if on_trial.is_some_and(|(staged, _)| staged > version) => Ending::Superseded,
            None if verdict == Some(Verdict::Healthy) => Ending::Complete,
            Some(next) if !rollout.paused && (percent == 0.0 || has_passed) => {
                return self.advance(context, &next);
            }
            Some(_) if verdict == Some(Verdict::NotEnoughEvidence(Doubt::Inconclusive)) => {
                let fleet = self.shore.roster(context.ledger).boats.len();
                let Some(wider) = free.and_then(|stage| rollout.widened(stage, fleet)) else { return };
                return self.advance(context, &wider);
            }
            _ => return,
        };
        self.clerk.write(context.io, version, Deed::Ended(ending), None);
    }

    fn advance(&mut self, context: &mut Context, staging: &Staging) {
        let is_retry = |stage: &Stage| (stage.version, stage.percent) == (staging.version, staging.percent);
        if self.signed.as_ref().is_some_and(|(stage, at)| is_retry(stage) && context.io.now - *at < REST) {
            return;
        }
        let ticket = context.submissions.ticket();
        if let Err(why) = self.stage(context, ticket, staging, Author::Shore) {
            complain(context, &why);
            self.clerk.write(context.io, staging.version, Deed::Paused, None);
        }
    }

    fn stage(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        staging: &Staging,
        by: Author,
    ) -> Result<(), Refusal> {
        if !self.recovered {
            return Err(Refusal::NotRecovered);
        }
        let unsure = self.signed.as_ref().map(|(stage, _)| stage);
        let record = self.shore.stage(context.ledger, staging, unsure, &self.logbook, context.io.now)?;
        let Content::Stage(stage) = &record.content else { unreachable!("a stage was signed") };
        self.signed = Some((stage.clone(), context.io.now));
        self.clerk.write(context.io, staging.version, Deed::Staged { percent: staging.percent, by }, None);
        context.submissions.save(context.io, ticket, record);
        Ok(())
    }

    fn roll_back(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        version: Version,
        by: Author,
    ) -> Result<(), Refusal> {
        context.submissions.save(context.io, ticket, self.shore.rollback(context.ledger, version)?);
        self.clerk.write(context.io, version, Deed::RolledBack { by }, None);
        Ok(())
    }
}

fn complain(context: &mut Context, why: &Refusal) {
    context.io.out.event(Event::CannotSign { reason: why.to_string() });
}
