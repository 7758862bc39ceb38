//! How a checkpoint points into the log, and whether the log has what it points at.

use driftnet_release::{Checkpoint, EntryMark};

use super::{AuditAction, Entry, LocalLog, Position};

impl Entry {
    pub(crate) fn mark(&self) -> EntryMark {
        let Position { term, term_id, serial } = self.position();
        EntryMark { term, term_id, serial, name: self.name().0 }
    }

    /// Whether shore could do harm for lack of this entry.
    fn must_not_be_lost(&self) -> bool {
        !self.basis.is_recovered
            && !matches!(self.action, AuditAction::OrderedAir(order) if order.is_heard)
            && self.action.order_kind().is_some_and(|it| it.properties().needs_checkpoint)
    }

    pub(super) fn is_heading_of_an_earlier_release(&self) -> bool {
        self.basis.snapshot.as_ref().is_some_and(|it| it.is_of_an_earlier_release())
    }

    /// Whether the operator has lifted one of the cautions that a restore brings.
    pub(crate) fn lifts_a_caution(&self) -> bool {
        use AuditAction::*;
        !self.basis.is_recovered
            && matches!(
                self.action,
                Began(_) | Resumed | TokensConfirmed { .. } | TwoPeople { is_required: false }
            )
    }
}

impl LocalLog {
    /// An entry that is older than this volume cannot be looked up, so the volume's heading stands for those of its own term.
    /// Terms count restores along one line of copies, and say nothing of another line.
    pub fn has(&self, mark: EntryMark) -> bool {
        let at = Position { term: mark.term, term_id: mark.term_id, serial: mark.serial };
        let stands_for_it = |it: &Entry| {
            at < it.position() && (it.basis.term.id == mark.term_id || it.is_heading_of_an_earlier_release())
        };
        self.first_heading().is_some_and(stands_for_it) || self.has_named(mark.name)
    }

    pub fn has_named(&self, name: u64) -> bool {
        self.with_the_void().any(|it| it.mark().name == name)
    }

    /// Whether the log has the checkpoint's last entry, or else tells that shore had heard this very checkpoint.
    pub fn accounts_for(&self, checkpoint: &Checkpoint) -> bool {
        let Some(last) = checkpoint.last_entry else { return true };
        // A lone shore notes the newest checkpoint in each heading, so no number of later entries hides an old copy.
        let is_exact =
            self.first_heading().is_some_and(|it| !it.was_shared() && !it.is_heading_of_an_earlier_release());
        self.entries().iter().any(|it| it.basis.passes == Some(last.name))
            || if is_exact { self.has_named(last.name) } else { self.has(last) }
    }

    /// The heading that stands for the archived entries, if there are any.
    pub fn first_heading(&self) -> Option<&Entry> {
        self.entries().first().filter(|first| first.basis.snapshot.is_some())
    }

    /// The entries since the last restore, newest first.
    pub fn since_restore(&self) -> impl Iterator<Item = &Entry> {
        self.entries().iter().rev().take_while(|it| it.action != AuditAction::Restored)
    }

    /// Whether an order has been entered since this entry, and since the last restore.
    pub fn has_orders_after(&self, mark: Option<EntryMark>) -> bool {
        let placed = self.split().0;
        let is_it = |it: &Entry| {
            it.action == AuditAction::Restored || mark.is_some_and(|mark| it.mark().name == mark.name)
        };
        let at = placed.iter().rposition(is_it);
        let is_a_restore = at.is_some_and(|at| placed[at].action == AuditAction::Restored);
        let later = placed[at.map_or(0, |at| at + 1)..].iter();
        later.skip_while(|it| is_a_restore && it.action == AuditAction::Paused).any(Entry::must_not_be_lost)
    }

    /// Unless it is archived.
    pub fn last_revocation(&self) -> Option<EntryMark> {
        self.split()
            .0
            .iter()
            .rfind(|it| matches!(it.action, AuditAction::TokenRevoked { .. }))
            .map(Entry::mark)
    }
}
