//! The shipped `driftnet` program: the boat's daemon, the shore station and the operator's commands.
//!
//! The protocol is in `driftnet-node` and the disk in `driftnet-store`. This crate gives them a clock, a socket,
//! threads and a command line.
//!
//! | Modules | What they do |
//! |---|---|
//! | `commands`, `doctor`, `status` | The command line, and the words in which it reports. |
//! | `daemon`, `supervisor` | Run a station, and the detector's commands. |
//! | `control`, `sockets`, `api`, `web` | Carry a command's request to a running station, and serve the dashboard. |
//! | `notify` | Tells a person what shore cannot settle alone. |
//! | `config`, `last_config`, `overlay` | Read a station's settings. |
//! | `identity`, `keys`, `anchor` | Read and write keys, and what else says who a station is. |
//! | `data`, `replica`, `unsaved`, `files`, `bundle` | Open a station's two places, and write files that survive a power cut. |

// These panic if the reader has left. `say` and `warn` do not.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod anchor;
mod api;
mod archive;
mod bundle;
mod commands;
mod config;
mod control;
mod daemon;
mod data;
mod deadline_disk;
mod doctor;
mod file_list;
mod files;
mod forecast;
mod health_output;
mod identity;
mod kept_slots;
mod keys;
mod last_config;
mod lock;
mod no_model;
mod notify;
mod overlay;
mod own_tracks;
mod owner;
mod panics;
mod probe;
mod process_group;
mod replica;
mod secrets;
mod sockets;
mod status;
mod supervisor;
mod timed;
mod unsaved;
mod web;

pub use api::Access;
pub use bundle::{BundleReader, BundleWriter};
pub use commands::{Cli, to_stderr, warn};
pub use config::Config;
pub use control::{Call, Reply, Request, Unanswered, Unfinished, Who, wire};
pub use daemon::lease::remaining as hold_remaining;
pub use health_output::HealthOutput;
pub use identity::Nameplate;
pub use keys::Key;
pub use probe::{Listener, Probe, ProbeKey};
pub use process_group::Group;
pub use web::{Session, Snapshots, picture};
