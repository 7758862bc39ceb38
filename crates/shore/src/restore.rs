//! A shore that is made from a backup. It knows nothing of the orders and records that came after.
//!
//! The audit log says so, and says when it has caught up, so a restart in between changes nothing.

use bytes::Bytes;
use driftnet_release::Version;

use crate::{AuditAction, Entry, Shore, audit::Audit};

/// What to add to a backup's `notes`, and the version whose rollout is then paused. Boats hold no orders, so shore can
/// never learn whether that rollout was stopped later.
pub fn notes_of_restore(notes: &[Bytes], unix_s: u64) -> (Vec<Bytes>, Option<Version>) {
    let audit = Audit::from_notes(notes);
    let (last, newest) = audit.last().map_or((0, Version::FACTORY), |last| (last.serial, last.version));
    let paused = audit.rollout.map(|rollout| rollout.version);
    let actions =
        [(newest, AuditAction::Restored)].into_iter().chain(paused.map(|it| (it, AuditAction::Paused)));
    let note = |(serial, (version, action))| {
        Entry { serial, unix_s, version, action, who: None, scores: Vec::new() }.to_note()
    };
    ((last + 1..).zip(actions).map(note).collect(), paused)
}

impl Shore {
    /// Whether it has compared records with no boat since it was restored.
    pub(crate) fn is_behind(&self) -> bool {
        !self.recovered && self.writer.audit.awaits_catching_up()
    }

    /// Call only while nothing is being saved.
    pub(crate) fn log_catching_up(&mut self) {
        if self.recovered && self.writer.audit.awaits_catching_up() {
            self.audit(self.node.ledger().releases()[0].version, AuditAction::CaughtUp, None);
        }
    }
}

impl Audit {
    fn awaits_catching_up(&self) -> bool {
        let mut actions = self.entries().map(|entry| &entry.action);
        actions.rfind(|action| matches!(action, AuditAction::Restored | AuditAction::CaughtUp))
            == Some(&AuditAction::Restored)
    }
}
