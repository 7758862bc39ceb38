//! What an earlier release reads in place of a kind of entry that it lacks. It shows the words, and changes no state.
//!
//! A release reads the field in which its own new kinds travel, so each release needs a field of its own.

use super::{AuditAction, Author};
use crate::findings::Alert;

impl Alert {
    /// The words for an alert that 0.4.0 lacks.
    pub(crate) fn words_for_0_4_0(&self) -> Option<String> {
        match self {
            Self::PlanLost(version) => Some(format!("shore may have lost the plan of version {version}")),
            Self::RollbackRefused { version, why } => {
                Some(format!("the rollback of version {version} was refused: {why}"))
            }
            Self::AirOrderLost => Some("shore's order about deliveries may not be the one in force".into()),
            Self::SlowRadio { name, .. } => {
                Some(format!("a radio of {name} is far slower than its config says"))
            }
            _ => None,
        }
    }
}

/// For a shore or a command of 0.4.0.
pub(crate) fn stand_in_for_0_4_0(action: &AuditAction) -> Option<AuditAction> {
    let what = match action {
        AuditAction::Alerted(alert) => format!("alert: {}", alert.words_for_0_4_0()?),
        AuditAction::Cleared(alert) => format!("alert over: {}", alert.words_for_0_4_0()?),
        _ => return None,
    };
    Some(AuditAction::Declared { what, by: Author::Shore })
}

/// For a shore or a command of 0.3.0.
pub(crate) fn stand_in(action: &AuditAction) -> Option<AuditAction> {
    let what = match action {
        AuditAction::Alerted(Alert::Split) => "alert: some boats follow other amendments",
        AuditAction::Cleared(Alert::Split) => "alert over: some boats follow other amendments",
        AuditAction::OrderedAir(_) => "gave an order about deliveries",
        AuditAction::Alerted(Alert::MaySwitchFails) => "alert: `may_switch` keeps failing on some boats",
        AuditAction::Cleared(Alert::MaySwitchFails) => "alert over: `may_switch` keeps failing on some boats",
        AuditAction::TwoPeople { is_required: true } => {
            "from now on, a second person must approve each version"
        }
        AuditAction::TwoPeople { is_required: false } => "versions need no approval any more",
        AuditAction::TokenMade { name, role, hash } => {
            return Some(AuditAction::TokenMade {
                name: name.clone(),
                role: role.stand_in()?,
                hash: hash.clone(),
            });
        }
        // That is what such a shore takes the signed record for.
        AuditAction::Waived { boats, by } => {
            return Some(AuditAction::Retried { boats: boats.len() as u32, by: *by });
        }
        _ => return None,
    };
    Some(AuditAction::Declared { what: what.into(), by: Author::Shore })
}
