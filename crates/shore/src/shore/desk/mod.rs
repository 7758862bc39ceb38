//! Takes the operator's orders. `tokens` has the orders about tokens, and `writing` puts each decision in the log.

mod introduced;
mod tokens;
mod writing;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::Ticket;
use driftnet_release::{TrackName, Version};

use super::Shore;
use crate::{
    findings::Verdict,
    log::{AuditAction, Author},
    orders::{Caller, Order, Refusal, Shown, Staging, Step, published},
    timers::STAGE_ORDER_TIMEOUT,
};

/// The orders that shore has taken and is not done with. Nothing here outlasts a restart.
#[derive(Default)]
pub(crate) struct Desk {
    /// Who is waiting for the answer to each ticket.
    pub callers: BTreeMap<Ticket, Caller>,
    queue: VecDeque<Queued>,
    /// Rollbacks and retries that wait for the signer. A stage waits for it in `queue`.
    unsigned: Vec<(Ticket, TrackName, Order)>,
    /// The last stage of shore's own that this run has taken from the state to send.
    stage_sent: Option<Bytes>,
    /// How many entries in a row were made while the disk took no writes.
    unsaved: u32,
    /// The files that publishers have listed at this shore.
    listed: std::collections::BTreeSet<String>,
}

/// An operator's stage that waits its turn.
struct Queued {
    track: TrackName,
    ticket: Ticket,
    until: Time,
    wish: Wish,
}

enum Wish {
    Stage(Staging),
    /// The rollout's stage of this percent.
    Promotion(Version, f64),
    AsShown(Shown),
}

impl Shore {
    pub(crate) fn order(&mut self, now: Time, track: TrackName, order: Order, who: Option<Caller>) -> Ticket {
        self.listen();
        self.now = now;
        self.outside_key.iter_mut().for_each(|key| key.forget_failed_requests());
        let ticket = self.node.ticket();
        self.desk.callers.extend(who.map(|who| (ticket, who)));
        if self.cluster.is_some() && !order.is_urgent() {
            self.await_majority(ticket, Some((track, order)));
        } else {
            self.obey_or_answer(ticket, track, order);
        }
        self.node.review_now(now);
        ticket
    }

    pub(crate) fn set_caller(&mut self, ticket: Ticket, who: Caller) {
        self.desk.callers.insert(ticket, who);
    }

    fn obey_or_answer(&mut self, ticket: Ticket, track: TrackName, order: Order) {
        match self.on_known_track(track, |shore| shore.obey(ticket, order.clone())) {
            Ok(()) => {}
            Err(Refusal::AwaitingSigner(_)) => self.desk.unsigned.push((ticket, track, order)),
            Err(refusal) => self.out.answer(ticket, Err(refusal.to_string())),
        }
    }

    /// Call when the signer has answered.
    pub(crate) fn resume_orders(&mut self) {
        for (ticket, track, order) in std::mem::take(&mut self.desk.unsigned) {
            self.obey_or_answer(ticket, track, order);
        }
        self.read_shared_log_now();
    }

    /// Call only while nothing is being saved. Returns whether an order has had its turn.
    pub(crate) fn sign_next_order(&mut self) -> bool {
        let is_due = |order: &Queued| self.recovery.has_met_a_boat || self.now >= order.until;
        if !self.desk.queue.front().is_some_and(is_due) {
            return false;
        }
        let order = self.desk.queue.pop_front().expect("one is due");
        let ticket = order.ticket;
        let result =
            self.on_track(order.track, |shore| shore.stage(ticket, &shore.step(&order)?, Author::Operator));
        if let Err(Refusal::AwaitingSigner(_)) = result {
            self.desk.queue.push_front(order);
            return false;
        }
        result.unwrap_or_else(|refusal| self.out.answer(ticket, Err(refusal.to_string())));
        true
    }

    /// A stage that waited for a hung disk must not be signed after its command has given up.
    pub(crate) fn refuse_overdue_orders(&mut self) {
        let overdue = self.desk.queue.partition_point(|order| self.now >= order.until);
        for Queued { ticket, .. } in self.desk.queue.drain(..overdue) {
            self.out.answer(ticket, Err(Refusal::DiskHangs.to_string()));
        }
    }

