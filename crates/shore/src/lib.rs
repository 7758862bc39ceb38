//! What only shore does: it signs stages and rollbacks, and judges the fleet's health.
//!
//! A [`Shore`] wraps a [`Node`](driftnet_node::Node), and like it has no I/O or clock. Drivers hold a [`Station`],
//! which is either.
//!
//! - `shore`, `station`, `event`: the wrapping, and shore's own events.
//! - `signing`, `refusal`: what may be signed, and why not.
//! - `report_table`, `boots`, `missing_lists`: what the boats have reported, and telling them so.
//! - `rollout`: drawing stages, judging them, and the steps that follow from a verdict.
//! - `delivery`, `pace`: how far the newest release has come, and when it will have arrived.
//! - `orders`, `autopilot`, `draft`: what the operator asks for, and the steps that shore takes by itself.
//! - `audit`, `audit_writer`, `steering`, `restore`, `view`: the record of it all, and the picture for the operator.
//! - `alerts`, `standing`, `stranded`, `second_shore`: what needs the operator, and how two shores keep out of each other's way.

mod alerts;
mod audit;
mod audit_writer;
mod autopilot;
mod boots;
mod delivery;
mod draft;
mod event;
pub mod forecast;
mod missing_lists;
mod note;
mod orders;
mod pace;
mod past_verdict;
mod questions;
mod refusal;
mod report_table;
mod restore;
mod rollout;
mod second_shore;
mod shore;
mod signing;
mod since;
mod standing;
mod station;
mod steering;
mod stranded;
mod view;
mod withdrawals;

use self::report_table::ReportTable;
pub use self::{
    alerts::Alert,
    audit::{AuditAction, Author, Basis, Ending, Entry, Heading},
    delivery::{Delivery, Point},
    event::Event,
    orders::{Order, Shown},
    pace::Timing,
    past_verdict::{PastGroup, PastVerdict},
    refusal::Refusal,
    report_table::{Heard, LATELY},
    restore::notes_of_restore,
    rollout::{Doubt, Evidence, Finding, Group, HoldBack, Picks, Plan, Rollout, Sample, Staging, Verdict, Watch},
    shore::Shore,
    signing::{Credentials, rollback},
    standing::WithoutFallback,
    station::Station,
    stranded::staged_here,
    view::{BoatView, FleetView, TrialView},
};
