//! Part of promise 4, at shore: once two people are required, no publisher gets a stage or a plan by itself.

use driftnet_shore::AuditAction;

use super::{Violation, is_shore};
use crate::history::{Happening, Line};

/// The share that a publisher alone asks for, in percent. No other order does.
pub const OVERREACH: f64 = 99.5;

pub(super) fn check(history: &[Line]) -> Vec<Violation> {
    let is_the_rule = |line: &Line| {
        matches!(line.event, Happening::Audit { action: AuditAction::TwoPeople { is_required: true }, .. })
    };
    let breach = |Line { t, boat, track, event, .. }: &Line| {
        let Happening::Audit { version, action } = event else { return None };
        let is_obeyed = match action {
            AuditAction::Began(plan) => plan.stages.contains(&OVERREACH),
            AuditAction::Staged { percent, .. } => *percent == OVERREACH,
            _ => false,
        };
        is_obeyed.then(|| Violation {
            promise: 4,
            boat: boat.clone(),
            track: *track,
            t: *t,
            what: format!("let the publisher of version {version} stage it alone"),
        })
    };
    // The rule is in the log, and so are the tokens. Only an admin can give a publisher access again.
    let loses_the_log = |line: &Line| {
        matches!(
            line.event,
            Happening::Wipe { spares_second: false } | Happening::Restore { spares_second: false }
        ) && is_shore(history, &line.boat)
    };
    history
        .iter()
        .skip_while(|line| !is_the_rule(line))
        .take_while(|line| !loses_the_log(line))
        .filter_map(breach)
        .collect()
}
