//! Shore with nobody awake: it judges the staged versions, widens the newest one's stages, and rolls back the sick.
//!
//! - It signs one stage at a time, and only when all that it did before has taken effect. One of its own spreads only
//!   once its draft is synced in some place, so no crash can leave two of them at sea that are not nested.
//! - A disk that hangs holds up neither judging nor a rollback.
//! - It cannot tell that its disk is old. So after every start it signs only rollbacks, until it has compared
//!   records with a boat.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_node::Ticket;
use driftnet_release::Version;

use crate::{AuditAction, Author, Refusal, Shore, signing};

const LOOK_EVERY: Duration = seconds(1);
/// After a start, how long to listen to the first boat; and how long boats that only claim to know more can
/// hold shore up.
const LISTEN: Duration = seconds(2);
const DOUBT_LIMIT: Duration = seconds(120);
/// How long judging, and so a recall, waits for the disk.
const DISK_PATIENCE: Duration = seconds(2);

impl Shore {
    pub(crate) fn review(&mut self, has_neighbours: bool, in_doubt: bool) {
        let now = self.now;
        let listened = self.met.lasted(has_neighbours, now);
        self.recovered |= listened >= if in_doubt { DOUBT_LIMIT } else { LISTEN };
        self.writer.tidy(now, &mut self.node, &mut self.out);
        let is_saving = self.node.is_saving();
        if self.saving.lasted(is_saving, now) >= DISK_PATIENCE {
            if self.watch_if_due() {
                self.log_alerts();
            }
            self.recall_if_sick();
            self.refuse_overdue_orders();
        }
        if is_saving
            || self.repeat_restore()
            || self.repeat_rollback()
            || self.issue_draft()
            || self.log_withdrawals()
        {
            return;
        }
        if self.orders.front().is_some_and(|order| self.recovered || now >= order.until)
            && let Some(order) = self.orders.pop_front()
        {
            let ticket = order.ticket;
            let result =
                self.step(order).and_then(|step| self.stage(ticket, &step, Author::Operator));
            return result.unwrap_or_else(|refusal| self.out.answer(ticket, Err(refusal.to_string())));
        }
        if self.watch_if_due() {
            self.log_catching_up();
            self.follow_delivery();
            self.watch_for_lost_bytes();
            self.log_standing_troubles();
            self.log_alerts();
        }
        if !self.recall_if_sick() {
            self.steer();
        }
    }

    /// Judges the staged versions, and asks for the reports that are missing. Returns whether that was due.
    fn watch_if_due(&mut self) -> bool {
        if self.now < self.look_at {
            return false;
        }
        self.look_at = self.now + LOOK_EVERY;
        let stands_by = self.stands_by();
        self.sum_up_rollbacks();
        if stands_by {
            self.judging.stop();
            self.repeat_missing_list();
        } else {
            self.judge();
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

    /// The place that shore used before may hold an order that the data folder never took. Nothing tells one that was
    /// emptied from one that is not mounted, and it will not be blank at the next start, so this cannot wait.
    pub(crate) fn handle_blank_second(&mut self) {
        // A new or restored shore has used no other.
        if self.writer.serial_at_start > 0 && !self.is_behind() {
            self.writer.leave_room();
        }
        let audit = &self.writer.audit;
        let is_old = audit.steered.switched <= self.writer.serial_at_start;
        if let Some(rollout) = audit.rollout.as_ref().filter(|it| is_old && !it.paused) {
            self.pause(rollout.version, &Refusal::SecondPlaceBlank);
        }
    }

    pub(crate) fn pause(&mut self, version: Version, why: &Refusal) {
        self.audit(version, AuditAction::CannotSign(why.to_string()), None);
        self.audit(version, AuditAction::Paused, None);
    }

    pub(crate) fn roll_back(&mut self, ticket: Ticket, version: Version, by: Author) -> Result<(), Refusal> {
        let ledger = self.node.ledger();
        let record = signing::rollback(self.credentials.key(ledger)?, ledger, version)?;
        self.issue(record, by, ticket);
        Ok(())
    }
}
