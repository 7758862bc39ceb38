//! What shore does by itself: it judges the fleet every second, and takes the steps that are due.

use driftnet_node::Ticket;
use driftnet_release::{Stage, TrackName, Version};

use super::{Shore, gate::Source};
use crate::{
    air_orders,
    backhaul::Body,
    cluster::Cluster,
    lists,
    log::{AuditAction, Author, Proposal},
    orders::{Refusal, Step, rollback},
    recovery, reverts,
    rollout::{self, Move},
    timers::{DISK_TIMEOUT, JUDGE_INTERVAL, MAP_INTERVAL},
};

/// The first release of Driftnet whose boats can keep any schedule that this shore begins.
const FIRST_WITH_SHORT_RESTS: [u8; 3] = [0, 5, 0];

impl Shore {
    /// Shore takes one step at a time, and only when all that it did before has taken effect. But a disk that hangs holds
    /// up neither judging nor a rollback.
    pub(super) fn review(&mut self) {
        if !self.cx.node.is_saving() {
            self.tidy_log();
        }
        self.serve_in_turn();
        let cx = &mut self.cx;
        if cx.now >= self.map_at {
            self.map_at = cx.now + MAP_INTERVAL;
            let reports = &self.tracks[TrackName::DEFAULT].reports;
            cx.node.set_map(reports.map(cx.now));
            let is_the_only_source = self.cluster.is_none() && cx.backhaul.peers().next().is_none();
            cx.node.set_leads_the_fleet(
                is_the_only_source && reports.all_run_at_least(FIRST_WITH_SHORT_RESTS, cx.now),
            );
        }
        cx.saving_since = cx.node.is_saving().then(|| cx.saving_since.unwrap_or(cx.now));
        match cx.saving_since {
            None => self.take_a_step(),
            Some(since) if cx.now - since >= DISK_TIMEOUT => {
                if self.watch_if_due() {
                    self.tracks.names().into_iter().for_each(|track| self.log_alerts(track));
                }
                self.recall_the_sick();
                self.refuse_overdue_orders();
            }
            Some(_) => {}
        }
    }

    fn take_a_step(&mut self) {
        if self.is_in_charge() && (self.make_amends() || self.sign_next_order()) {
            return;
        }
        let has_watched = self.watch_if_due();
        if has_watched {
            self.log_catching_up();
            let newest = self.cx.newest_version(TrackName::DEFAULT);
            let saved = self.boat_logs.take_saved(&self.cx);
            self.conclude(TrackName::DEFAULT, saved.into_iter().map(|action| (newest, action)));
            self.tracks.names().into_iter().for_each(|track| self.log_findings(track));
        }
        if !self.recall_the_sick() && self.may_steer() {
            // Any later entry would void a stage that is still on its way to the disk.
            let is_busy = self.tracks.names().into_iter().any(|track| {
                self.steer(track);
                self.cx.node.is_saving() || !self.may_steer()
            });
            if has_watched && !is_busy && !self.learn_a_pause() && !self.give_the_air_order_again() {
                self.give_a_hold_again();
            }
        }
    }

    /// Judges the staged versions, and asks for the reports that are missing. Returns whether that was due.
    fn watch_if_due(&mut self) -> bool {
        if self.cx.now < self.look_at {
            return false;
        }
        self.look_at = self.cx.now + JUDGE_INTERVAL;
        self.count_down();
        let names = self.tracks.names();
        names.iter().for_each(|&name| reverts::watch(&self.cx, name, &mut self.tracks[name].reports));
        let leads = self.cluster.as_ref().is_some_and(|it| it.leads(&self.cx));
        let stands_by = self.is_in_charge() && self.lists.stands_by(&mut self.cx, &mut self.tracks, leads);
        for name in names {
            if !stands_by || lists::has_staged_the_trial(self.facts(name)) {
                self.judge(name);
            } else {
                self.tracks[name].judging.stop();
            }
        }
        if stands_by {
            let key = self.signing.list_key(&self.cx);
            self.lists.repeat_the_leaders(&mut self.cx, &self.tracks, key);
        } else if self.is_in_charge() {
            let (key, shores) =
                (self.signing.list_key(&self.cx), self.cluster.as_ref().map_or(1, Cluster::count));
            if let Some((edition, key)) = air_orders::edition_due(&self.cx).zip(key.clone()) {
                air_orders::sign(&mut self.cx, edition, key);
            }
            self.lists.sign_if_due(
                &mut self.cx,
                &mut self.tracks,
                key,
                shores,
                (&self.holds, &mut self.boat_logs),
                &mut self.historian.receipts,
            );
        }
        true
    }

