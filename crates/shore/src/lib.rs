//! What only shore does: it signs stages and rollbacks, and judges the fleet's health.
//!
//! A [`Shore`] wraps a [`Node`](driftnet_node::Node), and like it has no I/O or clock. Drivers hold a [`Station`],
//! which is either.
//!
//! - `shore`, `station`, `event`: the wrapping, and shore's own events.
//! - `signing`: what may be signed.
//! - `report_table`, `boots`, `restarts`, `missing_lists`, `cohort`: what the boats have reported, telling them so, and
//!   which of them a stage includes.
//! - `evidence`, `tally`, `rules`, `verdict`, `poll`, `silence`, `trial`: whether a staged version is healthy.
//! - `accusers`, `promotion`, `other_boats`, `watch`: what more a recall needs, what more a promotion needs, and which
//!   stages are judged.
//! - `delivery`: how far the newest release has come, and when it will have arrived.
//! - `orders`, `retry`, `autopilot`: what the operator asks for, and the steps that shore takes by itself.
//! - `log`, `state`: the ordered log of it all, and what that adds up to. Only these outlast a restart.
//! - `recovery`: what shore does after a start, a restore or a rotation, while it may know less than it did.
//! - `scores`, `view`: the picture for the operator.
//! - `alerts`, `troubles`, `second_shore`: what needs the operator, and how two shores keep out of each other's way.

mod accusers;
mod alerts;
mod autopilot;
mod boots;
mod cohort;
mod delivery;
mod event;
mod evidence;
mod log;
mod missing_lists;
mod orders;
mod other_boats;
mod poll;
mod promotion;
mod questions;
mod recovery;
mod report_table;
mod restarts;
mod retry;
mod rules;
mod scores;
mod second_shore;
mod shore;
mod signing;
mod silence;
mod state;
mod station;
mod tally;
mod trial;
mod troubles;
mod unscored;
mod verdict;
mod view;
mod watch;

pub use self::{
    alerts::Alert,
    cohort::{Picks, a_few_more, cohort_size},
    delivery::{Delivery, Point, Timing, forecast},
    event::Event,
    evidence::{Evidence, Group, Membership, Observation},
    log::{AuditAction, Author, Basis, Ending, Entry, Heading, PastGroup, PastVerdict, Plan, Rollout},
    orders::{Order, Refusal, Shown, Staging},
    recovery::notes_of_restore,
    report_table::{Heard, LATELY},
    restarts::{Restarting, Restarts},
    rules::FEWEST_CANARIES,
    scores::Sample,
    shore::Shore,
    signing::{Credentials, rollback},
    state::{History, PastRollback},
    station::Station,
    troubles::WithoutFallback,
    verdict::{Circumstances, Doubt, Finding, Judge, Verdict, Widening},
    view::{BoatView, FleetView, TrialView},
};
use self::{report_table::ReportTable, state::State};
