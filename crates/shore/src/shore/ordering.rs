//! Takes the operator's orders. Each waits at the desk, and is checked in [`Shore::carry_out`] at every try, so the last check
//! comes just before its signature.

use std::convert::identity;

use driftnet_base::Time;
use driftnet_node::{BundlePart, Ticket};
use driftnet_release::{Content, Record, Stage, TrackName, Verified, Version};

use super::{Shore, gate::Source};
use crate::{
    decisions::{
        Decider, Decision,
        approval::{self, Giver},
    },
    desk::{self, Request},
    log::Author,
    orders::{Caller, Order, Refusal, Turn},
    rollout,
    timers::{ROTATION_WITNESS_TIMEOUT, STAGE_ORDER_TIMEOUT, WITNESS_TIMEOUT},
};

impl Shore {
    pub(crate) fn order(
        &mut self,
        now: Time,
        track: TrackName,
        mut order: Order,
        who: Option<Caller>,
    ) -> Ticket {
        order.respell_labels(self.cx.node.ledgers().trust());
        self.listen();
        self.cx.now = now;
        self.signing.forget_failed_requests();
        let is_by_token = who.as_ref().is_some_and(|it| it.token.is_some());
        let ticket = self.desk.take(&mut self.cx, who);
        self.desk.note_if_rollback(ticket, track, &order);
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
        let is_known = |it: &Verified<Record>| self.cx.node.ledgers().record(it.id.into()).is_some();
        let brings_anything = !part.chunks.is_empty() || !part.records.iter().all(is_known);
        let needs_witnesses = who.token.is_some() && brings_anything || desk::is_new_release(&self.cx, &part);
        let ticket = self.desk.take(&mut self.cx, Some(who));
        self.desk.note_if_rollbacks(&self.cx, ticket, &part);
        if needs_witnesses && self.proof().awaited_witnesses().is_some() {
            self.desk.hold_back_bundle(&self.cx, ticket, Request::Bundle(part));
            self.review_what_awaits_boats();
        } else if self.would_cut_off_answers(&part) && !self.desk.is_a_rollback(ticket) {
            self.desk.hold_back_bundle(&self.cx, ticket, Request::Rotation(part));
        } else {
            self.take_bundle(ticket, part);
        }
        ticket
    }

    fn would_cut_off_answers(&self, part: &BundlePart) -> bool {
        let mut news = part.records.iter().filter(|it| self.cx.node.ledgers().record(it.id.into()).is_none());
        news.any(|it| self.recovery.would_cut_off_answers(&self.cx, &it.content))
    }

    /// New stages wait for their turn at the gate, and so does whatever came with them. So a driver hands them in apart.
    fn take_bundle(&mut self, ticket: Ticket, part: BundlePart) {
        let has_new_stages = desk::new_stages(&self.cx, &part.records).next().is_some();
        if has_new_stages && self.cx.stands_alone() {
            self.desk.queue.push(self.cx.now, self.cx.unix_s(self.cx.now), ticket, TrackName::DEFAULT, None);
            self.desk.queue.get(ticket).stages = Some(part);
            return self.serve_at_once();
        }
        // The node of one of several shores holds stages for their turn, unless something urgent comes with them.
        let is_mixed = part.records.iter().any(|it| !matches!(it.content, Content::Stage(_)));
        let passed = if is_mixed { self.check_imported_stages(ticket, &part.records) } else { Ok(()) };
        if let Err(refusal) = passed.and_then(|()| self.submit_to_node(ticket, part)) {
            self.desk.refuse(&mut self.cx, ticket, &refusal);
        }
    }

    fn submit_to_node(&mut self, ticket: Ticket, part: BundlePart) -> Result<(), Refusal> {
        // One of several shores decides once it has read their log.
        if self.cx.stands_alone() && desk::is_new_release(&self.cx, &part) {
            self.proof().check()?;
        }
        self.desk.submit(&mut self.cx, ticket, part);
        Ok(())
    }

    pub(super) fn review_what_awaits_boats(&mut self) {
        for waiting in self.desk.take_waiting() {
            let may_pass = match &waiting.request {
                Request::Rotation(part) => {
                    !self.would_cut_off_answers(part)
                        || self.cx.now - waiting.since >= ROTATION_WITNESS_TIMEOUT
                }
                _ => self.desk.is_a_rollback(waiting.ticket) && self.recovery.has_a_first_witness(&self.cx),
            };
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
            Request::Bundle(part) | Request::Rotation(part) => self.take_bundle(ticket, part),
        }
    }

    /// With no order, the ticket is that of signed records which the node holds.
    pub(super) fn enqueue(&mut self, ticket: Ticket, track: TrackName, order: Option<Order>) {
        self.desk.queue.push(self.cx.now, self.cx.unix_s(self.cx.now), ticket, track, order);
        self.serve_at_once();
    }

