//! Rollouts: shore asks the [verdict](driftnet_release::verdict) about every staged version, and signs what the answer calls for.
//!
//! The verdict keeps no state, and all that it needs is in the signed stages and the boats' latest reports. So a shore
//! that restarts carries on as soon as the boats have reported again.
//!
//! - `plan`: what the operator asked for.
//! - `cohort`, `retry`: the stages that shore signs.
//! - `clock`, `case`: what the verdict is told.
//! - `trials`, `finding`, `alarm`, `scores`: what it answered, and what of that goes in the audit log.
//! - `steering`: the next step of the rollout, and the end of a holdback.

mod alarm;
mod audience;
mod case;
mod clock;
mod cohort;
mod finding;
mod plan;
mod retry;
mod scores;
mod steering;
mod trials;

pub use self::{
    finding::{Doubt, Evidence, Finding, Group, Verdict},
    plan::{HoldBack, Picks, Plan, Rollout, Staging, Watch},
    scores::Sample,
};
pub(crate) use self::{plan::Step, trials::Judging};