    fn count_down(&mut self) {
        if let Some(counts) = air_orders::count_at_sea(&self.tracks.facts(&self.cx)) {
            self.cx.counting.merge(self.cx.now, counts);
        }
        let idle = self.tracks.names().into_iter().flat_map(|name| rollout::idle_holdbacks(self.facts(name)));
        let idle = Vec::from_iter(idle);
        let cx = &mut self.cx;
        let counts = cx.counting.count_down(cx.now, &cx.state, (cx.node.ledgers(), &idle), &mut cx.out);
        if let Some(counts) = counts.filter(|_| !cx.stands_alone()) {
            cx.backhaul.tell_shores(&Body::Countdowns(counts));
        }
    }

    fn judge(&mut self, name: TrackName) {
        self.cx.stage_clock.keep_up_with(self.cx.node.ledger_of(name), self.cx.now);
        let (is_in_charge, rest) = (self.is_in_charge(), self.desk.audit_rest(&self.cx));
        let (judging, track) = self.tracks[name].judging_mut(&self.cx);
        let news = judging.judge(track, is_in_charge, rest);
        self.conclude(name, news);
    }

    /// Enters what shore has found on a track, besides its verdicts. Call only while nothing is being saved.
    fn log_findings(&mut self, name: TrackName) {
        self.conclude(name, recovery::lost_rollbacks(self.facts(name), self.cluster.as_ref()));
        let delivered = self.tracks[name].follow_delivery(&self.cx);
        self.conclude(name, delivered);
        let (troubles, track) = self.tracks[name].troubles_mut(&self.cx);
        troubles.watch_for_lost_bytes(track);
        let without_fallback = troubles.review_boats_without_fallback(track, self.desk.audit_rest(&self.cx));
        let heirs = troubles.new_heirs(track);
        self.conclude(name, without_fallback);
        // Whichever shore hears an heir enters that.
        heirs.into_iter().for_each(|(boat, conclusion)| self.write_down_heir(name, boat, conclusion));
        self.log_alerts(name);
    }

    /// Writes in the audit log which alerts have begun and ended. Whichever shore sees a clone enters that.
    fn log_alerts(&mut self, name: TrackName) {
        let (track, newest) = (&mut self.tracks[name], self.cx.newest_version(name));
        for clone in track.troubles.review_clones(&self.cx, name, &mut track.reports) {
            self.write_down(name, (newest, AuditAction::Alerted(clone)), None);
        }
        let alerts = self.alerts(name, self.cx.now);
        let changes = self.tracks[name].troubles.take_changes(name, alerts);
        self.conclude(name, changes.into_iter().map(|action| (newest, action)));
    }

    /// Signs every rollback that is owed, on every track. Returns whether any version is sick.
    fn recall_the_sick(&mut self) -> bool {
        let mut is_any_sick = false;
        for name in self.tracks.names() {
            let (judging, track) = self.tracks[name].judging_mut(&self.cx);
            let sick = judging.sick_versions(track);
            let unsigned = judging.unsigned_recalls(&sick);
            is_any_sick |= !sick.is_empty();
            // A shore in trouble cannot count on the one in charge to have read its verdict.
            if self.is_in_charge() || !self.is_fit_for_orders(self.cx.now) {
                for version in unsigned {
                    let ticket = self.cx.node.ticket();
                    if self.roll_back(name, ticket, version, Author::Shore).is_ok() {
                        self.tracks[name].judging.note_recall_signed(version);
                    }
                }
            }
        }
        is_any_sick
    }

    pub(super) fn roll_back(
        &mut self,
        track: TrackName,
        ticket: Ticket,
        version: Version,
        by: Author,
    ) -> Result<(), Refusal> {
        let rollback = rollback(self.cx.node.ledger_of(track), version)?;
        let record = self.signing.sign(&self.cx, |key, trust| rollback.sign(key, trust))?;
        self.issue(record, by, ticket);
        Ok(())
    }