    /// Obeys an order without queueing it. At one of several shores, orders have had their wait already.
    pub(crate) fn obey_now(&mut self, ticket: Ticket, order: Order) -> Result<(), Refusal> {
        self.obey(ticket, order)?;
        let Some(order) = self.desk.queue.pop_front() else { return Ok(()) };
        self.stage(ticket, &self.step(&order)?, Author::Operator)
    }

    fn obey(&mut self, ticket: Ticket, order: Order) -> Result<(), Refusal> {
        let steered = order.version().filter(|_| !order.is_urgent());
        if steered.is_some_and(|version| self.second_shore.is_in_charge_of(self.track, version)) {
            return Err(Refusal::StandingBy);
        }
        if let Order::Stage(Staging { version, .. }) | Order::Begin(version, _) = order {
            self.check_not_cleared(version)?;
        }
        let (ledger, rollout) = (self.node.ledger_of(self.track), self.state.track(self.track).rollout());
        let under_way = |version| {
            rollout
                .filter(|it| it.version == version)
                .ok_or(Refusal::NoRollout { track: ledger.track(), version })
        };
        match order {
            Order::Stage(staging) => self.queue(ticket, Wish::Stage(staging)),
            Order::Begin(version, plan) => {
                plan.check(ledger, &self.audience(version, &plan.picks)?.1, version)?;
                self.audit(version, AuditAction::Began(plan), Some(ticket));
            }
            Order::Pause(version) => {
                self.audit(under_way(version)?.version, AuditAction::Paused, Some(ticket))
            }
            Order::Resume(version) => {
                self.audit(under_way(version)?.version, AuditAction::Resumed, Some(ticket))
            }
            Order::Promote(version) => {
                self.queue(ticket, Wish::Promotion(version, self.next_stage(version)?.staging.percent))
            }
            Order::PromoteAsShown(shown) => self.queue(ticket, Wish::AsShown(shown)),
            Order::Abort(version) => self.roll_back(ticket, version, Author::Operator)?,
            Order::Retry(version, boats) => self.retry(ticket, version, &boats)?,
            // Only the shore that signs the lists can send these.
            Order::Hold { .. } | Order::Logs(_)
                if self.second_shore.is_running() && self.second_shore.leads() =>
            {
                return Err(Refusal::StandingBy);
            }
            Order::Hold { boats, length, on_every_track } => {
                self.hold(ticket, &boats, length, (!on_every_track).then_some(self.track))?
            }
            Order::Logs(boats) => self.ask_for_logs(ticket, &boats)?,
            Order::MakeToken { name, role, hash } => self.make_token(ticket, name, role, hash)?,
            Order::RevokeToken(name) => self.revoke_token(ticket, name)?,
        }
        Ok(())
    }

    fn queue(&mut self, ticket: Ticket, wish: Wish) {
        self.desk.queue.push_back(Queued {
            track: self.track,
            ticket,
            until: self.now + STAGE_ORDER_TIMEOUT,
            wish,
        });
    }

    /// Ask at the moment of signing, since the rollout and the verdict may have changed while the order waited.
    fn step(&self, Queued { wish, ticket, .. }: &Queued) -> Result<Step, Refusal> {
        self.check_caller(*ticket)?;
        let (version, percent) = match *wish {
            Wish::Stage(ref staging) => return Ok(Step::by_hand(staging.clone())),
            Wish::AsShown(shown) if shown.verdict != self.verdict_shown(shown.version) => {
                return Err(Refusal::NotAsShown);
            }
            Wish::Promotion(version, percent) | Wish::AsShown(Shown { version, percent, .. }) => {
                (version, percent)
            }
        };
        let next = self.next_stage(version)?;
        if next.staging.percent == percent { Ok(next) } else { Err(Refusal::NotAsShown) }
    }

    fn verdict_shown(&self, version: Version) -> Option<Verdict> {
        Some(self.view(self.now).trial.filter(|trial| trial.version == version)?.finding?.verdict)
    }

    fn next_stage(&self, version: Version) -> Result<Step, Refusal> {
        let (ledger, rollout) = (self.node.ledger_of(self.track), self.state.track(self.track).rollout());
        let staged = ledger.staged_percent(published(ledger, version)?);
        let rollout = rollout
            .filter(|it| it.version == version)
            .ok_or(Refusal::NoRollout { track: ledger.track(), version })?;
        rollout.step_after(staged, &self.audience_of(rollout)).ok_or(Refusal::LastStage(version))
    }
}
