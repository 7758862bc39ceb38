//! The daemon of a boat or of shore. It gives the protocol in `driftnet-node` a clock, sockets and threads.
//!
//! | Modules | What they do |
//! |---|---|
//! | `station` | Starts a station, and runs its protocol loop and the threads around that. |
//! | `supervisor`, `shell`, `health_output` | Run the detector's commands, and read what they print. |
//! | `web` | Serves the metrics, and at shore the dashboard and the API. |
//! | `notify` | Tells a person what shore cannot settle alone. |

// These panic if the reader has left. The log does not.
#![deny(clippy::print_stderr, clippy::print_stdout)]

pub mod health_output;
pub mod notify;
mod panics;
pub mod shell;
pub mod station;
pub mod supervisor;
pub mod web;

pub use station::{Role, run};
