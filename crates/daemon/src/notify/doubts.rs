//! One doubt is one notification, though shore enters its verdict again whenever a figure or a stage changes.
//!
//! A doubt lasts until the version is found healthy, or the operator acts on it. Within it only one thing is news: that
//! it has reached a higher step of [`Gravity`]. This is read from the log, so all shores agree on it.

use driftnet_shore::{AuditAction, Author, Entry, Finding, Gravity, Verdict};

/// Whether the entry only goes on with a doubt that one of the `earlier` ones has raised.
pub fn is_repeat(entry: &Entry, earlier: &[Entry]) -> bool {
    let Some(latest) = alert_of(entry) else { return false };
    let of_its_version =
        earlier.iter().rev().filter(|it| (it.track, it.version) == (entry.track, entry.version));
    let mut told = of_its_version.take_while(|it| !ends_a_doubt(&it.action)).filter_map(alert_of);
    let is_slight = latest.gravity() <= Gravity::SomeWorse;
    told.any(|it| it.gravity() >= latest.gravity() || is_slight && it.reason == latest.reason)
}

fn alert_of(entry: &Entry) -> Option<&Finding> {
    match &entry.action {
        AuditAction::Judged { finding, .. } if finding.alert => Some(finding),
        _ => None,
    }
}

fn ends_a_doubt(action: &AuditAction) -> bool {
    use AuditAction::*;
    match action {
        Judged { finding, .. } => finding.verdict == Verdict::Healthy && !finding.alert,
        Staged { by, .. } | Retried { by, .. } => *by != Author::Shore,
        Published { .. } | Began(_) | Resumed | Ended(_) => true,
        _ => false,
    }
}
