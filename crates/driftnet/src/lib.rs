//! The shipped `driftnet` program: the boat's daemon, the shore station and the operator's commands.
//!
//! The protocol is in `driftnet-node` and the disk in `driftnet-store`. This crate gives them a clock, a socket,
//! threads and a command line.

// These panic if the reader has left. `say` and `warn` do not.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod commands;
mod config;
mod control;
mod daemon;
mod data;
mod doctor;
mod file_list;
mod files;
mod forecast;
mod health_output;
mod identity;
mod keys;
mod process_group;

mod anchor;
mod api;
mod archive;
mod bundle;
mod impatient;
mod last_config;
mod lock;
mod notify;
mod overlay;
mod own_tracks;
mod owner;
mod probe;
mod replica;
mod secrets;
mod sockets;
mod status;
mod supervisor;
mod timed;
mod web;

pub use api::Access;
pub use bundle::{BundleReader, BundleWriter};
pub use commands::{Cli, warn};
pub use config::Config;
pub use control::{Call, Reply, Request, Unanswered, Unfinished, Who, wire};
pub use daemon::lease::remaining as hold_remaining;
pub use identity::Nameplate;
pub use keys::Key;
pub use probe::{Listener, Probe, ProbeKey};
pub use process_group::Group;
pub use web::{Session, Snapshots, picture};
