//! What only shore does: it signs stages and rollbacks, and judges the fleet's health.
//!
//! A [`Shore`] wraps a [`Node`](driftnet_node::Node), and like it has no I/O or clock. Drivers hold a [`Station`],
//! which is either.
//!
//! - `shore`, `station`, `event`: the wrapping, and shore's own events.
//! - `tracks`: how shore attends to each track in turn.
//! - `signing`, `outside_key`: what may be signed, and how a key that is kept elsewhere signs it.
//! - `report_table`, `boots`, `missing_lists`: what the boats have reported, and telling them so.
//! - `rollout`: drawing stages, judging them, and the steps that follow from a verdict.
//! - `delivery`: how far the newest release has come, and when it will have arrived.
//! - `orders`, `autopilot`: what the operator asks for, and the steps that shore takes by itself.
//! - `instructions`: holds, and requests for logs, which go to particular boats.
//! - `log`, `state`: the ordered log of it all, and what that adds up to. Only these outlast a restart.
//! - `recovery`: what shore does after a start, a restore or a rotation, while it may know less than it did.
//! - `backhaul`, `boat`, `cluster`: what shores and gateways pass to each other, and how several shores act as one.
//! - `view`: the picture for the operator.
//! - `alerts`, `troubles`, `second_shore`: what needs the operator, and how two lone shores keep out of each other's way.

mod alerts;
mod answers;
mod autopilot;
pub mod backhaul;
mod boat;
mod boots;
mod cluster;
mod delivery;
mod event;
mod instructions;
mod log;
mod missing_lists;
mod orders;
mod outside_key;
mod questions;
mod recovery;
mod report_table;
mod rollout;
mod second_shore;
mod shore;
mod signing;
mod state;
mod station;
mod tracks;
mod troubles;
mod view;

pub use self::{
    alerts::Alert,
    cluster::{Membership, ShoreView, Trouble},
    delivery::{Delivery, Point, Timing, forecast},
    event::Event,
    instructions::{Addressees, BoatLog, HoldView},
    log::{AuditAction, Author, Basis, Ending, Entry, Heading, PastGroup, PastVerdict},
    orders::{Caller, Order, Refusal, Shown},
    outside_key::SigningRequest,
    recovery::notes_of_restore,
    report_table::{Heard, LATELY},
    rollout::{
        Doubt, Evidence, Finding, Group, HoldBack, Picks, Plan, Rollout, Sample, Staging, Verdict, Watch,
    },
    shore::Shore,
    signing::{Credentials, rollback},
    state::{History, PastRollback, Role, Token, TokenHash},
    station::Station,
    troubles::WithoutFallback,
    view::{BoatView, FleetView, TrialView},
};
use self::{report_table::ReportTable, state::State};
