//! Takes the operator's orders. Each waits in `queue`, and is checked in [`Shore::carry_out`] at every try, so the last check
//! comes just before its signature. `tokens` has the orders about tokens, and `writing` puts each decision in the log.

mod awaiting_boats;
mod introduced;
mod queue;
mod tokens;
mod writing;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{BundlePart, Ticket};
use driftnet_release::{TrackName, Version};

pub use self::introduced::Listed;
use self::queue::{Pending, Queue};
use super::Shore;
use crate::{
    findings::Verdict,
    log::{AuditAction, Author, Ending},
    orders::{Caller, Order, Plan, Refusal, Shown, Staging, Step, published},
    timers::{STAGE_ORDER_TIMEOUT, WITNESS_TIMEOUT},
};

/// The limit on the plans under way, as JSON. A heading repeats them, and must fit in one request to etcd.
const MOST_PLAN_BYTES: usize = 256 << 10;

/// The orders that shore has taken and is not done with. Nothing here outlasts a restart.
#[derive(Default)]
pub(crate) struct Desk {
    /// Who is waiting for the answer to each ticket.
    pub callers: BTreeMap<Ticket, Caller>,
    /// The tickets under which a new release was handed in.
    pub new_releases: BTreeSet<Ticket>,
    pub queue: Queue,
    awaiting_boats: Vec<awaiting_boats::Waiting>,
    /// For each bundle that has waited there: the node's ticket, and the one that its caller was given.
    pub answer_as: BTreeMap<Ticket, Ticket>,
    /// The last stage of shore's own that this run has taken from the state to send.
    stage_sent: Option<Bytes>,
    /// Whether the ledger may still lack a stage that no order can overtake any more.
    is_saving_a_stage: bool,
    /// How many entries in a row were made while the disk took no writes.
    unsaved: u32,
    /// The files that publishers have listed at this shore.
    listed: BTreeSet<String>,
}

impl Shore {
    pub(crate) fn order(&mut self, now: Time, track: TrackName, order: Order, who: Option<Caller>) -> Ticket {
        self.listen();
        self.now = now;
        self.outside_key.iter_mut().for_each(|key| key.forget_failed_requests());
        let ticket = self.node.ticket();
        self.desk.callers.extend(who.map(|who| (ticket, who)));
        self.enqueue_or_wait(ticket, track, order);
        self.node.review_now(now);
        ticket
    }

    pub(crate) fn submit(&mut self, now: Time, part: BundlePart, who: Caller) -> Ticket {
        self.listen();
        self.node.set_time(now);
        self.now = now;
        self.submit_or_wait(part, who)
    }

    fn submit_now(&mut self, part: BundlePart, who: Caller) -> Ticket {
        let is_new_release = self.is_new_release(&part);
        // One of several shores decides once it has read their log.
        if let (true, None, Err(refusal)) = (is_new_release, &self.cluster, self.check_proof()) {
            return self.node.refuse(refusal.to_string());
        }
        let ticket = self.node.submit(self.now, part);
        self.desk.callers.insert(ticket, who);
        self.desk.new_releases.extend(is_new_release.then_some(ticket));
        ticket
    }

    /// With no order, the ticket is that of signed records which the node holds.
    pub(crate) fn enqueue(&mut self, ticket: Ticket, track: TrackName, order: Option<Order>) {
        self.desk.queue.push(self.now, self.clock.unix_s(self.now), ticket, track, order);
        self.serve_at_once();
    }

    /// Call when the signer has answered.
    pub(crate) fn resume_orders(&mut self) {
        self.desk.queue.handle_signer_answered(self.now);
        self.serve_at_once();
    }

    /// Carries out the orders that need no turn. A lone shore also refuses the stages that it would refuse in their turn.
    fn serve_at_once(&mut self) {
        let is_due = |it: &&Pending| it.is_urgent() || self.cluster.is_none();
        let due: Vec<_> =
            self.desk.queue.ready().filter(is_due).map(|it| (it.ticket, self.awaits_its_turn(it))).collect();
        for (ticket, waits) in due {
            if !waits {
                self.serve(ticket);
            } else if let Err(refusal) = self.on_track_of(ticket, |shore| shore.check(ticket).map(drop)) {
                self.refuse(ticket, &refusal);
            }
        }
        self.read_shared_log_now();
    }

