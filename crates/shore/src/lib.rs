//! What only shore does: it takes orders, signs stages and rollbacks, and judges the fleet's health.
//!
//! A [`Shore`] wraps a [`Node`](driftnet_node::Node), and like the node has no I/O or clock. Drivers hold a [`Station`],
//! which is either a shore or a boat.
//!
//! Each module imports only from those below it in this table. Those from `lists` to `signing` are shore's parts. Each keeps
//! its own state in a type of its own, and returns what it concludes, so only `shore` can change them all.
//!
//! | Module | What it holds |
//! |---|---|
//! | `station` | The one type that the daemon and the simulator drive. |
//! | `shore` | [`Shore`], which owns the parts below and has them act in turn. |
//! | `decisions` | Whether an order still stands, and what it calls for. |
//! | `lists` | The missing-report lists. |
//! | `tracks` | Each track's reports, verdicts, troubles and delivery, in one map. |
//! | `alerts` | What needs the operator. |
//! | `rollout` | Draws stages, judges them, and finds the step that a verdict calls for. |
//! | `air_orders` | The orders that pause deliveries, cap them or give them all the air. |
//! | `instructions` | Holds and requests for logs, which the lists carry. |
//! | `history` | Has the boats' journals filed, and answers them. |
//! | `proof` | Whether shore has shown that it lacks nothing that was confirmed. |
//! | `recovery` | Keeps shore safe after a start, a restore or a rotation, while it may know less than it did. |
//! | `cluster` | Makes several shores act as one. |
//! | `desk` | The orders that shore has taken, and who waits for each. |
//! | `reverts` | Which boats may still run a rolled-back version. |
//! | `signing` | Uses the rollout key. |
//! | `context` | What every part may read: the node, the clocks, the log and its state. |
//! | `view` | What shore shows to the operator's tools. |
//! | `backhaul` | The protocol by which shores and gateways share records, reports and chunks. |
//! | `reports` | Each boat's latest report. |
//! | `log` | The ordered log of orders and findings, and the state that it adds up to. Only these outlast a restart. |
//! | `countdowns` | How much of each hold and holdback has passed, by no wall clock. |
//! | `keys` | The rollout key, whether shore holds it or asks a signer. |
//! | `delivery` | How far the newest release has spread, and when it should have arrived. |
//! | `orders` | What the operator can ask for, and why shore may refuse. |
//! | `findings` | Verdicts and alerts, as they are stored. |
//! | `timers` | Every timeout and interval. |

mod air_orders;
mod alerts;
pub mod backhaul;
mod cluster;
mod context;
mod countdowns;
mod decisions;
mod delivery;
mod desk;
mod findings;
mod history;
mod instructions;
mod keys;
mod lists;
mod log;
mod orders;
mod pauses;
mod proof;
mod recovery;
mod reports;
mod reverts;
mod rollout;
mod shore;
mod signing;
mod station;
mod timers;
mod tracks;
mod view;

pub use self::{
    cluster::Patience,
    delivery::{Delivery, Point, Timing, forecast},
    desk::Listed,
    findings::{
        Alert, Doubt, Evidence, Finding, Gravity, Group, PastGroup, PastVerdict, Sample, Trouble, Unproven,
        Verdict, WithoutFallback,
    },
    history::Scope,
    keys::{Credentials, Membership, SigningRequest},
    log::{
        AuditAction, Author, Basis, Ending, Entry, Heading, HeldBack, History, OrderedAir, PastRollback,
        Token,
    },
    orders::{
        Addressees, AfterRotation, Approval, Caller, Course, HeldShare, HoldBack, Named, Order, OrderKind,
        Pick, Picks, Plan, Properties, Refusal, Role, Rollout, Shown, Staging, TokenHash, Turn, Watch,
        check_metric_count, rollback,
    },
    recovery::{Bookmark, notes_of_restore},
    reports::Heard,
    shore::Shore,
    station::Station,
    timers::WITNESS_TIMEOUT,
    view::{
        AirOrderView, BoatLog, BoatView, Displaced, Event, FleetView, HoldOrder, HoldView, PauseView,
        ShoreView, TrialView, Unapproved,
    },
};
