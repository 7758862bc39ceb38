//! What the operator can ask of shore, and why shore may refuse.
//!
//! - `kinds`: the table of what is true of each kind of order.
//! - `plan`, `wishes`: stages and rollouts, and the boats that are pinned to them or excluded.
//! - `named`: the settings that an order changes.
//! - `addressees`, `roles`: the boats that an order is for, and what the holder of a token may order.
//! - `sizes`, `checks`, `refusal`: how long its lists may be, what the ledger allows to be signed, and the reasons for a refusal.

mod addressees;
mod checks;
mod kinds;
mod named;
mod plan;
mod refusal;
mod roles;
mod sizes;
mod spelling;
mod wishes;

use std::time::Duration;

use driftnet_release::{Allowance, Version};
use serde::{Deserialize, Serialize};

pub use self::{
    addressees::Addressees,
    checks::rollback,
    kinds::{AfterRotation, Approval, OrderKind, Properties, Turn},
    named::{Course, HeldShare, Named, Pick},
    plan::{HoldBack, Picks, Plan, Rollout, Staging, Watch},
    refusal::Refusal,
    roles::{Role, TokenHash},
    sizes::check_metric_count,
};
pub(crate) use self::{
    checks::{check_percent, has_twin, published, stageable},
    plan::Step,
    wishes::Wishes,
};
use crate::findings::Verdict;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Sign one stage. Shore watches it, and does not widen it.
    Stage(Staging),
    /// Begin a rollout with these stages, which takes the place of any rollout under way.
    Begin(Version, Plan),
    Pause(Version),
    Resume(Version),
    /// Sign the rollout's next stage now, whatever the verdict.
    Promote(Version),
    /// Roll the version back.
    Abort(Version),
    /// Have the boats of these names try the version once more.
    Retry(Version, Vec<String>),
    /// Let the boats of these names switch to the version without asking `may_switch`.
    Waive(Version, Vec<String>),
    /// Promote, if all is still as the operator was shown it.
    PromoteAsShown(Shown),
    /// Keep these boats from newer versions for this long, on every track or else on the order's own. Zero ends a hold.
    Hold {
        boats: Addressees,
        length: Duration,
        on_every_track: bool,
    },
    /// Fetch the end of these boats' logs.
    Logs(Addressees),
    /// Give deliveries this much of the air for this long, in place of any earlier such order.
    Air {
        allowance: Allowance,
        length: Duration,
    },
    MakeToken {
        name: String,
        role: Role,
        hash: TokenHash,
    },
    /// Revoke the token of this name.
    RevokeToken(String),
    /// Accept the tokens that a restore has suspended.
    ConfirmTokens,
    /// Go on with the orders and records that are here, though shore cannot prove that they are all.
    Vouch,
    /// Believe the boat of this name again, since its clone has gone.
    ResolveClone(String),
    /// Give this `Begin` or `Stage` as the version's second person. The text is the model's digest, or the start of that.
    Approve(String, Box<Order>),
    /// Whether each version needs such an approval.
    // With it, no one token can both publish and stage. It is off because every release then needs a second person.
    // Turn it on once a pipeline publishes. See journal/691-two-people.md.
    RequireTwoPeople(bool),
}

impl Order {
    /// The version that the order is about, if any.
    pub fn version(&self) -> Option<Version> {
        match *self {
            Self::Stage(Staging { version, .. })
            | Self::Begin(version, _)
            | Self::Pause(version)
            | Self::Resume(version)
            | Self::Promote(version)
            | Self::PromoteAsShown(Shown { version, .. })
            | Self::Abort(version)
            | Self::Waive(version, _)
            | Self::Retry(version, _) => Some(version),
            Self::Approve(_, ref order) => order.version(),
            Self::MakeToken { .. }
            | Self::RequireTwoPeople(_)
            | Self::RevokeToken(_)
            | Self::ConfirmTokens
            | Self::Vouch
            | Self::ResolveClone(_)
            | Self::Hold { .. }
            | Self::Air { .. }
            | Self::Logs(_) => None,
        }
    }

    /// Whether the order can only make the fleet safer, so that even a shore with no majority obeys it.
    pub fn is_urgent(&self) -> bool {
        self.properties().turn == Turn::Never
    }
}

/// Who has given an order.
#[derive(Clone)]
pub struct Caller {
    /// The name for the audit log.
    pub name: String,
    /// The token that the order came with, which must still be valid when the order has its turn.
    pub token: Option<TokenHash>,
}

impl From<&str> for Caller {
    fn from(name: &str) -> Self {
        Self { name: name.into(), token: None }
    }
}

/// What the operator was asked to confirm.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    pub version: Version,
    /// The share of the rollout's next stage.
    pub percent: f64,
    /// The verdict on the stage before the next.
    pub verdict: Option<Verdict>,
}
