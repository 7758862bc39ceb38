//! The Driftnet protocol, with no I/O, clock or global randomness. Start at [`Node`].
//!
//! - `wire`: frames and messages.
//! - `ledger`, `gossip`: the signed records, and how neighbours come to hold the same ones.
//! - `holdings`: which chunks this boat holds and wants, and the symbols on their way in and out.
//! - `transfer`: who sends what when, for each kind of radio.
//! - `rollout`: building, activating and reverting versions.
//! - `scrubber`: the slow search for rot. `read_errors`: when an error from the disk counts as rot.
//! - `health`, `homeward`: what a boat tells shore, and how it gets there.
//! - [`shore`]: what may be signed, and the rollout that runs itself.

mod chunks;
mod cut;
mod install;
mod io;
mod ledger;
mod link;
mod node;
mod output;
mod reports;
mod routing;
mod submissions;
mod sync;
mod transfer;
mod upkeep;
pub mod wire;

pub use cut::cut;
pub use driftnet_base::{LEAST_SHARE, Radio, RadioKind, Time};
pub use install::Stop;
pub use ledger::{Ledger, LedgerError, Withdrawal};
pub use node::{Node, ReleaseStatus, Settings, Status};
pub use output::{DetectorCall, Event, Hook, Notice, Output, Ticket};
pub use reports::{Gauge, HEARTBEAT, MOST_CANARIES};
pub use submissions::Bundle;
pub use upkeep::Upkeep;
pub use wire::{Frame, Keyring};
