//! Which kind of order an entry tells of, so that [the table of kinds](crate::OrderKind) answers for entries too.

use super::{AuditAction, Author};
use crate::{findings::Alert, orders::OrderKind};

impl AuditAction {
    /// `None` for a conclusion, which shore draws again, and for a record that it only heard, which the boats bring back.
    /// An approval or a promotion leaves the entry of the rollout or the stage that it gives.
    pub fn order_kind(&self) -> Option<OrderKind> {
        let if_given_here = |by: &Author, kind| match by {
            Author::Operator | Author::Shore => Some(kind),
            Author::Elsewhere | Author::Unknown => None,
        };
        match self {
            Self::Published { by } => if_given_here(by, OrderKind::Publish),
            Self::Staged { by, .. } => if_given_here(by, OrderKind::Stage),
            Self::RolledBack { by } => if_given_here(by, OrderKind::RollBack),
            Self::Retried { by, .. } => if_given_here(by, OrderKind::Retry),
            Self::Waived { by, .. } => if_given_here(by, OrderKind::Waive),
            // Shore's own declarations are conclusions.
            Self::Amended { by, .. } | Self::Declared { by, .. } => {
                (*by == Author::Operator).then_some(OrderKind::Amend)
            }
            Self::Began(_) => Some(OrderKind::Begin),
            Self::Paused => Some(OrderKind::Pause),
            Self::Resumed => Some(OrderKind::Resume),
            Self::Held { .. } => Some(OrderKind::Hold),
            Self::AskedForLogs { .. } => Some(OrderKind::Logs),
            Self::OrderedAir(order) => Some(OrderKind::of_air(order.allowance)),
            Self::TokenMade { .. } => Some(OrderKind::MakeToken),
            Self::TokenRevoked { .. } => Some(OrderKind::RevokeToken),
            Self::TokensConfirmed { .. } => Some(OrderKind::ConfirmTokens),
            Self::TwoPeople { .. } => Some(OrderKind::TwoPeople),
            Self::CaughtUp => Some(OrderKind::Vouch),
            Self::Cleared(alert) => matches!(alert, Alert::Cloned { .. }).then_some(OrderKind::ResolveClone),
            Self::Judged { .. }
            | Self::TookIn(_)
            | Self::Ended(_)
            | Self::Heading(_)
            | Self::Alerted(_)
            | Self::GotLogs { .. }
            | Self::Delivered { .. }
            | Self::Restored
            | Self::CannotSign(_)
            | Self::WithoutFallback(_)
            | Self::Withdrawn { .. }
            | Self::Rejoined
            | Self::PastVerdict(_)
            | Self::Unreadable { .. } => None,
        }
    }
}
