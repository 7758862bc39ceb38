//! What only shore does: it takes orders, signs stages and rollbacks, and judges the fleet's health.
//!
//! A [`Shore`] wraps a [`Node`](driftnet_node::Node), and like the node has no I/O or clock. Drivers hold a [`Station`],
//! which is either a shore or a boat.
//!
//! Each folder imports only from those below it in this table:
//!
//! | Folder | What it holds |
//! |---|---|
//! | `station` | The one type that the daemon and the simulator drive. |
//! | `shore` | [`Shore`] and all of its decisions. No folder below knows of it. |
//! | `view` | What shore shows to the operator's tools. |
//! | `backhaul` | The protocol by which shores and gateways share records, reports and chunks. |
//! | `log` | The ordered log of orders and findings, and the state that it adds up to. Only these outlast a restart. |
//! | `countdowns` | How much of each hold and holdback has passed, by no wall clock. |
//! | `keys` | The rollout key, whether shore holds it or asks a signer. |
//! | `delivery` | How far the newest release has spread, and when it should have arrived. |
//! | `reports` | Each boat's latest report. |
//! | `orders` | What the operator can ask for, and why shore may refuse. |
//! | `findings` | Verdicts and alerts, as they are stored. |
//! | `timers` | Every timeout and interval. |

pub mod backhaul;
mod countdowns;
mod delivery;
mod findings;
mod keys;
mod log;
mod orders;
mod reports;
mod shore;
mod station;
mod timers;
mod view;

pub use self::{
    delivery::{Delivery, Point, Timing, forecast},
    findings::{
        Alert, Doubt, Evidence, Finding, Gravity, Group, PastGroup, PastVerdict, Sample, Trouble, Unproven,
        Verdict, WithoutFallback,
    },
    keys::{Credentials, Membership, SigningRequest},
    log::{AuditAction, Author, Basis, Ending, Entry, Heading, History, PastRollback, Token},
    orders::{
        Addressees, Caller, Course, HeldShare, HoldBack, Named, Order, Pick, Picks, Plan, Refusal, Role,
        Rollout, Shown, Staging, TokenHash, Watch, rollback,
    },
    reports::Heard,
    shore::{Bookmark, Listed, Patience, Shore, notes_of_restore},
    station::Station,
    timers::WITNESS_TIMEOUT,
    view::{BoatLog, BoatView, Event, FleetView, HeldBack, HoldOrder, HoldView, ShoreView, TrialView},
};
