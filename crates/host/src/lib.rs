//! What a station keeps on its computer: its config, its identity and keys, and its two places.
//!
//! Both the commands and the daemon stand on this crate. It talks to no running station.
//!
//! | Modules | What they do |
//! |---|---|
//! | `config`, `last_config`, `overlay`, `quantities`, `backhaul` | Read and check a station's settings. |
//! | `identity`, `keys`, `anchor` | Read and write keys, and what else says who a station is. |
//! | `data`, `replica`, `lock`, `owner`, `files`, `timed` | Open a station's two places, and write files that survive a power cut. |
//! | `boot_notes`, `unsaved`, `unproven` | Remember until the next boot what no disk may have taken. |
//! | `lease` | Read the holds that a boat has saved. |
//! | `history` | Keep shore's history in SQLite, in both places. |
//! | `own_tracks`, `slots`, `kept_slots` | Find the releases of Driftnet's own program and config. |
//! | `radio_socket`, `probe`, `sockets` | Open a radio, ask who hears it, and find the control socket. |

// These panic if the reader has left. `warn` does not.
#![deny(clippy::print_stderr, clippy::print_stdout)]

pub mod anchor;
pub mod backhaul;
pub mod boot_notes;
pub mod config;
pub mod data;
mod deadline_disk;
mod errors;
pub mod file_list;
pub mod files;
pub mod history;
pub mod identity;
pub mod kept_slots;
pub mod keys;
pub mod last_config;
pub mod lease;
pub mod lock;
pub mod no_model;
pub mod overlay;
pub mod own_tracks;
pub mod owner;
pub mod probe;
pub mod process_group;
pub mod quantities;
pub mod radio_socket;
pub mod replica;
pub mod slots;
pub mod sockets;
mod stderr;
mod system;
pub mod timed;
pub mod unproven;
pub mod unsaved;

pub use errors::Unfinished;
pub use stderr::{to_stderr, warn};
pub use system::{random_seed, unix_s};