    /// Takes the one step, if any, that a track's verdicts and plan call for.
    fn steer(&mut self, name: TrackName) {
        if !self.recovery.has_met_a_boat() {
            return;
        }
        // A holdback that cannot be ended now holds nothing up, and is tried again.
        let ending = self.tracks[name].judging.end_of_holdback(self.facts(name));
        if ending.is_some_and(|step| self.advance(name, &step, Source::Repeat) == Ok(true)) {
            return;
        }
        let Some(rollout) = self.cx.state.track(name).rollout() else { return };
        let version = rollout.version;
        match self.tracks[name].judging.next_move(self.facts(name), rollout) {
            Some(Move::End(ending)) => _ = self.conclude(name, [(version, AuditAction::Ended(ending))]),
            Some(Move::Sign(_)) if !self.facts(name).may_go_on(version) => {}
            Some(Move::Sign(step)) => {
                if let Err(why) = self.advance(name, &step, Source::Plan) {
                    self.pause(name, version, &why);
                }
            }
            Some(Move::LookAgain) => {
                self.look_at = self.cx.now;
                self.cx.node.review_now(self.cx.now);
            }
            None => {}
        }
    }

    /// Pauses the rollout, and tells the operator why.
    pub(super) fn pause(&mut self, track: TrackName, version: Version, why: &Refusal) {
        self.conclude(
            track,
            [(version, AuditAction::CannotSign(why.to_string())), (version, AuditAction::Paused)],
        );
    }

    /// Signs a stage of shore's own, unless that must wait. Returns whether it did.
    fn advance(&mut self, track: TrackName, step: &Step, source: Source) -> Result<bool, Refusal> {
        if self.tracks[track].judging.has_just_tried(self.cx.now, step)
            || !self.proof().knows_its_orders(track)?
            || !self.recovery.seek_echo_for_stage(&mut self.cx, Author::Shore)
        {
            return Ok(false);
        }
        let ticket = self.cx.node.ticket();
        match self.stage(track, ticket, step, source) {
            // A signer that fails has an alert of its own, and the rollout goes on when the signer does.
            Err(Refusal::AwaitingSigner(_) | Refusal::SignerFailed(_) | Refusal::RollbackOwed(_)) => {
                return Ok(false);
            }
            result => result?,
        }
        self.tracks[track].judging.note_attempt(self.cx.now, step);
        Ok(true)
    }

    pub(super) fn stage(
        &mut self,
        name: TrackName,
        ticket: Ticket,
        step: &Step,
        source: Source,
    ) -> Result<(), Refusal> {
        self.check_may_stage(name, step.staging.version, source)?;
        let by = if matches!(source, Source::Order) { Author::Operator } else { Author::Shore };
        let (track, is_in_charge) = (self.tracks[name].facts(&self.cx), self.is_in_charge());
        let draw = || rollout::draw_stage(track, step, &self.holds.on_hold(track, is_in_charge));
        let record = self.signing.sign_stage(&self.cx, track.ledger, step, draw)?;
        self.issue(record, by, ticket);
        Ok(())
    }

    /// Call only while nothing is being saved. Returns whether a stage has been signed.
    pub(super) fn repeat_voided_stage(&mut self, name: TrackName) -> bool {
        let (judging, track) = self.tracks[name].judging_mut(&self.cx);
        let due = self.recovery.has_met_a_boat().then(|| judging.stage_to_repeat(track)).flatten();
        let Some((id, voided)) = due else { return false };
        if !self.may_steer()
            || self.proof().knows_its_orders(name) != Ok(true)
            || self.check_may_stage(name, voided.version, Source::Repeat).is_err()
        {
            return false;
        }
        // A signer that fails has an alert of its own.
        let signed = self
            .signing
            .sign(&self.cx, |key, trust| Stage { epoch: trust.epoch(), ..voided }.sign(key, trust));
        let Ok(record) = signed else { return false };
        self.tracks[name].judging.note_repeated(self.cx.now, id);
        let ticket = self.cx.node.ticket();
        self.issue(record, Author::Shore, ticket);
        true
    }

    /// Call only while nothing is being saved, and shore may steer. Returns whether that was due.
    fn give_the_air_order_again(&mut self) -> bool {
        let main = self.facts(TrackName::DEFAULT);
        let again =
            self.air_orders.entry_due(&self.tracks.facts(&self.cx)).map(|action| main.conclusion(action));
        self.conclude(TrackName::DEFAULT, again)
    }

    /// Call only while nothing is being saved, and shore may steer.
    fn give_a_hold_again(&mut self) {
        let is_proven = self.proof().waivable().is_none();
        let Some(order) = self.holds.next_own_order(&self.cx, &self.tracks.facts(&self.cx), is_proven) else {
            return;
        };
        let main = self.facts(TrackName::DEFAULT);
        let mut entry = self.entry(main.name, main.conclusion(order.action.clone()), None);
        order.amend(&mut entry);
        self.append(None, Proposal { entry, record: None, ticket: None });
    }
}
