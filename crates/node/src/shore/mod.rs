//! What only shore does: it signs stages and rollbacks, and judges the fleet's health.
//!
//! - `signing`, `refusal`: what may be signed, and why not.
//! - `logbook`, `caller`, `cohort`: what the boats have reported, telling them so, and which of them a stage includes.
//! - `evidence`, `verdict`, `poll`, `trial`: whether the newest staged version is healthy.
//! - `orders`, `pilot`: what the operator asks for, and the steps that shore takes by itself.
//! - `audit`, `clerk`, `view`: the record of it all, and the picture for the operator.

mod audit;
mod caller;
mod clerk;
mod cohort;
mod evidence;
mod logbook;
mod orders;
mod pilot;
mod poll;
mod refusal;
mod signing;
mod trial;
mod verdict;
mod view;

pub use self::{
    audit::{Author, Deed, Ending, Entry, Plan, Rollout},
    cohort::{Picks, cohort_size},
    evidence::{Evidence, Group, Place, Witness},
    logbook::{Heard, LATELY},
    orders::{Order, Staging},
    refusal::Refusal,
    signing::{Shore, base_for, rollback},
    verdict::{Doubt, FEWEST_CANARIES, Finding, Judge, Verdict},
    view::{BoatView, FleetView, TrialView},
};
use self::{
    logbook::Logbook,
    signing::{check_percent, live, published},
};
pub(crate) use self::{
    pilot::{Helm, Pilot},
    signing::check_release,
};
