//! Shore signs a checkpoint after each order, and compares its log with the newest that the fleet holds.
//!
//! | The newest checkpoint | A lone shore | One of several |
//! |---|---|---|
//! | Names an entry of the log | Goes on | Goes on |
//! | Was known to a restore that the log tells of | Goes on | Goes on |
//! | Names an entry that the log lacks | Enters a restore | Reads the shared log, and enters a restore if that lacks it too |
//!
//! An old copy that has since given as many orders as it lost has the newest checkpoint itself. So a lone shore also enters a
//! restore for an older one of its present term, whose entry it lacks.
//!
//! Two copies of shore cannot restore each other for ever. A restore is no order, so it brings no checkpoint. And while a
//! shore hears the other, it only refuses what needs proof.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{Checkpoint, ListKey};
use driftnet_store::KeptCheckpoint;

use super::{Recovery, lost_plans, postscripts};
use crate::{
    cluster::Cluster,
    context::Context,
    findings::Unproven,
    log::{AuditAction, Entry, Revision},
    orders::TokenHash,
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
    /// It is not, and the restore under way explains that.
    is_excused: bool,
    lacks_a_revocation: bool,
    /// If it does: the tokens that are revoked, if this postscript names them all.
    revoked_at_sea: Option<BTreeSet<TokenHash>>,
    postscript: Option<Bytes>,
    has_later_orders: bool,
    /// One of several shores has read all of their log since, and still lacks the entry.
    is_lost: bool,
}

impl Recovery {
    /// Whether the log lacks the entry that the newest checkpoint names, and no restore under way explains that. Or
    /// whether shore has had another reason to think so.
    pub fn lacks_an_entry(&self) -> bool {
        self.comparison.lacks_an_entry || self.owes_a_restore
    }

    /// Call while the log lacks an entry. Returns whether shore must enter a restore for that now.
    pub fn must_restore(&mut self, cx: &Context, cluster: Option<&Cluster>) -> bool {
        let is_lost = match cluster {
            None => !self.awaits_second_place(cx) && !cx.second_shore.is_running(),
            Some(cluster) => {
                self.comparison.is_lost |= cluster.has_whole_log_since(cx, self.comparison.heard_at);
                self.comparison.is_lost && cluster.leads(cx)
            }
        };
        // An entry that is on its way to the disk may be the very one.
        is_lost && !cx.node.is_saving()
    }

    /// Call whenever the node may have heard a checkpoint, before anything is decided.
    pub fn compare_with_checkpoint(&mut self, cx: &Context, cluster: Option<&mut Cluster>) {
        self.compare_with_displaced(cx);
        let (last, signed) = (&self.comparison, cx.node.signed_checkpoint());
        let is_new = last.of.1.as_ref() != signed;
        if !is_new && last.of.0 == cx.revision() && last.postscript.as_ref() == cx.node.signed_postscript() {
            return;
        }
        let newest = cx.node.checkpoint();
        let is_in_log = newest.is_none_or(|it| cx.log.accounts_for(it));
        let was_excused = !is_new && last.is_excused;
        let is_excused = !is_in_log
            && newest.is_some_and(|it| is_catching_up_with(cx, it))
            && (was_excused || !self.has_lifted_a_caution_unheard(cx));
        let lacking = newest.filter(|_| !is_in_log && !is_excused);
        let lacks_a_revocation = lacking.and_then(|it| it.last_revocation).is_some_and(|it| !cx.log.has(it));
        self.comparison = Comparison {
            of: (cx.revision(), signed.cloned()),
            heard_at: if is_new { cx.now } else { last.heard_at },
            is_in_log,
            lacks_an_entry: lacking.is_some(),
            is_excused,
            lacks_a_revocation,
            revoked_at_sea: lacks_a_revocation.then(|| postscripts::revoked_at_sea(cx)).flatten(),
            postscript: cx.node.signed_postscript().cloned(),
            has_later_orders: cx.log.has_orders_after(newest.and_then(|it| it.last_entry)),
            is_lost: last.is_lost && lacking.is_some(),
        };
        if let Some(cluster) = cluster.filter(|_| is_new && self.lacks_an_entry()) {
            cluster.read_now();
        }
    }

    fn compare_with_displaced(&mut self, cx: &Context) {
        let mark = cx.node.displaced_checkpoint().and_then(|it| it.last_entry);
        let is_ready = cx.stands_alone() && !self.awaits_second_place(cx);
        if let Some(mark) = mark.filter(|&it| is_ready && self.displaced.replace(it) != Some(it)) {
            let is_of_this_term = cx.log.entries().last().is_some_and(|it| it.basis.term.id == mark.term_id);
            self.owes_a_restore |= is_of_this_term && !cx.log.has(mark) && !cx.second_shore.is_running();
        }
    }

    /// Whether the operator has undone some of the restore under way, and did not know what the boats may yet bring. That
    /// may have been a rehearsal, long before the orders that the log lacks.
    pub(super) fn has_lifted_a_caution_unheard(&self, cx: &Context) -> bool {
        let is_of_this_run = |it: &Entry| Some(it.position()) > self.last_at_start;
        let lacks_a_revocation =
            cx.node.checkpoint().and_then(|it| it.last_revocation).is_some_and(|it| !cx.log.has(it));
        let is_too_early = |it: &Entry| {
            !(self.witnesses.are_on_their_way() && is_of_this_run(it))
                || lacks_a_revocation && matches!(it.action, AuditAction::TokensConfirmed { .. })
        };
        cx.stands_alone() && cx.log.since_restore().any(|it| it.lifts_a_caution() && is_too_early(it))
    }

