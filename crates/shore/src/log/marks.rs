//! How a checkpoint points into the log, and whether the log has what it points at.

use driftnet_release::{Checkpoint, EntryMark};

use super::{AuditAction, Author, Entry, LocalLog, Position};

impl Entry {
    pub(crate) fn mark(&self) -> EntryMark {
        let Position { term, term_id, serial } = self.position();
        EntryMark { term, term_id, serial, name: self.name().0 }
    }

    /// Whether shore could do harm for lack of this entry. It draws its conclusions again, and the boats bring back the
    /// records that it only heard.
    fn must_not_be_lost(&self) -> bool {
        use AuditAction::*;
        match self.action {
            Published { by }
            | Staged { by, .. }
            | RolledBack { by }
            | Retried { by, .. }
            | Waived { by, .. } => {
                matches!(by, Author::Operator | Author::Shore)
            }
            Amended { by, .. } | Declared { by, .. } => by == Author::Operator,
            Began(_) | Paused | Resumed | Held { .. } | TwoPeople { .. } => true,
            TokenMade { .. } | TokenRevoked { .. } | TokensConfirmed { .. } => true,
            _ => false,
        }
    }
}

impl LocalLog {
    /// An entry that is older than this volume cannot be looked up, and the volume's heading stands for it.
    pub fn has(&self, mark: EntryMark) -> bool {
        let at = Position { term: mark.term, term_id: mark.term_id, serial: mark.serial };
        let heading = self.entries().first().filter(|first| first.basis.snapshot.is_some());
        heading.is_some_and(|it| at < it.position())
            || self.with_the_void().any(|it| it.mark().name == mark.name)
    }

    /// Whether the log has the checkpoint's last entry, or else tells that shore has lost what came up to it.
    pub fn accounts_for(&self, checkpoint: &Checkpoint) -> bool {
        let Some(last) = checkpoint.last_entry else { return true };
        let passes = |it: &Entry| {
            it.basis.passes == Some(last.name) || it.suspends_tokens() && it.basis.term.number > last.term
        };
        self.entries().iter().any(passes) || self.has(last)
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
