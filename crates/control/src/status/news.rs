//! Which rollbacks and withdrawals someone must be woken for. Notifications and the metrics both go by this.
//!
//! A shore that replaces another hears every old rollback from the boats, and cannot tell who signed it.

use driftnet_shore::{AuditAction, Author, Entry, FleetView};

/// A rollback waits this long at most for shore to finish comparing records, and then counts as a recall.
const LONGEST_DOUBT_S: u64 = 120;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum News {
    Recall,
    /// The entry is no recall, or the operator's own, or one from which the fleet had moved on before shore heard of it.
    None,
    /// Shore is still comparing records, so it may yet hear that the fleet has moved on.
    Undecided,
}

pub fn of(entry: &Entry, fleet: &FleetView) -> News {
    match entry.action {
        AuditAction::RolledBack { by: Author::Elsewhere } => of_a_rollback_from_elsewhere(entry, fleet),
        AuditAction::RolledBack { by } | AuditAction::Withdrawn { by } if by != Author::Operator => {
            News::Recall
        }
        _ => News::None,
    }
}

fn of_a_rollback_from_elsewhere(rollback: &Entry, fleet: &FleetView) -> News {
    let has_caught_up_since = |release: &Entry| {
        let mut between =
            fleet.audit.iter().filter(|it| (release.serial..rollback.serial).contains(&it.serial));
        between.any(|it| it.action == AuditAction::CaughtUp)
    };
    let is_its_release =
        |it: &&Entry| it.version == rollback.version && matches!(it.action, AuditAction::Published { .. });
    let came_with_its_release = fleet.audit.iter().rfind(is_its_release).map(|release| {
        release.action == AuditAction::Published { by: Author::Elsewhere } && !has_caught_up_since(release)
    });
    // Boats forget an old release, and keep its rollback.
    let is_being_restored = |it: &Entry| {
        it.action == AuditAction::Restored && it.serial < rollback.serial && !has_caught_up_since(it)
    };
    let came_with_its_release =
        came_with_its_release.or(fleet.audit.iter().any(is_being_restored).then_some(true));
    let is_for_all = |it: &&Entry| matches!(it.action, AuditAction::Staged { percent: 100.0, .. });
    let on_trial = fleet.trial.iter().filter(|it| it.percent == 100.0).map(|it| it.version);
    let is_live = |version| fleet.history.rollbacks.iter().all(|it| it.entry.version != version);
    let at_100 = fleet.audit.iter().filter(is_for_all).map(|it| it.version).chain(on_trial);
    let mut for_all = at_100.filter(|&version| !fleet.labelled.contains(&version) && is_live(version));
    match came_with_its_release {
        Some(true) if for_all.any(|version| version > rollback.version) => News::None,
        Some(true) | None
            if !fleet.recovered && fleet.unix_s.abs_diff(rollback.unix_s) <= LONGEST_DOUBT_S =>
        {
            News::Undecided
        }
        _ => News::Recall,
    }
}
