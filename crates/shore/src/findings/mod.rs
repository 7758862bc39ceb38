//! What shore concludes, in the forms that the audit log stores and that status shows.
//!
//! - `finding`, `scores`, `past_verdict`: a verdict on a stage, the scores that led to it, and a verdict that 0.1.0 stored.
//! - `alert`, `alarm`: what needs the operator, and when a verdict's doubt has lasted long enough for that.

mod alarm;
mod alert;
mod finding;
mod past_verdict;
mod scores;
mod unproven;

pub(crate) use self::{alarm::Alarm, scores::Scores};
pub use self::{
    alert::{Alert, Trouble, WithoutFallback},
    finding::{Doubt, Evidence, Finding, Gravity, Group, Verdict},
    past_verdict::{PastGroup, PastVerdict},
    scores::Sample,
    unproven::Unproven,
};
