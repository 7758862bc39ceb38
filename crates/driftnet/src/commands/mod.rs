//! The command line. A command that exits 0 has had its effect synced to disk.

mod addressees;
mod air_answers;
mod amend;
mod approve;
mod backup;
mod base;
mod boat_list;
mod carried_pauses;
mod carry;
mod certify;
mod client_args;
mod clutter;
mod contents;
mod deliveries;
mod downloads;
mod enrol;
mod evidence;
mod export;
mod fit;
mod fleet;
mod guard;
mod history;
mod hold;
mod introduced;
mod label;
mod last_published;
mod logs;
mod model_parts;
mod new_delta;
mod new_model;
mod new_track;
mod notify;
mod own_release;
mod preload;
mod publish;
mod resolve_clone;
mod retry;
mod reunite;
mod reverts;
mod review;
mod rollout;
mod shores;
mod signed_here;
mod slot;
mod stage;
mod station;
mod status;
mod terminal;
mod timers;
mod token;
mod vouch;
mod wait;
mod waive;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, CommandFactory, Parser, Subcommand};
use driftnet_daemon::{Role, supervisor::Supervise};
use driftnet_host::{
    config::{self, Config},
    last_config, owner, warn,
};
use driftnet_release::TrackName;
use driftnet_store::ModelFiles;

use self::{
    client_args::ClientArgs,
    terminal::{Format, say},
};

/// Signed model updates for a fleet of boats on a lossy radio mesh.
#[derive(Parser)]
#[command(name = "driftnet", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Command {
    /// Make a fleet's keys, and name the model that its boats leave the factory with
    NewFleet(fleet::NewFleet),
    /// Add boats to the fleet, and make a ready folder for each
    Enrol(enrol::Enrol),
    /// Make a shore station's folder, for the boats enrolled so far
    NewShore(fleet::NewShore),
    /// Add a track: another line of versions, with its own stages, rollbacks and commands
    NewTrack(new_track::NewTrack),
    /// Give boats labels or take them away, or list the fleet's labels
    Label(label::Relabel),
    /// Make the certificates by which shores and gateways know each other, and etcd knows shores
    Certify(certify::Certify),
    /// Replace the root, release or rollout key
    Rotate(amend::Rotate),
    /// Shut boats out of the fleet, and replace the key that models travel under
    Revoke(amend::Revoke),
    /// Bring back the boats that follow amendments which contradict shore's
    Reunite(reunite::Reunite),
    /// Run a boat's daemon
    Boat(StationArgs),
    /// Run the shore station
    Shore(StationArgs),
    /// Write a model that is near to a fine-tuned one, and small enough to arrive in time
    Fit(fit::Fit),
    /// Sign a new model and start sending it to every boat. None runs it until it is staged
    Publish(publish::Publish),
    /// Let shore take a version through its stages, and roll it back if health drops
    Rollout(rollout::Rollout),
    /// Let a share of the fleet run a version. Shore watches it, but goes no further
    Stage(stage::Stage),
    /// As someone who did not publish it, approve a version and its plan. Shore then rolls it out
    Approve(approve::Approve),
    /// Say whether each version needs such an approval
    TwoPeople(approve::TwoPeople),
    /// Forbid a version for good, and return its boats to their last good one
    Rollback(stage::Rollback),
    /// Order boats to try once more a version that they could not load
    Retry(retry::Retry),
    /// Let boats switch to a version without asking their `may_switch` command
    Waive(waive::Waive),
    /// Write a station's records and releases to a file, to carry by hand
    Export(export::Export),
    /// Hand a station an export, the fleet's amendments, or what `--out` wrote. It spreads from there
    Import(carry::Import),
    /// Copy all of shore to a folder, whether or not it is running
    Backup(backup::Backup),
    /// Make the shore station's folder from a backup
    Restore(backup::Restore),
    /// Let shore go on after a restore, or a loss in etcd, without waiting for more boats or shores
    Vouch(ClientArgs),
    /// End the alert that two boats have one name, once only one of them is left
    ResolveClone(resolve_clone::ResolveClone),
    /// Keep this boat, or from shore any boats, on the model that it runs for a while. A rollback overrides it
    Hold(hold::Hold),
    /// From shore, pause deliveries for a while, cap them or give them all the air
    #[command(subcommand)]
    Deliveries(deliveries::Deliveries),
    /// From shore, fetch the end of boats' logs, with the output of their detectors' commands
    Logs(logs::Logs),
    /// From shore, show which model boats ran when
    History(history::History),
    /// Show what a running station knows, holds and runs; at shore, the whole fleet too
    Status(status::Status),
    /// Print the address of shore's dashboard, with the token that lets it act
    Dashboard(ClientArgs),
    /// Send a test through the command and the webhook by which shore wakes someone
    TestNotify(ClientArgs),
    /// Make, list and revoke the tokens for shore's API
    #[command(subcommand)]
    Token(token::Token),
    /// Point `current` at the right model, with no radio. Run it before the detector starts
    Recover(StationArgs),
    /// Fail if `current` is rolled back or corrupt. Run it each time that the detector starts
    Guard(StationArgs),
    /// Check a station's config, keys, disk and radio
    Doctor(station::Doctor),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Run one of the detector's commands. Only the daemon calls this
    #[command(hide = true)]
    Supervise(Supervise),
    /// Verify a release of the program or the config. Only the launcher calls this
    #[command(hide = true)]
    Slot(slot::Slot),
    /// Use a key on a PKCS#11 token. Only this program calls this
    #[command(hide = true)]
    Pkcs11,
}

