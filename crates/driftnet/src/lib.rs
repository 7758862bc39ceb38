//! The command line of the shipped `driftnet` program: its arguments, what it prints, and `doctor`.
//!
//! It stands on `driftnet-daemon`, `driftnet-control` and `driftnet-host`, and none of its code runs in a daemon.

// These panic if the reader has left. `say` and `warn` do not.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod commands;
mod doctor;
mod forecast;
mod secrets;

pub use commands::Cli;
// What the tests, the lab and the fuzz targets use of the layers below.
pub use driftnet_control::{
    Call, Reply, Request, Unanswered, Who,
    api::Access,
    bundle::{BundleReader, BundleWriter},
    wire,
};
pub use driftnet_daemon::{
    health_output::HealthOutput,
    web::{Session, Snapshots, picture},
};
pub use driftnet_host::{
    Unfinished,
    config::Config,
    identity::Nameplate,
    keys::Key,
    lease::remaining as hold_remaining,
    probe::{Listener, Probe, ProbeKey},
    process_group::Group,
    to_stderr, warn,
};
