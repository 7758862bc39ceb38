//! Takes the operator's orders. Each waits at the desk, and is checked in [`Shore::carry_out`] at every try, so the last check
//! comes just before its signature.

use std::convert::identity;

use driftnet_base::Time;
use driftnet_node::{BundlePart, Ticket};
use driftnet_release::{Stage, TrackName, Version};

use super::Shore;
use crate::{
    decisions::{Decider, Decision, approval},
    desk::{self, Pending, Request},
    log::Author,
    orders::{Caller, Order, Refusal},
    rollout,
    timers::{STAGE_ORDER_TIMEOUT, WITNESS_TIMEOUT},
};

impl Shore {
    pub(crate) fn order(&mut self, now: Time, track: TrackName, order: Order, who: Option<Caller>) -> Ticket {
        self.listen();
        self.cx.now = now;
        self.signing.forget_failed_requests();
        let is_by_token = who.as_ref().is_some_and(|it| it.token.is_some());
        let ticket = self.desk.take(&mut self.cx, who);
        if is_by_token && self.proof().awaited_witnesses().is_some() {
            self.desk.hold_back_order(&self.cx, ticket, track, order);
            self.review_what_awaits_boats();
        } else {
            self.enqueue(ticket, track, Some(order));
        }
        self.cx.node.review_now(now);
        ticket
    }

    pub(crate) fn submit(&mut self, now: Time, part: BundlePart, who: Caller) -> Ticket {
        self.move_on_to(now);
        let needs_witnesses = who.token.is_some() || desk::is_new_release(&self.cx, &part);
        if !needs_witnesses || self.proof().awaited_witnesses().is_none() {
            let proof = self.proof().check();
            return self.desk.submit(&mut self.cx, part, who, proof);
        }
        let ticket = self.desk.hold_back_bundle(&mut self.cx, part, who);
        self.review_what_awaits_boats();
        ticket
    }

    pub(super) fn review_what_awaits_boats(&mut self) {
        for waiting in self.desk.take_waiting() {
            let may_pass = waiting.request.is_a_rollback() && self.recovery.has_a_first_witness(&self.cx);
            match self.proof().awaited_witnesses().filter(|_| !may_pass) {
                Some(why) => self.desk.go_on_waiting(&mut self.cx, waiting, why),
                None => self.let_in(waiting.ticket, waiting.request),
            }
        }
    }

    fn let_in(&mut self, ticket: Ticket, request: Request) {
        if let Err(refusal) = self.desk.check_caller(&self.cx, ticket) {
            return self.desk.refuse(&mut self.cx, ticket, &refusal);
        }
        match request {
            Request::Queued => {
                self.desk.let_in_order(self.cx.now, ticket);
                self.serve_at_once();
            }
            Request::Rollback(track, order) => self.enqueue(ticket, track, Some(order)),
            Request::Bundle(part) => {
                let proof = self.proof().check();
                self.desk.let_in_bundle(&mut self.cx, ticket, part, proof);
            }
        }
    }

    /// With no order, the ticket is that of signed records which the node holds.
    pub(super) fn enqueue(&mut self, ticket: Ticket, track: TrackName, order: Option<Order>) {
        self.desk.queue.push(self.cx.now, self.cx.unix_s(self.cx.now), ticket, track, order);
        self.serve_at_once();
    }

    /// Carries out the orders that need no turn. A lone shore also refuses the stages that it would refuse in their turn.
    pub(super) fn serve_at_once(&mut self) {
        let is_due = |it: &&Pending| it.is_urgent() || self.cx.stands_alone();
        let due: Vec<_> = self
            .desk
            .queue
            .ready()
            .filter(is_due)
            .map(|it| (it.ticket, self.desk.awaits_its_turn(it)))
            .collect();
        for (ticket, waits) in due {
            if !waits {
                self.serve(ticket);
            } else if let Err(refusal) = self.check(ticket) {
                self.desk.refuse(&mut self.cx, ticket, &refusal);
            }
        }
        self.read_shared_log_now();
    }

    /// Call only while nothing is being saved. Returns whether a lone shore's next order has had its turn.
    pub(super) fn sign_next_order(&mut self) -> bool {
        if self.desk.take_saved_stage() {
            self.serve_at_once();
            if self.cx.node.is_saving() {
                return true;
            }
        }
        let next =
            self.desk.in_line(&self.cx).next().map(|it| (it.ticket, self.cx.now - it.since, it.is_stage()));
        let Some((ticket, waited, is_stage)) = next else { return false };
        let is_due = match self.recovery.has_met_a_boat() && self.proof().check().is_ok() {
            true => {
                !is_stage
                    || self.recovery.seek_echo_for_stage(&mut self.cx, Author::Operator)
                    || waited >= WITNESS_TIMEOUT
            }
            false => waited >= STAGE_ORDER_TIMEOUT,
        };
        is_due && self.serve(ticket)
    }

