use std::process::ExitCode;

use clap::Parser;
use driftnet_node::Unconfirmed;

/// The exit code of an order that is in force, but synced nowhere.
const UNSYNCED: u8 = 6;

fn main() -> ExitCode {
    match driftnet::Cli::parse().run() {
        Ok(code) => code,
        Err(error) => {
            driftnet::warn(format_args!("driftnet: {error:#}"));
            let is_in_force = matches!(error.downcast_ref(), Some(Unconfirmed::Unsynced(_)));
            if is_in_force { UNSYNCED.into() } else { ExitCode::FAILURE }
        }
    }
}
