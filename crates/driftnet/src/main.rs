use std::process::ExitCode;

use clap::Parser;
use driftnet::{Unanswered, Unfinished};
use driftnet_node::Unconfirmed;

/// The exit code of an order that is in force, but not synced in every place.
const UNSYNCED: u8 = 6;
/// And of one that the station never answered, which may or may not be.
const UNANSWERED: u8 = 7;
/// And of a command that failed after it had had an effect.
const UNFINISHED: u8 = 8;

fn main() -> ExitCode {
    match driftnet::Cli::parse().run() {
        Ok(code) => code,
        Err(error) => {
            driftnet::to_stderr(format_args!("driftnet: {error:#}"));
            match error.downcast_ref() {
                _ if error.is::<Unfinished>() => UNFINISHED.into(),
                Some(Unconfirmed::Unsynced(_)) => UNSYNCED.into(),
                _ if error.is::<Unanswered>() => UNANSWERED.into(),
                _ => ExitCode::FAILURE,
            }
        }
    }
}
