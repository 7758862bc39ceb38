//! The packaged program. It is the last fallback, and it answers the launcher's questions about the data folder, so
//! that the launcher itself needs to know nothing of configs, keys or records.

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::Instant,
};

use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;

use crate::{
    Slot,
    protocol::{Station, Verified},
    timers,
};

/// Runs a boat's daemon, and upgrades its program and config when the fleet releases new ones.
#[derive(Clone, clap::Parser)]
#[command(name = "driftnet-launcher", version)]
pub struct Packaged {
    /// The packaged program, such as /usr/bin/driftnet
    pub program: PathBuf,
    /// Only a boat is upgraded over the air
    #[arg(value_parser = ["boat"])]
    role: String,
    /// The boat's config file
    #[arg(long, value_name = "FILE", default_value = "driftnet.toml")]
    config: PathBuf,
}

impl Packaged {
    /// The command that runs the boat's daemon, from this program or a slot's.
    pub fn daemon(&self, program: &Path) -> Command {
        self.command(program, &self.role)
    }

    pub fn station(&self) -> Result<Station, String> {
        self.ask(None, Instant::now() + timers::QUERY_TIMEOUT)
    }

    /// Returns the slot's file, if the boat may run it.
    pub fn verify(&self, slot: &Slot, deadline: Instant) -> Result<PathBuf, String> {
        self.ask(Some(&slot.name), deadline).map(|Verified { file }| file)
    }

    fn command(&self, program: &Path, verb: &str) -> Command {
        let mut command = Command::new(program);
        // Only the launcher speaks to systemd for the unit.
        command.arg(verb).arg("--config").arg(&self.config).env_remove(crate::systemd::SOCKET);
        command
    }

    /// A refusal may come of one failed read, so it is believed only the second time.
    fn ask<T: DeserializeOwned>(&self, name: Option<&str>, deadline: Instant) -> Result<T, String> {
        self.ask_once(name, deadline).or_else(|_| self.ask_once(name, deadline))
    }

    fn ask_once<T: DeserializeOwned>(&self, name: Option<&str>, deadline: Instant) -> Result<T, String> {
        const SILENT: &str = "the disk does not answer";
        let time_left = || deadline.checked_duration_since(Instant::now());
        time_left().ok_or(SILENT)?;
        let mut command = self.command(&self.program, "slot");
        command.arg("--").args(name).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child =
            command.spawn().map_err(|error| format!("cannot run {}: {error}", self.program.display()))?;
        let (pid, (done, result)) = (Pid::from_child(&child), mpsc::channel());
        thread::spawn(move || done.send(child.wait_with_output()));
        let output = std::iter::from_fn(time_left).find_map(|left| {
            crate::systemd::feed_watchdog();
            result.recv_timeout(left.min(timers::TICK)).ok()
        });
        let Some(output) = output else {
            let _ = kill_process(pid, Signal::KILL);
            return Err(SILENT.into());
        };
        let output = output.map_err(|error| error.to_string())?;
        if !output.status.success() {
            let printed = String::from_utf8_lossy(&output.stderr);
            return Err(printed.trim().lines().last().map_or(output.status.to_string(), str::to_owned));
        }
        serde_json::from_slice(&output.stdout).map_err(|error| error.to_string())
    }
}
