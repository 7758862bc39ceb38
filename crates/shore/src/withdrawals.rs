//! A rotation withdraws a release by leaving it out, so no record tells of that. The audit log must.

use std::collections::BTreeSet;

use driftnet_release::{Content, Epoch, Record, Release, Verified, Version};

use crate::{Alert, AuditAction, Author, Entry, Shore};

/// The entries of this version since its number was last freed, newest first.
pub(crate) fn of_latest_release<'a>(
    entries: impl DoubleEndedIterator<Item = &'a Entry>,
    version: Version,
) -> impl Iterator<Item = &'a Entry> {
    let entries = entries.rev().filter(move |entry| entry.version == version);
    entries.take_while(|entry| !matches!(entry.action, AuditAction::Withdrawn { .. }))
}

fn is_staged_here(entry: &Entry) -> bool {
    matches!(entry.action, AuditAction::Staged { by: Author::Shore | Author::Operator, .. })
}

impl Shore {
    /// Call only while nothing is being saved. Returns whether it logged any.
    pub(crate) fn log_withdrawals(&mut self) -> bool {
        let epoch = self.node.ledger().trust().epoch();
        // Until shore has compared records, a release may only be missing from an old disk.
        if !self.recovered || self.withdrawals_logged == epoch {
            return false;
        }
        let Some((serial, by)) = self.rotation_into(epoch) else { return false };
        self.withdrawals_logged = epoch;
        let (ledger, audit) = (self.node.ledger(), &self.writer.audit);
        let is_stage =
            |entry: &&Entry| entry.serial < serial && matches!(entry.action, AuditAction::Staged { .. });
        let is_kept = |version| ledger.release(version).is_some_and(|it| it.epoch < epoch);
        let is_untold = |version| {
            let entries = || of_latest_release(audit.entries(), version);
            let Some(stage) = entries().find(is_stage) else { return false };
            // A rollback from before an earlier amendment was of another release with this number.
            let mut earlier = audit.entries().filter(|it| it.serial < stage.serial);
            let since =
                earlier.rfind(|it| matches!(it.action, AuditAction::Amended { .. })).map(|it| it.serial);
            let is_recall =
                |it: &Entry| Some(it.serial) > since && matches!(it.action, AuditAction::RolledBack { .. });
            // After a stage of its successor, the entry would seem to be of that one.
            !entries().any(|it| is_recall(it) || it.serial > serial && is_staged_here(it))
        };
        let staged: BTreeSet<_> = audit.entries().filter(is_stage).map(|entry| entry.version).collect();
        let withdrawn: Vec<_> = staged.into_iter().filter(|&it| !is_kept(it) && is_untold(it)).collect();
        withdrawn.iter().for_each(|&version| self.audit(version, AuditAction::Withdrawn { by }, None));
        !withdrawn.is_empty()
    }

    /// Whether it has only taken the number of the release that the rollout was begun for.
    pub(crate) fn came_after_the_rollout(&self, release: &Release) -> bool {
        self.rotation_into(release.epoch).is_some_and(|(serial, _)| serial > self.writer.audit.steered.began)
    }

    /// The serial of its entry, and who brought it.
    fn rotation_into(&self, epoch: Epoch) -> Option<(u64, Author)> {
        let number_of = |record: &Verified<Record>| match &record.content {
            Content::Amendment(it) if it.change.rotation().is_some() => Some(it.place + 1),
            _ => None,
        };
        let mut rotations = self.node.ledger().amendments().into_iter().filter_map(number_of);
        let sought = rotations.nth(epoch.0.checked_sub(Epoch::FIRST.0 + 1)? as usize)?;
        self.writer.audit.entries().find_map(|entry| match entry.action {
            AuditAction::Amended { number, by } if number == sought => Some((entry.serial, by)),
            _ => None,
        })
    }

    /// A staged version that a rotation from elsewhere withdrew, until its number is used again or the fleet has moved on. That
    /// may be to a lower number, since a thief's can be far ahead.
    pub(crate) fn withdrawn_elsewhere(&self) -> Option<Version> {
        let mut staged_since = None;
        self.writer.audit.entries().rev().take_while(|entry| !is_staged_here(entry)).find_map(|entry| {
            let version = match entry.action {
                AuditAction::Withdrawn { by } if by != Author::Operator => entry.version,
                AuditAction::Alerted(Alert::Recalled(version)) => version,
                AuditAction::Staged { .. } => {
                    staged_since = staged_since.max(Some(entry.version));
                    return None;
                }
                _ => return None,
            };
            (staged_since < Some(version) && self.node.ledger().release(version).is_none()).then_some(version)
        })
    }
}
