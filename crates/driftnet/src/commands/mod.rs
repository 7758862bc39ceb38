//! The command line. A command that exits 0 has had its effect synced to disk.

mod amend;
mod carry;
mod enrol;
mod fleet;
mod forecast;
mod publish;
mod rollout;
mod stage;
mod station;

use std::{
    fmt::Display,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use driftnet_store::ModelFiles;
use serde::Serialize;

use crate::{
    config::{self, Config},
    daemon::{self, Role},
};

/// Signed model updates for a fleet of boats on a lossy radio mesh.
#[derive(Parser)]
#[command(name = "driftnet", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a fleet's keys, and name the model that its boats leave the factory with
    NewFleet(fleet::NewFleet),
    /// Add boats to the fleet, and make a ready folder for each
    Enrol(enrol::Enrol),
    /// Make the shore station's folder, for the boats enrolled so far
    NewShore(fleet::NewShore),
    /// Replace the root, release or rollout key
    Rotate(amend::Rotate),
    /// Shut boats out of the fleet, and replace the key that models travel under
    Revoke(amend::Revoke),
    /// Run a boat's daemon
    Boat(Station),
    /// Run the shore station
    Shore(Station),
    /// Sign a new model and start sending it to every boat. None runs it until it is staged
    Publish(publish::Publish),
    /// Let shore take a version through its stages, and roll it back if health drops
    Rollout(rollout::Rollout),
    /// Let a share of the fleet run a version. Shore watches it, but goes no further
    Stage(stage::Stage),
    /// Forbid a version for good, and return its boats to their last good one
    Rollback(stage::Rollback),
    /// Write a station's records and releases to a file, to carry by hand
    Export(carry::Export),
    /// Hand a station an export, the fleet's amendments, or what `--out` wrote. It spreads from there
    Import(carry::Import),
    /// Keep this boat on the model that it runs, for a while. A rollback overrides it
    Hold(station::Hold),
    /// Show what a running station knows, holds and runs; at shore, the whole fleet too
    Status(station::Status),
    /// Point `current` at the right model, with no radio. Run it before the detector starts
    Recover(Station),
}

impl Cli {
    pub fn run(self) -> Result<()> {
        match self.command {
            Command::NewFleet(command) => command.run(),
            Command::Enrol(command) => command.run(),
            Command::NewShore(command) => command.run(),
            Command::Boat(station) => daemon::run(&station.config()?, Role::Boat),
            Command::Shore(station) => daemon::run(&station.config()?, Role::Shore),
            Command::Publish(command) => command.run(),
            Command::Rollout(command) => command.run(),
            Command::Stage(command) => command.run(),
            Command::Rollback(command) => command.run(),
            Command::Rotate(command) => command.run(),
            Command::Revoke(command) => command.run(),
            Command::Export(command) => command.run(),
            Command::Hold(command) => command.run(),
            Command::Import(command) => command.run(),
            Command::Status(command) => command.run(),
            Command::Recover(station) => station::recover(&station.config()?),
        }
    }
}

#[derive(Args)]
struct Station {
    /// The station's config file
    #[arg(long, value_name = "FILE", default_value = config::FILE_NAME)]
    config: PathBuf,
}

impl Station {
    fn config(&self) -> Result<Config> {
        Config::load(&self.config)
    }
}

#[derive(Args)]
struct Format {
    /// Print one JSON object, for programs
    #[arg(long)]
    json: bool,
}

impl Format {
    fn print(&self, result: &(impl Serialize + Display)) -> Result<()> {
        if self.json { say(serde_json::to_string(result)?) } else { say(result) }
    }
}

fn open_model(path: &Path) -> Result<ModelFiles> {
    ModelFiles::open(path)
        .with_context(|| format!("cannot read {}; name the model's file or folder", path.display()))
}

fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}

/// Unlike `println!`, this does not mind a reader that has left, as `head` does.
fn say(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
