//! The verdict on a release, as pure functions of signed stages, signed reports and the time.
//!
//! Shore cuts the fleet into small groups of neighbours, and [draws](draw()) one boat of each by lot to switch. One group
//! and its draw are a [`Toss`]. Shore then asks whether the boat that got worse is the one that was drawn. Weather does
//! not know the lot, so among eight boats it strikes the drawn one a time in eight. A sick release always does.
//!
//! Each boat keeps a [`Logbook`], and puts its [`Measurements`] in its reports. Shore passes the latest of each boat to
//! [`judge()`], which remembers nothing between calls but the [`Shortfall`]s and [`Prelude`]s that shore hands back to it.

mod beside;
mod case;
mod constants;
mod draw;
mod finding;
mod fresh_lot;
mod group;
mod healthy;
mod judge;
mod logbook;
mod lots;
mod measurements;
mod nearby;
mod neighbours;
mod odds;
mod plain;
mod plan;
mod prelude;
mod probe;
mod rebase;
mod sentences;
mod shortfall;
mod silence;
mod standing;
mod step_back;
mod waiting;

pub use case::{Boat, Case, Runs};
pub use constants::MOST_TOSSES;
pub use draw::{
    Candidate, Cohort, Order, Style, TooFewBoats, Widening, cohort_size, default_hold_back, draw,
};
pub use finding::{Alert, Change, Evidence, Fault, Finding, Reason, Rule, Tally, Verdict};
pub use judge::judge;
pub use logbook::{Logbook, Radio, Saved, Urgency};
pub use measurements::{MOST_LOST, Measurements};
pub use plan::{Better, Clock, Crowding, Draw, Lots, MOST_METRICS, Metric, Plan, Stage, Toss, Turn, turn};
pub use prelude::Prelude;
pub use shortfall::Shortfall;
pub use silence::LastWord;
pub use step_back::{StepBack, Trials};
