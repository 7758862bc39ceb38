//! Shore signs a checkpoint after each order, and compares its log with the newest that the fleet holds.
//!
//! | The newest checkpoint | A lone shore | One of several |
//! |---|---|---|
//! | Names an entry of the log | Goes on | Goes on |
//! | Is older than a restore that the log tells of | Goes on | Goes on |
//! | Names an entry that the log lacks | Enters a restore | Reads the shared log, and enters a restore if that lacks it too |
//!
//! Two copies of shore cannot restore each other for ever. A restore is no order, so it brings no checkpoint. And while a
//! shore hears the other, it only refuses what needs proof.

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::Checkpoint;

use crate::{
    findings::Unproven,
    log::{AuditAction, Entry, Revision},
    shore::Shore,
};

/// How the log stood to the newest checkpoint when either last changed.
#[derive(Default)]
pub(super) struct Comparison {
    of: (Revision, Option<Bytes>),
    /// When that checkpoint came.
    heard_at: Time,
    is_in_log: bool,
    /// It is not, and no restore under way explains that.
    lacks_an_entry: bool,
    lacks_a_revocation: bool,
    has_later_orders: bool,
    /// One of several shores has read all of their log since, and still lacks the entry.
    is_lost: bool,
}

impl Shore {
    pub(crate) fn review_checkpoint(&mut self) {
        self.compare_with_checkpoint();
        self.note_last_hold();
        if !self.recovery.comparison.lacks_an_entry {
            return self.sign_checkpoint_if_due();
        }
        let must_restore = if self.cluster.is_none() {
            !self.awaits_second_place() && !self.second_shore.is_running()
        } else {
            self.recovery.comparison.is_lost |= self.has_whole_log_since(self.recovery.comparison.heard_at);
            self.recovery.comparison.is_lost && self.leads()
        };
        // An entry that is on its way to the disk may be the very one.
        if must_restore && !self.node.is_saving() {
            self.note_last_hold();
            self.enter_restore();
            // What shore has in memory may be as old as its log. A new boot has every boat report again.
            self.recovery.note_no_restore(self.now);
            self.reports.set_boot(self.node.rng().u32(1..));
            self.missing_lists.begin_again();
            self.compare_with_checkpoint();
        }
    }

    /// Call whenever the node may have heard a checkpoint, before anything is decided.
    pub(crate) fn compare_with_checkpoint(&mut self) {
        let (last, signed) = (&self.recovery.comparison, self.node.signed_checkpoint());
        let is_new = last.of.1.as_ref() != signed;
        if !is_new && last.of.0 == self.revision {
            return;
        }
        let newest = self.node.checkpoint();
        let is_in_log = newest.is_none_or(|it| self.log.accounts_for(it));
        let lacking = newest.filter(|it| !is_in_log && !self.is_catching_up_with(it));
        self.recovery.comparison = Comparison {
            of: (self.revision, signed.cloned()),
            heard_at: if is_new { self.now } else { last.heard_at },
            is_in_log,
            lacks_an_entry: lacking.is_some(),
            lacks_a_revocation: lacking.and_then(|it| it.last_revocation).is_some_and(|it| !self.log.has(it)),
            has_later_orders: self.log.has_orders_after(newest.and_then(|it| it.last_entry)),
            is_lost: last.is_lost && lacking.is_some(),
        };
        if is_new && self.recovery.comparison.lacks_an_entry {
            self.read_shared_log_now();
        }
    }

    /// A shore that merely lags has lost no number.
    fn note_last_hold(&mut self) {
        let lags = self.awaits_second_place()
            || self.recovery.comparison.lacks_an_entry && self.overtaken().is_none();
        if let Some(number) = self.node.checkpoint().filter(|_| !lags).map(|it| it.last_hold) {
            self.note_hold_number(number, self.recovery.comparison.is_in_log);
        }
    }

    /// A restored shore expects checkpoints that it lacks. One from its own term shows that it has gone back once more.
    fn is_catching_up_with(&self, checkpoint: &Checkpoint) -> bool {
        let own_term =
            self.log.entries().last().filter(|_| self.cluster.is_none()).map(|it| it.basis.term.id);
        self.state.branches.awaits_catching_up() && checkpoint.last_entry.map(|it| it.term_id) != own_term
    }

    pub(crate) fn overtaken(&self) -> Option<Unproven> {
        let Comparison { lacks_an_entry, is_lost, .. } = self.recovery.comparison;
        (if self.cluster.is_none() { lacks_an_entry } else { is_lost }).then_some(Unproven::Overtaken)
    }

    pub(crate) fn lacks_a_revocation(&self) -> bool {
        self.cluster.is_some() && self.recovery.comparison.lacks_a_revocation
    }

    /// For an entry by which shore owns that it may have lost orders: the last entry that the fleet knows of.
    pub(crate) fn entry_to_pass(&self) -> Option<u64> {
        Some(self.node.checkpoint()?.last_entry?.name)
    }

    /// Whether an old copy of this shore's disks would be found out, as far as a boat has said.
    pub(crate) fn are_orders_at_sea(&self) -> bool {
        let Comparison { of: (revision, _), has_later_orders, lacks_an_entry, .. } = self.recovery.comparison;
        revision == self.revision && !has_later_orders && !lacks_an_entry && self.node.is_checkpoint_aboard()
    }

    /// A checkpoint must name no entry that a power cut could lose, and must not replace one that shore has yet to hear.
    fn sign_checkpoint_if_due(&mut self) {
        let may_sign = match self.cluster {
            None => self.has_heard_the_fleet() && !self.second_shore.leads(),
            Some(_) => self.leads() && self.is_level_with_log() && self.unmerged_shores().is_none(),
        };
        if !may_sign || !self.node.has_saved_all() {
            return;
        }
        let (trust, newest) = (self.node.ledger().trust(), self.node.checkpoint());
        let last_boat = self.last_boat();
        let is_due =
            newest.is_none_or(|it| self.recovery.comparison.has_later_orders || it.last_boat < last_boat);
        let Some(key) = is_due.then(|| self.list_key()).flatten() else { return };
        let newest = newest.cloned().unwrap_or_default();
        // Only a thief uses the numbers up, and they begin again with the next rotation.
        let Some(number) = newest.number.checked_add(1) else { return };
        let checkpoint = Checkpoint {
            number,
            last_entry: self.log.split().0.last().map(Entry::mark),
            last_revocation: self
                .log
                .last_revocation()
                .or(newest.last_revocation.filter(|&it| self.log.has(it))),
            last_boat: last_boat.max(newest.last_boat),
            last_hold: self.last_hold_number(),
        };
        let signed = checkpoint.sign(key, trust);
        self.node.keep_checkpoint(&signed);
        let last = self.log.entries().last().map(|it| &it.action);
        if matches!(last, Some(AuditAction::Paused | AuditAction::TokenRevoked { .. })) {
            self.seek_echo_for_checkpoint();
        }
        self.compare_with_checkpoint();
    }
}
