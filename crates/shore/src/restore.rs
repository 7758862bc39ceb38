//! A shore that is made from a backup, or in another's place. It knows nothing of the orders and records that came after.
//!
//! The audit log says so, and says when it has caught up, so a restart in between changes nothing. Every later entry names
//! the restore, so the lost shore's entries can be told from this one's, whatever their serial numbers.

use bytes::Bytes;
use driftnet_release::Version;

use crate::{AuditAction, Author, Basis, Entry, Shore, audit::Audit};

/// What to add to a backup's `notes`, and the version whose rollout is then paused. Boats hold no orders, so shore can
/// never learn whether that rollout was stopped later. `name` must be drawn at random.
pub fn notes_of_restore(notes: &[Bytes], unix_s: u64, name: u32) -> (Vec<Bytes>, Option<Version>) {
    let audit = Audit::from_notes(notes);
    let (last, actions) = (audit.serial(), audit.actions_of_restore());
    let paused = audit.rollout.map(|rollout| rollout.version);
    let basis = Basis { restores: audit.restores.into_iter().chain([name]).collect(), ..Basis::default() };
    let note = |(serial, (version, action))| {
        Entry { serial, unix_s, version, action, who: None, scores: Vec::new(), basis: basis.clone() }
            .to_note()
    };
    ((last + 1..).zip(actions).map(note).collect(), paused)
}

impl Shore {
    /// Whether it has compared records with no boat since it was restored.
    pub(crate) fn is_behind(&self) -> bool {
        !self.recovered && (self.writer.audit.awaits_catching_up() || self.writer.audit.is_interleaved())
            || self.owed_rollback().is_some() && self.credentials.key(self.node.ledger()).is_ok()
    }

    /// The operator rolls back a number. A restored shore may have signed that for a release which was since withdrawn,
    /// and only then have learnt of the one that has the number now.
    fn owed_rollback(&self) -> Option<Version> {
        let audit = &self.writer.audit;
        let is_open = |restored: &&Entry| audit.after(restored, AuditAction::CaughtUp).next().is_none();
        let is_owed = |order: &&Entry| {
            // Until shore has compared records it publishes nothing, and such an entry is of an export.
            let mut own = audit
                .after(order, AuditAction::Published { by: Author::Operator })
                .filter(|_| self.recovered);
            self.node.ledger().live_release(order.version).is_ok()
                && !own.any(|it| it.version == order.version)
        };
        let open = audit.entries().filter(|entry| entry.action == AuditAction::Restored).filter(is_open);
        let mut orders =
            open.flat_map(|it| audit.after(it, AuditAction::RolledBack { by: Author::Operator }));
        orders.find(is_owed).map(|order| order.version)
    }

    /// Call only while nothing is being saved. Returns whether it signed one. Without the key it cannot, and alerts.
    pub(crate) fn repeat_rollback(&mut self) -> bool {
        let Some(version) = self.owed_rollback() else { return false };
        let ticket = self.node.ticket();
        self.roll_back(ticket, version, Author::Shore).is_ok()
    }

    /// Writes what `restore` wrote once more, after the entries of a second place that came later and would undo it. Call
    /// only while nothing is being saved. Returns whether it did.
    pub(crate) fn repeat_restore(&mut self) -> bool {
        let is_due = self.writer.audit.is_interleaved();
        if is_due {
            for (version, action) in self.writer.audit.actions_of_restore() {
                self.audit(version, action, None);
            }
        }
        is_due
    }

    /// Call only while nothing is being saved.
    pub(crate) fn log_catching_up(&mut self) {
        if self.recovered && self.writer.audit.awaits_catching_up() && self.owed_rollback().is_none() {
            self.audit(self.node.ledger().releases()[0].version, AuditAction::CaughtUp, None);
        }
    }
}

impl Audit {
    /// The entries with this action that were truly written after `earlier`. A lost shore's may only have higher numbers.
    fn after<'a>(&'a self, earlier: &'a Entry, action: AuditAction) -> impl Iterator<Item = &'a Entry> {
        self.entries().filter(move |entry| {
            entry.action == action
                && entry.serial > earlier.serial
                && entry.basis.restores.is_superset(&earlier.basis.restores)
        })
    }

    fn actions_of_restore(&self) -> Vec<(Version, AuditAction)> {
        let newest = self.last().map_or(Version::FACTORY, |last| last.version);
        let pause = self.rollout.as_ref().map(|rollout| (rollout.version, AuditAction::Paused));
        [(newest, AuditAction::Restored)].into_iter().chain(pause).collect()
    }

    /// Whether an entry that was written in ignorance of some restore is not yet outranked by a `Restored` that knew.
    fn is_interleaved(&self) -> bool {
        let restored = self.entries().rfind(|entry| entry.action == AuditAction::Restored);
        let since = restored.map_or(0, |entry| entry.serial);
        self.entries().any(|entry| entry.serial >= since && entry.basis.restores != self.restores)
    }

    fn awaits_catching_up(&self) -> bool {
        let mut actions = self.entries().map(|entry| &entry.action);
        actions.rfind(|action| matches!(action, AuditAction::Restored | AuditAction::CaughtUp))
            == Some(&AuditAction::Restored)
    }
}
