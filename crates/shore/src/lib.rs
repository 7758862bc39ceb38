//! What only shore does: it signs stages and rollbacks, and judges the fleet's health.
//!
//! A [`Shore`] wraps a [`Node`](driftnet_node::Node), and like it has no I/O or clock. Drivers hold a [`Station`],
//! which is either.
//!
//! - `shore`, `station`, `event`: the wrapping, and shore's own events.
//! - `signing`, `refusal`: what may be signed, and why not.
//! - `report_table`, `boots`, `restarts`, `missing_lists`, `cohort`: what the boats have reported, telling them so, and
//!   which of them a stage includes.
//! - `evidence`, `tally`, `rules`, `verdict`, `poll`, `silence`, `trial`: whether a staged version is healthy.
//! - `accusers`, `promotion`, `other_boats`, `watch`: what more a recall needs, what more a promotion needs, and which
//!   stages are judged.
//! - `delivery`, `pace`: how far the newest release has come, and when it will have arrived.
//! - `orders`, `retry`, `autopilot`, `draft`: what the operator asks for, and the steps that shore takes by itself.
//! - `audit`, `audit_writer`, `steering`, `restore`, `scores`, `view`: the record of it all, and the picture for the operator.
//! - `alerts`, `standing`, `stranded`, `second_shore`: what needs the operator, and how two shores keep out of each other's way.

mod accusers;
mod alerts;
mod audit;
mod audit_writer;
mod autopilot;
mod boots;
mod cohort;
mod delivery;
mod draft;
mod event;
mod evidence;
pub mod forecast;
mod missing_lists;
mod note;
mod orders;
mod other_boats;
mod pace;
mod past_verdict;
mod poll;
mod promotion;
mod questions;
mod refusal;
mod report_table;
mod restarts;
mod restore;
mod retry;
mod rules;
mod scores;
mod second_shore;
mod shore;
mod signing;
mod silence;
mod standing;
mod station;
mod steering;
mod stranded;
mod tally;
mod trial;
mod unscored;
mod verdict;
mod view;
mod watch;
mod withdrawals;

use self::report_table::ReportTable;
pub use self::{
    alerts::Alert,
    audit::{AuditAction, Author, Basis, Ending, Entry, Heading, Plan, Rollout},
    cohort::{Picks, a_few_more, cohort_size},
    delivery::{Delivery, Point},
    event::Event,
    evidence::{Evidence, Group, Membership, Observation},
    orders::{Order, Shown, Staging},
    pace::Timing,
    past_verdict::{PastGroup, PastVerdict},
    refusal::Refusal,
    report_table::{Heard, LATELY},
    restarts::{Restarting, Restarts},
    restore::notes_of_restore,
    rules::FEWEST_CANARIES,
    scores::Sample,
    shore::Shore,
    signing::{Credentials, rollback},
    standing::WithoutFallback,
    station::Station,
    stranded::staged_here,
    verdict::{Circumstances, Doubt, Finding, Judge, Verdict, Widening},
    view::{BoatView, FleetView, TrialView},
};