    /// A stage that waited for a hung disk must not be signed after its command has given up.
    pub(super) fn refuse_overdue_orders(&mut self) {
        let overdue = self.desk.in_line(&self.cx).filter(|it| self.cx.now - it.since >= STAGE_ORDER_TIMEOUT);
        for ticket in Vec::from_iter(overdue.map(|it| it.ticket)) {
            self.desk.refuse(&mut self.cx, ticket, &Refusal::DiskHangs);
        }
    }

    /// Carries out an order that needs no majority. Returns whether it has left the queue.
    fn serve(&mut self, ticket: Ticket) -> bool {
        match self.carry_out(ticket) {
            Err(Refusal::AwaitingSigner(_)) => return false,
            Err(refusal) => self.desk.refuse(&mut self.cx, ticket, &refusal),
            Ok(()) => self.desk.queue.remove(ticket),
        }
        true
    }

    /// The only way by which an order takes effect. The order stays in the queue.
    pub(super) fn carry_out(&mut self, ticket: Ticket) -> Result<(), Refusal> {
        let result = self.check(ticket).and_then(|(track, order)| {
            if self.desk.needs_proof(ticket) {
                self.proof().check()?;
                // Until shore has met a boat, the stage itself is refused for that.
                let awaited = self.proof().awaited_witnesses().filter(|_| self.recovery.has_met_a_boat());
                awaited.map_or(Ok(()), |why| Err(Refusal::Unproven(why)))?;
            }
            match order {
                Some(order) => self.obey(track, ticket, order)?,
                None => {
                    self.propose_records(self.cx.node.held_records(ticket)?, Author::Operator, Some(ticket))
                }
            }
            Ok(())
        });
        self.desk.queue.get(ticket).awaits_signer = matches!(result, Err(Refusal::AwaitingSigner(_)));
        result
    }

    /// Returns the order and its track, unless something has ruled it out, before it came or since.
    fn check(&mut self, ticket: Ticket) -> Result<(TrackName, Option<Order>), Refusal> {
        let name = self.desk.queue.get(ticket).track;
        self.cx.node.ledgers().of(name)?;
        self.follow_tracks();
        self.desk.check_caller(&self.cx, ticket)?;
        let caller = self.desk.caller(ticket).cloned();
        approval::check(self.tracks[name].facts(&self.cx), self.desk.queue.get(ticket), caller.as_ref())?;
        let order = Decider::new(&self.cx, &self.tracks[name]).check(self.desk.queue.get(ticket))?;
        if matches!(order, Some(Order::Hold { .. } | Order::Logs(_) | Order::Air { .. })) {
            self.signing.check_lists_can_carry(&self.cx)?;
        }
        Ok((name, order))
    }

    fn obey(&mut self, track: TrackName, ticket: Ticket, order: Order) -> Result<(), Refusal> {
        match Decider::new(&self.cx, &self.tracks[track]).decide(order)? {
            Decision::Enter(conclusion) => self.write_down(track, conclusion, Some(ticket)),
            Decision::Stage(step) => self.stage(track, ticket, &step, Author::Operator)?,
            Decision::Retry(version, boats) => {
                self.order_staged_boats(track, ticket, version, &boats, identity)?
            }
            Decision::Waive(version, boats) => {
                self.order_staged_boats(track, ticket, version, &boats, Stage::into_waiver)?
            }
            Decision::RollBack(version) => self.roll_back(track, ticket, version, Author::Operator)?,
            Decision::EnterAgain(record) => self.issue(record, Author::Operator, ticket),
            Decision::WaiveProof => self.waive_proof(track, ticket)?,
        }
        Ok(())
    }

    /// Signs an order to retry, or what `recast` makes of one.
    fn order_staged_boats(
        &mut self,
        track: TrackName,
        ticket: Ticket,
        version: Version,
        boats: &[String],
        recast: fn(Stage) -> Stage,
    ) -> Result<(), Refusal> {
        self.check_may_stage(track, version)?;
        let stage = recast(rollout::stage_to_retry(self.facts(track), version, boats)?);
        let record = self.signing.sign(&self.cx, |key, trust| stage.sign(key, trust))?;
        self.issue(record, Author::Operator, ticket);
        Ok(())
    }
}