    /// Notes in an entry what shore knows of the boats' checkpoint.
    pub fn add_basis(&self, cx: &Context, entry: &mut Entry) {
        let Comparison { is_in_log, is_excused, .. } = self.comparison;
        let passes = match entry.action {
            AuditAction::CaughtUp => {
                entry.basis.doubts_the_rule = postscripts::rule_of_two_people(cx, self).is_none();
                true
            }
            AuditAction::Heading(_) => is_in_log,
            _ => is_excused && entry.lifts_a_caution(),
        };
        entry.basis.passes = entry_to_pass(cx).filter(|_| passes);
    }

    /// The number of the last hold in the newest checkpoint, and whether the log has that checkpoint's entry. A shore that
    /// merely lags has lost no number.
    pub fn last_hold_at_sea(&self, cx: &Context) -> Option<(u32, bool)> {
        let lags =
            self.awaits_second_place(cx) || self.comparison.lacks_an_entry && self.overtaken(cx).is_none();
        cx.node.checkpoint().filter(|_| !lags).map(|it| (it.last_hold, self.comparison.is_in_log))
    }

    pub fn overtaken(&self, cx: &Context) -> Option<Unproven> {
        (if cx.stands_alone() { self.lacks_an_entry() } else { self.comparison.is_lost })
            .then_some(Unproven::Overtaken)
    }

    /// Whether one of several shores has heard of a revocation, and cannot tell of which token.
    pub fn lacks_a_revocation(&self, cx: &Context) -> bool {
        !cx.stands_alone() && self.comparison.lacks_a_revocation && self.comparison.revoked_at_sea.is_none()
    }

    /// The tokens that the log has as valid, and that the boats say are revoked.
    pub fn revoked_at_sea(&self) -> impl Iterator<Item = &TokenHash> {
        self.comparison.revoked_at_sea.iter().flatten()
    }

    /// Whether an old copy of this shore's disks would be found out, as far as a boat has said.
    pub fn are_orders_at_sea(&self, cx: &Context) -> bool {
        let Comparison { of: (revision, _), has_later_orders, lacks_an_entry, .. } = self.comparison;
        revision == cx.revision() && !has_later_orders && !lacks_an_entry && cx.node.is_checkpoint_aboard()
    }

    /// A checkpoint must name no entry that a power cut could lose, and must not replace one that shore has yet to hear.
    pub fn sign_checkpoint_if_due(
        &mut self,
        cx: &mut Context,
        cluster: Option<&mut Cluster>,
        key: impl FnOnce(&Context) -> Option<ListKey>,
        last_hold: u32,
    ) {
        let may_sign = match &cluster {
            None => self.has_heard_the_fleet(cx) && !cx.second_shore.leads(),
            Some(it) => it.leads(cx) && it.is_level_with_log(cx) && !it.is_log_in_doubt(),
        };
        if !may_sign || !cx.node.has_saved_all() {
            return;
        }
        let (trust, newest) = (cx.trust(), cx.node.checkpoint());
        let last_boat = cx.last_boat();
        let is_due = newest.is_none_or(|it| self.comparison.has_later_orders || it.last_boat < last_boat);
        // An earlier release signs no postscript.
        let lacks_a_postscript = newest.is_some_and(|it| {
            cx.node.postscript().is_none_or(|held| held.number < it.number)
                && self.comparison.is_in_log
                && it.last_entry.is_none_or(|it| cx.log.has(it))
        });
        // The boats' postscript must stay until shore has entered all that it tells.
        let may_replace = || postscripts::lost_order(cx).is_none() && !lost_plans::is_any_changed(cx);
        let Some(key) = ((is_due || lacks_a_postscript) && may_replace()).then(|| key(cx)).flatten() else {
            return;
        };
        if let Some((newest, signed)) = newest.zip(cx.node.signed_checkpoint()).filter(|_| !is_due) {
            let postscript = Some(postscripts::postscript_to(cx, self, newest).sign(key, trust));
            return cx.node.keep_checkpoint(&KeptCheckpoint { checkpoint: signed.clone(), postscript });
        }
        let newest = newest.cloned().unwrap_or_default();
        // Only a thief uses the numbers up, and they begin again with the next rotation.
        let Some(number) = newest.number.checked_add(1) else { return };
        let checkpoint = Checkpoint {
            number,
            last_entry: cx.log.split().0.last().map(Entry::mark),
            last_revocation: cx.log.last_revocation().or(newest.last_revocation.filter(|&it| cx.log.has(it))),
            last_boat: last_boat.max(newest.last_boat),
            last_hold,
        };
        let postscript = Some(postscripts::postscript_to(cx, self, &checkpoint).sign(key.clone(), trust));
        cx.node.keep_checkpoint(&KeptCheckpoint { checkpoint: checkpoint.sign(key, trust), postscript });
        let last = cx.log.entries().last().map(|it| &it.action);
        if matches!(last, Some(AuditAction::Paused | AuditAction::TokenRevoked { .. })) {
            self.seek_echo_for_checkpoint(cx);
        }
        self.compare_with_checkpoint(cx, cluster);
    }
}

/// A restored shore expects checkpoints that it lacks. One from its own term shows that it has gone back once more.
fn is_catching_up_with(cx: &Context, checkpoint: &Checkpoint) -> bool {
    let own_term = cx.log.entries().last().filter(|_| cx.stands_alone()).map(|it| it.basis.term.id);
    cx.state.branches.awaits_catching_up() && checkpoint.last_entry.map(|it| it.term_id) != own_term
}

/// For an entry by which shore owns that it may have lost orders: the last entry that the fleet knows of.
pub(super) fn entry_to_pass(cx: &Context) -> Option<u64> {
    Some(cx.node.checkpoint()?.last_entry?.name)
}