    /// Call only while nothing is being saved. Returns whether a lone shore's next order has had its turn.
    pub(crate) fn sign_next_order(&mut self) -> bool {
        if std::mem::take(&mut self.desk.is_saving_a_stage) {
            self.serve_at_once();
            if self.node.is_saving() {
                return true;
            }
        }
        let next = self.waiting_orders().next().map(|it| (it.ticket, self.now - it.since, it.is_stage()));
        let Some((ticket, waited, is_stage)) = next else { return false };
        let is_due = match self.recovery.has_met_a_boat && self.check_proof().is_ok() {
            true => !is_stage || self.seek_echo_for_stage(Author::Operator) || waited >= WITNESS_TIMEOUT,
            false => waited >= STAGE_ORDER_TIMEOUT,
        };
        is_due && self.serve(ticket)
    }

    /// A stage that waited for a hung disk must not be signed after its command has given up.
    pub(crate) fn refuse_overdue_orders(&mut self) {
        let overdue = self.waiting_orders().filter(|it| self.now - it.since >= STAGE_ORDER_TIMEOUT);
        for ticket in Vec::from_iter(overdue.map(|it| it.ticket)) {
            self.refuse(ticket, &Refusal::DiskHangs);
        }
    }

    fn waiting_orders(&self) -> impl Iterator<Item = &Pending> {
        self.desk.queue.ready().filter(|it| self.cluster.is_none() && self.awaits_its_turn(it))
    }

    /// A rollout's labels and picks must be checked against every stage that is signed.
    fn awaits_its_turn(&self, pending: &Pending) -> bool {
        pending.is_stage() || self.desk.is_saving_a_stage && matches!(pending.order, Some(Order::Begin(..)))
    }

    /// Carries out an order that needs no majority. Returns whether it has left the queue.
    fn serve(&mut self, ticket: Ticket) -> bool {
        match self.carry_out(ticket) {
            Err(Refusal::AwaitingSigner(_)) => return false,
            Err(refusal) => self.refuse(ticket, &refusal),
            Ok(()) => self.desk.queue.remove(ticket),
        }
        true
    }

    fn refuse(&mut self, ticket: Ticket, refusal: &Refusal) {
        self.desk.queue.remove(ticket);
        self.out.answer(ticket, Err(refusal.to_string()));
    }

    /// The only way by which an order takes effect. The order stays in the queue.
    pub(crate) fn carry_out(&mut self, ticket: Ticket) -> Result<(), Refusal> {
        let result = self.on_track_of(ticket, |shore| {
            let order = shore.check(ticket)?;
            if shore.desk.queue.get(ticket).signs_a_stage() || shore.desk.new_releases.contains(&ticket) {
                shore.check_proof()?;
                // Until shore has met a boat, the stage itself is refused for that.
                let awaited = shore.awaited_witnesses().filter(|_| shore.recovery.has_met_a_boat);
                awaited.map_or(Ok(()), |why| Err(Refusal::Unproven(why)))?;
            }
            match order {
                Some(order) => shore.obey(ticket, order)?,
                None => {
                    shore.propose_records(shore.node.held_records(ticket)?, Author::Operator, Some(ticket))
                }
            }
            Ok(())
        });
        self.desk.queue.get(ticket).awaits_signer = matches!(result, Err(Refusal::AwaitingSigner(_)));
        result
    }

    fn on_track_of(
        &mut self,
        ticket: Ticket,
        act: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let track = self.desk.queue.get(ticket).track;
        self.on_known_track(track, act)
    }

    /// Returns the order, unless something has ruled it out, before it came or since.
    fn check(&mut self, ticket: Ticket) -> Result<Option<Order>, Refusal> {
        self.check_caller(ticket)?;
        let pending = self.desk.queue.get(ticket);
        pending.is_begun = true;
        if let Some(version) = pending.paused {
            return Err(Refusal::PausedMeanwhile(version));
        }
        let Some(order) = pending.order.clone() else { return Ok(None) };
        let steered = order.version().filter(|_| !order.is_urgent());
        if steered.is_some_and(|version| self.second_shore.is_in_charge_of(self.track, version)) {
            return Err(Refusal::StandingBy);
        }
        match order {
            Order::Stage(Staging { version, .. }) | Order::Begin(version, _) => {
                self.check_not_cleared(version)?
            }
            Order::Promote(version) if self.is_stuck_at_its_end(version) => {}
            // Shore may since have signed the very stage that was meant, and this would then sign the one after.
            Order::Promote(version) => {
                let percent = self.next_stage(version)?.staging.percent;
                if *self.desk.queue.get(ticket).promotes_to.get_or_insert(percent) != percent {
                    return Err(Refusal::NotAsShown);
                }
            }
            Order::PromoteAsShown(Shown { version, percent, verdict })
                if verdict != self.verdict_shown(version)
                    || percent != self.next_stage(version)?.staging.percent =>
            {
                return Err(Refusal::NotAsShown);
            }
            Order::Hold { .. } | Order::Logs(_) => self.check_lists_can_carry()?,
            _ => {}
        }
        Ok(Some(order))
    }

