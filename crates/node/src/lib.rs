//! The Driftnet protocol, with no I/O, clock or global randomness. Start at [`Node`].
//!
//! Each module uses only those above it in this list, and a test checks that they form no cycle.
//!
//! - `timers`, `retention`, `cut`: how long a node waits, how much it keeps on its disk, and how large a chunk is.
//! - `wire`: frames and messages.
//! - `context`: the station's clock, name, dice and keys.
//! - `air`: who is in range of each radio, and the way onto its air.
//! - `output`: what a node asks of the world.
//! - `ledger`, `saves`, `submissions`: the signed records, their way to the disk, and those that an operator hands in.
//! - `chunks`: which chunks this boat holds and wants, and the symbols on their way in and out.
//! - `install`: building, activating and reverting versions, and the slow search for corruption.
//! - `sync`: how neighbours come to hold the same records.
//! - `routing`, `reports`: how a report gets to shore, and what a boat says in it.
//! - `instructions`: holds, requests for logs and orders about the air, which come from shore.
//! - `journal`: what a boat notes of its loads and stops, for shore's history.
//! - `track`: one line of versions, from its builds to its health reports.
//! - `node`: all of these, wired together.
//!
//! What only shore does is in the crate `driftnet-shore`, which wraps a [`Node`]. Who sends which chunk when
//! is in `driftnet-transfer`.

mod air;
mod checkpoints;
mod chunks;
mod context;
mod cut;
mod install;
mod instructions;
mod journal;
mod ledger;
mod node;
mod output;
mod reports;
mod retention;
mod routing;
mod saves;
mod submissions;
mod sync;
mod timers;
mod track;
pub mod wire;

pub use air::{InterfaceCounters, OtherTraffic, YieldStatus};
pub use checkpoints::MOST_ECHOES;
pub use cut::cut;
pub use driftnet_base::{
    Coordinates, EARTH_RADIUS, LEAST_SHARE, Position, Radio, RadioKind, RadioNumber, Rests, Time, backoff,
};
pub use driftnet_transfer as transfer;
pub use install::{Has, LOADED_BY, STOP_AFTER, STOP_LIMIT, Stop};
pub use instructions::AirOrderStatus;
pub use journal::{HostClocks, JournalMark};
pub use ledger::{Ledger, LedgerError, Ledgers, Withdrawal};
pub use node::{Node, PauseStatus, RadioSetup, RadioStatus, ReleaseStatus, Settings, Status};
pub use output::{Answer, DetectorCall, Event, Hook, Notice, Output, Outputs, Ticket, Unconfirmed};
pub use reports::HEARTBEAT;
pub use retention::Retention;
pub use saves::Urgency;
pub use submissions::BundlePart;
pub use track::{Activity, CrewsHold, heed_saved_holds};
pub use wire::{Frame, Keyring};
