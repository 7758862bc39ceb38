//! Runs the detector's commands, one at a time, without blocking the protocol.
//!
//! Every call gets exactly one answer, unless it is aborted. Nothing that a command starts outlives it.

use std::{
    io::{self, Read},
    path::PathBuf,
    process::{Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use driftnet_node::{DetectorCall, Hook};
use driftnet_store::CURRENT;

use super::inbox::{Input, Post};
use crate::{
    Group,
    config::{self, CommandLine, Config},
};

/// Of what `health` prints, only this much is read.
const MAX_PRINTED: u64 = 64 << 10;

pub struct Detector {
    commands: config::Detector,
    boat: String,
    working_folder: PathBuf,
    data: PathBuf,
    post: Post,
    /// Counts calls, so that the exit of an aborted command is not taken for its successor's.
    serial: u64,
    running: Option<Running>,
}

struct Running {
    call: DetectorCall,
    group: Group,
    /// `None` once the command has been killed for missing it.
    deadline: Option<Instant>,
}

pub struct Exit {
    pub hook: Hook,
    serial: u64,
    status: io::Result<ExitStatus>,
    /// Only by `health`.
    printed: String,
}

impl Detector {
    pub fn new(config: &Config, boat: &str, post: Post) -> Self {
        Self {
            commands: config.detector.clone(),
            boat: boat.to_owned(),
            working_folder: config.folder.clone(),
            data: config.data.clone(),
            post,
            serial: 0,
            running: None,
        }
    }

    /// Returns the answer if it is known at once. Otherwise an [`Exit`] comes by post.
    pub fn start(&mut self, call: DetectorCall) -> Option<bool> {
        assert!(self.running.is_none(), "the node makes one call at a time");
        self.serial += 1;
        let (line, limit) = match call.hook {
            Hook::Check => (&self.commands.check, self.commands.check_limit),
            Hook::Activate => (&self.commands.activate, self.commands.activate_limit),
            Hook::Health => (&self.commands.health, self.commands.health_limit),
            Hook::Stop => (&self.commands.stop, self.commands.activate_limit),
        };
        let Some(line) = line else { return Some(true) };
        match self.spawn(line, &call) {
            Ok(group) => {
                self.running = Some(Running { call, group, deadline: Instant::now().checked_add(limit) });
                None
            }
            Err(error) => {
                complain(&call, &format!("cannot run {}: {error}", line.program));
                Some(false)
            }
        }
    }

    fn spawn(&self, line: &CommandLine, call: &DetectorCall) -> io::Result<Group> {
        let mut command = Command::new(&line.program);
        command
            .args(&line.arguments)
            .current_dir(&self.working_folder)
            .env("DRIFTNET_BOAT", &self.boat)
            .env("DRIFTNET_VERSION", call.version.to_string())
            .env("DRIFTNET_MODEL", self.data.join(&call.folder))
            .env("DRIFTNET_CURRENT", self.data.join(CURRENT))
            // Only the daemon speaks to systemd for its unit.
            .env_remove("NOTIFY_SOCKET")
            .stdin(Stdio::null())
            // Stderr is the log, which programs read.
            .stderr(io::stdout());
        if call.hook == Hook::Health {
            command.stdout(Stdio::piped());
        }
        let group = Group::new()?;
        let mut child = group.spawn(&mut command)?;
        let (post, serial, hook) = (self.post.clone(), self.serial, call.hook);
        let wait = move || {
            let printed = child.stdout.take().and_then(|out| io::read_to_string(out.take(MAX_PRINTED)).ok());
            post.send(Input::Detector(Exit {
                hook,
                serial,
                status: child.wait(),
                printed: printed.unwrap_or_default(),
            }));
        };
        thread::Builder::new().name("detector".into()).spawn(wait)?;
        Ok(group)
    }

    pub fn abort(&mut self) {
        self.running = None;
    }

    pub fn time_left(&self) -> Duration {
        let deadline = self.running.as_ref().and_then(|running| running.deadline);
        deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()))
    }

    /// Kills a command that is overdue. Its exit still decides: it may have succeeded while this daemon was
    /// paused.
    pub fn enforce_limit(&mut self) {
        if let Some(running) = &mut self.running
            && running.deadline.take_if(|deadline| *deadline <= Instant::now()).is_some()
        {
            running.group.kill();
        }
    }

    /// The answer for the node, unless the command was aborted.
    pub fn finish(&mut self, exit: Exit) -> Option<bool> {
        let Running { call, deadline, .. } = self.running.take_if(|_| exit.serial == self.serial)?;
        let failure = match exit.status {
            Ok(status) if status.success() => return Some(true),
            _ if deadline.is_none() => "it ran past its time limit".to_owned(),
            Ok(status) => status.to_string(),
            Err(error) => error.to_string(),
        };
        complain(&call, &failure);
        Some(false)
    }

    /// The last word that `health` printed, if it succeeded and that is a score.
    pub fn score(&mut self, exit: Exit) -> Option<f64> {
        let call = self.running.as_ref()?.call.clone();
        let word = exit.printed.split_whitespace().next_back().and_then(|word| word.parse().ok());
        let score = word.filter(|score| (0.0..=1.0).contains(score));
        let ok = self.finish(exit)?;
        if ok && score.is_none() {
            complain(&call, "it did not end by printing a number from 0 to 1");
        }
        score.filter(|_| ok)
    }
}

fn complain(call: &DetectorCall, reason: &str) {
    tracing::warn!(hook = ?call.hook, version = call.version.0, reason, "the detector's command failed");
}