    fn obey(&mut self, ticket: Ticket, order: Order) -> Result<(), Refusal> {
        let (ledger, rollout) = (self.node.ledger_of(self.track), self.state.track(self.track).rollout());
        let under_way = |version| {
            rollout
                .filter(|it| it.version == version)
                .ok_or(Refusal::NoRollout { track: ledger.track(), version })
        };
        match order {
            Order::Stage(order) => {
                let settings = self.settings_after(order.version, &order.named(), &order.picks)?;
                let step = Step::by_hand(settings.staging(order.version, order.percent));
                let step = Step { named: order.named().boats.into_keys().collect(), ..step };
                self.stage(ticket, &step, Author::Operator)?
            }
            Order::Begin(version, order) => {
                self.check_room_for(&order)?;
                let plan = self.settings_after(version, &order.named(), &order.picks)?;
                self.check_room_for(&plan)?;
                plan.check(ledger, &self.audience(version, &plan.picks)?.1, version)?;
                self.audit(version, AuditAction::Began(plan), Some(ticket));
            }
            Order::Pause(version) => {
                self.audit(under_way(version)?.version, AuditAction::Paused, Some(ticket))
            }
            Order::Resume(version) if self.state.track(self.track).steering.is_paused(version) => {
                self.audit(version, AuditAction::Resumed, Some(ticket))
            }
            Order::Resume(version) => {
                self.audit(under_way(version)?.version, AuditAction::Resumed, Some(ticket))
            }
            Order::Promote(version) if self.is_stuck_at_its_end(version) => {
                self.check_not_sick(version)?;
                self.audit(version, AuditAction::Ended(Ending::Complete), Some(ticket))
            }
            Order::Promote(version) | Order::PromoteAsShown(Shown { version, .. }) => {
                self.stage(ticket, &self.next_stage(version)?, Author::Operator)?
            }
            // A rollback that is given again is entered, and needs no signer.
            Order::Abort(version) => match self.rollback_of(version) {
                Some(record) if ledger.live().all(|release| release.version != version) => {
                    self.issue(record.clone(), Author::Operator, ticket)
                }
                _ => self.roll_back(ticket, version, Author::Operator)?,
            },
            Order::Retry(version, boats) => self.retry(ticket, version, &boats)?,
            Order::Hold { boats, length, on_every_track } => {
                self.hold(ticket, &boats, length, (!on_every_track).then_some(self.track))?
            }
            Order::Logs(boats) => self.ask_for_logs(ticket, &boats)?,
            Order::MakeToken { name, role, hash } => self.make_token(ticket, name, role, hash)?,
            Order::RevokeToken(name) => self.revoke_token(ticket, name)?,
            Order::Vouch => self.waive_proof(ticket)?,
            Order::ResolveClone(name) => self.resolve_clone(ticket, name)?,
            Order::ConfirmTokens => self.confirm_tokens(ticket)?,
        }
        Ok(())
    }

    fn check_room_for(&self, plan: &Plan) -> Result<(), Refusal> {
        let others = self.state.rollouts().filter(|(track, _)| *track != self.track).map(|(_, it)| &it.plan);
        let plans: Vec<_> = others.chain([plan]).collect();
        let size = serde_json::to_vec(&plans).expect("a plan is plain data").len();
        if size <= MOST_PLAN_BYTES { Ok(()) } else { Err(Refusal::LargePlan { most: MOST_PLAN_BYTES }) }
    }

    fn verdict_shown(&self, version: Version) -> Option<Verdict> {
        Some(self.view(self.now).trial.filter(|trial| trial.version == version)?.finding?.verdict)
    }

    /// Whether the version's rollout has no further stage, and shore has left the verdict on the last to the operator.
    fn is_stuck_at_its_end(&self, version: Version) -> bool {
        let newest = self.node.ledger_of(self.track).on_trial().filter(|(it, _)| it.version == version);
        matches!(self.next_stage(version), Err(Refusal::LastStage(_)))
            && newest.and_then(|(_, stage)| self.judging.trial(stage)).is_some_and(|it| it.finding.alert)
    }

    fn next_stage(&self, version: Version) -> Result<Step, Refusal> {
        let (ledger, rollout) = (self.node.ledger_of(self.track), self.state.track(self.track).rollout());
        let staged = ledger.staged_percent(published(ledger, version)?);
        if rollout.is_none_or(|it| it.version != version) {
            return Err(Refusal::NoRollout { track: ledger.track(), version });
        }
        self.step_after(staged).ok_or(Refusal::LastStage(version))
    }
}