    /// Carries out the orders that need no turn, or whose turn it is. A lone shore also refuses the stages that it would
    /// refuse in their turn.
    pub(super) fn serve_at_once(&mut self) {
        let stands_alone = self.cx.stands_alone();
        for (ticket, turn, is_stage) in
            Vec::from_iter(self.desk.queue.ready().map(|it| (it.ticket, it.turn(), it.is_stage())))
        {
            match turn {
                Turn::Never => _ = self.serve(ticket),
                _ if !stands_alone => {}
                Turn::IfShared => _ = self.serve(ticket),
                Turn::Always if is_stage => {
                    if let Err(refusal) = self.check(ticket) {
                        self.desk.refuse(&mut self.cx, ticket, &refusal);
                    }
                }
                Turn::Always => {}
            }
        }
        self.serve_in_turn();
        self.read_shared_log_now();
    }

    /// Has a lone shore decide its orders, but for the stages, until one of them is being saved.
    pub(super) fn serve_in_turn(&mut self) {
        let waiting = self.desk.in_line(&self.cx).filter(|it| !it.is_stage());
        for ticket in Vec::from_iter(waiting.map(|it| it.ticket)) {
            if self.cx.node.is_saving_an_entry() {
                // A stage of shore's own may be saved with those entries, and this order may forbid it.
                return self.cx.log.overtake();
            }
            self.serve(ticket);
        }
    }

    /// Call only while nothing is being saved. Returns whether a lone shore's next stage has had its turn.
    pub(super) fn sign_next_order(&mut self) -> bool {
        let next = self.desk.in_line(&self.cx).find(|it| it.is_stage());
        let Some((ticket, waited)) = next.map(|it| (it.ticket, self.cx.now - it.since)) else { return false };
        let is_due = match self.recovery.has_met_a_boat() && self.proof().check().is_ok() {
            true => {
                self.recovery.seek_echo_for_stage(&mut self.cx, Author::Operator) || waited >= WITNESS_TIMEOUT
            }
            false => waited >= STAGE_ORDER_TIMEOUT,
        };
        is_due && self.serve(ticket)
    }

    /// An order that waited for a hung disk must not take effect after its command has given up.
    pub(super) fn refuse_overdue_orders(&mut self) {
        let overdue = self.desk.in_line(&self.cx).filter(|it| self.cx.now - it.since >= STAGE_ORDER_TIMEOUT);
        for ticket in Vec::from_iter(overdue.map(|it| it.ticket)) {
            self.desk.refuse(&mut self.cx, ticket, &Refusal::DiskHangs);
        }
    }

    /// Carries out an order that needs no majority. Returns whether it has left the queue.
    pub(super) fn serve(&mut self, ticket: Ticket) -> bool {
        match self.carry_out(ticket).or_else(|refusal| self.insist_if_urgent(ticket, refusal)) {
            Err(Refusal::AwaitingSigner(_)) => return false,
            Err(_) if self.desk.queue.get(ticket).is_put_off => return false,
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
                None => self.take_records(ticket)?,
            }
            Ok(())
        });
        self.desk.queue.get(ticket).awaits_signer = matches!(result, Err(Refusal::AwaitingSigner(_)));
        result
    }

    fn take_records(&mut self, ticket: Ticket) -> Result<(), Refusal> {
        if let Some(part) = self.desk.queue.get(ticket).stages.take() {
            self.check_imported_stages(ticket, &part.records)?;
            self.submit_to_node(ticket, part)?;
        } else {
            let records = self.cx.node.held_records(ticket)?;
            self.check_imported_stages(ticket, &records)?;
            self.propose_records(records, Author::Operator, Some(ticket));
        }
        Ok(())
    }

    /// Returns the order and its track, unless something has ruled it out, before it came or since.
    fn check(&mut self, ticket: Ticket) -> Result<(TrackName, Option<Order>), Refusal> {
        let name = self.desk.queue.get(ticket).track;
        self.cx.node.ledgers().of(name)?;
        self.follow_tracks();
        self.desk.check_caller(&self.cx, ticket)?;
        let caller = self.desk.caller(ticket).cloned();
        let token = caller.as_ref().and_then(|it| it.token.as_ref());
        if self.recovery.revoked_at_sea().any(|it| Some(it) == token) {
            return Err(Refusal::TokenRevoked);
        }
        let giver =
            Giver { caller: caller.as_ref(), may_miss_a_pause: self.recovery.unsure_of(name).is_some() };
        approval::check(self.tracks[name].facts(&self.cx), self.desk.queue.get(ticket), giver)?;
        let order = Decider::new(&self.cx, &self.tracks[name]).check(self.desk.queue.get(ticket))?;
        if matches!(order, Some(Order::Hold { .. } | Order::Logs(_) | Order::Air { .. })) {
            self.signing.check_lists_can_carry(&self.cx)?;
        }
        Ok((name, order))
    }

    fn obey(&mut self, track: TrackName, ticket: Ticket, order: Order) -> Result<(), Refusal> {
        match Decider::new(&self.cx, &self.tracks[track]).decide(order)? {
            Decision::Enter(conclusion) => self.write_down(track, conclusion, Some(ticket)),
            Decision::Stage(step) => self.stage(track, ticket, &step, Source::Order)?,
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
        self.check_may_stage(track, version, Source::Order)?;
        let stage = recast(rollout::stage_to_retry(self.facts(track), version, boats)?);
        let record = self.signing.sign(&self.cx, |key, trust| stage.sign(key, trust))?;
        self.issue(record, Author::Operator, ticket);
        Ok(())
    }
}