impl Command {
    /// The station whose folders it writes itself, and not through the daemon.
    fn opens(&self) -> Option<&StationArgs> {
        match self {
            Self::Boat(station) | Self::Shore(station) | Self::Recover(station) | Self::Guard(station) => {
                Some(station)
            }
            Self::Slot(slot) => Some(&slot.station),
            Self::Doctor(doctor) => Some(&doctor.station),
            _ => None,
        }
    }

    /// The station, if the command cannot be limited to one of its tracks.
    fn is_for_all_of(&self) -> Option<&StationArgs> {
        match self {
            Self::Boat(station) | Self::Shore(station) => Some(station),
            Self::TestNotify(station) | Self::Vouch(station) => Some(&station.local),
            Self::Token(token) => Some(&token.station().local),
            Self::Deliveries(order) => Some(&order.parts().2.station.local),
            Self::ResolveClone(resolve) => Some(&resolve.station.local),
            Self::TwoPeople(rule) => Some(&rule.station.local),
            Self::Import(import) => Some(&import.station.local),
            Self::Backup(backup) => Some(&backup.station.local),
            _ => None,
        }
    }
}

impl Cli {
    pub fn run(self) -> Result<ExitCode> {
        let Self { command, format } = self;
        let is_limited = command.is_for_all_of().is_some_and(|station| station.track.is_some());
        ensure!(!is_limited, "this command is always about every track; leave out --track");
        if let Some(station) = command.opens() {
            driftnet_host::keys::never_ask_for_pins();
            owner::become_owner(&station.config, matches!(command, Command::Boat(_) | Command::Shore(_)))?;
        }
        let result = match command {
            Command::NewFleet(command) => command.run(format),
            Command::Enrol(command) => command.run(format),
            Command::NewShore(command) => command.run(format),
            Command::NewTrack(command) => command.run(format),
            Command::Label(command) => command.run(format),
            Command::Certify(command) => command.run(format),
            Command::Boat(station) => driftnet_daemon::run(&station.config, Role::Boat),
            Command::Shore(station) => driftnet_daemon::run(&station.config, Role::Shore),
            Command::Fit(command) => command.run(format),
            Command::Publish(command) => command.run(format),
            Command::Rollout(command) => return command.run(format),
            Command::Stage(command) => command.run(format),
            Command::Approve(command) => command.run(format),
            Command::TwoPeople(command) => command.run(format),
            Command::Rollback(command) => command.run(format),
            Command::Retry(command) => command.run(format),
            Command::Waive(command) => command.run(format),
            Command::Rotate(command) => command.run(format),
            Command::Revoke(command) => command.run(format),
            Command::Reunite(command) => command.run(format),
            Command::Export(command) => command.run(format),
            Command::Backup(command) => command.run(format),
            Command::Restore(command) => command.run(format),
            Command::Vouch(station) => vouch::run(&station, format),
            Command::ResolveClone(command) => command.run(format),
            Command::Hold(command) => return command.run(format),
            Command::Deliveries(command) => return command.run(format),
            Command::Logs(command) => return command.run(format),
            Command::History(command) => command.run(format),
            Command::Import(command) => command.run(format),
            Command::Status(command) => command.run(format),
            Command::Dashboard(station) => status::dashboard(&station.client()?, format),
            Command::TestNotify(station) => notify::test(&station, format),
            Command::Token(command) => command.run(format),
            Command::Doctor(command) => command.run(format),
            Command::Completions { shell } => complete(shell),
            Command::Supervise(command) => command.run(),
            Command::Slot(command) => command.run(),
            Command::Pkcs11 => driftnet_host::keys::serve_token(),
            Command::Guard(station) => guard::run(&station.config()?, format),
            Command::Recover(station) => station::recover(&station, format),
        };
        result.map(|()| ExitCode::SUCCESS)
    }
}

#[derive(Args)]
struct StationArgs {
    /// The station's config file
    #[arg(long, value_name = "FILE", default_value = config::FILE_NAME)]
    config: PathBuf,
    /// The track that this is about, if not the default one
    #[arg(long, value_name = "NAME")]
    track: Option<TrackName>,
}

impl StationArgs {
    /// A rollback must reach a station whose config has since been spoilt.
    fn config(&self) -> Result<Config> {
        let (config, error) = last_config::load(&self.config)?;
        if let Some(error) = error {
            warn(format_args!("warning: using the last config that worked; {error:#}"));
        }
        Ok(config.on_track(self.track.unwrap_or_default()))
    }

    /// For a command that is about every track unless one is named.
    fn is_about(&self, track: TrackName) -> bool {
        self.track.is_none_or(|named| named == track)
    }

    /// For a command that is about the file itself.
    fn config_as_written(&self) -> Result<Config> {
        Config::load(&self.config)
    }
}

fn complete(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "driftnet", &mut script);
    say(String::from_utf8(script)?)
}

fn open_model(path: &Path) -> Result<ModelFiles> {
    ModelFiles::open(path)
        .with_context(|| format!("cannot read {}; name the model's file or folder", path.display()))
}
